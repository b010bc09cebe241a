package tree

import (
	"time"

	"example.com/cascade/internal/base/pacing"
	"example.com/cascade/internal/model/shard"
)

const (
	// maxChainLag is the most that a moved voter's parent may add to the delay of a frame.
	maxChainLag = 2 * time.Millisecond
	// minTimelyFrameCount is how many frames in a row it must deliver in time to replace the leader.
	minTimelyFrameCount = 16
)

// advanceSecondary keeps the second stream of a moved voter or a relay. The node
// takes each frame from whichever stream delivers it first.
func (u *Upstream) advanceSecondary(now time.Duration, view UpstreamView, isWorking bool) {
	if planned := u.selectSecondary(view); planned != u.plannedSecondary {
		u.plannedSecondary, u.secondaryError, u.secondaryRetry = planned, "", pacing.Pacer{}
	}
	if s := u.secondary; s != nil && (s.Source != u.plannedSecondary || s.isSilent(now)) {
		u.failStream(s, "no reply")
	}
	if u.secondary == nil && u.plannedSecondary.Parent != "" && isWorking && !u.current.isBehind && u.secondaryRetry.TryAcquire(now, returnInterval) {
		u.secondary = u.openStream(now, u.plannedSecondary)
	}
}

// selectSecondary returns the source of the second stream. Its parent is empty if there is none.
func (u *Upstream) selectSecondary(view UpstreamView) (from Source) {
	switch {
	case view.IsVoter:
		from.Parent = view.Self.Parent
		if u.IsFollowingLeader() && view.CanChain && hasVoter(view.Peers, from.Parent) {
			from.Mode, from.Epoch = ModeChained, u.current.Epoch
		}
	case view.Self.Role == shard.RoleRelay:
		from = Source{Parent: view.findSibling(), IsStandby: true}
	}
	if u.current != nil && u.current.Parent == from.Parent {
		return Source{}
	}
	return from
}

// IsFollowingLeader reports whether the leader of the promised epoch has accepted this node's log.
func (u *Upstream) IsFollowingLeader() bool { return u.current != nil && u.current.Mode == ModeTail }

// measureChain reports whether a moved voter can do without the leader's frames,
// because its parent delivers them in time (T1). The current stream must be the leader's.
func (u *Upstream) measureChain(now time.Duration) (isKeepingUp bool) {
	chain := u.secondary
	if chain == nil || chain.Mode != ModeChained {
		return false
	}
	leaderLast := max(u.current.heartbeat.Last, u.current.received.Sequence)
	chain.lag.Observe(now, uint64(leaderLast), uint64(chain.received.Sequence))
	if chain.lag.Get(now) > maxChainLag {
		chain.timelyFrameCount = 0
	}
	return chain.timelyFrameCount >= minTimelyFrameCount
}

// IsChaining reports whether this node takes the leader's frames through another voter.
func (u *Upstream) IsChaining() bool { return u.secondary != nil && u.secondary.Mode == ModeChained }

// GetParent returns the node that status shows as the parent, and why that is not the planned one.
func (u *Upstream) GetParent() (parent, plannedError string) {
	switch s := u.secondary; {
	case s != nil && s.isAccepted && !s.IsStandby:
		return s.Parent, ""
	case u.current == nil:
		return "", u.plannedError
	case u.plannedSecondary.Parent != "" && !u.plannedSecondary.IsStandby:
		return u.current.Parent, u.secondaryError
	}
	return u.current.Parent, u.plannedError
}

// findSibling returns the relay of this region that follows this one in a ring,
// or "" if there is none or it is a child. With a stream from it, a lost packet
// or a dead parent on one long link delays no reader (T3).
func (t UpstreamView) findSibling() string {
	var sibling shard.Peer
	for _, peer := range t.Peers {
		if peer.Role != shard.RoleRelay || peer.Region != t.Self.Region || peer.Drained || peer.ID == t.Self.ID {
			continue
		}
		if sibling.ID == "" || sibling.ID < t.Self.ID && peer.ID > t.Self.ID {
			sibling = peer
		}
	}
	if sibling.Parent == t.Self.ID {
		return ""
	}
	return sibling.ID
}
