package protocol

import (
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// legacyElection is the authority of format version 1, in which the store
// decides each epoch and ack set (F0 to F5, A2 to A4). It runs only while a
// shard is upgraded node by node. The files named legacy*.go hold all of it.
type legacyElection struct {
	*Replica
	detector  detector
	fence     pendingFence
	attempt   *attempt   // non-nil while coordinating a failover
	candidacy *candidacy // non-nil from nomination to publication
	// nominatedEpoch is the last epoch for which a nomination was accepted.
	nominatedEpoch gtid.Epoch
	// configuration is the primary's published one. change, if any, is required too (A2).
	configuration durability.Configuration
	change        *configurationChange
}

func (r *legacyElection) tick(time.Duration) {
	if !r.isPrimary() {
		return
	}
	r.planChange()
	if r.leadership.marks.isDue(r.now, markInterval) {
		r.publishWatermarks()
	}
	if r.record.Epoch > r.leadership.epoch && r.attempt == nil && r.now >= r.detector.quietUntil+stuckEpochTimeout {
		// An attempt died after F1. Until an epoch is published again, the ack
		// set cannot change and voters that restart cannot follow (F0).
		r.startSwitchover(r.options.ID)
	}
}

func (r *legacyElection) advance() {
	// In the order of a failover, so that one pass takes it as far as it can go.
	r.advanceLeadership()
	r.advancePreVote()
	r.advanceAttempt()
	r.advanceFence()
	r.advanceAttempt()
	r.advanceCandidacy()
}

func (r *legacyElection) handleMessage(from string, message Message) {
	switch a := r.attempt; {
	case message.PreVote != nil && message.PreVote.Member.ID == from:
		r.handlePreVote(from, *message.PreVote)
	case message.Fence != nil:
		r.handleFence(from, *message.Fence)
	case message.FenceReply != nil && message.FenceReply.Member.ID == from:
		r.handleFenceReply(from, *message.FenceReply)
	case message.LogReport != nil && a != nil && a.phase == attemptFencing && message.LogReport.Epoch == a.record.Epoch:
		r.finishLogComparison(&a.comparison, from, *message.LogReport, a.replies)
	case message.Nomination != nil:
		r.handleNomination(*message.Nomination)
	}
}

func (r *legacyElection) observeRecordChange(previous shard.Record) {
	if r.record.Epoch > previous.Epoch {
		r.postponePreVote(r.scaleByFailedAttempts(r.record, r.options.FailureTimeout))
	}
	r.settleCandidacy()
	r.settleChange()
}

func (r *legacyElection) observePromise() { r.candidacy, r.change = nil, nil }

func (r *legacyElection) observeCandidate() { r.postponePreVote(r.options.FailureTimeout) }

// recordProgress does nothing: watermarks are only sampled.
func (*legacyElection) recordProgress() {}

// startSwitchover allocates the epoch while writes go on.
func (r *legacyElection) startSwitchover(target string) {
	r.attempt = r.newAttempt()
	r.attempt.target = target
}

func (r *legacyElection) isCoordinating() bool { return r.attempt != nil }

func (r *legacyElection) isHoldingRequests() bool {
	return r.attempt != nil && r.attempt.phase != attemptAllocating
}

func (r *legacyElection) getMembership() durability.Membership {
	configuration := r.record.Configuration
	configuration.AckSet = r.record.ListRevokers()
	return durability.Membership{Epoch: r.record.PrimaryEpoch, Current: configuration}
}

func (r *legacyElection) getPrimary() (string, gtid.Epoch) {
	return r.record.Primary, r.record.PrimaryEpoch
}

func (r *legacyElection) getPromisedLeader() string {
	if r.leader.epoch != r.state.PromisedEpoch || !r.isPromiseSaved() {
		return ""
	}
	return r.leader.id
}

func (r *legacyElection) annotate(progress shard.Progress, state FeedState) (shard.Progress, FeedState) {
	progress.PrimaryLost = progress.PrimaryLost || !r.isPrimary() && r.isActive() && progress.IsVoter &&
		(r.state.PromisedEpoch > r.record.PrimaryEpoch || r.attempt != nil || r.now >= r.detector.quietUntil)
	progress.IsVoter = progress.IsVoter || r.fence.coordinator != ""
	return progress, state
}
