package protocol

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

// configurationChange is a change of the ack set or the rule in progress (A1-A4).
type configurationChange struct {
	// record is the one to swap in.
	record    shard.Record
	startedAt time.Duration
	// isSwapSent is true once a swap may land at any time.
	isSwapSent bool
	swap       pacer
}

// planChange starts a change if the published configuration is not the best
// one that the followers allow (A1), or else the handover to the log (E13).
func (r *legacyElection) planChange() {
	preferred := r.newConfiguration(r.options.ID, r.selectMembers())
	if r.change != nil || r.attempt != nil || r.record.Epoch != r.leadership.epoch {
		return
	}
	record := r.record
	switch {
	case !preferred.Equal(r.configuration) && r.isViable(preferred):
		record.Configuration = preferred
	case r.savedState.FormatVersion >= shard.FormatVersion2:
		record = record.HandOver(r.configuration)
	default:
		return
	}
	r.change = &configurationChange{record: record, startedAt: r.now}
}

// advanceChange swaps the record once everything committed satisfies the new
// configuration too (A3).
func (r *legacyElection) advanceChange() {
	change := r.change
	if change == nil {
		return
	}
	if !change.isSwapSent && durability.FindWatermark(change.record.Configuration, r.getSynced) < r.commit {
		// A voter that moved away just as it was being added would stall commits (P5).
		isGone := func(member durability.Member) bool {
			return !containsIncarnation(r.configuration.AckSet, member) && !r.hasTailFeed(member)
		}
		if r.now-change.startedAt > r.options.FailureTimeout || slices.ContainsFunc(change.record.AckSet, isGone) {
			r.change = nil
		}
		return
	}
	if change.swap.isDue(r.now, StoreTimeout) {
		change.isSwapSent = true
		r.effects.SwapShard(change.record)
	}
}

// settleChange acts on a new record. Its revision is past the one that the
// swap compares, so the swap has landed or never will, and the record holds
// the one configuration that remains required (A4, S1).
func (r *legacyElection) settleChange() {
	if !r.isPrimary() {
		return
	}
	l := r.leadership
	r.change = nil
	if !r.configuration.Equal(r.record.Configuration) {
		r.configuration = r.record.Configuration
		r.report(shard.EventAckSetChanged, l.epoch, "ack_set=%v rule=%s", durability.ListIDs(r.configuration.AckSet), r.configuration.Rule)
		r.announceToAll()
	}
}

// advanceLeadership advances the commit sequence and the confirmed round (C3, C5).
func (r *legacyElection) advanceLeadership() {
	if !r.isPrimary() {
		return
	}
	l := r.leadership
	// Publication committed everything up to the epoch-start frame, so any
	// further frame is of this epoch.
	r.advanceCommit(findWatermark(r, r.getSynced))
	l.confirmedRound = max(l.confirmedRound, findWatermark(r, r.getRound))
	r.advanceChange()
}

// findWatermark returns the progress that satisfies every required configuration (A2).
func findWatermark[T ~uint64](r *legacyElection, getProgress func(durability.Member) T) T {
	watermark := durability.FindWatermark(r.configuration, getProgress)
	if r.change != nil {
		watermark = min(watermark, durability.FindWatermark(r.change.record.Configuration, getProgress))
	}
	return watermark
}

// publishWatermarks lets a voter that restarts from an old disk notice (D2). It
// includes the followers outside the ack set, which may be added at any time.
func (r *legacyElection) publishWatermarks() {
	watermarks := shard.Watermarks{}
	for _, member := range r.selectConfiguration(func(*follower) bool { return true }).AckSet {
		sequence := min(r.getSynced(member), r.commit)
		watermarks[member.ID] = shard.Watermark{Incarnation: member.Incarnation, Epoch: r.log.History().EpochAt(sequence), Sequence: sequence}
	}
	r.effects.RaiseWatermarks(r.record, watermarks)
}
