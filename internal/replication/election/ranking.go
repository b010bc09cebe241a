package election

import (
	"fmt"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// stalledPercentStep is by how much a machine must stall more than the best one to rank lower.
const stalledPercentStep = 8

// Successor is what is known of a voter that could become the primary.
type Successor struct {
	shard.Peer
	// IsSilent is true if its Penalty and Condition are unknown. It then ranks as if they were the best.
	IsSilent  bool
	Penalty   CandidatePenalty
	Condition Condition
	// IsBehind is true if the voter would have to fetch or discard frames first.
	IsBehind bool
	// Last is the end of its log, if that is known.
	Last     gtid.Sequence
	IsMember bool
	// PlacementCost is the planner's, which sees all shards. Voters leave it 0.
	PlacementCost int
	// ChildCount counts the relays and readers that the voter feeds.
	ChildCount int
}

// Succession describes a change of primary.
type Succession struct {
	// Previous is the leader to replace, if there is one, and Epoch its epoch.
	Previous shard.Peer
	Epoch    gtid.Epoch
	// Preferred is the plan's choice of a first primary.
	Preferred string
	// PrimaryRegion is that of the plan.
	PrimaryRegion string
	// KeepsTies leaves equal successors in their order, so that a dry run names the one that the operation chooses.
	KeepsTies bool
}

// RankSuccessors orders successors, the best first (F7). Failovers, switchovers,
// a slow primary and the planner all choose by it.
func (s Succession) RankSuccessors(successors []Successor) {
	best := Condition{StalledPercent: 100, StolenPercent: math.MaxInt32}
	for _, voter := range successors {
		if !voter.IsSilent {
			best.StalledPercent = min(best.StalledPercent, voter.Condition.StalledPercent)
		}
		best.StolenPercent = min(best.StolenPercent, voter.Condition.StolenPercent) // A starved voter lets a silent one run first.
	}
	slices.SortStableFunc(successors, func(a, b Successor) int {
		return slices.Compare(s.getSortKey(a, best), s.getSortKey(b, best))
	})
}

func (s Succession) getSortKey(voter Successor, best Condition) []int {
	isFirst := s.Previous.ID == ""
	return []int{
		int(max(voter.Penalty, PenaltyUnhealthy)),
		// Copying a backlog stops the shard for seconds, whereas a slow primary soon hands over.
		countTrue(voter.IsBehind),
		countTrue(voter.IsBehind) * -int(voter.Last),
		int(voter.Penalty),
		countTrue(isFirst && voter.ID != s.Preferred),
		countTrue(voter.Condition.IsCold),
		countTrue(voter.ID == s.Previous.ID),
		countTrue(!voter.IsMember),
		countTrue(voter.Region != s.PrimaryRegion),
		voter.PlacementCost,
		countTrue(voter.Region != s.Previous.Region),
		max(voter.Condition.StolenPercent-best.StolenPercent, 0) / stolenPercentMargin,
		max(voter.Condition.StalledPercent-best.StalledPercent, 0) / stalledPercentStep,
		countTrue(!voter.IsPlannedSuccessor),
		countTrue(voter.Zone == s.Previous.Zone), // It may be failing with the primary.
		voter.ChildCount,
		// Shards that fail over together must not all choose the same host.
		countTrue(!s.KeepsTies) * int(xxhash.Sum64String(fmt.Sprint(s.Epoch, voter.ID))),
	}
}

func countTrue(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// GetNextEpoch returns the epoch in which a candidate runs, given the highest known one,
// its rank and its index among the voters. The best-ranked of racing candidates gets the
// highest. Those that claim the same rank still differ, so they split no vote (F7).
func GetNextEpoch(highest gtid.Epoch, rank, voterIndex int) gtid.Epoch {
	const rankCount, indexCount = 2, 8
	const stride = rankCount * indexCount
	return (highest/stride+2)*stride - 1 - gtid.Epoch(min(rank, rankCount-1)*indexCount+voterIndex%indexCount)
}
