package election

import (
	"cmp"
	"time"

	"example.com/cascade/internal/model/durability"
)

// This file chooses the timeouts of silence, and connects heartbeats to the failure detector (F7).

// Heartbeat is what a leader says of itself in every append message.
type Heartbeat struct {
	// Timeout is the silence after which voters replace it, or 0 if the heartbeat states none.
	Timeout          time.Duration
	RequestsFailover bool
	// IsCommitted is true if its epoch is known to have committed.
	IsCommitted bool
}

// GetTimeout returns the silence after which this voter replaces its leader or, as the leader, asks to be replaced.
func (e *Elector) GetTimeout(v *View) time.Duration {
	if v.IsLeading {
		return e.leader.timeout
	}
	// A long link delays and loses packets too often for a timeout that was not chosen for it.
	leader, _ := v.Membership.Current.FindMember(v.Leader)
	if v.StatedTimeout > 0 && (leader.Region == v.Self.Region || v.hasRegionRule()) && v.isMember(v.getID()) {
		return v.StatedTimeout
	}
	return e.getLongTimeout()
}

func (e *Elector) getLongTimeout() time.Duration {
	return e.backoff.Scale(max(e.timeouts.FailureTimeout, 3*RoundInterval), e.timeouts.MaxSilenceTimeout)
}

// chooseTimeout returns the timeout that the leader states. A short one needs frequent heartbeats, which an idle shard
// is spared. An unhealthy successor is still faster than a failed leader, so only a leader with frequent and long stalls gets the long one.
func (e *Elector) chooseTimeout(v *View) time.Duration {
	roundTrip, isMeasured := e.leader.quorum.GetRoundTrip()
	if !isMeasured {
		return e.leader.timeout
	}
	timeout := max(e.leader.replacementCost, e.timeouts.WithRoundTrip(roundTrip).LinkAllowance)
	if v.hasRegionRule() && v.Now >= e.leader.bulkLoadUntil {
		timeout = max(timeout, e.timeouts.WithRegionRoundTrip(e.leader.regionLinks.getLongest(v)).SilenceTimeout)
	} else if limit := e.getLatencyLimit(v); limit > e.timeouts.ElectionTimeout {
		timeout = max(timeout, limit)
	}
	lacksHealthySuccessor := v.Now >= e.leader.healthyFollowerUntil
	keepsStalling := lacksHealthySuccessor && e.health.HasFrequentStalls()
	switch {
	case v.Now >= e.leader.busyUntil || keepsStalling && v.Now < e.longStallUntil:
		return max(timeout, e.getLongTimeout())
	case keepsStalling:
		return max(timeout, min(e.timeouts.ContendedTimeout*3/2, e.timeouts.FailureTimeout)) // It outlasts a stall and the wait for the next heartbeat.
	case lacksHealthySuccessor:
		return max(timeout, e.timeouts.ContendedTimeout)
	}
	return timeout
}

// getCandidateTimeout returns the silence after which voters give up on a candidate. Where clients
// wait, that is about the last primary's timeout. It doubles with each failed election.
func (e *Elector) getCandidateTimeout() time.Duration {
	timeout := min(max(cmp.Or(e.lastTimeout, Unavailable), e.timeouts.ElectionTimeout), e.timeouts.CandidateTimeout)
	return e.backoff.Scale(timeout, e.timeouts.MaxSilenceTimeout)
}

// getLatencyLimit returns the latency above which this leader is slow. Neither
// a bulk load nor a commit that needs another region would be faster on a successor. Otherwise the
// slowness that ends its role, which lasts slowTimeoutCount limits, takes at least as long as its replacement.
func (e *Elector) getLatencyLimit(v *View) time.Duration {
	isLocal := func(member durability.Member) bool { return member.Region == v.Self.Region }
	if v.Now >= e.leader.bulkLoadUntil && v.Membership.IsSatisfied(isLocal) {
		return max(e.timeouts.ElectionTimeout, e.leader.replacementCost/slowTimeoutCount)
	}
	return e.timeouts.FailureTimeout
}

// getHeartbeatInterval returns the interval between ticks if no deadline is nearer.
func (e *Elector) getHeartbeatInterval(v *View) time.Duration {
	if !v.IsVoter && v.Self.ID != "" { // Otherwise the plan may arrive, and this node be elected, before the next tick.
		return MaxTickInterval
	}
	return min(e.GetTimeout(v)/HeartbeatsPerTimeout, voterTickInterval)
}

// PlanHeartbeats returns the heartbeats that supplement the rounds, while those are too rare for the timeout.
func (e *Elector) PlanHeartbeats(v *View) (receivers []string, interval time.Duration) {
	if v.IsLeading && !e.leader.requestsFailover && needsHeartbeats(e.leader.timeout) {
		receivers = v.listOtherVoters()
	}
	return receivers, e.getHeartbeatInterval(v)
}

func needsHeartbeats(timeout time.Duration) bool { return timeout < HeartbeatsPerTimeout*RoundInterval }

// GetHeartbeat returns what this leader says of itself.
func (e *Elector) GetHeartbeat() Heartbeat {
	return Heartbeat{Timeout: e.leader.timeout, RequestsFailover: e.leader.requestsFailover}
}

// ObserveHeartbeat takes a sign of life of the promised epoch's leader.
func (e *Elector) ObserveHeartbeat(v *View, heartbeat Heartbeat) {
	if heartbeat.RequestsFailover || e.lacksOverdueFrame(v) {
		e.ObserveLeaderLost()
		return
	}
	if heartbeat.IsCommitted {
		e.ObserveEpochCommitted()
		e.lastTimeout = e.GetTimeout(v)
	}
	e.detector.Restart(e.GetTimeout(v), min(v.GetTimeSinceTick(), e.getHeartbeatInterval(v)))
}

// ObserveAnnouncement is ObserveHeartbeat for a voter that does not stream from the leader. A new
// leader that sends frequent heartbeats keeps the timeout of a candidate, since the next election may need this voter.
func (e *Elector) ObserveAnnouncement(v *View, heartbeat Heartbeat) {
	if e.IsAwaitingFirstCommit() && !heartbeat.RequestsFailover && heartbeat.Timeout > 0 && needsHeartbeats(heartbeat.Timeout) {
		e.ObserveCandidate(v)
	} else {
		e.ObserveHeartbeat(v, heartbeat)
	}
}

// IsAwaitingFirstCommit reports whether this node has yet to see its promised epoch commit.
func (e *Elector) IsAwaitingFirstCommit() bool { return e.backoff > 0 }

// ObserveEpochCommitted ends a series of failed elections.
func (e *Elector) ObserveEpochCommitted() { e.backoff = 0 }

// ObserveCandidate takes a sign of life of a candidate, or of a leader that has shipped nothing yet.
func (e *Elector) ObserveCandidate(v *View) {
	sinceTick := min(v.GetTimeSinceTick(), e.getHeartbeatInterval(v))
	e.detector.Restart(max(e.getCandidateTimeout(), e.detector.GetRemaining()-sinceTick), sinceTick)
}

// AwaitKnownLeader gives the leader that a starting node finds in its log the time to reach it.
func (e *Elector) AwaitKnownLeader() { e.detector.Restart(e.timeouts.FailureTimeout, 0) }

// ObserveLeaderLost takes evidence that the leader has failed, such as the end of its stream.
func (e *Elector) ObserveLeaderLost() { e.detector.Expire() }

// IsSuspecting reports whether the leader's timeout has expired or is about to.
func (e *Elector) IsSuspecting() bool { return e.detector.IsSuspecting() }
