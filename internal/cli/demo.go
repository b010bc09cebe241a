package cli

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/demo"
	"example.com/cascade/internal/devtools/devcluster"
)

// demoTimeout is generous: the demo takes about 15 s on two cores.
const demoTimeout = 5 * time.Minute

type demoFlags struct {
	directory    string
	rate         float64
	keepsRunning bool
}

func newDemoCommand() *cobra.Command {
	var f demoFlags
	command := &cobra.Command{
		Use:   "demo",
		Short: "Send payments through a re-parent and a failover, and verify them all",
		Long: `Start a dev cluster, send payments within and between two shards, re-parent a replica,
kill a primary, show the write gap and verify every payment. On a terminal the cluster
then stays up for you to try; otherwise the command exits, and cascade dev restarts it.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runDemo(command, f) },
	}
	isInteractive := term.IsTerminal(int(os.Stdin.Fd())) && term.IsTerminal(int(os.Stdout.Fd()))
	flags := command.Flags()
	flags.StringVar(&f.directory, "dir", "", "`directory` for the cluster (default: a new temporary one)")
	flags.Float64Var(&f.rate, "rate", 1000, "payments per second")
	flags.BoolVar(&f.keepsRunning, "keep-running", isInteractive, "keep the cluster up afterwards, until Enter or a signal")
	return command
}

func runDemo(command *cobra.Command, f demoFlags) (err error) {
	if !(f.rate > 0) {
		return fmt.Errorf("--rate=%g: expected a positive number", f.rate)
	}
	if f.directory == "" {
		if f.directory, err = os.MkdirTemp("", "cascade-demo-"); err != nil {
			return err
		}
	}
	output := command.OutOrStdout()
	ctx, cancel := context.WithTimeout(command.Context(), demoTimeout)
	defer cancel()
	fmt.Fprintf(output, "Starting 3 controllers and 2 shards, each with 5 voters in 3 zones and a relay and 2 readers 70 ms away, in %s.\n", f.directory)
	cluster, err := devcluster.Start(ctx, devcluster.Options{Directory: f.directory, Topology: devcluster.TopologySmall, ShardCount: demo.ShardCount})
	if err != nil {
		return err
	}
	defer cluster.Close()
	err = demo.Run(ctx, demo.Options{Cluster: cluster, Rate: f.rate, Output: output, PrintTree: func(shard adminapi.ShardStatus) {
		table := newTable(output)
		printTree(table, shard)
		_ = table.Flush()
	}})
	if err != nil {
		return fmt.Errorf("%w; the logs are in %s", err, cluster.Directory)
	}

	if !f.keepsRunning {
		fmt.Fprintf(output, "\nRestart this cluster from its data with `%s dev --dir %s`. Then try:\n", describeInvocation(), cluster.Directory)
		printSuggestions(output, cluster)
		return nil
	}
	fmt.Fprintln(output, "\nThe cluster is still running. In another terminal, try:")
	printSuggestions(output, cluster)
	fmt.Fprintf(output, "Press Enter to stop it. Its data stays in %s.\n", cluster.Directory)
	waitForEnter(command.Context(), command.InOrStdin())
	return nil
}

func printSuggestions(output io.Writer, cluster *devcluster.Cluster) {
	_, port, _ := net.SplitHostPort(cluster.Config.Nodes[0].Client.Address)
	fmt.Fprintf(output, `  %[1]s dev fault --dir %[2]s power-loss home-a   # lose a zone; "start home-a" brings it back
  %[1]s status --dir %[2]s
  %[1]s switchover --dir %[2]s 0
  valkey-cli -c -p %[3]s TRANSFER {alice}:payment-1 {alice} {bob} 10   # or redis-cli
  %[1]s reconcile --dir %[2]s
  %[4]s   # the live tree, in a browser
`, describeInvocation(), cluster.Directory, port, cluster.Network.URL(cluster.Config.Controllers[0].Admin.Address))
}

// describeInvocation returns how the user can run this binary again.
func describeInvocation() string {
	if strings.Contains(os.Args[0], "go-build") {
		return "go run ./cmd/cascade"
	}
	return os.Args[0]
}

// waitForEnter returns after a line of input, or when ctx ends.
func waitForEnter(ctx context.Context, input io.Reader) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		if size, _ := input.Read(make([]byte, 1024)); size > 0 {
			cancel()
		}
	}()
	<-ctx.Done()
}
