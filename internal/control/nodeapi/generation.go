package nodeapi

import (
	"slices"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// generationWitnessCount keeps the key of a single reader from stopping a shard that is not cut off.
const generationWitnessCount = 2

// RouteReport is a member's route, which is zero if the member did not answer.
type RouteReport struct {
	Route
	// IsDistant is true for a member outside this node's region.
	IsDistant bool
	// IsVoter is true for a voter. Other members do not notice the loss of a primary.
	IsVoter bool
}

// ReplacesOrigin reports whether the member has had a primary of a recovery after that of origin.
func (r RouteReport) ReplacesOrigin(origin shard.Origin) bool {
	return r.Epoch.Generation() > origin.Epoch.Generation() ||
		r.Epoch > r.OriginEpoch && shard.Origin{Epoch: r.OriginEpoch, StoreID: r.OriginStoreID}.Overrides(origin)
}

// ChooseFencedStoreID returns the identity with which a voter of origin must fence itself, given the
// reports of all other members, or "" if they do not prove a later recovery. isStarting is true
// if the voter has not been current with a primary since its start.
func ChooseFencedStoreID(origin shard.Origin, reports []RouteReport, isStarting bool) string {
	var epochs []gtid.Epoch
	var isAnySilent, isContradicted bool
	for _, report := range reports {
		switch {
		case report.ReplacesOrigin(origin):
			epochs = append(epochs, report.Epoch)
		case report.IsDistant && report.ClusterID == "":
			isAnySilent = true
		case report.IsDistant:
			isContradicted = true
		}
	}
	// A voter that is cut off from all other distant members cannot find a second witness.
	isCutOff := isAnySilent && !isContradicted
	// One witness cannot stop a shard that has no working primary.
	isShardStopped := isStarting && !slices.ContainsFunc(reports, func(report RouteReport) bool {
		return report.IsVoter && report.IsCurrent && !report.ReplacesOrigin(origin)
	})
	if len(epochs) == 0 || len(epochs) < generationWitnessCount && !isCutOff && !isShardStopped {
		return ""
	}
	if epoch := slices.Min(epochs); epoch.Generation() > origin.Epoch.Generation() {
		return shard.FormatSupersededStoreID(epoch)
	}
	return shard.FormatConflictStoreID(origin)
}
