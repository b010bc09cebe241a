package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/semaphore"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/base/objectstore"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/tools/backup"
)

const (
	// maxConcurrentSnapshots bounds the snapshots that one command reads or restores at once.
	maxConcurrentSnapshots = 4
	// backupControllerTimeout is how long a starting backup waits for the controllers.
	backupControllerTimeout = 5 * time.Second
	locationUsage           = "backup `location`: a directory, or s3://BUCKET[/PREFIX][?endpoint=URL&region=REGION]"
)

type backupFlags struct {
	*adminFlags
	location     string
	tlsDirectory string
	shards       []int
	isFollowing  bool
	options      backup.Options
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup --to LOCATION",
		Short: "Back up shards from their replicas, once or continuously",
		Long: `Store a snapshot of each shard, read from a replica, and the committed log since
the previous backup. With --follow, keep archiving the log and renewing the
snapshots. Run one backup at a time for each shard and location.

S3 credentials come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or from
the AWS credentials file.`,
		Example: `  cascade backup --dir demo --to /mnt/backups
  cascade backup --dir /etc/cascade --to s3://backups/cascade --follow --retention 720h`,
		Args: cobra.NoArgs,
	}
	f, flags := &backupFlags{adminFlags: addAdminFlags(command)}, command.Flags()
	flags.StringVar(&f.location, "to", "", locationUsage)
	command.PersistentFlags().IntSliceVar(&f.shards, "shard", nil, "back up only these `shards`, and those that are split from them")
	command.PersistentFlags().StringVar(&f.tlsDirectory, "tls-directory", "", "`directory` with the backup certificate that nodes require (default: the cluster file's)")
	flags.BoolVar(&f.isFollowing, "follow", false, "keep running until interrupted")
	flags.DurationVar(&f.options.ArchiveInterval, "archive-interval", 5*time.Second, "how often to archive the log")
	flags.DurationVar(&f.options.SnapshotInterval, "snapshot-interval", 24*time.Hour, "how often --follow takes a snapshot")
	flags.DurationVar(&f.options.Retention, "retention", 0, "after each snapshot, delete what no restore within this `duration` needs (default: delete nothing)")
	command.RunE = func(command *cobra.Command, _ []string) error { return f.run(command) }
	command.AddCommand(newBackupListCommand(f), newBackupForgetCommand(f))
	return command
}

func (f *backupFlags) run(command *cobra.Command) error {
	if o := f.options; o.ArchiveInterval <= 0 || o.SnapshotInterval <= 0 || o.Retention < 0 {
		return fmt.Errorf("--archive-interval=%s, --snapshot-interval=%s and --retention=%s must be positive", o.ArchiveInterval, o.SnapshotInterval, o.Retention)
	}
	f.options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	f.options.SnapshotLimit = semaphore.NewWeighted(maxConcurrentSnapshots)
	store, err := objectstore.Open(f.location)
	if err != nil {
		return fmt.Errorf("--to: %w", err)
	}
	shards, buildOptions, err := f.prepareShards(command, store)
	if err != nil {
		return err
	}
	repositories, err := (&backup.ClusterBackup{BuildOptions: buildOptions, IsFollowing: f.isFollowing}).Run(command.Context(), shards)
	if err != nil || f.isFollowing {
		return err
	}
	return printBackups(command, repositories, f.isJSON)
}

// prepareShards returns the selected shards, and a function that returns the archiver options of any shard.
func (f *backupFlags) prepareShards(command *cobra.Command, store objectstore.Store) (shards []int, buildOptions func(shard int) backup.Options, err error) {
	access, err := f.newNetwork()
	if err != nil {
		return nil, nil, err
	}
	urls, httpClient, err := f.resolveControllers()
	if err != nil {
		return nil, nil, err
	}
	controllers := adminapi.NewClient(adminapi.Options{URLs: urls, HTTPClient: httpClient})
	status, err := f.listShards(command, controllers)
	if err != nil {
		return nil, nil, err
	}
	known := make(map[int]adminapi.ShardStatus)
	for _, shard := range status.Shards {
		known[shard.ID], shards = shard, append(shards, shard.ID)
	}
	if index := slices.IndexFunc(f.shards, func(shard int) bool { return !slices.Contains(shards, shard) }); index >= 0 {
		return nil, nil, fmt.Errorf("--shard=%d: the cluster has no such shard among its shard_count=%d", f.shards[index], len(shards))
	}
	if len(f.shards) > 0 {
		shards = f.shards
	}
	return shards, func(shard int) backup.Options {
		options := f.options
		options.Repository = backup.Repository{Store: store, ClusterID: status.ClusterID, Shard: shard}
		options.ShardCount, options.HTTPClient = cmp.Or(status.InitialShardCount, len(status.Shards)), access.HTTPClient()
		options.Source = backup.NewNodes(adminapi.ShardStatus{ID: shard, Nodes: known[shard].Nodes}, access, controllers)
		return options
	}, nil
}

