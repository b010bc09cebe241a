package protocol

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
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

	replies []FenceReply
	// revokedAt is when the replies first revoked the primary, if isRevoked.
	revokedAt time.Duration
	isRevoked bool
	// excluded lists voters whose logs may be errant. They neither revoke nor
	// lead, but may follow. vetting is the voter whose LogReport is awaited,
	// and vetted the last one found consistent.
	excluded        []string
	vetting, vetted string

	candidate  string
	nomination Nomination
}

func (r *Replica) newAttempt() *attempt {
	record := r.record
	record.Epoch++
	record.AttemptID = r.options.ID + "-" + r.generateID()
	return &attempt{record: record, deadline: r.now + r.scaleByFailedAttempts(record, attemptTimeout)}
}

func (r *Replica) enterPhase(phase attemptPhase, timeout time.Duration) {
	r.attempt.phase, r.attempt.deadline, r.attempt.resend = phase, r.now+timeout, pacer{}
}

func (r *Replica) advanceAttempt() {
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
		r.report(shard.EventAbandoned, a.record.Epoch, "no primary established with replies from %v", listIDs(listMembers(a.replies)))
		r.attempt = nil
		r.postponePreVote(r.scaleByFailedAttempts(a.record, resendInterval))
	}
}

// advanceAllocation repeats one swap until the record's revision has advanced.
// From then on no copy of that swap can land, and the record tells who won (S1, F1).
func (r *Replica) advanceAllocation() {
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

func (r *Replica) advanceFencing() {
	a := r.attempt
	if a.resend.isDue(r.now, resendInterval) {
		// Voters that have replied get the fence again, as a sign of progress.
		for _, id := range r.listVoters() {
			r.send(id, Message{Fence: &Fence{Epoch: a.record.Epoch}})
		}
		a.vetting = ""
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
		BootCounter:  candidate.BootCounter,
		Log:          source.Log,
		Source:       source.Member.ID,
		Voters:       listMembers(a.replies),
		IsSwitchover: a.target != "",
	}
	r.report(shard.EventNominated, a.record.Epoch, "candidate=%s source=%s last=%s", a.candidate, source.Member.ID, source.Log.Position())
	r.enterPhase(attemptNominating, r.options.FailureTimeout)
}

func (r *Replica) handleFenceReply(from string, reply FenceReply) {
	a := r.attempt
	if a == nil || a.phase != attemptFencing || reply.Epoch != a.record.Epoch {
		return
	}
	if reply.Log.History.Last().Epoch >= a.record.Epoch {
		return // Nobody has written in this epoch yet, so that log is errant.
	}
	a.replies = slices.DeleteFunc(a.replies, func(old FenceReply) bool { return old.Member.ID == from })
	a.replies = append(a.replies, reply)
}

// chooseLog returns the most advanced log among replies that revoke the
// primary, which therefore holds every committed frame (F2, F3).
func (r *Replica) chooseLog() (FenceReply, bool) {
	a := r.attempt
	counted := filterReplies(a.listTrustedReplies(), func(reply FenceReply) bool { return isCounted(a.record, reply.Member) })
	if len(counted) == 0 || !isRevokedBy(a.record, listMembers(counted)) {
		return FenceReply{}, false
	}
	if !a.isRevoked {
		a.isRevoked, a.revokedAt = true, r.now
		r.report(shard.EventRevoked, a.record.Epoch, "primary=%s by %v", a.record.Primary, listIDs(listMembers(counted)))
	}
	// The log of a restarted voter has not been compared with a primary's, and
	// its disk may have lost data. It is used only if the others do not suffice.
	verified := filterReplies(counted, func(reply FenceReply) bool { return !reply.IsRestarted })
	if len(verified) > 0 && isRevokedBy(a.record, listMembers(verified)) {
		return slices.MaxFunc(verified, compareLogs), true
	}
	if len(r.listMissingMembers(listMembers(a.replies))) > 0 && r.now < a.revokedAt+getRestartedVoterWait(a.record) {
		a.deadline = max(a.deadline, r.now+attemptTimeout)
		return FenceReply{}, false
	}
	best := slices.MaxFunc(counted, compareLogs)
	if best.IsRestarted && a.vetted != best.Member.ID {
		r.requestLogComparison(best.Member.ID)
		return FenceReply{}, false
	}
	return best, true
}

// requestLogComparison asks owner whether its log conflicts with those of the other replies.
func (r *Replica) requestLogComparison(owner string) {
	a := r.attempt
	if a.vetting == owner {
		return
	}
	a.vetting = owner
	query := LogQuery{Epoch: a.record.Epoch}
	for _, reply := range a.listTrustedReplies() {
		query.Witnesses = append(query.Witnesses, Witness{reply.Member.ID, reply.Log.Position()})
	}
	r.send(owner, Message{LogQuery: &query})
}

// handleLogReport excludes the replies that a conflict puts in doubt. That is
// always safe, since the remaining replies must revoke the primary by themselves.
func (r *Replica) handleLogReport(from string, report LogReport) {
	a := r.attempt
	if a == nil || a.phase != attemptFencing || report.Epoch != a.record.Epoch || from != a.vetting {
		return
	}
	if len(report.Conflicts) == 0 {
		a.vetted = from
		return
	}
	if slices.Contains(report.Conflicts, from) {
		r.report(shard.EventDivergence, a.record.Epoch, "voter=%s cannot read its log to compare it", from)
		a.excluded, a.vetting = append(a.excluded, from), ""
		return
	}
	r.report(shard.EventDivergence, a.record.Epoch, "the log of voter=%s conflicts with those of %v", from, report.Conflicts)
	a.excluded, a.vetting = append(a.excluded, a.listDivergentVoters(from, report.Conflicts)...), ""
}

// listDivergentVoters returns the side of a conflict that is probably errant, or both.
func (a *attempt) listDivergentVoters(owner string, conflicts []string) []string {
	var ownerLog gtid.Set
	var conflictEnd gtid.Sequence
	for _, reply := range a.replies {
		switch {
		case reply.Member.ID == owner:
			ownerLog = reply.Log.History
		case !slices.Contains(conflicts, reply.Member.ID):
		case !reply.IsRestarted:
			return []string{owner}
		default:
			conflictEnd = max(conflictEnd, reply.Log.History.Last().Sequence)
		}
	}
	// Logs that agree with the owner's beyond the conflict decide it, unless they
	// are outnumbered: an unpublished epoch may have copied errant frames to them.
	matchingReplies := filterReplies(a.listTrustedReplies(), func(reply FenceReply) bool {
		id, last := reply.Member.ID, reply.Log.History.Last()
		return id != owner && !slices.Contains(conflicts, id) && last.Sequence >= conflictEnd && ownerLog.Contains(last)
	})
	switch {
	case len(matchingReplies) > 0 && len(matchingReplies)+1 >= len(conflicts):
		return conflicts
	case len(conflicts) == 1:
		return []string{owner, conflicts[0]}
	}
	return []string{owner}
}

func (a *attempt) listTrustedReplies() []FenceReply {
	return filterReplies(a.replies, func(reply FenceReply) bool { return !slices.Contains(a.excluded, reply.Member.ID) })
}

// chooseCandidate returns the best eligible voter (F3). It briefly waits for
// more replies if that is not the one asked for.
func (r *Replica) chooseCandidate(chosen gtid.Checkpoint) (FenceReply, bool) {
	a := r.attempt
	voters := listMembers(a.replies)
	eligible := filterReplies(a.listTrustedReplies(), func(reply FenceReply) bool { return r.canLead(reply.Member.ID, voters) })
	if len(eligible) == 0 {
		return FenceReply{}, false
	}
	prefer := func(id string, x, y FenceReply) int { return compareBools(x.Member.ID == id, y.Member.ID == id) }
	best := slices.MaxFunc(eligible, func(x, y FenceReply) int {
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
	isSecondChoice := best.Member.ID != a.target && (a.target != "" || best.Penalty != PenaltyNone || a.record.PrimaryEpoch == 0)
	if isSecondChoice && len(a.replies) < len(r.listVoters()) && r.now < a.revokedAt+candidateWait {
		return FenceReply{}, false
	}
	return best, true
}

// listMissingMembers returns the IDs of the ack set that are not present.
func (r *Replica) listMissingMembers(present []durability.Member) []string {
	known := listIDs(present)
	return slices.DeleteFunc(listIDs(r.record.ListRevokers()), func(id string) bool { return slices.Contains(known, id) })
}

// describeFailover says what an attempt or a pre-vote is waiting for.
func (r *Replica) describeFailover() string {
	voters := r.listPreVoters()
	if r.attempt != nil {
		if r.attempt.phase == attemptAllocating {
			return "waiting for the store to allocate an epoch"
		}
		if len(r.attempt.excluded) > 0 {
			return fmt.Sprintf("the primary is lost; failover cannot count voters %v, whose logs conflict or are unreadable", r.attempt.excluded)
		}
		voters = listMembers(r.attempt.replies)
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

func compareLogs(a, b FenceReply) int { return a.Log.History.Last().Compare(b.Log.History.Last()) }

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

func filterReplies(replies []FenceReply, isKept func(FenceReply) bool) []FenceReply {
	return slices.DeleteFunc(slices.Clone(replies), func(reply FenceReply) bool { return !isKept(reply) })
}

func listMembers(replies []FenceReply) []durability.Member {
	members := make([]durability.Member, len(replies))
	for index, reply := range replies {
		members[index] = reply.Member
	}
	return members
}

func listIDs(members []durability.Member) []string {
	ids := make([]string, len(members))
	for index, member := range members {
		ids[index] = member.ID
	}
	return ids
}
