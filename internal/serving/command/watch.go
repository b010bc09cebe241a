package command

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/model/gtid"
)

// maxWatchTableSize bounds the watch table to about 10 MB.
const maxWatchTableSize = 200_000

// watchedKey is one key of one WATCH call.
type watchedKey struct {
	hash uint64
	// version is at least the key's entry in the watchTable when WATCH executed, and below any
	// later entry. It is zero before that. Only the executor goroutine accesses it.
	version gtid.GTID
}

// watchCalls describes the first count WATCH calls before one transaction.
type watchCalls struct {
	count int64
	// refusedCount counts the leading calls that were refused. It is nil before the first call.
	refusedCount *atomic.Int64
}

// add counts a WATCH call, and returns those before it.
func (w *watchCalls) add() watchCalls {
	if w.refusedCount == nil {
		w.refusedCount = new(atomic.Int64)
	}
	earlier := *w
	w.count++
	return earlier
}

func (w *watchCalls) areAllRefused() bool { return w.count > 0 && w.refusedCount.Load() == w.count }

// RecordRefusal must precede an error reply that says that the call was not executed. Any goroutine may call it.
func (c *Call) RecordRefusal() {
	if earlier := c.earlierWatches; c.spec == watchSpec {
		earlier.refusedCount.CompareAndSwap(earlier.count, earlier.count+1)
	}
}

// watchTable maps the hash of a watched key to a GTID since which the key has
// not been modified. A write deletes the entry, and a later WATCH creates one
// with a later GTID. Losing an entry can only abort a transaction, so connections
// never unregister: the table is cleared when it is full or the epoch changes.
type watchTable struct {
	versions map[uint64]gtid.GTID
	// modified holds the hashes of the keys that the open transaction has written.
	modified []uint64
}

func hashWatchedKey(key []byte) uint64 { return xxh3.Hash(key) }

func (t *watchTable) register(watches []*watchedKey, next gtid.GTID) {
	if t.versions == nil || len(t.versions)+len(watches) > maxWatchTableSize {
		t.versions = make(map[uint64]gtid.GTID)
	}
	for _, watch := range watches {
		version, found := t.versions[watch.hash]
		if !found {
			version = next
			t.versions[watch.hash] = version
		}
		watch.version = version
	}
}

func (t *watchTable) markModified(key []byte) {
	if len(t.versions) > 0 {
		t.modified = append(t.modified, hashWatchedKey(key))
	}
}

func (t *watchTable) commitModified() {
	for _, hash := range t.modified {
		delete(t.versions, hash)
	}
	t.discardModified()
}

func (t *watchTable) discardModified() { t.modified = t.modified[:0] }

func (t *watchTable) isUnmodified(watch *watchedKey) bool {
	version, found := t.versions[watch.hash]
	return found && version.Epoch == watch.version.Epoch && version.Sequence <= watch.version.Sequence
}

func runWatch(e *execution, call *Call) error {
	e.primary.watches.register(call.watches, e.gtid)
	e.writeOK()
	return nil
}

// InvalidateWatches frees the watched keys. The next EXEC aborts, because it depends on a key that was never registered.
func (s *Session) InvalidateWatches() { s.watches = map[uint64]*watchedKey{0: {}} }
