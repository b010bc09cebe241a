package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/tools/provision"
)

// The machines of `cascade init` when none are given: a cluster on loopback.
var (
	exampleVoters = []string{
		"home/zone-a/host1=127.0.0.1", "home/zone-b/host2=127.0.0.1", "home/zone-c/host3=127.0.0.1",
		"home/zone-a/host4=127.0.0.1", "home/zone-b/host5=127.0.0.1",
	}
	exampleControllers = exampleVoters[:3]
)

// layoutFlagNames are the flags that apply only while the cluster file does not exist.
var layoutFlagNames = []string{"shards", "split-shards", "voter", "relay", "reader", "controller", "standby-controller", "spare", "base-port", "data-dir", "by-host"}

type initFlags struct {
	directory, originalDirectory         string
	layout                               provision.Layout
	voters, relays, readers, controllers []string
	spares, standbyControllers           []string
	renewAll                             bool
}

func newInitCommand() *cobra.Command {
	var f initFlags
	command := &cobra.Command{
		Use:   "init --dir DIRECTORY",
		Short: "Write a cluster file, certificates and accounts",
		Long: `Prepare a deployment in DIRECTORY. It starts nothing, and is safe to repeat.

Without DIRECTORY/cluster.yaml, it writes one in which every given machine runs one
node of each shard; without machines, five voters and three controllers on loopback.
If the file has no security section, it appends one with five accounts, whose
passwords go to DIRECTORY/passwords. It then issues every certificate that is
missing, lacks an address or expires within 90 days.

For a cluster that will be restored from a backup, pass --restore-of. It then gets the
original cluster's accounts, with their roles and passwords, in place of new ones,
and its rule, min_ack_set_size and payment_ids.

A machine is REGION/ZONE/HOST, or REGION/ZONE/HOST=ADDRESS.`,
		Example: `  cascade init --dir payments --shards 4 --by-host --data-dir /var/lib/cascade \
    --voter home/a/db1,home/b/db2,home/c/db3,home/a/db4,home/b/db5 \
    --relay east/east-a/relay1 --reader east/east-a/read1,east/east-b/read2 \
    --controller home/a/control1,home/b/control2,home/c/control3`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runInit(command, &f) },
	}
	flags := command.Flags()
	flags.StringVar(&f.directory, "dir", "", "`directory` for the cluster file, certificates and passwords")
	flags.IntVar(&f.layout.ShardCount, "shards", 1, "first `number` of shards; cascade split-shard adds more")
	flags.StringSliceVar(&f.voters, "voter", nil, "`machines` for voters")
	flags.StringSliceVar(&f.relays, "relay", nil, "`machines` for relays")
	flags.StringSliceVar(&f.readers, "reader", nil, "`machines` for readers")
	flags.StringSliceVar(&f.controllers, "controller", nil, "`machines` for controllers")
	flags.StringSliceVar(&f.standbyControllers, "standby-controller", nil, "`machines` in other regions for the controllers that failover-region needs")
	flags.StringSliceVar(&f.spares, "spare", nil, "spare `machines`, which hold no replica until a controller gives them some")
	flags.IntVar(&f.layout.BasePort, "base-port", config.DefaultBasePort, "first client `port`; peer, admin and controller ports start 1000, 2000 and 3000 higher")
	flags.StringVar(&f.layout.DataDirectory, "data-dir", "", "`directory` for data on each machine (default: data, beside the cluster file)")
	flags.BoolVar(&f.layout.IsByHost, "by-host", false, "write one entry for each machine, not one for each node")
	flags.IntSliceVar(&f.layout.SplitShards, "split-shards", nil, splitShardsUsage)
	flags.StringVar(&f.originalDirectory, "restore-of", "", "`directory` of the cluster whose backup this one will be restored from")
	flags.BoolVar(&f.renewAll, "renew", false, "replace all certificates except the authority's")
	_ = command.MarkFlagRequired("dir")
	return command
}

func runInit(command *cobra.Command, f *initFlags) error {
	output, path := command.OutOrStdout(), filepath.Join(f.directory, config.FileName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if err := f.createClusterFile(output, path); err != nil {
			return err
		}
		fmt.Fprintln(output, "wrote", path)
	} else if index := slices.IndexFunc(layoutFlagNames, command.Flags().Changed); index >= 0 {
		return fmt.Errorf("--%s applies only to a new cluster, and %s exists; edit that file instead", layoutFlagNames[index], path)
	}
	cluster, err := f.loadSecuredCluster(output, path)
	if err != nil {
		return err
	}
	isRepeated := hasAuthority(cluster)
	if cluster.Security.TLSDirectory == "" {
		fmt.Fprintln(output, "issued no certificates, as security.tls_directory is not set")
	} else {
		issued, err := provision.IssueCertificates(cluster, f.renewAll)
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "issued %d certificates in %s\n", len(issued), cluster.Security.TLSDirectory)
		if isRepeated && len(issued) > 0 {
			fmt.Fprintln(output, "install the new .crt and .key of:", strings.Join(issued, " "))
		}
	}
	if isRepeated {
		return nil
	}
	if f.originalDirectory != "" {
		fmt.Fprintf(output, `
Start nothing yet. Restore the voters on their machines, start every process, and recover the store:
  cascade restore --from LOCATION --dir %s --node %s
  cascade recover-store --accept-data-loss --dir %[1]s
`, f.directory, cluster.Nodes[0].ID)
		return nil
	}
	fmt.Fprintf(output, `
Start each of the %d controllers and %d nodes on its machine, then create the shards:
  cascade controller --config %s --id %s
  cascade node --config %[3]s --id %[5]s
  cascade bootstrap --dir %s
To restore a backup instead, start nothing, and see: cascade restore --help
`, len(cluster.ListAllControllers()), len(cluster.ListNodeProcesses()), path, cluster.Controllers[0].ID, cluster.Nodes[0].ID, f.directory)
	return nil
}

