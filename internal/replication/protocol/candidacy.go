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

func (r *Replica) handleNomination(nomination Nomination) {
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
	r.upstream.closeAllStreams()
	if !r.discardSuffix(epoch, nomination.Log.History) {
		r.abandonCandidacy(fmt.Sprintf("the chosen gtid_set=%s lacks committed sequence=%d", nomination.Log.History, r.commit))
	}
}

func (r *Replica) advanceCandidacy() {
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
	if r.leadership == nil && r.truncation == nil {
		r.copyChosenLog()
	}
	if r.candidacy == nil {
		return
	}
	if c.announce.isDue(r.now, resendInterval) {
		r.announce(func(string) bool { return true })
	}
	if r.leadership != nil && c.publication == nil {
		r.preparePublication()
	}
	if c.publication != nil && c.swap.isDue(r.now, StoreTimeout) {
		r.effects.SwapShard(*c.publication) // F5
	}
}

func (r *Replica) sumCandidacyProgress() gtid.Sequence {
	progress := r.log.Last().Sequence
	if r.leadership != nil {
		for _, f := range r.leadership.followers {
			progress += f.synced
		}
	}
	return progress
}

// copyChosenLog fetches what the log lacks, and starts the epoch once it
// matches the chosen one exactly (F3, F4).
func (r *Replica) copyChosenLog() {
	c := r.candidacy
	last, chosen := r.log.Last(), c.nomination.Log.Position()
	switch {
	case last == chosen:
		r.upstream.closeAllStreams()
		header := frame.Header{Kind: frame.KindEpochStart, Epoch: r.state.PromisedEpoch, Count: 1, Time: r.wallTime}
		payload := fmt.Appendf(nil, "%s primary=%s attempt=%s", r.options.Identity, r.options.ID, c.nomination.Record.AttemptID)
		r.appendFrame(frame.Build(last, header, payload))
		r.leadership = &leadership{epoch: header.Epoch, epochStart: last.Sequence + 1, policy: ackSetPolicy{failureTimeout: r.options.FailureTimeout}}
		r.leadership.probe = r.startProbe()
		r.isChosen = true
		r.followLeader(r.options.ID, header.Epoch)
		c.establishedAt, c.announce = r.now, pacer{}
	case last.Sequence >= chosen.Sequence:
		r.abandonCandidacy(fmt.Sprintf("the log ends at %s, the chosen one at %s", last, chosen))
	default:
		r.upstream.follow(r.now, source{parent: c.nomination.Source, mode: ModeCopy, epoch: r.state.PromisedEpoch})
	}
}

// preparePublication fixes the new ack set once its holders of the epoch-start
// frame satisfy the rule (F4). It prefers every voter that may be alive, since
// a larger ack set survives more failures.
func (r *Replica) preparePublication() {
	c, l := r.candidacy, r.leadership
	isHolder := func(member durability.Member) bool { return r.getSynced(member) >= l.epochStart }

	// newConfiguration keeps the first incarnation given for each ID.
	members := []durability.Member{r.getMember()}
	for _, f := range l.followers {
		members = append(members, f.member)
	}
	members = append(members, c.nomination.Voters...)
	for _, member := range c.nomination.Record.AckSet {
		if member.ID != c.nomination.Record.Primary {
			members = append(members, member)
		}
	}
	configuration := r.newConfiguration(r.options.ID, members)
	if !r.isViable(r.selectConfiguration(func(f *follower) bool { return isHolder(f.member) })) {
		c.lackedHoldersAt = r.now
	}
	if !configuration.IsSatisfied(isHolder) && r.now >= c.establishedAt+ackSetWait {
		// A voter that is catching up may be waiting for this node, and gets as long as A1 would give it.
		configuration.AckSet = slices.DeleteFunc(configuration.AckSet, func(member durability.Member) bool {
			f := l.findFollower(member)
			return !isHolder(member) && (f == nil || r.now > c.lackedHoldersAt+slowMemberTimeout)
		})
	}
	if !configuration.IsSatisfied(isHolder) || !r.isViable(configuration) {
		return
	}
	record := c.nomination.Record
	record.PrimaryEpoch, record.Configuration, record.RecoverySource = l.epoch, configuration, nil
	c.publication = &record
	r.report(shard.EventEstablished, l.epoch, "ack_set=%v", listIDs(configuration.AckSet))
}

// settleCandidacy acts on a new record, which decides the swap of F5.
func (r *Replica) settleCandidacy() {
	c := r.candidacy
	if c == nil || r.record.Revision <= c.nomination.Record.Revision {
		return
	}
	if c.publication == nil || r.record.PrimaryEpoch != c.publication.PrimaryEpoch {
		r.abandonCandidacy(fmt.Sprintf("epoch=%d has been allocated", r.record.Epoch))
		return
	}
	r.candidacy = nil
	r.startLeading()
	event := shard.Event{Time: r.wallTime, Kind: shard.EventFailover, Epoch: r.record.PrimaryEpoch}
	if c.nomination.IsSwitchover {
		event.Kind = shard.EventSwitchover
	}
	if r.detector.primaryHeardAt > 0 {
		event.Duration = r.now - r.detector.primaryHeardAt
	}
	event.Detail = fmt.Sprintf("primary=%s previous=%s ack_set=%v", r.options.ID, c.nomination.Record.Primary, listIDs(r.record.AckSet))
	r.effects.Report(event)
}

func (r *Replica) abandonCandidacy(reason string) {
	r.report(shard.EventAbandoned, r.candidacy.nomination.Record.Epoch, "%s", reason)
	r.stepDown(reason)
	r.candidacy = nil
	r.upstream.closeStreams(func(s *stream) bool { return s.mode == ModeCopy })
	r.penalizedUntil = r.now + penaltyDuration
}
