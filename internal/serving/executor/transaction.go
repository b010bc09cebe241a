package executor

import (
	"time"

	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/writeset"
)

// transaction implements command.Transaction for one request at a time. Writes
// go to the open frame's Builder, and reach the overlay only on commit.
type transaction struct {
	writeset.Builder
	guardedReader

	id            gtid.GTID
	now           time.Time
	formatVersion shard.FormatVersion
	overlay       *overlay
	group         *Group

	// ownWrites indexes the first indexedSize bytes of the open transaction. It
	// is filled only if a command reads after it has written.
	ownWrites   *layer
	indexedSize int
	layers      [3]*layer
	view        layeredReader
	base        prefetchedReader
}

func newTransaction(engine storage.Reader) *transaction {
	t := &transaction{ownWrites: newLayer(), base: prefetchedReader{Reader: engine}}
	t.view.base = &t.base
	t.guardedReader = guardedReader{&t.view, t.prepareRead}
	return t
}

// GTID implements command.Transaction.
func (t *transaction) GTID() gtid.GTID { return t.id }

// Time implements command.Transaction.
func (t *transaction) Time() time.Time { return t.now }

// FormatVersion implements command.Transaction.
func (t *transaction) FormatVersion() shard.FormatVersion { return t.formatVersion }

// begin starts the transaction of one request of group. It gets id if it writes.
func (t *transaction) begin(id gtid.GTID, overlay *overlay, group *Group, request *request) {
	t.id, t.overlay, t.group = id, overlay, group
	t.layers = [...]*layer{t.ownWrites, overlay.active, overlay.retiring}
	t.view.layers = t.layers[1:]
	// A key that is not in the overlay has not changed since the floor.
	t.base.values, t.base.index, t.base.missSize = nil, 0, 0
	if group.prefetchedAt >= overlay.floor {
		t.base.values = group.prefetched[request.prefetchStart:request.prefetchEnd]
	}
}

// prepareRead makes the transaction's writes visible to its next read.
func (t *transaction) prepareRead() error {
	if pending := t.Pending(); len(pending) > t.indexedSize {
		t.ownWrites.add(pending[t.indexedSize:])
		t.indexedSize, t.view.layers = len(pending), t.layers[:]
	}
	return t.reserveReplies()
}

func (t *transaction) reserveReplies() error { return t.group.Memory.Grow(t.group.getSize(), false) }

// commit adds the writes to the frame and the overlay, and reports whether there were any.
func (t *transaction) commit() bool {
	pending := t.Pending()
	if len(pending) == 0 {
		return false
	}
	t.overlay.add(t.id.Sequence, pending)
	t.EndTransaction()
	t.clearOwnWrites()
	return true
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
