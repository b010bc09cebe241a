package election

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

// stepDownReason says why a primary gives up its epoch.
type stepDownReason uint8

const (
	reasonNone stepDownReason = iota

	// For these it asks the voters for a failover, and they choose the successor (F7).
	reasonNoQuorum     // it hears no quorum
	reasonBlocked      // it cannot commit
	reasonTransferLate // it is slow, and its target has not run

	// For these it asks a target to run (F8). The first two name the primary itself.
	reasonHigherPromise    // a promise to a failed candidate keeps a node from following
	reasonFailedSwitchover // a switchover's target has not run, and still could
	reasonNotVoter         // it was elected on an older plan than its present one
	reasonUnreachable      // a writer cannot connect to it
	reasonRegionCutOff     // its replies wait for another region, which only other voters hear
	reasonStarved          // its host withholds much more time than a successor's
	reasonSlow
	reasonOutsideRegion // the primary region works again
)

// stepDown is a decision of chooseStepDown.
type stepDown struct {
	reason stepDownReason
	target string
	// latency is the primary's, for reasonSlow.
	latency time.Duration
}

// chooseStepDown is the only place where a primary decides to give up its epoch. It changes nothing.
func (e *Elector) chooseStepDown(v *View, leadership Leadership, latency time.Duration) stepDown {
	l, allowance := &e.leader, e.delays.GetLinkAllowance()
	silenceTimeout := max(l.timeout, e.getContendedTimeout(getSuccessorWaitPercent(leadership, MaxWaitPercent)))
	if !leadership.IsCommitted {
		silenceTimeout = max(silenceTimeout, e.getLongTimeout()) + allowance // The first answers take a round trip. Later ones follow each other.
	}
	switch t := l.transfer; {
	case t != nil && t.minLeaderDuration > 0 && v.Now >= t.drainedBy+l.timeout/2:
		return stepDown{reason: reasonTransferLate} // The links that make a primary slow may also lose its request.
	case l.quorum.GetSilence() >= silenceTimeout:
		return stepDown{reason: reasonNoQuorum}
	case min(leadership.BlockedDuration, v.Now-l.slowWriteAt) > e.timeouts.BlockedTimeout+allowance:
		return stepDown{reason: reasonBlocked}
	case t != nil || !leadership.IsCommitted:
		return stepDown{}
	}
	var decision stepDown
	switch voterOnBetterHost := e.chooseVoterOnBetterHost(v, leadership); {
	case l.isSwitchoverOpen:
		decision = stepDown{reason: reasonFailedSwitchover, target: v.getID()}
	case e.highestEpoch > v.PromisedEpoch:
		decision = stepDown{reason: reasonHigherPromise, target: v.getID()}
	case v.Plan.FailoverPaused:
	case v.Self.ID != "" && v.Self.Role != shard.RoleVoter:
		decision = stepDown{reason: reasonNotVoter, target: e.chooseSuccessor(v, leadership)}
	case l.writerProxy != "":
		decision = stepDown{reason: reasonUnreachable, target: l.writerProxy}
	case l.regionProxy != "":
		decision = stepDown{reason: reasonRegionCutOff, target: l.regionProxy}
	case voterOnBetterHost != "":
		decision = stepDown{reason: reasonStarved, target: voterOnBetterHost}
	case l.slowness.IsDue(e.getLatencyLimit(v)):
		decision = stepDown{reason: reasonSlow, target: e.chooseFasterVoter(v, leadership, latency, func(Follower) bool { return true }), latency: latency}
	case e.isCommitOverdue(v):
		decision = stepDown{reason: reasonSlow, target: e.chooseVoterForOverdueCommit(v, leadership, latency), latency: latency}
	case l.regionReturn.isDue(v):
		decision = stepDown{reason: reasonOutsideRegion, target: e.chooseReturnTarget(v, leadership)}
	}
	if decision.target == "" || !e.canBeReplaced(v, leadership) {
		return stepDown{}
	}
	return decision
}

