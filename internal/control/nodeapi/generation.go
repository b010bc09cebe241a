package nodeapi

import (
	"cmp"
	"slices"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// RouteReport is a member's route, which is zero if the member did not answer.
type RouteReport struct {
	Route
	// IsDistant is true for a member outside this node's region.
	IsDistant bool
	// IsVoter is true for a voter. Other members do not notice the loss of a primary.
	IsVoter bool
}

// DescribeRecoveries returns the part of a Route that follows from a node's durable state.
func DescribeRecoveries(state shard.DurableState) (route Route) {
	// The promise of a restored disk is the first epoch of a generation that no recovery may ever have started.
	if epoch := state.GetSupersedingEpoch(); epoch != state.PromisedEpoch || (epoch-1).NextGeneration() != epoch {
		route.RecoveryEpoch = epoch
	}
	if election := state.Election; election != nil {
		route.OriginEpoch, route.OriginStoreID = election.Origin.Epoch, election.Origin.StoreID
	}
	route.RecoveryEpoch = max(route.RecoveryEpoch, state.GetOriginEpoch())
	if state.GetConflictingOrigin() != nil {
		route.ConflictStoreID = state.StoreID
	}
	return route
}

func (r RouteReport) getLatestEpoch() gtid.Epoch { return max(r.Epoch, r.RecoveryEpoch) }

// ReplacesOrigin reports whether the member knows of a recovery after that of origin. It is then a witness.
func (r RouteReport) ReplacesOrigin(origin shard.Origin) bool {
	return r.getLatestEpoch().Generation() > origin.Epoch.Generation() || r.ConflictStoreID == shard.FormatConflictStoreID(origin) ||
		r.Epoch > r.OriginEpoch && shard.Origin{Epoch: r.OriginEpoch, StoreID: r.OriginStoreID}.Overrides(origin)
}

// HasWitness reports whether any member knows of a recovery after that of origin. A restarted voter must then not count.
func HasWitness(origin shard.Origin, reports []RouteReport) bool {
	return slices.ContainsFunc(reports, func(report RouteReport) bool { return report.ReplacesOrigin(origin) })
}

// ChooseFencedStoreID returns the identity with which a voter of origin must fence itself, given the
// reports of all other members, or "" if they do not prove a later recovery. isStarting is true
// if the voter has not been current with a primary since its start.
//
// Any witness is proof, with one exception that keeps the key of a single relay or reader from
// stopping a working shard: it is alone, and a distant member that knows a primary contradicts it.
func ChooseFencedStoreID(origin shard.Origin, reports []RouteReport, isStarting bool) string {
	var witnesses []RouteReport
	isContradicted, isShardWorking := false, !isStarting
	for _, report := range reports {
		if report.ReplacesOrigin(origin) {
			witnesses = append(witnesses, report)
			continue
		}
		isContradicted = isContradicted || report.IsDistant && report.Epoch != 0
		isShardWorking = isShardWorking || report.IsVoter && report.IsCurrent
	}
	if len(witnesses) == 0 || len(witnesses) == 1 && !witnesses[0].IsVoter && isContradicted && isShardWorking {
		return ""
	}
	earliest := slices.MinFunc(witnesses, func(a, b RouteReport) int { return cmp.Compare(a.getLatestEpoch(), b.getLatestEpoch()) })
	if epoch := earliest.getLatestEpoch(); epoch.Generation() > origin.Epoch.Generation() {
		return shard.FormatSupersededStoreID(epoch)
	}
	return shard.FormatConflictStoreID(origin)
}
