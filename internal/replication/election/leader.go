package election

import (
	"slices"
	"time"

	"example.com/cascade/internal/base/pacing"
	"example.com/cascade/internal/model/durability"
)

// leaderState is what an Elector keeps while its node leads. A higher promise resets it.
type leaderState struct {
	// timeout is the one stated to the followers. The shard counts as idle from busyUntil.
	timeout, busyUntil time.Duration
	// These are when the last signs of a bulk load, and of a healthy follower, expire.
	bulkLoadUntil, healthyFollowerUntil time.Duration
	// replacementCost is the last result of estimateReplacementCost.
	replacementCost time.Duration
	// slowWriteAt is the last time that commits waited only for slow disks.
	slowWriteAt time.Duration
	quorum      QuorumMonitor
	slowness    SlownessMonitor
	starvation  starvationMonitor
	ping        pacing.Pacer
	unreachableReports
	regionReturn regionReturn
	regionLinks  regionLinks
	// regionProxy is the voter of the last ProposeRegionProxy since the last tick.
	regionProxy string

	requestsFailover bool
	transfer         *transfer
	// isSwitchoverOpen is true once an operator's target has been asked to run. Only a new epoch revokes that request.
	isSwitchoverOpen bool
}

// StartLeading ends a campaign that has won.
func (e *Elector) StartLeading(now time.Duration) {
	e.leader = leaderState{timeout: e.getLongTimeout()}
	// The clients of a busy shard already wait, so this leader's failure must be noticed as fast as the last one's.
	if e.lastTimeout > 0 && e.lastTimeout < e.timeouts.FailureTimeout {
		e.leader.timeout = e.backoff.Scale(e.lastTimeout, e.timeouts.MaxSilenceTimeout)
		e.leader.busyUntil, e.leader.healthyFollowerUntil = now+e.timeouts.CandidateTimeout, now+e.timeouts.CandidateTimeout
	}
	if request := e.campaign.TimeoutNow; request != nil {
		e.leader.slowness.Restart(request.MinLeaderDuration)
	}
	e.campaign = nil
}

// ObserveWrite reports that this leader has appended a client's write.
func (e *Elector) ObserveWrite(now time.Duration) { e.leader.busyUntil = now + busyDuration }

// tickLeader measures the leader, and then acts on chooseStepDown.
func (e *Elector) tickLeader(v *View, elapsed, stalled time.Duration, service Service, actions *Actions) {
	l, leadership := &e.leader, v.GetLeadership()
	if service.HasBulkLoad {
		l.bulkLoadUntil = v.Now + busyDuration
	}
	l.replacementCost = e.estimateReplacementCost(service, leadership)
	limit, wait := e.getLatencyLimit(v), l.quorum.GetWait(v.Now)
	latency := l.slowness.Tick(elapsed, limit, Performance{
		Latency: e.getLatency(v), CommitWait: l.quorum.GetPendingWait(v.Now), Commit: v.Commit, ProcessorTime: service.ProcessorTime, Stalled: stalled,
	})
	l.quorum.Tick(v.Now, elapsed, func(since time.Duration) bool { return e.hasQuorumAnswered(v, leadership, since) })
	if slices.ContainsFunc(leadership.Followers, func(f Follower) bool { return f.Synced > 0 && f.Penalty == PenaltyNone && f.IsReachable }) {
		l.healthyFollowerUntil = v.Now + HealthyDuration
	} else if slices.ContainsFunc(leadership.Followers, func(f Follower) bool { return f.Condition.WasHealthy && f.IsReachable }) {
		l.healthyFollowerUntil = max(l.healthyFollowerUntil, v.Now+timerResolution) // That was before this epoch began.
	}
	previousTimeout := l.timeout
	if l.timeout = e.chooseTimeout(v); leadership.IsCommitted {
		e.lastTimeout = l.timeout
	}
	if l.timeout < previousTimeout {
		l.quorum.ResetSilence() // Pings were too rare for the new timeout.
		l.ping = pacing.Pacer{}
	}
	isDelayed := wait > limit/2 || l.quorum.GetSilence() >= limit/HeartbeatsPerTimeout ||
		v.hasRegionRule() && l.quorum.GetSilence() >= l.timeout/HeartbeatsPerTimeout
	if (isDelayed || e.highestEpoch > v.PromisedEpoch || l.slowness.IsSuspected()) && l.ping.TryAcquire(v.Now, min(l.timeout/2, requestInterval)) || e.isCommitOverdue(v) {
		e.pingMembers(v, actions)
	}
	if e.awaitsSlowWrites(v, leadership) {
		l.slowWriteAt = v.Now
	}
	l.starvation.tick(elapsed, getExcessStolenPercent(service), leadership)
	l.regionLinks.tick(v, &e.sentPings, actions)
	l.regionReturn.tick(v, leadership, elapsed)
	e.startStepDown(v, e.chooseStepDown(v, leadership, latency), actions)
}

// awaitsSlowWrites reports whether the oldest heartbeat or frame lacks only members that
// are in a slow write. A successor would need their disks too, and an election costs more writes (F9).
func (e *Elector) awaitsSlowWrites(v *View, leadership Leadership) bool {
	isWriting := func(member durability.Member) bool {
		if member.ID == v.getID() {
			return e.disk.IsInSlowWrite(v.Now)
		}
		f := leadership.findFollower(member.ID)
		return e.delays.IsInSlowWrite(member.ID) && (f == nil || f.IsAwaited)
	}
	return leadership.BlockedDuration > e.timeouts.FailureTimeout && !v.Membership.IsSatisfied(leadership.IsHolder) &&
		v.Membership.IsSatisfied(func(member durability.Member) bool { return leadership.IsHolder(member) || isWriting(member) })
}

// hasQuorumAnswered reports whether the voters that have answered could commit, or change the ack set so that they can.
// It counts pongs too, because a voter acknowledges nothing while it waits for its disk. Late in a silence it also looks for unread ones.
func (e *Elector) hasQuorumAnswered(v *View, leadership Leadership, since time.Duration) bool {
	isLate := e.leader.quorum.GetSilence() >= e.leader.timeout/2
	isPresent := leadership.selectMembers(v.Voter, func(f Follower) bool {
		hasPong := e.roundTrips.HasAnswered(f.Member.ID, since) || isLate && v.HasUnreadMessage(f.Member.ID)
		return f.HeardAt >= since || hasPong && (f.IsStreaming || e.delays.IsInSlowWrite(f.Member.ID))
	})
	return v.Membership.Current.IsSatisfied(isPresent) || v.Membership.Current.ListElectors().HasQuorum(isPresent)
}
