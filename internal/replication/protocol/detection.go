package protocol

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/replication/election"
	"example.com/cascade/internal/replication/tree"
)

// This file connects heartbeats and timeouts to the failure detector (E9).

// getTimeout returns the silence after which this voter replaces its leader
// or, as the leader, asks to be replaced. The leader states it in every append message.
func (r *Replica) getTimeout() time.Duration {
	if r.leadership != nil {
		return r.primary.timeout
	}
	// A long link delays and loses packets too often for a short timeout.
	leader, _ := r.membership.Current.FindMember(r.leader.id)
	if state, _ := r.upstream.GetLeaderState(); state.Timeout > 0 && leader.Region == r.self.Region && r.isMember(r.options.ID) {
		return state.Timeout
	}
	return r.getLongTimeout()
}

func (r *Replica) getLongTimeout() time.Duration {
	return r.elector.backoff.Scale(max(r.options.FailureTimeout, 3*roundInterval), maxTimeout)
}

// chooseTimeout returns the timeout that the leader states. A short one
// needs frequent heartbeats, which an idle shard is spared, and gains nothing without a healthy successor.
func (r *Replica) chooseTimeout(service election.Service) time.Duration {
	roundTrip, isMeasured := r.primary.quorum.GetRoundTrip()
	if !isMeasured {
		return r.getLongTimeout()
	}
	timeout := max(r.getLatencyLimit(), min(minRoundTripsPerTimeout*roundTrip, blockedTimeout))
	if service.IsContended {
		timeout = max(timeout, min(contendedTimeout, r.options.FailureTimeout))
	}
	if r.now >= min(r.primary.busyUntil, r.primary.healthyFollowerUntil) {
		return max(timeout, r.getLongTimeout())
	}
	return timeout
}

// getLatencyLimit returns the latency above which this leader is slow. Neither
// a bulk load nor a commit that needs another region would be faster on a successor.
func (r *Replica) getLatencyLimit() time.Duration {
	isLocal := func(member durability.Member) bool { return member.Region == r.self.Region }
	if r.now >= r.primary.bulkLoadUntil && r.membership.IsSatisfied(isLocal) {
		return r.options.ElectionTimeout
	}
	return r.options.FailureTimeout
}

// getHeartbeatInterval returns the interval between ticks if no deadline is nearer.
func (r *Replica) getHeartbeatInterval() time.Duration {
	if !r.isVoter() && r.self.ID != "" { // Otherwise the plan may arrive, and this node be elected, before the next tick.
		return maxTickStep
	}
	return min(r.getTimeout()/election.HeartbeatsPerTimeout, voterTickInterval)
}

// renewHeartbeat supplements the rounds while those are too rare for the timeout.
func (r *Replica) renewHeartbeat() {
	var receivers []string
	if r.leadership != nil && !r.leadership.requestsFailover && r.primary.timeout < election.HeartbeatsPerTimeout*roundInterval {
		receivers = slices.DeleteFunc(r.listVoters(), func(id string) bool { return id == r.options.ID })
	}
	message := Message{StoreID: r.state.StoreID, Origin: r.getOrigin(), Heartbeat: &Heartbeat{Epoch: r.state.PromisedEpoch}}
	r.effects.SetHeartbeat(receivers, message, r.getHeartbeatInterval())
}

// tickDetector lets no suspicion start while something from the leader waits to be read.
func (r *Replica) tickDetector(elapsed time.Duration) {
	if detector := &r.elector.detector; detector.GetTimeToSuspicion() > elapsed || !r.effects.HasUnreadMessage(r.leader.id) {
		detector.Tick(elapsed)
	}
}

// handleHeartbeat ignores a heartbeat that the end of the leader's stream has overtaken.
func (r *Replica) handleHeartbeat(heartbeat Heartbeat) {
	if state, isFollowing := r.upstream.GetLeaderState(); isFollowing && state.LeaderEpoch == heartbeat.Epoch {
		r.observeHeartbeat(state)
	}
}

func (r *Replica) observeHeartbeat(state tree.ParentState) {
	if state.RequestsFailover {
		r.observeLeaderLost()
		return
	}
	if state.LeaderEpoch != 0 && state.Stamp.Epoch == state.LeaderEpoch {
		r.elector.backoff, r.primaryHeardAt = 0, r.readClock()
	}
	r.elector.detector.Restart(r.getTimeout(), min(r.getTimeSinceTick(), r.getHeartbeatInterval()))
}

func (r *Replica) observeCandidate() {
	timeout := r.elector.backoff.Scale(max(r.options.ElectionTimeout, candidateTimeout), maxTimeout)
	r.elector.detector.Restart(max(timeout, r.elector.detector.GetRemaining()), 0)
}

func (r *Replica) observeLeaderLost() { r.elector.detector.Expire() }
