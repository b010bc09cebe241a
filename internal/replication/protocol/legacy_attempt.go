package protocol

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

type attemptPhase uint8

const (
	attemptAllocating attemptPhase = iota // F1
	attemptDraining                       // a primary finishes the writes in flight
	attemptFencing                        // F2
	attemptNominating                     // F3
)

// attempt is one coordinator's run of F1 to F3. It may end at any step: a
// later attempt starts over under a higher epoch.
type attempt struct {
	phase attemptPhase
	// record is the one to swap in while allocating, and then the one stored.
	record   shard.Record
	deadline time.Duration
	resend   pacer

	// target is the candidate that a switchover asks for.
	target string

	replies      election.Tally
	bootCounters map[string]uint64
	// revokedAt is when the replies first revoked the primary, if isRevoked.
	revokedAt  time.Duration
	isRevoked  bool
	comparison election.Comparison

	candidate  string
	nomination Nomination
}

func (r *legacyElection) newAttempt() *attempt {
	record := r.record
	record.Epoch++
	record.AttemptID = r.options.ID + "-" + r.generateID()
	return &attempt{record: record, bootCounters: map[string]uint64{}, deadline: r.now + r.scaleByFailedAttempts(record, attemptTimeout)}
}

func (r *legacyElection) enterPhase(phase attemptPhase, timeout time.Duration) {
	r.attempt.phase, r.attempt.deadline, r.attempt.resend = phase, r.now+timeout, pacer{}
}

func (r *legacyElection) advanceAttempt() {
	a := r.attempt
	if a != nil && a.phase == attemptAllocating {
		r.advanceAllocation()
	}
	if r.attempt == nil || a.phase == attemptAllocating {
		return
	}
	if epoch := a.record.Epoch; r.record.Epoch > epoch || r.state.PromisedEpoch > epoch || r.leader.epoch == epoch {
		r.attempt = nil // A newer attempt or the candidate has taken over.
		return
	}
	if a.phase == attemptDraining {
		if !r.isDrained(a.target) && r.now < a.deadline {
			return
		}
		r.enterPhase(attemptFencing, r.scaleByFailedAttempts(a.record, attemptTimeout))
	}
	if a.phase == attemptFencing {
		r.advanceFencing()
	}
	if a.phase == attemptNominating && a.resend.isDue(r.now, resendInterval) {
		r.send(a.candidate, Message{Nomination: &a.nomination})
	}
	if r.attempt != nil && r.now >= a.deadline {
		r.report(shard.EventAbandoned, a.record.Epoch, "no primary established with replies from %v", durability.ListIDs(a.replies.ListMembers()))
		r.attempt = nil
		r.postponePreVote(r.scaleByFailedAttempts(a.record, resendInterval))
	}
}

// advanceAllocation repeats one swap until the record's revision has advanced.
// From then on no copy of that swap can land, and the record tells who won (S1, F1).
func (r *legacyElection) advanceAllocation() {
	a := r.attempt
	switch {
	case r.record.Epoch == a.record.Epoch && r.record.AttemptID == a.record.AttemptID:
		a.record = r.record
		r.report(shard.EventAllocated, a.record.Epoch, "attempt=%s", a.record.AttemptID)
		r.enterPhase(attemptDraining, drainTimeout)
	case r.record.Revision > a.record.Revision, r.now >= a.deadline,
		a.target == "" && r.now < r.detector.quietUntil: // The primary is back.
		r.attempt = nil
	case a.resend.isDue(r.now, StoreTimeout):
		r.effects.SwapShard(a.record)
	}
}

func (r *legacyElection) advanceFencing() {
	a := r.attempt
	if a.resend.isDue(r.now, resendInterval) {
		// Voters that have replied get the fence again, as a sign of progress.
		for _, id := range r.listVoters() {
			r.send(id, Message{Fence: &Fence{Epoch: a.record.Epoch}})
		}
		a.comparison.Retry()
	}
	source, found := r.chooseLog()
	if !found {
		return
	}
	candidate, found := r.chooseCandidate(source.Log)
	if !found {
		return
	}
	a.candidate = candidate.Member.ID
	a.nomination = Nomination{
		Record:       a.record,
		Incarnation:  candidate.Member.Incarnation,
		BootCounter:  a.bootCounters[a.candidate],
		Log:          source.Log,
		Source:       source.Member.ID,
		Voters:       a.replies.ListMembers(),
		IsSwitchover: a.target != "",
	}
	r.report(shard.EventNominated, a.record.Epoch, "candidate=%s source=%s last=%s", a.candidate, source.Member.ID, source.Log.Position())
	r.enterPhase(attemptNominating, r.options.FailureTimeout)
}

