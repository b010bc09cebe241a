package command

import (
	"bytes"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/model/gtid"
)

// maxWatchTableSize bounds the watch table to about 10 MB.
const maxWatchTableSize = 200_000

// maxDerivedWatchSize bounds the bytes of the watched payments and accounts, each of which counts as its key and derivedWatchOverhead.
const (
	maxDerivedWatchSize  = 32 << 20
	derivedWatchOverhead = 96
)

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
	// derived has the watched keys that can change without a write, by hash. A change counts as a write.
	derived     map[uint64]derivedWatch
	derivedSize int
}

type derivedWatch struct {
	key   []byte
	state derivedState
}

func hashWatchedKey(key []byte) uint64 { return xxh3.Hash(key) }

// registerWatches starts the watches of call.
func (e *execution) registerWatches(call *Call) error {
	t := &e.primary.watches
	if t.versions == nil || len(t.versions)+len(call.watches) > maxWatchTableSize || t.derivedSize > maxDerivedWatchSize {
		*t = watchTable{versions: map[uint64]gtid.GTID{}, derived: map[uint64]derivedWatch{}}
	}
	for _, key := range call.keys {
		if err := e.refreshWatch(key); err != nil {
			return err
		}
	}
	for _, watch := range call.watches {
		version, found := t.versions[watch.hash]
		if !found {
			version = e.gtid
			t.versions[watch.hash] = version
		}
		watch.version = version
	}
	return nil
}

// refreshWatch keeps the present derived state of key, and ends its watches if that has changed.
func (e *execution) refreshWatch(key []byte) error {
	t, hash := &e.primary.watches, hashWatchedKey(key)
	state, err := e.readDerivedState(key)
	if err != nil || state == t.derived[hash].state {
		return err
	}
	if t.remove(hash); state != (derivedState{}) {
		t.derived[hash], t.derivedSize = derivedWatch{bytes.Clone(key), state}, t.derivedSize+len(key)+derivedWatchOverhead
	}
	return nil
}

func (t *watchTable) remove(hash uint64) {
	if watched, found := t.derived[hash]; found {
		t.derivedSize -= len(watched.key) + derivedWatchOverhead
	}
	delete(t.derived, hash)
	delete(t.versions, hash)
}

// areUnmodified reports whether no key of watches has been written, or has changed otherwise.
func (e *execution) areUnmodified(watches []*watchedKey) (bool, error) {
	for _, watch := range watches {
		t := &e.primary.watches // A transaction without watches may run on a replica.
		if watched, found := t.derived[watch.hash]; found {
			if err := e.refreshWatch(watched.key); err != nil {
				return false, err
			}
		}
		if !t.isUnmodified(watch) {
			return false, nil
		}
	}
	return true, nil
}

// ClearWatches aborts every transaction that depends on an earlier WATCH. It must follow a fork, because another shard then writes some keys.
func (i *Interpreter) ClearWatches() { i.state.watches = watchTable{} }

func (t *watchTable) markModified(key []byte) {
	if len(t.versions) > 0 {
		t.modified = append(t.modified, hashWatchedKey(key))
	}
}

func (t *watchTable) commitModified() {
	for _, hash := range t.modified {
		t.remove(hash)
	}
	t.discardModified()
}

func (t *watchTable) discardModified() { t.modified = t.modified[:0] }

func (t *watchTable) isUnmodified(watch *watchedKey) bool {
	version, found := t.versions[watch.hash]
	return found && version.Epoch == watch.version.Epoch && version.Sequence <= watch.version.Sequence
}

func runWatch(e *execution, call *Call) error {
	e.writeOK()
	return e.registerWatches(call)
}

// InvalidateWatches frees the watched keys. The next EXEC aborts, because it depends on a key that was never registered.
func (s *Session) InvalidateWatches() { s.watches = map[uint64]*watchedKey{0: {}} }
