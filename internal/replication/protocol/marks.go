package protocol

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// markStore holds what this node has recorded of all voters (E11).
type markStore struct {
	// marks is shared with downstreams, and so replaced rather than modified.
	marks *shard.Marks
	// verifiedCommit stays true whatever another program does to the log, unlike the applied GTID after a start.
	verifiedCommit gtid.GTID
	isUnsaved      bool
	save           pacer
}

func (s *markStore) merge(marks shard.Marks) {
	if merged := s.marks.Merge(marks); !slices.Equal(merged, *s.marks) {
		s.marks, s.isUnsaved = &merged, true
	}
}

// raiseVerifiedCommit reports whether commit was later than verifiedCommit.
func (s *markStore) raiseVerifiedCommit(commit gtid.GTID) bool {
	if commit.Compare(s.verifiedCommit) <= 0 {
		return false
	}
	s.verifiedCommit, s.isUnsaved = commit, true
	return true
}

// flush returns state, or a copy with the present marks if they are due to be saved.
func (s *markStore) flush(now time.Duration, state *shard.ElectionState) *shard.ElectionState {
	if !s.isUnsaved || !s.save.tryAcquire(now, markInterval) {
		return state
	}
	flushed := *state
	flushed.Marks, flushed.VerifiedCommit, s.isUnsaved = *s.marks, s.verifiedCommit, false
	return &flushed
}

func (r *Replica) observeMarks(marks shard.Marks) {
	r.eraseRolledBack(marks)
	r.markStore.merge(marks)
}

// saveHostMark must run between reading what is durable and letting it count (E15).
func (r *Replica) saveHostMark() {
	reached := gtid.GTID{Epoch: r.savedState.PromisedEpoch, Sequence: r.log.Synced()}
	if reached == r.hostMarked {
		return
	}
	r.writeHostMark(reached)
}

func (r *Replica) writeHostMark(reached gtid.GTID) {
	r.hostMarked = reached
	if !r.log.History().Contains(reached) {
		reached.Sequence = 0
	}
	r.effects.SaveHostMark(shard.Mark{Node: r.options.ID, Incarnation: r.state.Incarnation, Reached: reached, VerifiedCommit: r.markStore.verifiedCommit})
}

// recordVerifiedCommit keeps the commit for the next process, which no primary may be left to verify (E12).
// A voter does so too: it may be outside the ack set, or an election may win without its vote.
func (r *Replica) recordVerifiedCommit() {
	if r.isVerified && r.markStore.raiseVerifiedCommit(r.getKnownCommit()) {
		r.log.SetVerifiedCommit(r.markStore.verifiedCommit)
		r.writeHostMark(gtid.GTID{Epoch: r.savedState.PromisedEpoch, Sequence: r.log.Synced()})
	}
}

// getKnownCommit returns the last GTID that is known to be committed since the origin, or zero.
func (r *Replica) getKnownCommit() gtid.GTID {
	commit := r.markStore.verifiedCommit
	// An unverified log may be errant.
	if current := (gtid.GTID{Epoch: r.log.History().EpochAt(r.commit), Sequence: r.commit}); r.isVerified && current.Compare(commit) > 0 {
		commit = current
	}
	return r.keepSinceOrigin(commit)
}

// getVerifiedSequence returns the end of the log's prefix that a primary has verified, in any process (F3).
func (r *Replica) getVerifiedSequence() gtid.Sequence {
	// A crash may have left the known commit beyond the log, but not the sealed one.
	for _, commit := range []gtid.GTID{r.getKnownCommit(), r.keepSinceOrigin(r.log.GetVerifiedCommit())} {
		if r.log.History().Contains(commit) {
			return commit.Sequence
		}
	}
	return 0
}

// keepSinceOrigin returns commit, or zero if the origin's recovery may have lost it.
func (r *Replica) keepSinceOrigin(commit gtid.GTID) gtid.GTID {
	if epoch := r.getOrigin().Epoch; commit.Epoch <= epoch || commit.Epoch.Generation() != epoch.Generation() {
		return gtid.GTID{}
	}
	return commit
}

func (r *Replica) handleMarkQuery(from string, query MarkQuery) {
	r.recordProgress()
	report := MarkReport{Incarnation: query.Incarnation, Marks: *r.markStore.marks, Responder: r.state.Incarnation, Commit: r.getKnownCommit()}
	r.send(from, Message{MarkReport: &report})
}

// recordProgress turns what the leader has counted into marks (E11).
func (r *Replica) recordProgress() {
	l := r.leadership
	if l == nil {
		return
	}
	var marks shard.Marks
	// A follower that does not count yet gets a mark once it has lasted, so that a crash loop evicts none.
	needsMark := func(f *follower) bool {
		return (f.synced > 0 || f.round > 0) && (r.now-f.subscribedAt >= markInterval || slices.ContainsFunc(r.membership.ListMembers(), f.AnswersFor))
	}
	for _, member := range r.selectConfiguration(needsMark).AckSet {
		mark := shard.Mark{Node: member.ID, Incarnation: member.Incarnation, Reached: gtid.GTID{Epoch: l.epoch}}
		synced := r.getSynced(member)
		if synced >= l.epochStart {
			mark.Reached.Sequence = synced
		}
		if committed := min(synced, r.commit); l.isEpochCommitted {
			mark.Committed = gtid.GTID{Epoch: r.log.History().EpochAt(committed), Sequence: committed}
		}
		marks = append(marks, mark)
	}
	r.observeMarks(marks)
}
