package protocol

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

// This file measures each voter's latency, and decides when a primary gives up its role (E14).

// measureLags follows every input, so that a lag is not rounded to ticks.
func (r *Replica) measureLags() {
	now, last := r.getExactTime(), r.log.Last().Sequence
	r.elector.health.ObserveLog(now, last, r.log.Synced())
	r.elector.disk.Observe(now, election.DiskProgress{
		Synced: r.log.Synced(), PromisedEpoch: r.savedState.PromisedEpoch,
		IsWriting: r.log.Synced() < last || !r.isPromiseSaved() || r.truncation != nil,
	})
	if l := r.leadership; l != nil {
		r.primary.quorum.Observe(now, last, r.commit, l.round, l.confirmedRound)
	}
}

// getLatency returns this voter's latency as the primary. Doubt counts in favour of the present one.
func (r *Replica) getLatency() election.Latency {
	now, configuration, roundTrips := r.getExactTime(), r.membership.Current, &r.elector.roundTrips
	configuration.Primary = r.options.ID
	roundTrip := roundTrips.EstimateCommit(configuration, now, !r.isPrimary())
	if r.isPrimary() {
		roundTrip = min(roundTrip, roundTrips.GetDuration(now))
	}
	return r.elector.health.GetLatency(now, roundTrip, configuration.IsPrimaryOptional)
}

// reviewLeadership is the only place where a primary decides to give up its role.
func (r *Replica) reviewLeadership(elapsed time.Duration, service election.Service) {
	l, p := r.leadership, &r.primary
	if service.HasBulkLoad {
		p.bulkLoadUntil = r.now + busyDuration
	}
	limit, wait := r.getLatencyLimit(), p.quorum.GetWait(r.now)
	latency := p.stepDown.Tick(elapsed, limit, election.Performance{Latency: r.getLatency(), CommitWait: p.quorum.GetPendingWait(r.now), Commit: r.commit, ProcessorTime: service.ProcessorTime})
	p.quorum.Tick(r.now, elapsed, r.hasQuorumAnswered)
	if slices.ContainsFunc(l.followers, func(f *follower) bool { return f.synced > 0 && f.penalty == election.PenaltyNone && r.isReachable(f) }) {
		p.healthyFollowerUntil = r.now + election.HealthyDuration
	} else if slices.ContainsFunc(l.followers, func(f *follower) bool { return f.condition.WasHealthy && r.isReachable(f) }) {
		p.healthyFollowerUntil = max(p.healthyFollowerUntil, r.now+timerResolution) // That was before this epoch began.
	}
	previousTimeout := p.timeout
	if p.timeout = r.chooseTimeout(service); p.timeout < previousTimeout {
		p.quorum.ResetSilence() // Pings were too rare for the new timeout.
		p.ping = pacer{}
	}

	// A promise to a failed candidate keeps a node from following until there is a new epoch.
	isSuperseded := r.elector.highestEpoch > l.epoch
	isDelayed := wait > limit/2 || p.quorum.GetSilence() >= limit/election.HeartbeatsPerTimeout
	if (isDelayed || isSuperseded || p.stepDown.IsSuspected()) && p.ping.tryAcquire(r.now, min(p.timeout/2, requestInterval)) {
		r.pingMembers()
	}

	// The links that make a primary slow may also lose its request to take over.
	isTransferLate := p.transfer != nil && p.transfer.minTenure > 0 && r.now >= p.transfer.drainedBy+p.timeout/2
	if r.awaitsSlowWrites() {
		p.slowWriteAt = r.now
	}
	silenceTimeout, allowance := p.timeout, r.elector.delays.GetLinkAllowance()
	if !l.isEpochCommitted {
		silenceTimeout += allowance // The first answers take a round trip. Later ones follow each other.
	}
	isBlocked := min(r.getBlockedDuration(), r.now-p.slowWriteAt) > blockedTimeout+allowance
	l.requestsFailover = isTransferLate || p.quorum.GetSilence() >= silenceTimeout || isBlocked
	switch {
	case l.requestsFailover:
		r.penalize(election.PenaltyFailed, election.RecoveryDuration) // Its longer log would get this node elected again.
	case p.transfer != nil || !l.isEpochCommitted:
	case (isSuperseded || p.isSwitchoverOpen) && r.canBeReplaced():
		p.transfer = &leadershipTransfer{target: r.options.ID, drainedBy: r.now + drainTimeout}
	case p.stepDown.IsDue(limit) && !r.plan.FailoverPaused && r.canBeReplaced():
		r.transferToFasterVoter(latency)
	}
}

// awaitsSlowWrites reports whether the oldest heartbeat or frame lacks only members that
// are in a slow write. A successor would need their disks too, and an election costs more writes (E16).
func (r *Replica) awaitsSlowWrites() bool {
	sample := r.leadership.roundSample
	hasSample := func(f *follower) bool { return f.round >= sample.round && f.synced >= sample.last }
	isHolder := func(member durability.Member) bool {
		return r.getRound(member) >= sample.round && r.getSynced(member) >= sample.last
	}
	isWriting := func(member durability.Member) bool {
		if member.ID == r.options.ID {
			return r.elector.disk.IsInSlowWrite(r.now)
		}
		f := r.leadership.followers.findNode(member.ID)
		return r.elector.delays.IsInSlowWrite(member.ID) && (f == nil || !hasSample(f))
	}
	return r.getBlockedDuration() > r.options.FailureTimeout && !r.membership.IsSatisfied(isHolder) &&
		r.membership.IsSatisfied(func(member durability.Member) bool { return isHolder(member) || isWriting(member) })
}