func (r *legacyElection) handleFenceReply(from string, reply FenceReply) {
	a := r.attempt
	if a == nil || a.phase != attemptFencing || reply.Epoch != a.record.Epoch {
		return
	}
	if reply.Log.History.Last().Epoch >= a.record.Epoch {
		return // Nobody has written in this epoch yet, so that log is errant.
	}
	a.replies.Add(reply.Ballot)
	a.bootCounters[from] = reply.BootCounter
}

// chooseLog returns the most advanced log among replies that revoke the
// primary, which therefore holds every committed frame (F2, F3).
func (r *legacyElection) chooseLog() (election.Ballot, bool) {
	a := r.attempt
	counted := a.comparison.ListTrusted(a.replies).Filter(func(reply election.Ballot) bool { return isCounted(a.record, reply.Member) })
	if len(counted) == 0 || !isRevokedBy(a.record, counted.ListMembers()) {
		return election.Ballot{}, false
	}
	if !a.isRevoked {
		a.isRevoked, a.revokedAt = true, r.now
		r.report(shard.EventRevoked, a.record.Epoch, "primary=%s by %v", a.record.Primary, durability.ListIDs(counted.ListMembers()))
	}
	// The log of a restarted voter has not been compared with a primary's, and
	// its disk may have lost data. It is used only if the others do not suffice.
	verified := counted.Filter(func(reply election.Ballot) bool { return !reply.IsRestarted })
	if len(verified) > 0 && isRevokedBy(a.record, verified.ListMembers()) {
		return verified.FindMostAdvanced(), true
	}
	if len(r.listMissingMembers(a.replies.ListMembers())) > 0 && r.now < a.revokedAt+getRestartedVoterWait(a.record) {
		a.deadline = max(a.deadline, r.now+attemptTimeout)
		return election.Ballot{}, false
	}
	best := counted.FindMostAdvanced()
	if !a.comparison.IsAccepted(best) {
		r.requestLogComparison(&a.comparison, best, a.replies)
		return election.Ballot{}, false
	}
	return best, true
}

// chooseCandidate returns the best eligible voter (F3). It briefly waits for
// more replies if that is not the one asked for.
func (r *legacyElection) chooseCandidate(chosen gtid.Checkpoint) (election.Ballot, bool) {
	a := r.attempt
	voters := a.replies.ListMembers()
	eligible := a.comparison.ListTrusted(a.replies).Filter(func(reply election.Ballot) bool { return r.canLead(reply.Member.ID, voters) })
	if len(eligible) == 0 {
		return election.Ballot{}, false
	}
	prefer := func(id string, x, y election.Ballot) int { return compareBools(x.Member.ID == id, y.Member.ID == id) }
	best := slices.MaxFunc(eligible, func(x, y election.Ballot) int {
		return cmp.Or(
			prefer(a.target, x, y),
			cmp.Compare(y.Penalty, x.Penalty),
			// The least to copy, and then nothing to discard, which may be errant.
			cmp.Compare(x.Log.History.CommonPrefix(chosen.History), y.Log.History.CommonPrefix(chosen.History)),
			compareBools(x.Log.Position() == chosen.Position(), y.Log.Position() == chosen.Position()),
			prefer(r.plan.PreferredPrimary, x, y),
			prefer(r.options.ID, x, y), // The coordinator has just reached the store.
		)
	})
	isSecondChoice := best.Member.ID != a.target && (a.target != "" || best.Penalty != election.PenaltyNone || a.record.PrimaryEpoch == 0)
	if isSecondChoice && len(a.replies) < len(r.listVoters()) && r.now < a.revokedAt+candidateWait {
		return election.Ballot{}, false
	}
	return best, true
}

// describeFailover says what an attempt or a pre-vote is waiting for.
func (r *legacyElection) describeFailover() string {
	if r.attempt == nil && !r.detector.isVoting {
		return ""
	}
	voters := r.listPreVoters()
	if r.attempt != nil {
		if r.attempt.phase == attemptAllocating {
			return "waiting for the store to allocate an epoch"
		}
		if len(r.attempt.comparison.Excluded) > 0 {
			return fmt.Sprintf("the primary is lost; failover cannot count voters %v, whose logs conflict or are unreadable", r.attempt.comparison.Excluded)
		}
		voters = r.attempt.replies.ListMembers()
	}
	if r.plan.FailoverPaused {
		return "the primary is lost and automatic failover is paused"
	}
	counted := slices.DeleteFunc(voters, func(voter durability.Member) bool { return !isCounted(r.record, voter) })
	return fmt.Sprintf("the primary is lost; failover is missing ack set members %v", r.listMissingMembers(counted))
}

// isCounted reports whether member's log bears on the choice of F3.
func isCounted(record shard.Record, member durability.Member) bool {
	return record.PrimaryEpoch == 0 || containsIncarnation(record.ListRevokers(), member)
}
