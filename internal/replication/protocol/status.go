package protocol

import (
	"fmt"
	"slices"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/incarnation"
	"example.com/cascade/internal/replication/tree"
)

func (r *Replica) publish() {
	progress := shard.Progress{
		FormatVersion: r.stateWriter.saved.FormatVersion,
		Accepting:     r.isAccepting(),
		IsVoter:       r.isVoter(),
		Primary:       r.leader.id,
		PrimaryEpoch:  r.leader.epoch,
		Last:          r.log.Last().Sequence,
		LastEpoch:     r.log.Last().Epoch,
		Synced:        r.log.Synced(),
		Commit:        r.commit,
		Verified:      r.verification.IsVerified(),
		Readable:      r.servesReads(),
		ReadableFrom:  r.verification.GetReadableFrom(),
		CanDonate:     r.verification.CanDonate() || r.isBestSurvivor(),
		CurrentAt:     r.clock.lastTick.ConvertToTime(r.upstream.Freshness.GetCurrentAt()),
	}
	progress.Ownership, progress.CommittedOwnership, progress.AwaitsFork = r.split.ownership, r.getCommittedOwnership(), r.awaitsFork()
	progress.KeepsLogForChild = slices.ContainsFunc(r.store.plan.Children, func(child int) bool { return r.split.ownership.FindFork(child) != nil })
	progress.WithholdsReplies, progress.IsSyncAwaited = r.reviewRegionLag(), r.clock.now < r.clock.syncAwaitedUntil
	state := tree.ParentState{
		Last: progress.Last, Commit: r.commit, Stamp: r.upstream.Freshness.GetStamp(), Ancestors: r.upstream.GetAncestors(),
		CurrentAt: r.upstream.Freshness.GetCurrentAt(), SentAt: r.clock.lastTick.Instant, HasClock: true, ClockSamples: r.downstreams.GetClockSamples(),
	}
	if l := r.leadership; l != nil {
		state.LeaderEpoch, state.Round = l.epoch, l.round
		progress.LeaderEpoch, progress.ConfirmedRound = l.epoch, l.confirmedRound
	} else {
		progress.PrimaryLost = r.leader.id == "" || r.leader.id == r.options.ID
	}
	r.effects.Publish(r.annotate(progress, state))
}

func (r *Replica) servesReads() bool { return r.isCaughtUpForReads() && !r.awaitsFork() }

func (r *Replica) isCaughtUpForReads() bool {
	return r.verification.IsReadable() && r.lineage.PermitsReads(r.verification.HasLed())
}

// GetStatus describes the replica to an operator.
func (r *Replica) GetStatus() shard.Status {
	status := shard.Status{
		Role:               r.store.self.Role,
		Durable:            r.stateWriter.saved,
		Inherited:          r.ListInherited(),
		Children:           r.removeRelatives(r.downstreams.ListChildren()),
		HeardChildren:      r.removeRelatives(r.downstreams.ListHeardChildren()),
		Primary:            r.leader.id,
		PrimaryEpoch:       r.leader.epoch,
		History:            r.log.History(),
		Commit:             r.commit,
		PrimaryClockOffset: r.upstream.Freshness.GetClockOffset(),
		ReplicaStartedAt:   r.clock.lastTick.ConvertToTime(r.clock.startedAt),
		Ownership:          r.split.ownership,
		SplitPhase:         r.split.phase,
		LogBase:            r.log.Base(),
		CurrentAt:          r.clock.lastTick.ConvertToTime(r.upstream.Freshness.GetCurrentAt()),
	}
	if r.getOrigin() == nil { // A recovery that has fenced this node must still learn of its forks (H6).
		status.Ownership = shard.ParseOwnership(r.log.Checkpoint())
	} else if r.isVoter() {
		status.Membership, status.ElectionTimeout = r.membership, r.elector.GetTimeout(r.getElectionView())
		status.StolenPercent = r.elector.GetCondition().StolenPercent
	}
	if incarnation.MayLackAcknowledgedFrames(r.state) {
		// A recovery would take this log for all that those incarnations have acknowledged (D7, D13).
		if status.Inherited = nil; !r.incarnation.IsBooted() {
			status.Durable.Incarnation = ""
		}
	}
	status.MaxRegionLag, status.RegionWait = r.getMaxRegionLag(), r.describeRegionWait()
	status.Parent, status.ParentError = r.upstream.GetParent()
	status.State, status.Detail = r.describeState()
	if r.isPrimary() {
		status.Role, status.ParentError = shard.RolePrimary, ""
	}
	if r.options.FenceEvidence.AppliesTo(status) {
		status.FenceEvidence = r.options.FenceEvidence
	}
	return status
}

func (r *Replica) describeState() (shard.State, string) {
	isConnected, isBehind, plannedError := r.upstream.GetHealth(r.clock.now)
	switch failover := r.describeFailover(); {
	case !r.incarnation.IsBooted():
		return shard.StateStarting, r.incarnation.DescribeBoot()
	case r.state.Errant:
		return shard.StateErrant, "the log holds transactions outside the primary's history; fetching a snapshot"
	case r.logTasks.isRebuilding:
		return shard.StateRebuilding, ""
	case r.getOrigin() == nil && r.isVoter():
		return shard.StateConnecting, fmt.Sprintf("the first election is missing ack set members %v", r.listMissingMembers(r.store.bootstrapper.listMembers(r.store.record.Revision)))
	case r.logTasks.copy != nil:
		return shard.StateEstablishing, ""
	case r.isPrimary() && r.getBlockedDuration() > r.options.FailureTimeout:
		l := r.leadership
		holders := r.selectConfiguration(func(f *follower) bool { return f.round >= l.roundSample.round && f.synced >= l.roundSample.last })
		return shard.StateBlocked, fmt.Sprintf("rule=%s is not met: synced sequence=%d of %d here, missing ack set members %v",
			r.membership.Current.Rule, r.log.Synced(), r.log.Last().Sequence, r.listMissingMembers(holders.AckSet))
	case r.isPrimary():
		return shard.StateLeading, ""
	case r.awaitsAddress():
		return shard.StateConnecting, unconfirmedAddressDetail
	case failover != "":
		return shard.StateConnecting, failover
	case !isConnected:
		return shard.StateConnecting, plannedError
	case isBehind || !r.isCaughtUpForReads():
		return shard.StateCatchingUp, ""
	}
	return shard.StateStreaming, ""
}
