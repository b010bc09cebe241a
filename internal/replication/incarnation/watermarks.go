package incarnation

import (
	"slices"
	"time"

	"example.com/cascade/internal/base/pacing"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// WatermarkInterval paces the spreading and saving of watermarks (D9).
const WatermarkInterval = time.Second

// watermarkStore holds what this node has recorded of all voters (D9).
type watermarkStore struct {
	// watermarks is shared with the streams to children, and so replaced rather than modified.
	watermarks *shard.Marks
	// verifiedCommit stays true whatever another program does to the log, unlike the applied GTID after a start.
	verifiedCommit gtid.GTID
	isUnsaved      bool
	save           pacing.Pacer
}

// raiseVerifiedCommit reports whether commit was later than verifiedCommit.
func (s *watermarkStore) raiseVerifiedCommit(commit gtid.GTID) bool {
	if commit.Compare(s.verifiedCommit) <= 0 {
		return false
	}
	s.verifiedCommit, s.isUnsaved = commit, true
	return true
}

// flush returns state, or a copy with the present watermarks if they are due to be saved.
func (s *watermarkStore) flush(now time.Duration, state *shard.ElectionState) *shard.ElectionState {
	if !s.isUnsaved || !s.save.TryAcquire(now, WatermarkInterval) {
		return state
	}
	flushed := *state
	flushed.Marks, flushed.VerifiedCommit, s.isUnsaved = *s.watermarks, s.verifiedCommit, false
	return &flushed
}

// GetWatermarks returns all that the node has recorded, or nil without an origin. The pointer changes with the contents.
func (t *Tracker) GetWatermarks() *shard.Marks { return t.store.watermarks }

// ObserveWatermarks records watermarks, and erases the predecessors that they exceed (D9, D10).
func (t *Tracker) ObserveWatermarks(view View, watermarks shard.Marks) Actions {
	a := Actions{State: view.State}
	t.eraseRolledBack(&a, watermarks)
	if merged := t.store.watermarks.Merge(watermarks); !slices.Equal(merged, *t.store.watermarks) {
		t.store.watermarks, t.store.isUnsaved = &merged, true
	}
	return a
}

// AdvanceLocalWatermark returns the watermark for the machine's memory, if what is durable has changed. The caller
// must store it between reading what is durable and letting that count (D11). saved is the state on disk.
func (t *Tracker) AdvanceLocalWatermark(saved *shard.DurableState) (watermark shard.Mark, isNew bool) {
	reached := gtid.GTID{Epoch: saved.PromisedEpoch, Sequence: t.log.Synced()}
	if reached == t.lastLocal {
		return watermark, false
	}
	return t.buildLocalWatermark(saved.Incarnation, reached), true
}

// AdvanceVerifiedCommit returns a local watermark with the verified commit, if that has advanced. The next process needs it,
// since no primary may be left to verify its log (D10). A voter's does too: an election may win without its vote.
func (t *Tracker) AdvanceVerifiedCommit(view View) (watermark shard.Mark, isNew bool) {
	if !view.IsVerified || !t.store.raiseVerifiedCommit(t.GetKnownCommit(view)) {
		return watermark, false
	}
	return t.buildLocalWatermark(view.State.Incarnation, gtid.GTID{Epoch: view.SavedState.PromisedEpoch, Sequence: t.log.Synced()}), true
}

func (t *Tracker) buildLocalWatermark(incarnation string, reached gtid.GTID) shard.Mark {
	t.lastLocal = reached
	if !t.log.History().Contains(reached) {
		reached.Sequence = 0
	}
	return shard.Mark{Node: t.options.ID, Incarnation: incarnation, Reached: reached, VerifiedCommit: t.store.verifiedCommit}
}

// GetKnownCommit returns the last GTID that is known to be committed since the origin, or zero.
func (t *Tracker) GetKnownCommit(view View) gtid.GTID {
	commit := t.store.verifiedCommit
	if view.IsVerified { // An unverified log may be errant.
		commit = gtid.Max(commit, t.getGTID(view.Commit))
	}
	return keepSinceOrigin(commit, view.State.Election.Origin.Epoch)
}

// GetVerifiedSequence returns the end of the log's prefix that a primary has verified, in any process (F3).
func (t *Tracker) GetVerifiedSequence(view View) gtid.Sequence {
	// A crash may have left the known commit beyond the log, but not the log's own.
	for _, commit := range []gtid.GTID{t.GetKnownCommit(view), keepSinceOrigin(t.log.GetVerifiedCommit(), view.State.Election.Origin.Epoch)} {
		if t.log.History().Contains(commit) {
			return commit.Sequence
		}
	}
	return 0
}

// keepSinceOrigin returns commit, or zero if the recovery behind the origin may have lost it.
func keepSinceOrigin(commit gtid.GTID, origin gtid.Epoch) gtid.GTID {
	if commit.Epoch <= origin || commit.Epoch.Generation() != origin.Generation() {
		return gtid.GTID{}
	}
	return commit
}
