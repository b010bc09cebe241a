package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/protocol"
)

const (
	// At every generationCheckInterval a voter asks generationSampleSize members for their epoch.
	generationCheckInterval = time.Second
	generationSampleSize    = 4
	// generationWitnessCount keeps the key of a single reader from stopping a shard.
	generationWitnessCount = 2
)

// watchGeneration fences this node if it is a voter that has missed a forced failover (S3).
// It asks for routes, which members give even to a node that the shard has removed.
func (n *node) watchGeneration(ctx context.Context) {
	for wakeup.Sleep(ctx, generationCheckInterval) {
		i, state := n.instance.Load(), n.directory.State()
		election := state.Election
		if i == nil || election == nil || !i.getProgress().IsVoter {
			continue
		}
		if state.IsSuperseded() {
			i.fenceBefore(state.PromisedEpoch)
			continue
		}
		members := n.listOtherMembers()
		rand.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
		if len(n.listLaterEpochs(ctx, members[:min(len(members), generationSampleSize)], election.Origin)) == 0 {
			continue
		}
		if epochs := n.listLaterEpochs(ctx, members, election.Origin); len(epochs) >= generationWitnessCount {
			i.fenceBefore(slices.Min(epochs))
		}
	}
}

// listLaterEpochs returns the epoch of each of members that is in a later generation than origin.
func (n *node) listLaterEpochs(ctx context.Context, members []metadata.NodeSpec, origin shard.Origin) []gtid.Epoch {
	epochs := queryMembers(ctx, members, func(ctx context.Context, member metadata.NodeSpec) gtid.Epoch {
		if route, err := n.queryRoute(ctx, member.AdminAddress); err == nil && route.ClusterID == n.Cluster.ID && route.Shard == n.spec.Shard {
			return route.Epoch
		}
		return 0
	})
	return slices.DeleteFunc(epochs, func(epoch gtid.Epoch) bool { return epoch.Generation() <= origin.Epoch.Generation() })
}

// fenceBefore restarts a replica of a generation before that of epoch with an identity
// that no store has. It then takes part in nothing until a controller makes it adopt one.
func (i *instance) fenceBefore(epoch gtid.Epoch) {
	i.step(func(replica *protocol.Replica) {
		if state := replica.GetStatus().Durable; state.Election != nil && state.Election.Origin.Epoch.Generation() < epoch.Generation() {
			i.stop(lifecycle.RestartWithStore(shard.FormatSupersededStoreID(epoch), &state.Election.Origin, state.Incarnation))
		}
	})
}
