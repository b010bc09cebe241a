package protocol

import (
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

// elector is the authority of a shard that has an origin: the voters decide
// epochs, ack sets and the primary among themselves (E1 to E14).
type elector struct {
	*Replica
	// membership is the one in force in the log, since a frame at or before membershipEnd.
	membership    durability.Membership
	membershipEnd gtid.Sequence
	// highestEpoch is the highest promise known of any node.
	highestEpoch gtid.Epoch
	// attemptCount counts the epochs promised since one was last seen to commit.
	attemptCount int

	detector election.Detector
	timeout  election.Timeout
	preVote  preVote
	vote     vote
	campaign *campaign // non-nil while this node is a candidate
	primary  primaryState
	health   healthMonitor
	witness  witness
}

// startElector starts afresh from the origin in the node's state.
func (r *Replica) startElector() {
	e := &elector{Replica: r, timeout: election.Timeout{Base: r.options.ElectionTimeout}}
	e.witness = witness{Replica: r, marks: &r.state.Election.Marks}
	r.authority, r.elector, r.inherited = e, e, nil
	r.state.FormatVersion = max(r.state.FormatVersion, shard.FormatVersion2)
	r.state.PromisedEpoch = max(r.state.PromisedEpoch, r.getOrigin().Epoch)
	e.loadMembership()
	if e.membership.Current.Primary != "" {
		e.detector.Postpone(r.options.FailureTimeout)
	}
}

// loadMembership follows each change of the log's last configuration frame (E1).
func (e *elector) loadMembership() {
	log := e.log.Checkpoint()
	membership, err := e.getOrigin().GetMembership(log)
	if err != nil {
		panic(fmt.Sprintf("read the configuration of the log at %s: %v", log.Position(), err))
	}
	e.membership, e.membershipEnd = membership, log.Position().Sequence
	e.followLeader(membership.Current.Primary, membership.Epoch)
}

// isMembershipFinal reports whether the last change is complete and committed (E4).
func (e *elector) isMembershipFinal() bool {
	return len(e.membership.Previous) == 0 && e.commit >= e.membershipEnd
}

func (e *elector) tick(elapsed time.Duration) {
	e.detector.Tick(elapsed, e.TickInterval())
	if e.leadership != nil {
		e.tickPrimary()
	} else if e.isBusy() && !e.detector.IsSuspecting(false) {
		e.repeatAck(e.upstream.current)
	}
	e.tickHealth(min(elapsed, maxTickStep))
}

func (e *elector) advance() {
	e.witness.advance(e.membership, e.isMembershipFinal(), e.isVoter() || e.preVote.hasMember(e.options.ID))
	// In the order of a failover, so that one pass takes it as far as it can go.
	if e.leadership != nil {
		e.advancePrimary()
	}
	e.advancePreVote()
	e.advanceVote()
	e.advanceCampaign()
	e.measureLags()
}

func (e *elector) handleMessage(from string, message Message) {
	switch c := e.campaign; {
	case message.isPartOfElection() && e.witness.isAwaiting(from):
		e.witness.sendQuery(from) // Its marks may disprove this disk (E12). It repeats the message.
	case message.Suspicion != nil:
		if ballot, isValid := e.readBallot(from, message.Suspicion.Ballot); isValid {
			e.preVote.record(ballot, message.Suspicion.IsRetracted, e.now)
		}
	case message.VoteRequest != nil:
		e.handleVoteRequest(from, *message.VoteRequest)
	case message.Vote != nil:
		e.handleVote(from, *message.Vote)
	case message.LogReport != nil && e.isCampaigning(message.LogReport.Epoch):
		e.finishLogComparison(&c.comparison, from, *message.LogReport, c.votes)
	case message.TakeOver != nil:
		e.handleTakeOver(*message.TakeOver)
	case message.Ping != nil:
		e.handlePing(from, *message.Ping)
	case message.Pong != nil:
		e.handlePong(from, *message.Pong)
	case message.MarkQuery != nil:
		e.recordProgress()
		e.send(from, Message{MarkReport: &MarkReport{Incarnation: message.MarkQuery.Incarnation, Marks: *e.witness.marks}})
	case message.MarkReport != nil:
		e.witness.handleAnswer(from, *message.MarkReport)
	}
}

// readBallot completes a received ballot, and reports whether it is a voter's own.
func (e *elector) readBallot(from string, ballot election.Ballot) (election.Ballot, bool) {
	if ballot.Epoch.Generation() == e.state.PromisedEpoch.Generation() {
		e.highestEpoch = max(e.highestEpoch, ballot.Epoch)
	}
	var err error
	ballot.Membership, err = e.getOrigin().GetMembership(ballot.Log)
	isVoter := e.isPlannedVoter(from) || e.isMember(from) || slices.ContainsFunc(ballot.Membership.ListMembers(), ballot.AnswersFor)
	return ballot, err == nil && ballot.Member.ID == from && isVoter
}

func (e *elector) observeRecordChange(shard.Record) { e.primary.publish = pacer{} }

func (e *elector) observePromise() {
	e.campaign, e.vote, e.primary = nil, vote{}, primaryState{}
	e.preVote.clear()
	e.attemptCount++
	e.detector.ObserveLoss()
	e.observeCandidate()
}

// recordProgress turns what the leader has counted into marks (E11).
func (e *elector) recordProgress() {
	l := e.leadership
	if l == nil {
		return
	}
	var marks shard.Marks
	// A follower that does not count yet gets a mark once it has lasted, so that a crash loop evicts none.
	needsMark := func(f *follower) bool {
		return (f.synced > 0 || f.round > 0) && (e.now-f.subscribedAt >= markInterval || slices.ContainsFunc(e.membership.ListMembers(), f.AnswersFor))
	}
	for _, member := range e.selectConfiguration(needsMark).AckSet {
		mark := shard.Mark{Node: member.ID, Incarnation: member.Incarnation, Reached: gtid.GTID{Epoch: l.epoch}}
		synced := e.getSynced(member)
		if synced >= l.epochStart {
			mark.Reached.Sequence = synced
		}
		if committed := min(synced, e.commit); l.isPublished {
			mark.Committed = gtid.GTID{Epoch: e.log.History().EpochAt(committed), Sequence: committed}
		}
		marks = append(marks, mark)
	}
	e.witness.observeMarks(marks)
}

func (e *elector) getMembership() durability.Membership { return e.membership }

func (e *elector) getPrimary() (string, gtid.Epoch) { return e.leader.id, e.leader.epoch }

func (e *elector) getPromisedLeader() string {
	if e.leader.epoch == e.state.PromisedEpoch {
		return e.leader.id
	}
	return e.vote.candidate
}

func (e *elector) annotate(progress shard.Progress, state FeedState) (shard.Progress, FeedState) {
	state.Marks = e.witness.marks
	if e.leadership != nil {
		progress.NeedsControlFrame = e.needsControlFrame()
		state.Timeout, state.IsBusy = e.timeout.Get(e.now), e.isBusy()
	} else if progress.IsVoter && (e.state.PromisedEpoch > e.leader.epoch || e.detector.IsSuspecting(false)) {
		progress.PrimaryLost = true
	}
	progress.IsVoter = progress.IsVoter || e.vote.isPending
	return progress, state
}
