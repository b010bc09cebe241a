package protocol

import (
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/election"
)

// This file shows the Replica to its Elector, and carries out that one's decisions.

// getElectionView describes the replica until its next change, or the next call.
func (r *Replica) getElectionView() *election.View {
	v := &r.electionView
	*v = election.View{
		Queries: electionQueries{r}, Now: r.clock.now, Self: r.store.self, Voter: r.getVoter(), Plan: &r.store.plan, Membership: r.membership,
		PromisedEpoch: r.state.PromisedEpoch, Leader: r.leader.id, LeaderEpoch: r.leader.epoch, Commit: r.commit,
		IsVoter: r.isVoter(), IsLeading: r.leadership != nil, IsFollowing: r.upstream.IsFollowingLeader(),
		NeedsSnapshot: r.needsSnapshot(), IsRebuilding: r.logTasks.isRebuilding, HasUnsealedStorage: r.hasUnsealedStorage(),
		IsSuspended: r.logTasks.truncation != nil || r.awaitsAddress() || r.state.IsSuperseded(),
	}
	// The fork is on its way. Without a working parent, the voters that have it may need this one.
	v.IsSuspended = v.IsSuspended || r.awaitsFork() && r.upstream.IsWorking(r.clock.now)
	if origin := r.getOrigin(); origin != nil {
		v.OriginEpoch = origin.Epoch
	}
	if state, isFollowing := r.upstream.GetLeaderState(); isFollowing {
		v.StatedTimeout = state.Timeout
	}
	return v
}

// electionQueries implements election.Queries.
type electionQueries struct{ r *Replica }

func (q electionQueries) GetTimeSinceTick() time.Duration { return q.r.getTimeSinceTick() }
func (q electionQueries) GetLast() gtid.Position          { return q.r.log.Last() }
func (q electionQueries) GetSynced() gtid.Sequence        { return q.r.log.Synced() }
func (q electionQueries) GetApplied() gtid.Sequence       { return q.r.options.GetApplied() }
func (q electionQueries) BuildBallot() election.Ballot    { return q.r.buildBallot() }
func (q electionQueries) ListVoters() []string            { return q.r.listVoters() }
func (q electionQueries) HasUnreadMessage(id string) bool { return q.r.effects.HasUnreadMessage(id) }

func (q electionQueries) CanLead(id string, voters []durability.Member) bool {
	return q.r.canLead(id, voters)
}

func (q electionQueries) IsViable(primary string, voters []durability.Member) bool {
	return q.r.isViable(q.r.newConfiguration(primary, voters))
}

func (q electionQueries) GetLeadership() election.Leadership {
	r, l := q.r, q.r.leadership
	leadership := election.Leadership{
		IsCommitted: l.isEpochCommitted, Followers: make([]election.Follower, len(l.followers)), MaxLag: maxFollowerLag,
		BlockedDuration: r.getBlockedDuration(),
		IsHolder: func(member durability.Member) bool {
			return r.getRound(member) >= l.roundSample.round && r.getSynced(member) >= l.roundSample.last
		},
	}
	for index, f := range l.followers {
		leadership.Followers[index] = election.Follower{
			Voter: f.Voter, Synced: f.synced, Penalty: f.penalty, Condition: f.condition, HeardAt: f.heardAt, CurrentAt: f.currentAt,
			IsReachable: r.isReachable(f), IsCaughtUp: r.isCaughtUp(f), IsStreaming: r.downstreams.HasVoterStream(f.Member),
			IsAwaited: f.round < l.roundSample.round || f.synced < l.roundSample.last,
		}
	}
	return leadership
}

func (r *Replica) applyElection(actions election.Actions) {
	if actions.CancelsRebuild {
		r.effects.CancelRebuild()
	}
	for _, message := range actions.Messages {
		r.send(message.To, wrapElectionMessage(message.Payload))
	}
	for _, event := range actions.Events {
		event.Time = r.clock.lastTick.WallTime
		r.effects.Report(event)
	}
	if actions.EndsCopy {
		r.logTasks.copy = nil
		r.upstream.CloseCopyStreams()
	}
	if promise := actions.Promise; promise != nil {
		r.raisePromise(promise.Vote.Request.Epoch)
		r.elector.GrantVote(r.getElectionView(), promise)
	}
}

func wrapElectionMessage(payload any) (message Message) {
	message.PreVote, _ = payload.(*election.PreVote)
	message.VoteRequest, _ = payload.(*election.VoteRequest)
	message.TimeoutNow, _ = payload.(*election.TimeoutNow)
	message.Unreachable, _ = payload.(*election.Unreachable)
	message.Ping, _ = payload.(*election.Ping)
	message.Pong, _ = payload.(*election.Pong)
	return message
}