// hasQuorum reports whether the primary and the selected followers could commit, or change the ack set so that they can.
func (r *Replica) hasQuorum(isSelected func(*follower) bool) bool {
	isPresent := r.selectFollowers(isSelected)
	return r.membership.Current.IsSatisfied(isPresent) || r.membership.Current.ListElectors().HasQuorum(isPresent)
}

// hasQuorumAnswered counts pongs too, because a voter acknowledges nothing while
// it waits for its disk. Late in a silence it also looks for unread ones.
func (r *Replica) hasQuorumAnswered(since time.Duration) bool {
	isLate := r.primary.quorum.GetSilence() >= r.primary.timeout/2
	return r.hasQuorum(func(f *follower) bool {
		hasPong := r.elector.roundTrips.HasAnswered(f.Member.ID, since) || isLate && r.effects.HasUnreadMessage(f.Member.ID)
		return f.heardAt >= since || hasPong && (r.downstreams.HasVoterStream(f.Member) || r.elector.delays.IsInSlowWrite(f.Member.ID))
	})
}

// transferToFasterVoter chooses the best of the healthy members that would
// have less than half of latency, if there are enough of those to commit. If this node serves
// nobody, one member suffices, even a slow one.
func (r *Replica) transferToFasterVoter(latency time.Duration) {
	isFast := func(f *follower) bool {
		isHealthy := f.penalty == election.PenaltyNone || latency >= election.Unavailable && f.penalty < election.PenaltyRebuilding
		return isHealthy && r.elector.roundTrips.GetReportedLatency(f.Member.ID) < latency/2
	}
	successors := r.rankFollowers(isFast)
	// A successor that needs the same slow voter would be no faster.
	hasFastQuorum := r.hasFastQuorum(isFast, r.getLatency().Writing < latency/2)
	if len(successors) == 0 || successors[0].IsBehind || latency < election.Unavailable && !hasFastQuorum {
		return
	}
	target := successors[0].ID
	expected := r.elector.roundTrips.GetReportedLatency(target)
	r.report(shard.EventSlowPrimary, r.leadership.epoch, "target=%s latency=%s target_latency=%s %s", target, latency, expected, r.elector.health.Describe(r.now))
	r.penalize(election.PenaltyUnhealthy, penaltyDuration)
	minTenure := r.primary.stepDown.GetNextTenure()
	r.primary.stepDown.Restart(minTenure) // The target may not run.
	r.primary.transfer = &leadershipTransfer{target: target, minTenure: minTenure, drainedBy: r.now}
}

// hasFastQuorum reports whether the selected followers, and this node if isSelfFast, could elect a successor and commit for it.
func (r *Replica) hasFastQuorum(isFast func(*follower) bool, isSelfFast bool) bool {
	isUsable := func(member durability.Member) bool { return member.ID != r.options.ID || isSelfFast }
	isPresent, current := r.selectFollowers(isFast), r.membership.Current
	members := slices.DeleteFunc(r.selectConfiguration(isFast).AckSet, func(member durability.Member) bool { return !isUsable(member) })
	return len(members) > 0 && r.isViable(r.newConfiguration(members[0].ID, members)) &&
		current.ListElectors().HasQuorum(func(member durability.Member) bool { return isPresent(member) && isUsable(member) })
}

func (r *Replica) pingMembers() {
	now := r.getExactTime()
	for _, member := range r.membership.Current.AckSet {
		if member.ID != r.options.ID {
			r.elector.roundTrips.RecordPing(member.ID, now)
			r.send(member.ID, Message{Ping: &Ping{SentAt: now}})
		}
	}
}

// handlePing makes a voter measure its own links for as long as its leader does.
func (r *Replica) handlePing(from string, ping Ping) {
	r.send(from, Message{Pong: &Pong{SentAt: ping.SentAt, Latency: r.getLatency().GetMax(), IsInSlowWrite: r.elector.disk.IsInSlowWrite(r.now)}})
	if from == r.leader.id && r.elector.ping.tryAcquire(r.now, timerResolution) {
		r.pingMembers()
	}
}

func (r *Replica) handlePong(from string, pong Pong) {
	now := r.getExactTime()
	r.elector.roundTrips.RecordAnswer(from, pong.SentAt, now, pong.Latency)
	r.elector.delays.RecordPong(from, pong.SentAt, now, pong.IsInSlowWrite)
}

// measureDelays pings the voters while an election, or the stream from its winner, is overdue (E16).
func (r *Replica) measureDelays() {
	e := &r.elector
	e.delays.Expire(r.now)
	if r.leadership != nil || r.upstream.IsFollowingLeader() && !e.hasPreVoted || !r.isVoter() {
		e.followedAt = r.now
	} else if r.now-e.followedAt >= resendInterval && e.delayPing.tryAcquire(r.now, resendInterval) {
		for _, id := range r.listVoters() {
			if id != r.options.ID {
				r.send(id, Message{Ping: &Ping{SentAt: r.getExactTime()}})
			}
		}
	}
}
