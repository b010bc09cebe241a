package protocol

import (
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// candidacy takes a nominated voter through F3 to F5. It exists only while the
// nomination's epoch is the promised one: raisePromise ends it.
type candidacy struct {
	nomination Nomination
	// progress sums the sequences reached by the copy and by the followers.
	// The deadline moves whenever it changes.
	progress      gtid.Sequence
	deadline      time.Duration
	announce      pacer
	establishedAt time.Duration
	// lackedHoldersAt is the last time that the holders of the epoch-start frame could not form an ack set.
	lackedHoldersAt time.Duration
	// publication is the record to swap in, once the epoch is established.
	publication *shard.Record
	swap        pacer
}

func (r *legacyElection) handleNomination(nomination Nomination) {
	r.observeRecord(nomination.Record)
	epoch := nomination.Record.Epoch
	if epoch != r.state.PromisedEpoch || epoch != r.record.Epoch || epoch <= r.nominatedEpoch ||
		nomination.Incarnation != r.state.Incarnation || nomination.BootCounter != r.state.BootCounter {
		return
	}
	r.nominatedEpoch = epoch
	if r.needsSnapshot() {
		// No other voter can lead, so there may never be a donor (T6).
		if r.isRebuilding && r.log.Last() == nomination.Log.Position() {
			r.effects.CancelRebuild()
		}
		return
	}
	r.attempt = nil
	r.candidacy = &candidacy{nomination: nomination, deadline: r.now + r.scaleByFailedAttempts(r.record, attemptTimeout)}
	r.startCopy(nomination.Source, nomination.Log)
}

func (r *legacyElection) advanceCandidacy() {
	c := r.candidacy
	if c == nil {
		return
	}
	if progress := r.sumCandidacyProgress(); progress != c.progress {
		c.progress, c.deadline = progress, r.now+r.scaleByFailedAttempts(r.record, attemptTimeout)
	}
	if r.now >= c.deadline {
		r.abandonCandidacy("no progress in copying the log, reaching voters or publishing")
		return
	}
	if r.leadership == nil {
		r.copyChosenLog()
	}
	if r.candidacy == nil {
		return
	}
	if c.announce.isDue(r.now, resendInterval) {
		r.announceToAll()
	}
	if r.leadership != nil && c.publication == nil {
		r.preparePublication()
	}
	if c.publication != nil && c.swap.isDue(r.now, StoreTimeout) {
		r.effects.SwapShard(*c.publication) // F5
	}
}

func (r *legacyElection) sumCandidacyProgress() gtid.Sequence {
	progress := r.log.Last().Sequence
	if r.leadership != nil {
		for _, f := range r.leadership.followers {
			progress += f.synced
		}
	}
	return progress
}

// copyChosenLog starts the epoch once the log matches the chosen one (F3, F4).
func (r *legacyElection) copyChosenLog() {
	if c := r.candidacy; r.advanceCopy() {
		r.startEpoch(frame.KindEpochStart, fmt.Appendf(nil, "%s primary=%s attempt=%s", r.options.Identity, r.options.ID, c.nomination.Record.AttemptID))
		c.establishedAt, c.announce = r.now, pacer{}
	}
}

// preparePublication fixes the new ack set once its holders of the epoch-start
// frame satisfy the rule (F4). It prefers every voter that may be alive, since
// a larger ack set survives more failures.
func (r *legacyElection) preparePublication() {
	c, l := r.candidacy, r.leadership
	isHolder := func(member durability.Member) bool { return r.getSynced(member) >= l.epochStart }

	// newConfiguration keeps the first incarnation given for each ID.
	members := []durability.Member{r.getMember()}
	for _, f := range l.followers {
		members = append(members, f.Member)
	}
	members = append(members, c.nomination.Voters...)
	for _, member := range c.nomination.Record.AckSet {
		if member.ID != c.nomination.Record.Primary {
			members = append(members, member)
		}
	}
	configuration := r.newConfiguration(r.options.ID, members)
	if !r.isViable(r.selectConfiguration(func(f *follower) bool { return isHolder(f.Member) })) {
		c.lackedHoldersAt = r.now
	}
	if !configuration.IsSatisfied(isHolder) && r.now >= c.establishedAt+ackSetWait {
		// A voter that is catching up may be waiting for this node, and gets as long as A1 would give it.
		configuration.AckSet = slices.DeleteFunc(configuration.AckSet, func(member durability.Member) bool {
			f := l.followers.find(member)
			return !isHolder(member) && (f == nil || r.now > c.lackedHoldersAt+slowMemberTimeout)
		})
	}
	if !configuration.IsSatisfied(isHolder) || !r.isViable(configuration) {
		return
	}
	record := c.nomination.Record
	record.PrimaryEpoch, record.Configuration, record.RecoverySource = l.epoch, configuration, nil
	c.publication = &record
	r.report(shard.EventEstablished, l.epoch, "ack_set=%v", durability.ListIDs(configuration.AckSet))
}

// settleCandidacy acts on a new record, which decides the swap of F5.
func (r *legacyElection) settleCandidacy() {
	c := r.candidacy
	if c == nil || r.record.Revision <= c.nomination.Record.Revision {
		return
	}
	if c.publication == nil || r.record.PrimaryEpoch != c.publication.PrimaryEpoch {
		r.abandonCandidacy(fmt.Sprintf("epoch=%d has been allocated", r.record.Epoch))
		return
	}
	r.candidacy = nil
	r.configuration = r.record.Configuration
	r.expectFollowers(r.configuration)
	r.advanceCommit(r.leadership.epochStart)
	r.startLeading()
	r.reportPromotion(c.nomination.Record.Primary, c.nomination.IsSwitchover)
}

func (r *legacyElection) abandonCandidacy(reason string) {
	r.report(shard.EventAbandoned, r.candidacy.nomination.Record.Epoch, "%s", reason)
	r.stepDown(reason)
	r.candidacy = nil
	r.failCopy()
}
