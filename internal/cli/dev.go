package cli

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/durability"
)

// devFlags are the flags of `cascade dev`.
type devFlags struct {
	options       devcluster.Options
	rule          string
	memoryBudget  config.Size
	logRetention  config.Size
	replaceAfter  time.Duration
	startTimeout  time.Duration
	isPrepareOnly bool
}

func newDevCommand() *cobra.Command {
	var f devFlags
	command := &cobra.Command{
		Use:   "dev --dir DIRECTORY",
		Short: "Run a whole cluster on this machine, with emulated links",
		Long: `Run a whole cluster as separate processes on loopback, with the delay and loss
of real links between zones and regions. It prints "ready" once every shard is
healthy, and stops all processes on SIGINT or SIGTERM.

The flags that shape the cluster apply when DIRECTORY is new. Afterwards the
cluster restarts from its data and from DIRECTORY/cluster.yaml, which you may edit.
--role changes that file, so the role lasts until it is given again.`,
		Example: "  cascade dev --dir /tmp/cascade\n  cascade dev --dir /tmp/fleet --shards 4 --topology full --base-port 7000",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runDev(command, &f) },
	}
	command.PersistentFlags().StringVar(&f.options.Directory, "dir", "", "`directory` for the cluster file, data and logs")
	_ = command.MarkPersistentFlagRequired("dir")
	flags := command.Flags()
	flags.IntVar(&f.options.ShardCount, "shards", 0, "`number` of shards (default 1)")
	flags.IntSliceVar(&f.options.SplitShards, "split-shards", nil, splitShardsUsage)
	flags.StringVar(&f.options.Topology, "topology", "", "small (8 nodes a shard, the default), full (29), regions (voters in three regions), or a `file`")
	flags.IntVar(&f.options.SpareHostCount, "spare-hosts", 0, "`number` of spare hosts in each zone")
	flags.DurationVar(&f.replaceAfter, "replace-after", 0, "how long a node is unreachable before a spare host replaces it (default 30m)")
	flags.IntVar(&f.options.BasePort, "base-port", 0, "first of the consecutive `port`s to use (default: a free range)")
	flags.StringVar(&f.rule, "rule", "", "durability `rule`: majority (default), cross_zone, cross_region, all or region_majority")
	flags.TextVar(&f.memoryBudget, "memory-budget", config.Size(0), "memory `size` per node (default: a share of 8GiB, at most 256MiB)")
	flags.TextVar(&f.logRetention, "log-retention", config.Size(0), "log `size` per node (default: a share of 8GiB, at most 256MiB)")
	flags.BoolVar(&f.options.IsSecure, "secure", false, "use TLS and accounts, with passwords in DIRECTORY/passwords")
	flags.StringVar((*string)(&f.options.Role), "role", os.Getenv("CASCADE_DEV_ROLE"),
		"`role` of the application's clients: payments, or read_write for plain writes, MULTI and WATCH (default: $CASCADE_DEV_ROLE, or else payments)")
	flags.BoolVar(&f.options.HasNoDelay, "no-delay", false, "leave out the topology's link delay and loss")
	flags.BoolVar(&f.isPrepareOnly, "prepare", false, "write the cluster file and exit")
	flags.DurationVar(&f.startTimeout, "timeout", 10*time.Minute, "how long the cluster may take to become healthy")
	hideDefaults(flags, "memory-budget", "log-retention", "role")
	command.AddCommand(newDevFaultCommand(&f.options.Directory))
	return command
}

// hideDefaults keeps zero values that mean "not set" out of the help text.
func hideDefaults(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		flags.Lookup(name).DefValue = ""
	}
}

func runDev(command *cobra.Command, f *devFlags) error {
	if command.Flags().Changed("shards") && f.options.ShardCount < 1 {
		return fmt.Errorf("--shards=%d: expected at least 1", f.options.ShardCount)
	}
	if f.rule != "" || f.memoryBudget != 0 || f.logRetention != 0 || f.replaceAfter != 0 {
		f.options.Configure = f.configure
	}
	if f.isPrepareOnly {
		_, err := devcluster.Prepare(f.options)
		return err
	}
	f.options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	ctx := command.Context()
	startContext, cancel := context.WithTimeout(ctx, f.startTimeout)
	defer cancel()
	cluster, err := devcluster.Start(startContext, f.options)
	if err != nil {
		if ctx.Err() != nil {
			return nil // A signal is the normal way to stop.
		}
		return err
	}
	defer cluster.Close()
	printDevCluster(command.OutOrStdout(), cluster)
	fmt.Fprintln(command.OutOrStdout(), "ready")
	<-ctx.Done()
	return nil
}

func (f *devFlags) configure(cluster *config.Cluster) {
	if f.rule != "" {
		cluster.Rule = durability.Rule(f.rule)
	}
	cluster.Settings.ReplaceAfter = f.replaceAfter
	if f.memoryBudget != 0 {
		cluster.Settings.MemoryBudget = f.memoryBudget
	}
	if f.logRetention != 0 {
		cluster.Settings.LogRetention = f.logRetention
	}
}

func printDevCluster(output io.Writer, cluster *devcluster.Cluster) {
	file := cluster.Config
	fmt.Fprintf(output, "cluster   %s: shards=%d nodes=%d controllers=%d\n", file.ID, file.ShardCount, len(file.Nodes), len(file.Controllers))
	fmt.Fprintf(output, "clients   %s (Redis Cluster protocol)\n", file.Nodes[0].Client.Address)
	fmt.Fprintf(output, "web page  %s\n", cluster.Network.URL(file.Controllers[0].Admin.Address))
	fmt.Fprintf(output, "directory %s\n", cluster.Directory)
}
