package protocol

import (
	"cmp"
	"fmt"

	"example.com/cascade/internal/model/shard"
)

func (r *Replica) publish() {
	progress := shard.Progress{
		FormatVersion: r.savedState.FormatVersion,
		Accepting:     r.isAccepting(),
		IsVoter:       r.isVoter() || r.fence.coordinator != "",
		Primary:       r.record.Primary,
		PrimaryEpoch:  r.record.PrimaryEpoch,
		Last:          r.log.Last().Sequence,
		Synced:        r.log.Synced(),
		Commit:        r.commit,
		Verified:      r.isVerified,
		Readable:      r.isReadable,
		ReadableFrom:  r.readableFrom,
		CanDonate:     r.isReadable || r.isChosen,
		CurrentAt:     r.convertToTime(r.freshness.currentAt),
	}
	state := FeedState{
		Last: progress.Last, Commit: r.commit, Stamp: r.stamp, Ancestors: r.upstream.ancestors,
		CurrentAt: r.freshness.currentAt, HasClock: true, ClockSamples: r.clockSamples,
	}
	if l := r.leadership; l != nil {
		state.LeaderEpoch, state.Round, state.RequestsFailover = l.epoch, l.round, l.requestsFailover
	}
	if r.isPrimary() {
		progress.LeaderEpoch, progress.ConfirmedRound = r.leadership.epoch, r.leadership.confirmedRound
	} else {
		progress.PrimaryLost = r.record.Primary == "" || r.record.Primary == r.options.ID || r.isActive() && r.isVoter() &&
			(r.state.PromisedEpoch > r.record.PrimaryEpoch || r.attempt != nil || r.now >= r.detector.quietUntil)
	}
	r.effects.Publish(progress, state)
}

// GetStatus describes the replica to an operator.
func (r *Replica) GetStatus() shard.Status {
	status := shard.Status{
		Role:               r.self.Role,
		Durable:            r.savedState,
		ParentError:        r.upstream.plannedError,
		Children:           []string{},
		Primary:            r.record.Primary,
		PrimaryEpoch:       r.record.PrimaryEpoch,
		History:            r.log.History(),
		Commit:             r.commit,
		PrimaryClockOffset: r.primaryClockOffset,
		LogBase:            r.log.Base(),
		CurrentAt:          r.convertToTime(r.freshness.currentAt),
	}
	status.State, status.Detail = r.describeState()
	if r.isPrimary() {
		status.Role, status.ParentError = shard.RolePrimary, ""
	}
	if r.upstream.current != nil {
		status.Parent = r.upstream.current.parent
	}
	for _, f := range r.feeds {
		if f.isStarted && !f.IsStandby {
			status.Children = append(status.Children, f.Child.ID)
		}
	}
	return status
}

func (r *Replica) describeState() (shard.State, string) {
	switch current := r.upstream.current; {
	case r.boot.phase != bootDone:
		return shard.StateStarting, cmp.Or(r.boot.refusal, "waiting for the store and the shard record")
	case r.state.Errant:
		return shard.StateErrant, "the log holds transactions outside the primary's history; fetching a snapshot"
	case r.isRebuilding:
		return shard.StateRebuilding, ""
	case r.candidacy != nil:
		return shard.StateEstablishing, ""
	case r.isPrimary() && r.getBlockedDuration() > r.options.FailureTimeout:
		l := r.leadership
		holders := r.selectConfiguration(func(f *follower) bool { return f.round >= l.probe.round && f.synced >= l.probe.last })
		return shard.StateBlocked, fmt.Sprintf("rule=%s is not met: synced sequence=%d of %d here, missing ack set members %v",
			l.configuration.Rule, r.log.Synced(), r.log.Last().Sequence, r.listMissingMembers(holders.AckSet))
	case r.isPrimary():
		return shard.StateLeading, ""
	case r.attempt != nil || r.detector.isVoting:
		return shard.StateConnecting, r.describeFailover()
	case current == nil || current.isSilent(r.now):
		return shard.StateConnecting, r.upstream.plannedError
	case current.isBehind || !r.isReadable:
		return shard.StateCatchingUp, ""
	}
	return shard.StateStreaming, ""
}
