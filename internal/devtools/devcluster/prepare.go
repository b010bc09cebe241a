package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"example.com/cascade/internal/devtools/emulation"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/tools/provision"
)

const maxShardCount = 256

// Options configure Start. Only Directory is required.
type Options struct {
	Directory string

	// The next seven fields shape a new cluster. An existing one keeps its cluster
	// file, and Start fails if ShardCount, Topology, SpareHostCount or BasePort contradicts it.

	// ShardCount defaults to 1.
	ShardCount int
	// SplitShards is that of the cluster file, for a cluster that will be restored.
	SplitShards []int
	// Topology is TopologySmall (the default), TopologyFull or a file's path.
	Topology string
	// SpareHostCount is the number of spare hosts in each zone.
	SpareHostCount int
	// BasePort is the first node's client port. Zero picks a free range.
	BasePort int
	// IsSecure turns on TLS and creates config's default accounts.
	IsSecure bool
	// HasNoDelay removes the topology's delay and loss. Faults still work.
	HasNoDelay bool
	// Configure may change the rule, settings and nodes before ports are assigned.
	Configure func(*config.Cluster)

	// Role, unless empty, becomes the role of the application's clients, also in an existing
	// cluster: of config.DefaultUser if there are accounts, and otherwise of every client.
	// A new cluster has config.RolePayments by default.
	Role config.AccountRole

	// Binary is the path of the cascade binary. It defaults to this executable.
	Binary string
	// CommandPrefix may return a wrapper that execs a process, such as taskset.
	CommandPrefix func(config.Process) []string
	// Cores, unless empty, are the only processors on which the processes run.
	Cores []int
	// Environment holds extra NAME=VALUE entries for every process.
	Environment []string
	// SkipWait returns from Start without Bootstrap and WaitUntilHealthy.
	SkipWait bool
	// Logger receives processes' unexpected exits. Nil discards them.
	Logger *slog.Logger
}

// Prepare creates the cluster file of options.Directory if there is none, and
// returns the loaded file. It starts nothing.
func Prepare(options Options) (*config.Cluster, error) {
	if options.Directory == "" {
		return nil, errors.New("a dev cluster needs a directory")
	}
	if options.Role != "" && !slices.Contains(config.ApplicationRoles, options.Role) {
		return nil, fmt.Errorf("role=%q: expected payments or read_write", options.Role)
	}
	path := filepath.Join(options.Directory, config.FileName)
	_, err := os.Stat(path)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		if err := createClusterFile(path, options); err != nil {
			return nil, err
		}
	} else if _, err := os.Stat(filepath.Join(options.Directory, geographyFileName)); err != nil {
		return nil, fmt.Errorf("%s does not belong to a dev cluster: %w", path, err)
	}
	cluster, err := config.Load(path)
	if err != nil {
		return nil, err
	}
	if !isNew {
		if err := checkOptionsMatch(cluster, options); err != nil {
			return nil, fmt.Errorf("%s holds a cluster with %w; omit the option or use another directory", options.Directory, err)
		}
	}
	if options.Role != "" {
		if err := config.SetApplicationRole(path, options.Role); err != nil {
			return nil, err
		}
		if cluster, err = config.Load(path); err != nil {
			return nil, err
		}
	}
	if cluster.Security.TLSDirectory != "" {
		_, err = provision.IssueCertificates(cluster, false)
	}
	return cluster, err
}

func createClusterFile(path string, options Options) error {
	topology, err := LoadTopology(cmp.Or(options.Topology, TopologySmall))
	if err != nil {
		return err
	}
	cluster := config.NewCluster()
	cluster.ID = provision.GenerateClusterID("dev")
	cluster.ShardCount, cluster.SplitShards = cmp.Or(options.ShardCount, 1), options.SplitShards
	if cluster.ShardCount < 1 || cluster.ShardCount > maxShardCount {
		return fmt.Errorf("shard_count=%d: expected 1 to %d", cluster.ShardCount, maxShardCount)
	}
	if options.SpareHostCount < 0 || options.SpareHostCount > maxSpareHostCount {
		return fmt.Errorf("spare_hosts=%d: expected 0 to %d", options.SpareHostCount, maxSpareHostCount)
	}
	topology.addProcesses(cluster)
	topology.addSpareHosts(cluster, options.SpareHostCount)
	scaleSettings(&cluster.Settings, len(cluster.Nodes))
	if options.Configure != nil {
		options.Configure(cluster)
	}
	if err := assignPorts(cluster, options.BasePort); err != nil {
		return err
	}
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return err
	}
	if options.IsSecure {
		if cluster.Security, err = provision.GenerateSecurity(options.Directory); err != nil {
			return err
		}
	}
	geography := topology.buildGeography()
	if options.HasNoDelay {
		geography = emulation.Geography{}
	}
	if err := writeJSON(filepath.Join(options.Directory, geographyFileName), geography); err != nil {
		return err
	}
	return cluster.Create(path)
}

// scaleSettings shares one machine's memory and disk among nodeCount nodes.
func scaleSettings(settings *config.Settings, nodeCount int) {
	share := func(total, minimum, maximum config.Size) config.Size {
		return min(max(total/config.Size(max(1, nodeCount))/config.MiB*config.MiB, minimum), maximum)
	}
	settings.MemoryBudget = share(8*config.GiB, 16*config.MiB, 256*config.MiB)
	settings.LogRetention = share(8*config.GiB, 4*config.MiB, 256*config.MiB)
}

// checkOptionsMatch returns an error that completes "a cluster with ...".
func checkOptionsMatch(cluster *config.Cluster, options Options) error {
	if options.ShardCount != 0 && options.ShardCount != cluster.ShardCount {
		return fmt.Errorf("shard_count=%d, not %d", cluster.ShardCount, options.ShardCount)
	}
	if address := cluster.Nodes[0].Client.Address; options.BasePort != 0 && address != formatAddress(options.BasePort) {
		return fmt.Errorf("first address=%s, not base_port=%d", address, options.BasePort)
	}
	if count := countSpareHosts(cluster); options.SpareHostCount != 0 && options.SpareHostCount != count {
		return fmt.Errorf("spare_hosts=%d, not %d", count, options.SpareHostCount)
	}
	if options.IsSecure && cluster.Security.TLSDirectory == "" {
		return errors.New("no TLS")
	}
	if options.Topology == "" || options.Configure != nil {
		return nil
	}
	topology, err := LoadTopology(options.Topology)
	if err != nil {
		return fmt.Errorf("another topology: %w", err)
	}
	expected := &config.Cluster{ShardCount: cluster.ShardCount, SplitShards: cluster.SplitShards}
	topology.addProcesses(expected)
	if len(expected.Nodes) != len(cluster.Nodes) {
		return fmt.Errorf("%d nodes, not the %d of topology=%s", len(cluster.Nodes), len(expected.Nodes), options.Topology)
	}
	return nil
}
