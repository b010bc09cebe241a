package protocol

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

// detector decides when a failover is worth trying (F0). A voter that has lost
// the primary says so to the others. Every voter that hears this from enough
// of them tries to allocate an epoch, and the store picks one coordinator.
type detector struct {
	// quietUntil is when the last sign of a primary or an attempt expires.
	quietUntil    time.Duration
	isVoting      bool
	votedRevision int64
	resend        pacer
	votes         []receivedPreVote
}

type receivedPreVote struct {
	member     durability.Member
	revision   int64
	receivedAt time.Duration
}

func (r *legacyElection) postponePreVote(duration time.Duration) {
	r.detector.quietUntil = max(r.detector.quietUntil, r.now+duration)
}

// observeHeartbeat records a heartbeat of the leader of the promised epoch.
func (r *legacyElection) observeHeartbeat(state FeedState) {
	if state.RequestsFailover {
		r.observeLeaderLost()
		return
	}
	r.postponePreVote(r.options.FailureTimeout)
	if r.leader.epoch == r.record.PrimaryEpoch {
		r.primaryHeardAt = r.readClock()
	}
}

// observeLeaderLost skips the timeout, unless a newer attempt is under way.
func (r *legacyElection) observeLeaderLost() {
	if r.record.Epoch <= r.leader.epoch {
		r.detector.quietUntil = r.now
	}
}

func (r *legacyElection) hasLostPrimary() bool {
	if !r.isVoter() || r.candidacy != nil || r.attempt != nil || r.now < r.detector.quietUntil {
		return false
	}
	// A primary joins the pre-vote only if it could answer the fence.
	return r.leadership == nil || r.leadership.requestsFailover && r.log.Synced() == r.log.Last().Sequence
}

func (r *legacyElection) handlePreVote(from string, preVote PreVote) {
	r.observeRecord(preVote.Record)
	d := &r.detector
	d.votes = slices.DeleteFunc(d.votes, func(vote receivedPreVote) bool { return vote.member.ID == from })
	d.votes = append(d.votes, receivedPreVote{preVote.Member, preVote.Record.Revision, r.now})
}

func (r *legacyElection) advancePreVote() {
	d := &r.detector
	if !r.hasLostPrimary() {
		d.isVoting = false
		return
	}
	if !d.isVoting && r.record.Primary != "" {
		r.report(shard.EventPrimaryLost, r.record.PrimaryEpoch, "primary=%s", r.record.Primary)
	}
	if !d.isVoting || d.votedRevision != r.record.Revision {
		d.isVoting, d.votedRevision, d.resend = true, r.record.Revision, pacer{}
	}
	if d.resend.isDue(r.now, resendInterval) {
		for _, id := range r.listVoters() {
			r.send(id, Message{PreVote: &PreVote{Record: r.record, Member: r.getMember()}})
		}
	}
	if r.canFailOver(r.listPreVoters()) {
		r.attempt = r.newAttempt()
	}
}

func (r *legacyElection) listPreVoters() []durability.Member {
	var members []durability.Member
	for _, vote := range r.detector.votes {
		if vote.revision == r.record.Revision && r.now-vote.receivedAt <= preVoteLifetime {
			members = append(members, vote.member)
		}
	}
	return members
}

// canFailOver reports whether voters could both revoke the primary and satisfy
// the rule afterwards.
func (r *legacyElection) canFailOver(voters []durability.Member) bool {
	if r.record.Primary == "" && r.state.FormatVersion >= shard.FormatVersion2 {
		return false // The founder starts this shard.
	}
	if r.record.PrimaryEpoch == 0 && len(voters) < len(r.listVoters()) && r.now-r.boot.doneAt < firstElectionWait {
		return false
	}
	if r.plan.FailoverPaused && r.record.Primary != "" {
		return false
	}
	return isRevokedBy(r.record, voters) &&
		slices.ContainsFunc(voters, func(voter durability.Member) bool { return r.canLead(voter.ID, voters) })
}

// isRevokedBy reports whether fencing voters ends the record's primary and
// finds every frame that it committed (F2). Other incarnations count for
// nothing (D3).
func isRevokedBy(record shard.Record, voters []durability.Member) bool {
	isFenced := func(member durability.Member) bool { return containsIncarnation(voters, member) }
	return record.IsRevoked(isFenced) && (record.RecoverySource == nil || isFenced(*record.RecoverySource))
}