func (e *Elector) startStepDown(v *View, decision stepDown, actions *Actions) {
	l := &e.leader
	l.requestsFailover, l.writerProxy, l.regionProxy = decision.reason != reasonNone && decision.target == "", "", ""
	next := transfer{target: decision.target, drainedBy: v.Now + e.timeouts.DrainTimeout}
	switch decision.reason {
	case reasonNone:
		return
	case reasonNoQuorum, reasonBlocked, reasonTransferLate:
		e.health.Penalize(PenaltyFailed, v.Now+RecoveryDuration) // Its longer log would get this node elected again.
		return
	case reasonHigherPromise, reasonFailedSwitchover, reasonNotVoter:
	case reasonUnreachable:
		actions.report(shard.EventSlowPrimary, v.PromisedEpoch, "target=%s has a client that could not connect for duration=%s", next.target, v.Now-l.writerUnreachableAt)
		l.writerUnreachableAt = v.Now // The target may not run.
	case reasonRegionCutOff:
		actions.report(shard.EventSlowPrimary, v.PromisedEpoch, "target=%s reaches the other region for which max_region_lag waits", next.target)
	case reasonOutsideRegion:
		actions.report(shard.EventReturning, v.PromisedEpoch, "target=%s is in primary_region=%s", next.target, v.Plan.PrimaryRegion)
		l.regionReturn = regionReturn{} // The target may not run.
	case reasonStarved:
		actions.report(shard.EventSlowPrimary, v.PromisedEpoch, "target=%s has a host that withholds less time: %s", next.target, e.health.Describe(v.Now))
		next.drainedBy, l.starvation = v.Now+e.timeouts.ElectionTimeout, starvationMonitor{} // The target may not run.
	case reasonSlow:
		actions.report(shard.EventSlowPrimary, v.PromisedEpoch, "target=%s latency=%s target_latency=%s %s",
			next.target, decision.latency, e.roundTrips.GetReportedLatency(next.target), e.health.Describe(v.Now))
		e.health.Penalize(PenaltyUnhealthy, v.Now+penaltyDuration)
		next.minLeaderDuration, next.drainedBy = l.slowness.GetNextMinLeaderDuration(), v.Now
		l.slowness.Restart(next.minLeaderDuration) // The target may not run.
	}
	l.transfer = new(next)
}

// chooseFasterVoter returns the best of the healthy members that would have less than half of latency, if there
// are enough of those to commit, or "". If this node serves nobody, one member suffices, even a slow one.
// Only the members that isCredible selects count.
func (e *Elector) chooseFasterVoter(v *View, leadership Leadership, latency time.Duration, isCredible func(Follower) bool) string {
	isFast := func(f Follower) bool {
		isHealthy := f.Penalty == PenaltyNone || latency >= Unavailable && f.Penalty < PenaltyRebuilding
		return isHealthy && e.roundTrips.GetReportedLatency(f.Member.ID) < latency/2 && isCredible(f)
	}
	isSelfFast := max(e.getLatency(v).Writing, e.health.GetSyncLag(v.Now)) < latency/2
	successors := e.rankFollowers(v, leadership, func(f Follower) bool {
		if isSelfFast && e.estimateSchedulingDelay(f.Condition.WaitPercent) >= latency/2 {
			return false
		}
		return isFast(f) && e.roundTrips.GetReportedLatency(f.Member.ID)+e.estimateStolenDelay(leadership, f) < latency/2
	})
	if len(successors) == 0 || successors[0].IsBehind {
		return ""
	}
	// A successor that needs a slow voter, this node included, would be no faster.
	// If this disk is the cause, only the successor must be healthy. On a busy machine few voters are.
	canAcknowledge := func(f Follower) bool {
		return isFast(f) || !isSelfFast && f.Penalty != PenaltyRebuilding && e.roundTrips.GetReportedLatency(f.Member.ID) < latency/2 && isCredible(f)
	}
	isSlowSelf := func(member durability.Member) bool { return member.ID == v.getID() && !isSelfFast }
	isPresent, members := leadership.selectMembers(v.Voter, canAcknowledge), slices.DeleteFunc(leadership.listMembers(v.Voter, canAcknowledge), isSlowSelf)
	hasFastQuorum := v.IsViable(successors[0].ID, members) &&
		v.Membership.Current.ListElectors().HasQuorum(func(member durability.Member) bool { return isPresent(member) && !isSlowSelf(member) })
	if latency < Unavailable && !hasFastQuorum {
		return ""
	}
	return successors[0].ID
}

// canBeReplaced reports whether the reachable members would win an election. One that
// does not follow counts by its pre-vote, if a Pong shows that its link works both ways.
func (e *Elector) canBeReplaced(v *View, leadership Leadership) bool {
	isFollowing := leadership.selectMembers(v.Voter, isReachable)
	return v.Membership.IsWonBy(func(member durability.Member) bool {
		return isFollowing(member) || e.roundTrips.HasAnswered(member.ID, 0) && e.preVotes.ListBallots().Includes(member)
	})
}