// hasAuthority reports whether an earlier run has created the cluster's certificate authority.
func hasAuthority(cluster *config.Cluster) bool {
	_, err := os.Stat(network.NewFiles(cluster.Security.TLSDirectory, "").Authority)
	return err == nil
}

func (f *initFlags) createClusterFile(output io.Writer, path string) error {
	if len(slices.Concat(f.voters, f.relays, f.readers, f.controllers)) == 0 {
		f.voters, f.controllers = exampleVoters, exampleControllers
	}
	if len(f.voters) == 0 || len(f.controllers) == 0 {
		return errors.New("a cluster needs both --voter and --controller machines")
	}
	if f.layout.ShardCount < 1 || f.layout.ShardCount > config.MaxShardCount {
		return fmt.Errorf("--shards=%d: expected 1 to %d", f.layout.ShardCount, config.MaxShardCount)
	}
	var parseError error
	parseMachines := func(texts []string) (machines []provision.Machine) {
		for _, text := range texts {
			machine, err := provision.ParseMachine(text)
			machines, parseError = append(machines, machine), errors.Join(parseError, err)
		}
		return machines
	}
	f.layout.Controllers, f.layout.Spares = parseMachines(f.controllers), parseMachines(f.spares)
	f.layout.StandbyControllers = parseMachines(f.standbyControllers)
	f.layout.Machines = map[shard.Role][]provision.Machine{
		shard.RoleVoter: parseMachines(f.voters), shard.RoleRelay: parseMachines(f.relays), shard.RoleReader: parseMachines(f.readers),
	}
	if parseError != nil {
		return parseError
	}
	cluster := f.layout.BuildCluster()
	if err := cluster.CheckPlacement(); err != nil {
		return err
	}
	if f.originalDirectory != "" {
		return createClusterFileLike(output, cluster, path, f.originalDirectory)
	}
	return cluster.Create(path)
}

// createClusterFileLike writes cluster with the durability settings and the payment_ids of the
// cluster in originalDirectory. It warns if the new voters cannot meet the former.
func createClusterFileLike(output io.Writer, cluster *config.Cluster, path, originalDirectory string) error {
	original, err := config.Load(filepath.Join(originalDirectory, config.FileName))
	if err != nil {
		return err
	}
	cluster.Settings.PaymentIDs = original.Settings.PaymentIDs
	copied := *cluster
	copied.Rule, copied.Settings.MinAckSetSize = original.Rule, original.Settings.MinAckSetSize
	refusal := copied.Create(path)
	if refusal == nil {
		return nil
	}
	if err := cluster.Create(path); err != nil {
		return err
	}
	fmt.Fprintf(output, "warning: using rule=%s and min_ack_set_size=%d, because with the original's rule=%s and min_ack_set_size=%d %v\n",
		cluster.Rule, cluster.Settings.MinAckSetSize, copied.Rule, copied.Settings.MinAckSetSize, refusal)
	return nil
}

// loadSecuredCluster loads the cluster file, after adding a security section if it has none.
func (f *initFlags) loadSecuredCluster(output io.Writer, path string) (*config.Cluster, error) {
	cluster, err := config.Load(path)
	if err != nil {
		return nil, err
	}
	if err := cluster.CheckPlacement(); err != nil {
		// A cluster that has an authority may be running, and must be able to renew its certificates.
		if !hasAuthority(cluster) {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		fmt.Fprintln(output, "warning:", err)
	}
	if !cluster.Security.IsZero() {
		return cluster, nil
	}
	security, err := f.createSecurity(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	if err := config.AppendSecurity(path, security); err != nil {
		return nil, err
	}
	for _, account := range slices.Concat(security.Users, security.Operators) {
		if f.originalDirectory != "" {
			fmt.Fprintf(output, "copied account %s (%s)\n", account.Name, account.Role)
			continue
		}
		fmt.Fprintf(output, "created account %s (%s), password in %s\n", account.Name, account.Role, config.GetPasswordPath(filepath.Dir(path), account.Name))
	}
	return config.Load(path)
}

func (f *initFlags) createSecurity(directory string) (config.Security, error) {
	if f.originalDirectory != "" {
		return provision.CopySecurity(f.originalDirectory, directory)
	}
	return provision.GenerateSecurity(directory)
}
