package executor

import (
	"math"
	"slices"
	"time"

	"example.com/cascade/internal/model/gtid"
)

// unresolvedBatch is a batch that was in flight when its epoch ended. The next
// epoch keeps some prefix of the frames, and the committed history shows which.
type unresolvedBatch struct {
	batch
	epoch gtid.Epoch
	// proposed is the last sequence that was proposed in epoch.
	proposed gtid.Sequence
	deadline time.Time
}

// abandonEpoch queues every unsealed request again, in its original order.
func (p *pipeline) abandonEpoch() {
	p.servingEpoch.Store(0)
	p.dropOverlay()
	p.removeSealed(len(p.sealed), func(sealed *batch) {
		sealed.refuseChecksum()
		p.unresolved = append(p.unresolved, unresolvedBatch{*sealed, p.epoch, p.proposed, p.now.Add(p.limits.resolveTimeout)})
		sealed.groups = nil
	})
	p.proposed, p.controlFrames = 0, controlFrameRun{}
}

// resolveBatches sends the replies of the frames that have committed after all,
// and queues the requests of those that never will. Only if the history does not
// decide within resolveTimeout do writes end as UNCERTAIN.
func (p *pipeline) resolveBatches() {
	if len(p.unresolved) == 0 {
		return
	}
	history := p.engine.Applied().History
	// A committed frame also confirms the reads before it (C5): it was built after
	// they arrived, and every write of a later epoch was made after it.
	committedCount := 0
	for index, pending := range p.unresolved {
		if pending.hasFrame() && history.Contains(gtid.GTID{Epoch: pending.epoch, Sequence: pending.last}) {
			committedCount = index + 1
		}
	}
	if committedCount > 0 && p.progress.WithholdsReplies {
		p.abandonUnresolved(math.MaxUint64) // The next primary answers their retries (R2).
		return
	}
	for _, committed := range p.unresolved[:committedCount] {
		p.completeCommitted(&committed.batch, committed.epoch)
	}
	if p.unresolved = slices.Delete(p.unresolved, 0, committedCount); len(p.unresolved) == 0 {
		return
	}
	oldest := p.unresolved[0]
	isDiscarded := history.Last().Epoch > oldest.epoch && !history.MayContain(gtid.GTID{Epoch: oldest.epoch, Sequence: oldest.first})
	switch {
	case isDiscarded || oldest.first > oldest.proposed:
		p.abandonUnresolved(oldest.first)
	case !p.now.Before(oldest.deadline):
		p.abandonUnresolved(math.MaxUint64)
	}
}

// abandonUnresolved queues the unresolved requests again. The frames from
// firstDiscarded on can never commit; writes in or before any other are uncertain.
func (p *pipeline) abandonUnresolved(firstDiscarded gtid.Sequence) {
	var groups []*Group
	for _, pending := range p.unresolved {
		if pending.first <= pending.proposed && pending.first < firstDiscarded {
			pending.groups = p.answerUncertain(pending.groups)
		}
		groups = append(groups, pending.groups...)
	}
	p.queued.addFirst(groups)
	p.unresolved = nil
}
