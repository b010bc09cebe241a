package command

import (
	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/model/gtid"
)

// maxWatchTableSize bounds the watch table to about 10 MB.
const maxWatchTableSize = 200_000

// watchedKey is one key of one WATCH call.
type watchedKey struct {
	hash uint64
	// version is the key's entry in the watchTable when WATCH executed, and zero
	// before that. Only the executor goroutine accesses it.
	version gtid.GTID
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
	return found && version == watch.version
}

func runWatch(e *execution, call *Call) error {
	e.primary.watches.register(call.watches, e.gtid)
	e.writeOK()
	return nil
}
