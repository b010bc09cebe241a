package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/control/reconcile"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/tools/backup"
)

const (
	// restoreMemoryBudget is the memory of each storage engine that replays a log.
	restoreMemoryBudget = 512 << 20

	partialPaymentsWarning = "these targets are no common instant of the shards, so a payment between shards may be partial; " +
		"--time, or a single --gtid or --before, gives one. Otherwise run `cascade reconcile --repair` once the cluster has started."
)

type restoreFlags struct {
	location      string
	directory     string
	sourceCluster string
	nodeIDs       []string
	lastTokens    []string
	beforeTokens  []string
	timeText      string
	missingShards []int
	isDryRun      bool
	isJSON        bool
}

// restoreReport is what the command prints.
type restoreReport struct {
	Shards  []restoredShard `json:"shards"`
	Nodes   []*restoredNode `json:"nodes"`
	Warning string          `json:"warning,omitempty"`
	// Channels covers only the pairs of shards that this command has restored.
	Channels []reconcile.ChannelCheck `json:"channels,omitempty"`

	// permittedPeers lists the shards that a restored channel may name.
	permittedPeers []int
	plans          map[int]backup.Plan
}

// restoredShard is the position that a shard's target stands for.
type restoredShard struct {
	Shard  int       `json:"shard"`
	Target string    `json:"target"`
	GTID   gtid.GTID `json:"gtid"`
	Time   time.Time `json:"time"`
}

// restoredNode is the plan for one node and, once it is restored, the result.
type restoredNode struct {
	ID           string         `json:"id"`
	Shard        int            `json:"shard"`
	SnapshotGTID gtid.GTID      `json:"snapshot_gtid"`
	ArchivedGTID gtid.GTID      `json:"archived_gtid"`
	Result       *backup.Result `json:"result,omitempty"`

	plan    backup.Plan
	options datadir.Options
}

func newRestoreCommand() *cobra.Command {
	var f restoreFlags
	command := &cobra.Command{
		Use:   "restore --from LOCATION --dir DIRECTORY",
		Short: "Fill a new cluster's data directories from a backup, to a GTID or a time",
		Long: `Fill the voters' data directories of a new cluster that has not started yet.
Every file and frame is verified, and existing data is never overwritten. Running
an interrupted restore again resumes it.

A shard without --gtid or --before stops at --time, which defaults to the time of
the earliest such target. Without any target, each shard is restored to the end
of its archive.

Then start the cluster and, as an operator, run "cascade recover-store --accept-data-loss".
Relays and readers take snapshots from the voters.`,
		Example: `  cascade restore --from /mnt/backups --dir restored --before 0:23:81234
  cascade restore --from s3://backups/cascade --dir /etc/cascade --node s0-voter1 --time 2027-01-08T04:30:00Z`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.run(command) },
	}
	flags := command.Flags()
	flags.StringVar(&f.location, "from", "", locationUsage)
	flags.StringVar(&f.directory, "dir", "", "`directory` with the new cluster's file")
	flags.StringVar(&f.sourceCluster, "source-cluster", "", "`id` of the cluster that was backed up, if the location has several")
	flags.StringSliceVar(&f.nodeIDs, "node", nil, "restore only these `nodes`, such as this host's (default: every voter)")
	flags.StringSliceVar(&f.lastTokens, "gtid", nil, "last transaction to restore, as `shard:epoch:sequence`; one for each shard at most")
	flags.StringSliceVar(&f.beforeTokens, "before", nil, "first transaction to leave out, as `shard:epoch:sequence`")
	flags.StringVar(&f.timeText, "time", "", "restore the shards without --gtid or --before to this RFC 3339 `time`")
	flags.IntSliceVar(&f.missingShards, "accept-missing-shards", nil, "restore payments with these `shards`, which the target lacks, although their other halves are lost")
	flags.BoolVar(&f.isDryRun, "dry-run", false, "print the plan and change nothing")
	flags.BoolVar(&f.isJSON, "json", false, "print the result as JSON")
	return command
}