// listShards takes the shards' nodes from the controllers or, while those are
// down, from the cluster file.
func (f *backupFlags) listShards(command *cobra.Command, controllers *adminapi.Client) (adminapi.Status, error) {
	ctx, cancel := context.WithTimeout(command.Context(), backupControllerTimeout)
	defer cancel()
	status, err := controllers.GetStatus(ctx)
	if err == nil && len(status.Shards) > 0 || f.directory == "" || jsonhttp.IsRefusal(err) {
		return status, err
	}
	fmt.Fprintln(command.ErrOrStderr(), "warning: no controller lists the shards; using the nodes of the cluster file:", err)
	cluster, err := f.loadCluster()
	if err != nil {
		return adminapi.Status{}, err
	}
	status = adminapi.Status{ClusterID: cluster.ID, InitialShardCount: cluster.ShardCount}
	nodes := make(map[int][]adminapi.NodeStatus)
	for _, node := range cluster.Nodes {
		nodes[node.Shard] = append(nodes[node.Shard], adminapi.NodeStatus{ID: node.ID, Role: node.Role, Region: node.Region, AdminAddress: node.Admin.Address})
	}
	for _, shard := range cluster.ListShards() {
		status.Shards = append(status.Shards, adminapi.ShardStatus{ID: shard, Nodes: nodes[shard]})
	}
	return status, nil
}

func newBackupForgetCommand(f *backupFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "forget",
		Short: "Tell the nodes that their shards are no longer backed up",
		Long: `Once a shard has been backed up, its payments expire only after they are archived,
and its nodes report the backup's age. This ends both until the next backup. It
deletes nothing.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			shards, buildOptions, err := f.prepareShards(command, nil)
			for _, shard := range shards {
				options := buildOptions(shard)
				report := nodeapi.BackupReport{ClusterID: options.Repository.ClusterID, Shard: options.Repository.Shard}
				// A node that has the first report may learn of the backup again from a voter that has yet to get it.
				_ = options.Source.Report(command.Context(), report)
				err = errors.Join(err, options.Source.Report(command.Context(), report))
			}
			return err
		},
	}
}

// newNetwork returns access to the nodes' admin listeners.
func (f *backupFlags) newNetwork() (*network.Network, error) {
	tlsDirectory := f.tlsDirectory
	if tlsDirectory == "" && f.directory != "" {
		cluster, err := f.loadCluster()
		if err != nil {
			return nil, err
		}
		tlsDirectory = cluster.Security.TLSDirectory
	}
	identity := network.BackupIdentity
	if _, err := os.Stat(network.NewFiles(tlsDirectory, identity).Key); errors.Is(err, fs.ErrNotExist) {
		identity = network.AdminIdentity // The first release issued no backup certificate.
	}
	return network.New(network.Options{TLSDirectory: tlsDirectory, Identity: identity})
}

func newBackupListCommand(f *backupFlags) *cobra.Command {
	var location string
	command := &cobra.Command{
		Use:   "list --from LOCATION",
		Short: "Show the GTIDs and times that backups can restore",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			repositories, err := listRepositories(command.Context(), location)
			if err != nil {
				return err
			}
			repositories = slices.DeleteFunc(repositories, func(r backup.Repository) bool { return len(f.shards) > 0 && !slices.Contains(f.shards, r.Shard) })
			return printBackups(command, repositories, f.isJSON)
		},
	}
	command.Flags().StringVar(&location, "from", "", locationUsage)
	return command
}

// listRepositories returns the backups at the location of --from, at least one.
func listRepositories(ctx context.Context, location string) ([]backup.Repository, error) {
	store, err := objectstore.Open(location)
	if err != nil {
		return nil, fmt.Errorf("--from: %w", err)
	}
	repositories, err := backup.ListRepositories(ctx, store)
	if err == nil && len(repositories) == 0 {
		return nil, fmt.Errorf("--from=%q holds no backup", location)
	}
	return repositories, err
}

func printBackups(command *cobra.Command, repositories []backup.Repository, isJSON bool) error {
	type row struct {
		ClusterID string `json:"cluster_id"`
		Shard     int    `json:"shard"`
		backup.Window
	}
	rows := []row{}
	for _, repository := range repositories {
		catalog, err := repository.ReadCatalog(command.Context())
		if err != nil {
			return err
		}
		for _, damage := range catalog.Damage {
			fmt.Fprintf(command.ErrOrStderr(), "warning: shard %d of %s: %s\n", repository.Shard, repository.ClusterID, damage)
		}
		for _, window := range catalog.ListWindows() {
			rows = append(rows, row{repository.ClusterID, repository.Shard, window})
		}
	}
	if isJSON {
		return writeJSON(command.OutOrStdout(), map[string][]row{"backups": rows})
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CLUSTER\tSHARD\tGENERATION\tFIRST GTID\tLAST GTID\tFIRST TIME\tLAST TIME\tSNAPSHOTS\tNEWEST SNAPSHOT")
	for _, r := range rows {
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%s\t%s\t%s\t%d\t%.1f MiB\n", r.ClusterID, r.Shard, r.Generation, r.FirstGTID, r.LastGTID,
			r.FirstTime.Format(time.RFC3339), r.LastTime.Format(time.RFC3339), r.SnapshotCount, float64(r.SnapshotSize)/(1<<20))
	}
	return table.Flush()
}
