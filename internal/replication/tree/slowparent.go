package tree

import (
	"slices"
	"time"

	"example.com/cascade/internal/base/pacing"
	"example.com/cascade/internal/model/shard"
)

// This file lets a relay or reader leave a parent that delivers frames, but too slowly (T3).

const (
	// A node is falling behind if its data is older than slowParentInterval, and has aged for that long.
	slowParentInterval = 3 * time.Second
	// maxTrialInterval bounds the growing interval between trials, since the node's own link may be the cause.
	maxTrialInterval = time.Minute
	// slowParentPenalty is how long a node stays away from a planned parent that was too slow.
	slowParentPenalty = 15 * time.Second
)

// lagMonitor decides when a node tries a second stream beside its working one.
type lagMonitor struct {
	check pacing.Pacer
	// staleness is that of the last check, or 0 if the node was current enough.
	staleness time.Duration
	// trialCount counts the trials since then.
	trialCount int
}

func (m *lagMonitor) isTrialDue(now, staleness time.Duration) bool {
	if staleness < slowParentInterval {
		*m = lagMonitor{}
		return false
	}
	if !m.check.TryAcquire(now, min(slowParentInterval<<min(m.trialCount, 8), maxTrialInterval)) {
		return false
	}
	previous := m.staleness
	m.staleness = staleness
	return previous > 0 && staleness > previous
}

// openTrialStream asks the next node of the tier above. A reader stays in its region, whose long link may be what is slow.
func (u *Upstream) openTrialStream(now time.Duration, view UpstreamView) {
	peers := slices.DeleteFunc(slices.Clone(view.Peers), func(peer shard.Peer) bool {
		rank := view.getParentRank(peer)
		isAbove := rank == rankNearbyRelay || rank == rankNearbyVoter || rank == rankDistantVoter && view.Self.Role == shard.RoleRelay
		return !isAbove || peer.Drained || peer.ID == u.current.Parent
	})
	if len(peers) > 0 {
		u.openCandidateStream(now, Source{Parent: peers[u.lag.trialCount%len(peers)].ID})
		u.candidateStreams[len(u.candidateStreams)-1].isTrial = true
		u.lag.trialCount++
	}
}

// hasWonTrial reports whether trial has delivered more than twice as much as the current stream.
func (u *Upstream) hasWonTrial(now time.Duration, trial *stream) bool {
	start := trial.Start.Sequence
	return now-trial.openedAt >= ParentTimeout && trial.received.Sequence-start > 2*(max(u.current.received.Sequence, start)-start)
}