func (f *restoreFlags) run(command *cobra.Command) error {
	report, err := f.plan(command.Context(), slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)))
	if err != nil {
		return err
	}
	output := command.OutOrStdout()
	if !f.isJSON {
		report.printPlan(output)
	}
	if !f.isDryRun {
		if err := report.restoreNodes(command.Context()); err != nil {
			return err
		}
	}
	if f.isJSON {
		return writeJSON(output, report)
	}
	for _, node := range report.Nodes {
		if f.isDryRun {
			fmt.Fprintf(output, "%s: would start from the snapshot at %s; shard %d is archived up to %s\n", node.ID, node.SnapshotGTID, node.Shard, node.ArchivedGTID)
		} else {
			fmt.Fprintf(output, "%s: restored shard %d to %s, %d keys, checksum %s\n", node.ID, node.Shard, node.Result.GTID, node.Result.KeyCount, node.Result.Hash)
		}
	}
	for _, check := range report.Channels {
		if check.Lost != "" {
			fmt.Fprintf(output, "warning: channel %s lacks the %ss of %d entries; run `cascade reconcile --repair` once the cluster has started\n", check.ID, check.Lost, check.LostCount)
		} else {
			fmt.Fprintf(output, "channel %s: %d entries are in transit, which the cluster will finish\n", check.ID, check.UnsettledCount)
		}
	}
	if !f.isDryRun {
		fmt.Fprintln(output, "Once every voter is restored, start the cluster and, as an operator, run `cascade recover-store --accept-data-loss`.")
	}
	return nil
}

func (r restoreReport) printPlan(output io.Writer) {
	for _, s := range r.Shards {
		fmt.Fprintf(output, "shard %d: target is %s; the last transaction is %s, as of %s\n",
			s.Shard, s.Target, gtid.Token{Shard: s.Shard, GTID: s.GTID}, s.Time.Format(time.RFC3339Nano))
	}
	if r.Warning != "" {
		fmt.Fprintln(output, "warning:", r.Warning)
	}
}

// restoreNodes installs no node's data before every node's is staged and checked, so a refusal leaves the directories free for another target.
func (r *restoreReport) restoreNodes(ctx context.Context) (err error) {
	staged := make([]*backup.Staged, len(r.Nodes))
	defer func() {
		for _, data := range staged {
			if data != nil {
				err = errors.Join(err, data.Close())
			}
		}
	}()
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentSnapshots)
	for index, node := range r.Nodes {
		group.Go(func() (err error) {
			staged[index], err = node.plan.Stage(groupContext, node.options, restoreMemoryBudget)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("%w; the same command resumes the restore", err)
	}
	states := map[int]channel.State{}
	for index, node := range r.Nodes {
		states[node.Shard], node.Result = staged[index].Channels, &staged[index].Result
		if err := reconcile.CheckPeers(states[node.Shard], r.permittedPeers); err != nil {
			return fmt.Errorf("shard=%d knows of a split that the target of the split's source precedes: %w. Nothing is installed. %s, "+
				"or pass --accept-missing-shards to keep half payments that no command repairs", node.Shard, err, describeEarlierTarget(ctx, r.plans, node.plan))
		}
	}
	r.Channels = reconcile.CheckChannels([3]map[int]channel.State{states, states, states})
	for index, data := range staged {
		if err := data.Install(); err != nil {
			return fmt.Errorf("install data_directory=%s: %w; the same command resumes the restore", r.Nodes[index].options.Path, err)
		}
	}
	return nil
}

// isOneInstant reports whether the flags name one time, or one transaction whose time the other shards take.
func (f *restoreFlags) isOneInstant() bool {
	tokenCount := len(f.lastTokens) + len(f.beforeTokens)
	return tokenCount == 0 && f.timeText != "" || tokenCount == 1 && f.timeText == ""
}

// plan checks everything that can be checked before a snapshot is downloaded.
func (f *restoreFlags) plan(ctx context.Context, logger *slog.Logger) (report restoreReport, err error) {
	if f.directory == "" {
		return report, errors.New("pass --dir with the directory of the new cluster's file")
	}
	cluster, err := config.Load(filepath.Join(f.directory, config.FileName))
	if err != nil {
		return report, err
	}
	nodes, nodesErr := f.selectNodes(cluster)
	if index := slices.IndexFunc(nodes, func(node config.Node) bool { return !slices.Contains(cluster.ListShards(), node.Shard) }); index >= 0 {
		return report, fmt.Errorf("node=%s has shard=%d, which is neither below shard_count=%d nor in split_shards", nodes[index].ID, nodes[index].Shard, cluster.ShardCount)
	}
	targets, targetsErr := f.parseTargets(cluster.ListShards())
	if err := errors.Join(nodesErr, targetsErr); err != nil {
		return report, err
	}
	archived, err := f.findSource(ctx, cluster.ID)
	if err != nil {
		return report, err
	}
	if err := backup.AlignTargets(ctx, archived[0], targets); err != nil {
		return report, err
	}
	plans, err := planShards(ctx, cluster, nodes, archived, targets)
	if err != nil {
		return report, err
	}
	report.permittedPeers, report.plans, report.Warning = slices.Concat(cluster.ListShards(), f.missingShards), plans, describeUnarchivedShards(plans)
	if targets[0] == (backup.Target{}) {
		report.Warning += describeOmittedShards(cluster, archived)
	}
	if len(targets) > 1 && !f.isOneInstant() {
		report.Warning += partialPaymentsWarning
	}
	for _, node := range nodes {
		plan := plans[node.Shard]
		if !slices.ContainsFunc(report.Shards, func(s restoredShard) bool { return s.Shard == node.Shard }) {
			report.Shards = append(report.Shards, restoredShard{node.Shard, targets[node.Shard].String(), plan.Last, plan.Time.UTC()})
		}
		options := datadir.Options{
			FS: vfs.Default, Path: node.DataDirectory, ClusterID: cluster.ID, Shard: node.Shard, NodeID: node.ID, Logger: logger.With("node", node.ID),
		}
		if err := plan.CheckDestination(options); err != nil {
			return report, err
		}
		report.Nodes = append(report.Nodes, &restoredNode{
			ID: node.ID, Shard: node.Shard, plan: plan, options: options,
			SnapshotGTID: plan.Snapshots[0].Checkpoint.Position().GTID, ArchivedGTID: plan.Generation.End.Position().GTID,
		})
	}
	return report, nil
}

func (f *restoreFlags) selectNodes(cluster *config.Cluster) ([]config.Node, error) {
	for _, id := range f.nodeIDs {
		if !slices.ContainsFunc(cluster.Nodes, func(node config.Node) bool { return node.ID == id }) {
			return nil, fmt.Errorf("--node=%q: the cluster file has no such node in any shard", id)
		}
	}
	return slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node config.Node) bool {
		if len(f.nodeIDs) == 0 {
			return node.Role != shard.RoleVoter
		}
		return !slices.Contains(f.nodeIDs, node.ID)
	}), nil
}

