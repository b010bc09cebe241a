package protocol

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/election"
	"example.com/cascade/internal/replication/tree"
)

// follower is the leader's view of one incarnation of a voter.
type follower struct {
	election.Voter
	synced                gtid.Sequence
	round                 uint64
	penalty               election.CandidatePenalty
	condition             election.Condition
	subscribedAt, heardAt time.Duration
	// syncedAt is the last time that synced advanced, or was the end of the log.
	syncedAt time.Duration
	// currentAt is the latest time whose whole log the follower has synced,
	// if isCurrentKnown. It moves each time that the follower passes target.
	currentAt      time.Duration
	isCurrentKnown bool
	target         roundSample
}

// recordAck takes an acknowledgement on a stream whose subscription listed predecessors.
func (f *follower) recordAck(ack tree.Ack, predecessors []string, now time.Duration) {
	if ack.Synced > f.synced {
		f.syncedAt = now
	}
	f.synced, f.round = max(f.synced, ack.Synced), max(f.round, ack.Round)
	f.penalty, f.condition, f.heardAt = ack.Penalty, ack.Condition, now
	f.Inherited = predecessors[len(predecessors)-min(max(ack.InheritedCount, 0), len(predecessors)):]
}

func (f *follower) isReachable(now, timeout time.Duration) bool { return now-f.heardAt < timeout }

func (f *follower) isWithinLag(now time.Duration) bool {
	return f.isCurrentKnown && now-f.currentAt <= maxFollowerLag
}

// followers holds one follower for each node, with only the progress that it
// has acknowledged in this epoch (A5).
type followers []*follower

// find returns the follower that answers for member, or nil.
func (all followers) find(member durability.Member) *follower {
	if f := all.findNode(member.ID); f != nil && f.AnswersFor(member) {
		return f
	}
	return nil
}

func (all followers) findNode(id string) *follower {
	for _, f := range all {
		if f.Member.ID == id {
			return f
		}
	}
	return nil
}

// reset forgets what any incarnation of member has acknowledged, since its disk
// may have been replaced or rolled back since then (D2, D3).
func (all *followers) reset(member durability.Member, now roundSample) {
	heardAt := now.startedAt
	if known := all.find(member); known != nil {
		heardAt = known.heardAt // A voter that subscribes but never acknowledges is unreachable.
	}
	*all = slices.DeleteFunc(*all, func(f *follower) bool { return f.Member.ID == member.ID })
	*all = append(*all, &follower{Voter: election.Voter{Member: member}, subscribedAt: now.startedAt, heardAt: heardAt, syncedAt: now.startedAt, target: now})
}

// updateLags gives each reachable follower that has reached its target the next one.
func (all followers) updateLags(now roundSample, timeout time.Duration) {
	for _, f := range all {
		if f.synced >= now.last {
			f.syncedAt = now.startedAt
		}
		if f.synced >= f.target.last && f.isReachable(now.startedAt, timeout) {
			f.currentAt, f.isCurrentKnown, f.target = f.target.startedAt, true, now
		}
	}
}
