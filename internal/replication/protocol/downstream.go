package protocol

import (
	"example.com/cascade/internal/replication/ackset"
	"example.com/cascade/internal/replication/lineage"
	"example.com/cascade/internal/replication/tree"
)

// This file connects the Replica to the streams to its children.

// HandleSubscription takes a child's request for a stream.
func (r *Replica) HandleSubscription(id tree.DownstreamID, subscription tree.Subscription) {
	if subscription.Mode == tree.ModeTail && subscription.Epoch == r.state.PromisedEpoch && r.refuseDuplicate(id, subscription.Child) {
		return
	}
	r.downstreams.Add(id, subscription, r.state.PromisedEpoch)
	r.advance()
}

// HandleDownstreamFailure reports that a started downstream cannot go on. The reason is
// RefusalConflict if the log has the child's last GTID under another hash or
// inside a frame, and RefusalPurged if it no longer has the next frame.
func (r *Replica) HandleDownstreamFailure(id tree.DownstreamID, reason tree.RefusalReason) {
	if r.downstreams.HandleFailure(id, reason) {
		r.advance()
	}
}

// HandleDownstreamClosed reports that a child's connection failed or ended.
func (r *Replica) HandleDownstreamClosed(id tree.DownstreamID) {
	if r.downstreams.FindVoter(id) != nil {
		r.leadership.marks = pacer{} // The voter may be about to restart (D2).
	}
	r.downstreams.Close(id)
}

// HandleAck takes a child's acknowledgement.
func (r *Replica) HandleAck(id tree.DownstreamID, ack tree.Ack) {
	voter := r.downstreams.FindVoter(id) // Its stream is closed when the leadership ends.
	if voter != nil && (ack.Synced > r.log.Last().Sequence || ack.Round > r.leadership.round) {
		r.HandleDownstreamClosed(id) // No correct voter acknowledges what was never sent.
		return
	}
	if r.downstreams.HandleAck(id, ack); voter != nil {
		r.leadership.followers.find(voter.Child).recordAck(ack, voter.Predecessors, r.clock.now)
		r.advance()
	}
}

// mayFeed exempts the other shard of a split, whose origins are unrelated.
func (r *Replica) mayFeed(subscription tree.Subscription) bool {
	return r.isRelative(subscription.Child.ID) || lineage.MayFeed(r.state, subscription.OriginEpoch)
}

func (r *Replica) advanceDownstreams() {
	view := tree.DownstreamView{
		Peers: r.store.plan.Peers, PromisedEpoch: r.state.PromisedEpoch, Commit: r.commit,
		IsActive: r.isActive(), IsVerified: r.verification.IsVerified(), IsErrant: r.state.Errant, NeedsSnapshot: r.needsSnapshot(),
		IsTruncating: r.logTasks.truncation != nil, IsCandidate: r.isCampaigning(r.state.PromisedEpoch), IsFollowingLeader: r.upstream.IsFollowingLeader(),
	}
	l := r.leadership
	if l != nil {
		view.Leadership = &tree.Leadership{
			IsEpochCommitted: l.isEpochCommitted, IsBlocked: r.getBlockedDuration() > r.options.FailureTimeout,
			Round: l.round, ConfirmedRound: l.confirmedRound, Membership: r.membership,
			ListSlowParents: func() []string { return electionQueries{r: r}.GetLeadership().ListStarvedFollowers() },
			IsRecentFollower: func(id string) bool {
				f := l.followers.findNode(id)
				return f != nil && f.isReachable(r.clock.now, ackset.RemovalTimeout)
			},
		}
	}
	admissions := r.downstreams.Review(r.clock.now, &view)
	if admissions.HasCopy {
		r.verification.RecordChosen()
	}
	if l == nil {
		return
	}
	l.round += admissions.RoundCount
	for _, voter := range admissions.Voters {
		r.recordProgress()
		l.followers.reset(voter, r.takeRoundSample())
	}
}