// parseTargets returns the target of each of shards, by its number.
func (f *restoreFlags) parseTargets(shards []int) ([]backup.Target, error) {
	var byDefault backup.Target
	if f.timeText != "" {
		var err error
		if byDefault.Time, err = time.Parse(time.RFC3339, f.timeText); err != nil || byDefault.Time.IsZero() {
			return nil, fmt.Errorf("--time=%q: expected RFC 3339, such as 2027-01-08T04:30:00Z", f.timeText)
		}
	}
	targets := slices.Repeat([]backup.Target{byDefault}, slices.Max(shards)+1)
	for index, text := range slices.Concat(f.lastTokens, f.beforeTokens) {
		token, err := gtid.ParseToken(text)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(shards, token.Shard) || token.Sequence == 0 || targets[token.Shard] != byDefault {
			return nil, fmt.Errorf("target=%s: expected a sequence above 0, a shard below shard_count or in split_shards, and one target for each shard", text)
		}
		targets[token.Shard] = backup.Target{GTID: token.GTID, IsExclusive: index >= len(f.lastTokens)}
	}
	return targets, nil
}

// findSource returns the repositories of the cluster to restore from, at least one.
func (f *restoreFlags) findSource(ctx context.Context, newClusterID string) ([]backup.Repository, error) {
	repositories, err := listRepositories(ctx, f.location)
	if err != nil {
		return nil, err
	}
	var clusterIDs []string
	for _, repository := range repositories {
		clusterIDs = append(clusterIDs, repository.ClusterID)
	}
	clusterIDs = slices.Compact(clusterIDs)
	source := repositories[0]
	if f.sourceCluster != "" || len(clusterIDs) > 1 {
		source.ClusterID = f.sourceCluster
	}
	if !slices.Contains(clusterIDs, source.ClusterID) {
		return nil, fmt.Errorf("--source-cluster=%q: expected one of %q", f.sourceCluster, clusterIDs)
	}
	if source.ClusterID == newClusterID {
		// A surviving node of the old cluster could otherwise bring its longer history back.
		return nil, fmt.Errorf("the new cluster has the backup's cluster_id=%s; a restore needs a new cluster_id", newClusterID)
	}
	return slices.DeleteFunc(repositories, func(r backup.Repository) bool { return r.ClusterID != source.ClusterID }), nil
}
