package command

import (
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/model/gtid"
)

// maxWatchTableSize bounds the watch table to about 10 MB.
const maxWatchTableSize = 200_000

// A watch counts as abandoned only at minAbandonedWatchAge, because a library that
// shares its connection may give the error that reports its loss to another caller.
const minAbandonedWatchAge = time.Minute

// watchedKey is one key of one WATCH call.
type watchedKey struct {
	hash uint64
	// version is the key's entry in the watchTable when WATCH executed, and zero
	// before that. Only the executor goroutine accesses it.
	version gtid.GTID
	// isDropped stands for a refused WATCH. It never aborts a transaction that the node can execute itself.
	isDropped bool
}

// WatchCalls describes the first count WATCH calls before one transaction.
type WatchCalls struct {
	count int64
	// reportedCount is that of outcomes when the connection's current burst began.
	reportedCount int64
	// precedesRequest is set if a read or write has followed the first call.
	precedesRequest bool
	// outcomes is nil before the first call.
	outcomes *watchOutcomes
}

// watchOutcomes counts leading WATCH calls.
type watchOutcomes struct {
	refusedCount atomic.Int64
	// reportedCount includes the calls of which an error has said that they cannot be served.
	reportedCount atomic.Int64
	// lastCallAt is a reading of readClock.
	lastCallAt atomic.Int64
	// firstKeyHash is that of the first key of the first call.
	firstKeyHash uint64
}

// add counts a WATCH call, and returns those before it.
func (w *WatchCalls) add(firstKey []byte) WatchCalls {
	if w.outcomes == nil {
		w.outcomes = &watchOutcomes{firstKeyHash: hashWatchedKey(firstKey)}
	}
	w.outcomes.lastCallAt.Store(readClock())
	earlier := *w
	w.count++
	return earlier
}

// IsAnyAccepted reports whether some of the calls have not been refused. The receiver may be nil.
func (w *WatchCalls) IsAnyAccepted() bool {
	return w != nil && w.count > 0 && w.outcomes.refusedCount.Load() < w.count
}

// FollowsWatch reports whether the client sent the call while it relied on a WATCH: one
// that has not been refused, and of whose loss no earlier error has told the application.
func (c *Call) FollowsWatch() bool {
	return c.earlierWatches.IsAnyAccepted() && c.earlierWatches.reportedCount < c.earlierWatches.count
}

// WatchID is equal for the WATCH calls and the EXEC of one transaction.
type WatchID struct{ outcomes *watchOutcomes }

// IdentifyWatch takes a call that UsesWatch, and also counts the earlier WATCH calls of its transaction.
func (c *Call) IdentifyWatch() (id WatchID, earlierCount int64) {
	return WatchID{c.earlierWatches.outcomes}, c.earlierWatches.count
}

// RecordLostWatch must precede an error reply that tells the application to repeat its transaction.
// The call must be one that FollowsWatch. The next EXEC stays guarded. Any goroutine may call it.
func (c *Call) RecordLostWatch() {
	if outcomes := c.earlierWatches.outcomes; readClock()-outcomes.lastCallAt.Load() >= minAbandonedWatchAge.Microseconds() {
		outcomes.reportedCount.Store(c.earlierWatches.count)
	}
}

// RecordRefusal must precede an error reply that says that the call was not executed. Any goroutine may call it.
func (c *Call) RecordRefusal() {
	if c.MayHaveDetachedWatch() {
		c.detachable.recordRefusal(c)
	}
	if earlier := c.earlierWatches; c.spec == watchSpec {
		earlier.outcomes.refusedCount.CompareAndSwap(earlier.count, earlier.count+1)
		earlier.outcomes.reportedCount.CompareAndSwap(earlier.count, earlier.count+1)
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
	// abortedSignatures holds the arguments of recordAbort.
	abortedSignatures map[uint64]bool
}

// recordAbort implements WatchEvidence.RecordAbort.
func (t *watchTable) recordAbort(signature uint64) (isFirst bool) {
	if t.abortedSignatures == nil || len(t.abortedSignatures) >= maxWatchTableSize {
		t.abortedSignatures = map[uint64]bool{}
	}
	isFirst, t.abortedSignatures[signature] = !t.abortedSignatures[signature], true
	return isFirst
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
	return watch.isDropped || found && version == watch.version
}

func runWatch(e *execution, call *Call) error {
	e.primary.watches.register(call.watches, e.gtid)
	if e.writeOK(); call.detachable != nil {
		return e.putWatchMarkers(call)
	}
	return nil
}

// AddLostWatch makes the next EXEC abort, and keeps the watched keys. It must follow a WATCH.
func (s *Session) AddLostWatch() { s.watches[0] = new(watchedKey) }

// InvalidateWatches frees the watched keys. The next EXEC aborts, because it depends on a key that was never registered.
func (s *Session) InvalidateWatches() { s.watches = map[uint64]*watchedKey{0: {}} }
