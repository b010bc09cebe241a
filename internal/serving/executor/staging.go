package executor

import (
	"time"

	"example.com/cascade/internal/model/writeset"
)

// Beside payments, writes of minStagedSize bytes or more are replicated ahead of their
// transaction: one part of stagedPartSize at a time, and in each stagingInterval.
// Each part waits for a commit, so the rest of a request that is maxStagingDelay old is one part.
const (
	minStagedSize   = 512 << 10
	stagedPartSize  = 128 << 10
	stagingInterval = 12 * time.Millisecond
	maxStagingDelay = maxPacingDelay * 4 / 5
)

func (p *pipeline) shouldStage(size int) bool {
	return size >= p.limits.minStagedSize && p.deferred.protectsPayments(p.now) && p.checkSpace() == nil
}

// hasPartToStage reports whether the precomputed background request must not execute yet.
func (p *pipeline) hasPartToStage() bool {
	b := &p.background
	size := len(b.precomputation.Writes())
	return b.err == nil && b.stagedSize < size && (b.stagedSize > 0 || p.shouldStage(size))
}

// stagePart proposes the next part of the background request's writes.
func (p *pipeline) stagePart() {
	if p.sealOpenBatch(); p.overlay == nil {
		return
	}
	b := &p.background
	part := b.precomputation.Writes()[b.stagedSize:]
	if len(part) > stagedPartSize && p.now.Sub(b.group.submittedAt) < maxStagingDelay {
		part = part[:stagedPartSize]
	}
	p.transaction.Stage(b.stagedSize, part)
	if b.stagedSize == 0 {
		b.firstPart = p.last + 1
	}
	b.stagedSize, b.nextPartAt, p.deferred.windowEnd = b.stagedSize+len(part), p.now.Add(stagingInterval), p.last+1
	p.sealSystemTransaction()
}

func appliesStagedWrites(payload []byte) bool {
	return writeset.DecodeFirst(payload).Kind == writeset.ApplyStaged
}
