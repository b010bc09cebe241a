package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/protocol"
)

const (
	// At every generationCheckInterval a voter asks generationSampleSize members for their epoch.
	generationCheckInterval = time.Second
	generationSampleSize    = 4
	// generationWitnessCount keeps the key of a single reader from stopping a shard that is not cut off.
	generationWitnessCount = 2
)

// watchGeneration fences this node if it is a voter that has missed a forced failover (S3).
// It asks for routes, which members give even to a node that the shard has removed.
func (n *node) watchGeneration(ctx context.Context) {
	for wakeup.Sleep(ctx, generationCheckInterval) {
		i, state := n.instance.Load(), n.directory.State()
		election := state.Election
		if i == nil || election == nil || n.view.Load() == nil || !i.getProgress().IsVoter {
			continue
		}
		origin := election.Origin
		if state.IsSuperseded() {
			i.fenceOrigin(origin, shard.FormatSupersededStoreID(state.PromisedEpoch))
			continue
		}
		if record := n.view.Load().Record; record.StoreID != state.StoreID && record.Primary != "" && record.PrimaryEpoch.Generation() > origin.Epoch.Generation() {
			i.fenceOrigin(origin, shard.FormatSupersededStoreID(record.PrimaryEpoch))
			continue
		}
		// A removed voter gets no answer to its mark queries, so only this check precedes its election (E13).
		isStarting := i.getProgress().CurrentAt.Before(n.startedAt)
		if !isStarting && !n.sampleLaterRecovery(ctx, origin) {
			continue
		}
		if storeID := chooseFencedStoreID(origin, n.queryRoutes(ctx, n.listOtherMembers()), isStarting); storeID != "" {
			i.fenceOrigin(origin, storeID)
		}
	}
}

// sampleLaterRecovery reports whether any of generationSampleSize random members knows a recovery after that of origin.
func (n *node) sampleLaterRecovery(ctx context.Context, origin shard.Origin) bool {
	members := n.listOtherMembers()
	rand.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	sample := n.queryRoutes(ctx, members[:min(len(members), generationSampleSize)])
	return slices.ContainsFunc(sample, func(report routeReport) bool { return report.replacesOrigin(origin) })
}

// routeReport is a member's route, which is zero if the member did not answer.
type routeReport struct {
	nodeapi.Route
	// isDistant is true for a member outside this node's region.
	isDistant bool
	// isVoter is true for a voter. Other members do not notice the loss of a primary.
	isVoter bool
}

func (n *node) queryRoutes(ctx context.Context, members []metadata.NodeSpec) []routeReport {
	return queryMembers(ctx, members, func(ctx context.Context, member metadata.NodeSpec) routeReport {
		report := routeReport{isDistant: member.Region != n.spec.Region, isVoter: member.Role == shard.RoleVoter}
		if route, err := n.queryRoute(ctx, member.AdminAddress); err == nil && route.ClusterID == n.Cluster.ID && route.Shard == n.spec.Shard {
			report.Route = route
		}
		return report
	})
}

// replacesOrigin reports whether the member has had a primary of a recovery after that of origin.
func (r routeReport) replacesOrigin(origin shard.Origin) bool {
	return r.Epoch.Generation() > origin.Epoch.Generation() ||
		r.Epoch > r.OriginEpoch && shard.Origin{Epoch: r.OriginEpoch, StoreID: r.OriginStoreID}.Overrides(origin)
}

// chooseFencedStoreID returns the identity with which a voter of origin must fence itself, given the
// reports of all other members, or "" if they do not prove a later recovery. isStarting is true
// if the voter has not been current with a primary since its start.
func chooseFencedStoreID(origin shard.Origin, reports []routeReport, isStarting bool) string {
	var epochs []gtid.Epoch
	var isAnySilent, isContradicted bool
	for _, report := range reports {
		switch {
		case report.replacesOrigin(origin):
			epochs = append(epochs, report.Epoch)
		case report.isDistant && report.ClusterID == "":
			isAnySilent = true
		case report.isDistant:
			isContradicted = true
		}
	}
	// A voter that is cut off from all other distant members cannot find a second witness.
	isCutOff := isAnySilent && !isContradicted
	// One witness cannot stop a shard that has no working primary.
	isShardStopped := isStarting && !slices.ContainsFunc(reports, func(report routeReport) bool {
		return report.isVoter && report.IsCurrent && !report.replacesOrigin(origin)
	})
	if len(epochs) == 0 || len(epochs) < generationWitnessCount && !isCutOff && !isShardStopped {
		return ""
	}
	if epoch := slices.Min(epochs); epoch.Generation() > origin.Epoch.Generation() {
		return shard.FormatSupersededStoreID(epoch)
	}
	return shard.FormatConflictStoreID(origin)
}

// fenceOrigin restarts a replica that still has origin with storeID, an identity that no
// store has. It then takes part in nothing until a controller makes it adopt one.
func (i *instance) fenceOrigin(origin shard.Origin, storeID string) {
	i.step(func(replica *protocol.Replica) {
		if state := replica.GetStatus().Durable; state.Election != nil && state.Election.Origin.IsSame(&origin) {
			i.stop(lifecycle.RestartWithStore(storeID, &origin, state.Incarnation))
		}
	})
}
