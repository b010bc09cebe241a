package planner

import (
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/election"
)

// maxHoldDoublings bounds the time for which a host that keeps losing its primaries gets none, to 64 times the delay.
const maxHoldDoublings = 6

// Rebalancer chooses the switchovers with which the leading controller evens out the primaries by itself.
type Rebalancer struct {
	// delay is how long a voter must have worked, and its host must have lost no primary, before it becomes the primary.
	delay time.Duration
	hosts map[string]*hostHistory
	// unusableAt is when each voter was last seen drained or not working. It is apart from hosts, so that one dead voter does not keep primaries off its host.
	unusableAt map[string]time.Time
	// primaries has each shard's primary in the last round, and lastMove that round's result.
	primaries map[int]topology.NodeSpec
	lastMove  PrimaryMove
}

// hostHistory is what a Rebalancer remembers of a host.
type hostHistory struct {
	// faultAt is when the host last lost a primary, and filledAt when it last got a primary.
	faultAt, filledAt time.Time
	// doublings counts the consecutive times that the host lost a primary soon after it got one.
	doublings int
}

// PrimaryMove is a switchover of Shard to Successor.
type PrimaryMove struct {
	Shard     Shard
	Successor topology.NodeSpec
	Reason    string
}

// NewRebalancer returns a Rebalancer that moves nothing within delay of its first round.
func NewRebalancer(delay time.Duration) *Rebalancer {
	return &Rebalancer{delay: delay, hosts: make(map[string]*hostHistory), unusableAt: make(map[string]time.Time), primaries: make(map[int]topology.NodeSpec)}
}

// ChooseMove returns the switchover that relieves the busiest host, if any lowers the imbalance. The caller passes all shards
// in every round. isReserved selects the shards whose primaries operators decide at present.
func (r *Rebalancer) ChooseMove(shards []Shard, isReserved func(Shard) bool, now time.Time) (move PrimaryMove, found bool) {
	for _, s := range shards {
		r.recordFaults(s, now)
	}
	load, highestCost := countShardPrimaries(shards), 0
	for _, s := range shards {
		primary := s.getPrimary()
		// The nodes return a primary to its region by themselves.
		if !s.IsWritable() || s.Layout.Paused || s.Health[primary.ID].Condition != Stable || !s.isInPrimaryRegion(primary) || isReserved(s) {
			continue
		}
		best := load.choosePrimary(s, primary, func(voter topology.NodeSpec) bool {
			host := r.hosts[voter.Host]
			return now.Sub(r.unusableAt[voter.ID]) >= r.delay && s.isInAckSet(voter.ID) && now.Sub(host.faultAt) >= r.delay<<host.doublings &&
				!s.hasStarvedHost(voter)
		})
		if cost := load.getCost(primary); best != primary && cost > highestCost {
			reason := fmt.Sprintf("host=%s or its zone had fewer primaries than host=%s or its zone", best.Host, primary.Host)
			move, found, highestCost = PrimaryMove{s, best, reason}, true, cost
		}
	}
	if r.lastMove = move; found {
		r.hosts[move.Successor.Host].filledAt = now
	}
	return move, found
}

// hasStarvedHost reports whether voter would be a slow primary, and soon hand over to a better host by itself.
func (s Shard) hasStarvedHost(voter topology.NodeSpec) bool {
	return slices.ContainsFunc(s.Layout.ListNodes(), func(other topology.NodeSpec) bool {
		return other.Promotable && other.Region == voter.Region && s.isUsable(other.ID) &&
			election.IsStarvedBeside(s.Health[voter.ID].Status.StolenPercent, s.Health[other.ID].Status.StolenPercent)
	})
}

func (r *Rebalancer) recordFaults(s Shard, now time.Time) {
	previous, primary := r.primaries[s.ID], s.getPrimary()
	r.primaries[s.ID] = primary
	isOwnMove := r.lastMove.Successor.ID != "" && r.lastMove.Shard.ID == s.ID
	switch {
	case isOwnMove && primary.ID != r.lastMove.Successor.ID: // The switchover failed, or was undone at once.
		r.recordLostPrimary(r.lastMove.Successor.Host, now)
	case !isOwnMove && previous.ID != "" && previous.ID != primary.ID:
		r.recordLostPrimary(previous.Host, now)
	}
	for _, node := range s.Layout.Nodes {
		if r.getHost(node.Host, now); node.Promotable && (!s.isUsable(node.ID) || node.Drained) {
			r.unusableAt[node.ID] = now
		}
	}
}

// recordLostPrimary doubles the host's delay if a move preceded the loss. A host whose primaries hand over
// because it is slow looks healthy without them, and would otherwise get them back for ever.
func (r *Rebalancer) recordLostPrimary(name string, now time.Time) {
	host := r.getHost(name, now)
	switch {
	case now.Sub(host.filledAt) > r.delay<<(maxHoldDoublings+1):
		host.doublings = 0
	case !host.filledAt.Before(host.faultAt):
		host.doublings = min(host.doublings+1, maxHoldDoublings)
	}
	host.faultAt = now
}

func (r *Rebalancer) getHost(name string, now time.Time) *hostHistory {
	if r.hosts[name] == nil {
		r.hosts[name] = &hostHistory{faultAt: now}
	}
	return r.hosts[name]
}
