package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
)

// nodeTimeout bounds the wait for a node or a controller that does not answer.
const nodeTimeout = 2 * time.Second

// maxCurrentLag is the lag above which a replica is the last choice of donor: a default archive interval.
const maxCurrentLag = 5 * time.Second

// ErrMinorityReport means that a primary may not learn of a backup.
var ErrMinorityReport = errors.New("no majority of the voters has saved the backup's progress, so payments may expire before they are archived")

// Donor is a node to back up from.
type Donor struct {
	// URL is the base URL of its admin listener.
	URL string
	// CurrentAt is a time at which it had every committed transaction.
	CurrentAt     time.Time
	FormatVersion shard.FormatVersion
	// LastEpoch is that of its log's last frame, or 0 if its log is empty.
	LastEpoch gtid.Epoch
	// Ownership is that of its log.
	Ownership *split.Ownership
}

// Nodes reaches the nodes of one shard directly. The controllers only tell it
// of changed members, so a backup continues while they are down.
type Nodes struct {
	shard       int
	client      *nodeapi.Client
	formatURL   func(address string) string
	controllers *adminapi.Client
	members     atomic.Pointer[[]adminapi.NodeStatus]
}

// NewNodes starts from the IDs, regions and admin addresses of the nodes in known.
func NewNodes(known adminapi.ShardStatus, access *network.Network, controllers *adminapi.Client) *Nodes {
	n := &Nodes{shard: known.ID, client: nodeapi.NewClient(access.HTTPClient(), access.URL), formatURL: access.URL, controllers: controllers}
	n.members.Store(&known.Nodes)
	return n
}

// callEach calls all members at once, and joins their errors.
func callEach(ctx context.Context, members []adminapi.NodeStatus, call func(ctx context.Context, index int) error) error {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	var calls sync.WaitGroup
	failures := make([]error, len(members))
	for index, member := range members {
		calls.Go(func() {
			if err := call(ctx, index); err != nil {
				failures[index] = fmt.Errorf("node=%s: %w", member.ID, err)
			}
		})
	}
	calls.Wait()
	return errors.Join(failures...)
}

// ListDonors returns the current nodes, best first.
func (n *Nodes) ListDonors(ctx context.Context) (donors []Donor, err error) {
	if len(*n.members.Load()) == 0 { // A split has created the shard.
		n.refreshMembers(ctx)
	} else {
		go n.refreshMembers(ctx)
	}
	requestedAt, members := time.Now(), slices.Clone(*n.members.Load())
	var donorsByID sync.Map
	err = callEach(ctx, members, func(ctx context.Context, index int) error {
		member := &members[index]
		status, err := n.client.PollStatus(ctx, member.AdminAddress, requestedAt)
		member.Role, member.State, member.LagMs = status.Role, status.State, status.LagMs
		if err == nil { // Otherwise the controllers' report may still show a forced failover.
			member.GTIDSet = status.History
		}
		// LagMs alone is no bound: an idle replica and a primary, even a deposed one, report 0.
		lag := max(time.Duration(status.LagMs*float64(time.Millisecond)), status.Clock.Wall.Sub(status.CurrentAt))
		donorsByID.Store(member.ID, Donor{
			URL: n.formatURL(member.AdminAddress), CurrentAt: requestedAt.Add(-lag), FormatVersion: status.Durable.FormatVersion, LastEpoch: status.History.Last().Epoch,
			Ownership: status.Ownership,
		})
		return err
	})
	for _, node := range RankDonors(members) {
		donor, _ := donorsByID.Load(node.ID)
		donors = append(donors, donor.(Donor))
	}
	if len(donors) == 0 {
		return nil, errors.Join(fmt.Errorf("shard=%d has no node that is current", n.shard), err)
	}
	return donors, nil
}

func (n *Nodes) refreshMembers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	if status, err := n.controllers.GetShardStatus(ctx, n.shard); err == nil && len(status.Nodes) > 0 {
		n.members.Store(&status.Nodes)
	}
}

// Report sends report to every node, since any of them may become the primary.
// The error wraps ErrMinorityReport unless a majority of the voters has saved it.
func (n *Nodes) Report(ctx context.Context, report nodeapi.BackupReport) error {
	members := *n.members.Load()
	var voterCount, savedCount atomic.Int64
	err := callEach(ctx, members, func(ctx context.Context, index int) error {
		err := n.client.ReportBackup(ctx, members[index].AdminAddress, report)
		if role := members[index].Role; role == shard.RoleVoter || role == shard.RolePrimary {
			if voterCount.Add(1); err == nil {
				savedCount.Add(1)
			}
		}
		return err
	})
	if err != nil && 2*savedCount.Load() <= voterCount.Load() {
		return fmt.Errorf("%w (saved_count=%d of voter_count=%d): %w", ErrMinorityReport, savedCount.Load(), voterCount.Load(), err)
	}
	return err
}

// RankDonors returns the current ones of a shard's nodes, best first. Replicas
// in the primary's region come first, voters last among equals, and the primary
// after all but the lagging replicas. The order is stable, because successive snapshots of one node
// share most of their files. A node whose history a forced failover has replaced is not current.
func RankDonors(nodes []adminapi.NodeStatus) []adminapi.NodeStatus {
	var primaryRegion string
	var ranked []adminapi.NodeStatus
	var highestEpoch gtid.Epoch
	for _, node := range nodes {
		if node.State != shard.StateErrant {
			highestEpoch = max(highestEpoch, node.GTIDSet.Last().Epoch)
		}
	}
	for _, node := range nodes {
		if node.GTIDSet.Last().Epoch.Generation() < highestEpoch.Generation() {
			continue
		}
		if node.State == shard.StateLeading {
			primaryRegion = node.Region
		}
		if node.State == shard.StateStreaming || node.State == shard.StateLeading {
			ranked = append(ranked, node)
		}
	}
	computeCost := func(node adminapi.NodeStatus) (cost int) {
		isLagging := node.LagMs > float64(maxCurrentLag.Milliseconds())
		for _, isCostly := range []bool{isLagging, node.State == shard.StateLeading, node.Region != primaryRegion, node.Role == shard.RoleVoter} {
			if cost *= 2; isCostly {
				cost++
			}
		}
		return cost
	}
	slices.SortFunc(ranked, func(a, b adminapi.NodeStatus) int {
		return cmp.Or(cmp.Compare(computeCost(a), computeCost(b)), cmp.Compare(a.ID, b.ID))
	})
	return ranked
}
