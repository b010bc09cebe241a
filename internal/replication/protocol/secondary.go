package protocol

import (
	"slices"
	"time"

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
func (u *upstream) advanceSecondary(now time.Duration, tree treeView, isWorking bool) {
	if planned := u.selectSecondary(tree); planned != u.plannedSecondary {
		u.plannedSecondary, u.secondaryError, u.secondaryRetry = planned, "", pacer{}
	}
	if s := u.secondary; s != nil && (s.source != u.plannedSecondary || s.isSilent(now)) {
		u.failStream(s, "no reply")
	}
	if u.secondary == nil && u.plannedSecondary.parent != "" && isWorking && !u.current.isBehind && u.secondaryRetry.tryAcquire(now, returnInterval) {
		u.secondary = u.openStream(now, u.plannedSecondary)
	}
}

// selectSecondary returns the source of the second stream. Its parent is empty if there is none.
func (u *upstream) selectSecondary(tree treeView) (from source) {
	switch {
	case tree.isVoter:
		from.parent = tree.self.Parent
		if u.isFollowingLeader() && tree.canChain && tree.hasVoter(from.parent) {
			from.mode, from.epoch = ModeChained, u.current.epoch
		}
	case tree.self.Role == shard.RoleRelay:
		from = source{parent: tree.findSibling(), isStandby: true}
	}
	if u.current != nil && u.current.parent == from.parent {
		return source{}
	}
	return from
}

// isFollowingLeader reports whether the leader of the promised epoch has accepted this node's log.
func (u *upstream) isFollowingLeader() bool { return u.current != nil && u.current.mode == ModeTail }

// measureChain reports whether a moved voter can do without the leader's frames,
// because its parent delivers them in time (T1). The current stream must be the leader's.
func (u *upstream) measureChain(now time.Duration) (isKeepingUp bool) {
	chain := u.secondary
	if chain == nil || chain.mode != ModeChained {
		return false
	}
	leaderLast := max(u.current.heartbeat.Last, u.current.received.Sequence)
	chain.lag.Observe(now, uint64(leaderLast), uint64(chain.received.Sequence))
	if chain.lag.Get(now) > maxChainLag {
		chain.timelyFrameCount = 0
	}
	return chain.timelyFrameCount >= minTimelyFrameCount
}

// IsChaining reports whether this node is either end of a ModeChained stream.
func (r *Replica) IsChaining() bool {
	s := r.upstream.secondary
	return s != nil && s.mode == ModeChained || slices.ContainsFunc(r.feeds, func(f *feed) bool { return f.Mode == ModeChained })
}

// getParent returns the node that status shows as the parent, and why that is not the planned one.
func (u *upstream) getParent() (parent, plannedError string) {
	switch s := u.secondary; {
	case s != nil && s.isAccepted && !s.isStandby:
		return s.parent, ""
	case u.current == nil:
		return "", u.plannedError
	case u.plannedSecondary.parent != "" && !u.plannedSecondary.isStandby:
		return u.current.parent, u.secondaryError
	}
	return u.current.parent, u.plannedError
}

func (t treeView) hasVoter(id string) bool {
	return slices.ContainsFunc(t.peers, func(peer shard.Peer) bool { return peer.ID == id && peer.Role == shard.RoleVoter })
}

// findSibling returns the relay of this region that follows this one in a ring,
// or "" if there is none or it is a child. With a stream from it, a lost packet
// or a dead parent on one long link delays no reader (T3).
func (t treeView) findSibling() string {
	var sibling shard.Peer
	for _, peer := range t.peers {
		if peer.Role != shard.RoleRelay || peer.Region != t.self.Region || peer.Drained || peer.ID == t.self.ID {
			continue
		}
		if sibling.ID == "" || sibling.ID < t.self.ID && peer.ID > t.self.ID {
			sibling = peer
		}
	}
	if sibling.Parent == t.self.ID {
		return ""
	}
	return sibling.ID
}
