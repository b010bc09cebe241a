package executor

import (
	"errors"
	"fmt"
	"time"

	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/shardclock"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/serving/command"
)

// A request that exceeds one of these on the executor's goroutine is undone and precomputed.
const (
	maxInlineElementCount = 256
	maxInlineMissSize     = 1 << 20
	// seekCost is the number of elements that the start of an iteration counts as.
	seekCost = 8
)

// maxExecutionTime bounds what cannot be precomputed of a request that may be large, whatever makes it slow.
const maxExecutionTime = time.Second

var (
	errNeedsPrecomputation = errors.New("request is too large for the executor's goroutine")
	errKeyLocked           = errors.New("a large write has locked a key that the call does not list")
	errExecutionTooLong    = limitError{fmt.Errorf("its commands delay other clients for more than %v", maxExecutionTime)}
)

// transaction implements command.Transaction for one request at a time. Writes
// go to the open frame's Builder, and reach the overlay only on commit.
type transaction struct {
	writeset.Builder
	guardedReader

	id            gtid.GTID
	stateEnd      gtid.Sequence
	clock         shardclock.Interval
	horizons      writeset.Horizons
	formatVersion shard.FormatVersion
	overlay       *overlay
	group         *Group

	// isBudgeted says that the request can be precomputed instead, and elementCount is its work so far.
	isBudgeted   bool
	elementCount int
	// deadline is zero for a request that cannot be large.
	deadline time.Time
	// locks is the background request while a call that ReadsUnlistedKeys runs beside it, and otherwise nil. hasReadLockedKey voids that run.
	locks            *command.Precomputation
	hasReadLockedKey bool

	// ownWrites indexes the first indexedSize bytes of the open transaction. It
	// is filled only if a command reads after it has written.
	ownWrites   *layer
	indexedSize int
	layers      []*layer
	view        layeredReader
	base        prefetchedReader
}

func newTransaction(engine storage.Reader, maxMissSize int) *transaction {
	t := &transaction{ownWrites: newLayer(), base: prefetchedReader{Reader: engine, maxMissSize: maxMissSize}}
	t.view.base = &t.base
	t.guardedReader = guardedReader{&t.view, t.prepareRead}
	return t
}

// GTID implements command.Transaction.
func (t *transaction) GTID() gtid.GTID { return t.id }

// StateEnd implements command.Transaction.
func (t *transaction) StateEnd() gtid.Sequence { return t.stateEnd }

// Clock implements command.Transaction.
func (t *transaction) Clock() shardclock.Interval { return t.clock }

// Horizons implements command.Transaction.
func (t *transaction) Horizons() writeset.Horizons { return t.horizons }

// FormatVersion implements command.Transaction.
func (t *transaction) FormatVersion() shard.FormatVersion { return t.formatVersion }

// begin starts the transaction of one request of group. It gets id if it writes.
func (t *transaction) begin(id gtid.GTID, overlay *overlay, group *Group, request *request) {
	t.id, t.overlay, t.group, t.horizons = id, overlay, group, overlay.active.horizons
	t.isBudgeted, t.elementCount = group.precomputation != nil && !group.needsPrecomputation, 0
	if t.deadline = (time.Time{}); request.call.MayBeLarge() {
		t.deadline = time.Now().Add(maxExecutionTime)
	}
	t.layers = append(t.layers[:0], t.ownWrites, overlay.active, overlay.retiring)
	t.view.layers = t.layers[1:]
	// A key that is not in the overlay has not changed since the floor.
	t.base.values, t.base.index, t.base.missSize = nil, 0, 0
	if group.prefetchedAt >= overlay.floor {
		t.base.values = group.prefetched[request.prefetchStart:request.prefetchEnd]
	}
}

// beginWithoutRequest starts a transaction that the executor makes itself.
func (t *transaction) beginWithoutRequest(id gtid.GTID, overlay *overlay) {
	t.id, t.overlay, t.group, t.horizons, t.isBudgeted, t.deadline = id, overlay, nil, overlay.active.horizons, false, time.Time{}
	t.layers = append(t.layers[:0], t.ownWrites, overlay.active, overlay.retiring)
	t.view.layers, t.base.values, t.base.missSize = t.layers[1:], nil, 0
}

// beginOnSnapshot starts a transaction that reads only snapshot, and is never committed.
func (t *transaction) beginOnSnapshot(snapshot storage.Reader) {
	t.base.Reader, t.layers = snapshot, []*layer{t.ownWrites}
}

// Get implements command.Reader.
func (t *transaction) Get(key, buffer []byte) ([]byte, bool, error) {
	if t.locks != nil && t.locks.LocksKey(key) {
		t.hasReadLockedKey = true
		return buffer, false, errKeyLocked
	}
	return t.guardedReader.Get(key, buffer)
}

// GetElement implements command.Reader.
func (t *transaction) GetElement(key, buffer []byte) ([]byte, bool, error) {
	t.elementCount++
	return t.guardedReader.GetElement(key, buffer)
}

// IterateElements implements command.Reader.
func (t *transaction) IterateElements(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	t.elementCount += seekCost
	return t.guardedReader.IterateElements(lower, upper, reverse, func(key, value []byte) bool {
		t.elementCount += 1 + (len(key)+len(value))>>10
		return visit(key, value)
	})
}

// prepareRead makes the transaction's writes visible to its next read.
func (t *transaction) prepareRead() error {
	if pending := t.Pending(); len(pending) > t.indexedSize {
		t.ownWrites.add(pending[t.indexedSize:])
		t.indexedSize, t.view.layers = len(pending), t.layers
	}
	isLate := !t.deadline.IsZero() && time.Until(t.deadline) < 0
	if t.isBudgeted && (isLate || t.elementCount > maxInlineElementCount || t.base.missSize > maxInlineMissSize) {
		return errNeedsPrecomputation
	}
	if isLate {
		return errExecutionTooLong
	}
	return t.reserveReplies()
}

func (t *transaction) reserveReplies() error {
	if t.group == nil {
		return nil // The limits on a request bound the one that is being precomputed.
	}
	return t.group.Memory.Grow(t.group.getSize(), false)
}

// Rollback implements command.Transaction.
func (t *transaction) Rollback() {
	t.AbortTransaction()
	t.clearOwnWrites()
}

func (t *transaction) clearOwnWrites() {
	if t.indexedSize > 0 {
		t.ownWrites.reset()
		t.indexedSize = 0
	}
}
