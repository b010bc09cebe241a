// Package replayguard recognizes the plain writes that a library re-sends by itself.
//
// A library re-sends only after a connection has ended before it had read its replies. Each
// connection therefore keeps a History of the writes that it could still re-send. When the connection
// ends in that way, or the process is killed, they become orphans. The next identical write takes
// one orphan, and must be answered with UNCERTAIN instead of being executed. A wrong match costs
// an error, and never a write that was acknowledged.
package replayguard

import (
	"context"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
)

// orphanLifetime exceeds every library's longest delay before it reconnects.
const orphanLifetime = time.Minute

// Digest identifies a request and its account. It is never zero once Add has returned it.
type Digest uint64

// Add returns the digest of the request so far, followed by part.
func (d Digest) Add(part []byte) Digest { return Digest(xxh3.HashSeed(part, uint64(d)) | activeBit) }

// AddCommands is Add for each argument of the commands that visitCommands lists.
func (d Digest) AddCommands(visitCommands func(visit func(arguments [][]byte))) Digest {
	visitCommands(func(arguments [][]byte) {
		for _, argument := range arguments {
			d = d.Add(argument)
		}
	})
	return d
}

type orphan struct {
	slot      slot
	expiresAt time.Duration
}

// expiry names the digests of the orphans that one connection or process has left.
type expiry struct {
	digests   []Digest
	expiresAt time.Duration
}

// Guard holds the records of all connections. It is safe for concurrent use, as is each History.
type Guard struct {
	mutex sync.Mutex
	table table
	// clock is the sum of the calls of AdvanceClock, so nothing expires while the process is paused.
	clock time.Duration
	// orphans holds the oldest first, as does expiries.
	orphans  map[Digest][]orphan
	expiries []expiry
	// abandonedSlots holds the orphans that stand for a watched slot, the oldest first. Its elements are never overwritten.
	abandonedSlots []Digest
	// openWatches maps a hash slot to the open connections that watch it, and those to the arguments of AddWatchedKeys.
	openWatches map[Digest]map[*History][]any
	// exemptions is a direct-mapped cache of the transactions that a caller without a WATCH has sent,
	// and of the signatures of aborted ones. It is nil before the first.
	exemptions *[1 << 16]Digest
	// usages holds the results of digestUsage that are in the table.
	usages map[Digest]bool
	// unsettledCounts counts the records of suspended histories, whose writes may still execute.
	unsettledCounts map[Digest]int
	// The writes of the previous process, whose digests are inherited, may execute for a lease after openedAt.
	inherited map[Digest]bool
	openedAt  time.Time
}

// New returns a Guard whose records end with the process.
func New() *Guard {
	return &Guard{orphans: map[Digest][]orphan{}, unsettledCounts: map[Digest]int{}, openWatches: map[Digest]map[*History][]any{}, usages: map[Digest]bool{}}
}

// Open returns a Guard that keeps its records in the file at path, and takes those that it finds for orphans.
// It waits until ctx ends for the file's previous user.
func Open(ctx context.Context, path string) (_ *Guard, err error) {
	g := New()
	if g.table, err = openTable(ctx, path); err != nil {
		return nil, err
	}
	g.inherited, g.openedAt = map[Digest]bool{}, time.Now()
	var slots []slot
	for index := range slot(g.table.slotCount) {
		if digest := g.table.getDigest(index); digest != 0 {
			slots, g.inherited[digest] = append(slots, index), true
		}
	}
	g.addOrphansLocked(slots...)
	return g, nil
}

// Close leaves the orphans to the file's next user. No other call may follow it.
func (g *Guard) Close() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.table.close()
}

// AdvanceClock adds a time for which the process has been serving, and expires orphans.
func (g *Guard) AdvanceClock(elapsed time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.clock += elapsed; g.clock >= orphanLifetime {
		g.inherited = nil
	}
	for ; len(g.expiries) > 0 && g.expiries[0].expiresAt <= g.clock; g.expiries[0], g.expiries = (expiry{}), g.expiries[1:] {
		for _, digest := range g.expiries[0].digests {
			if orphans := g.orphans[digest]; len(orphans) > 0 && orphans[0].expiresAt <= g.clock {
				g.table.freeSlot(g.takeOrphanLocked(digest))
			}
			if len(g.abandonedSlots) > 0 && g.abandonedSlots[0] == digest {
				g.abandonedSlots = g.abandonedSlots[1:]
			}
		}
	}
}

// addOrphansLocked ignores noSlot.
func (g *Guard) addOrphansLocked(slots ...slot) {
	added := expiry{expiresAt: g.clock + orphanLifetime}
	for _, index := range slots {
		if index != noSlot {
			digest := g.table.getDigest(index)
			g.orphans[digest], added.digests = append(g.orphans[digest], orphan{index, added.expiresAt}), append(added.digests, digest)
		}
	}
	if len(added.digests) > 0 {
		g.expiries = append(g.expiries, added)
	}
}

// takeOrphanLocked returns noSlot if digest has no orphan.
func (g *Guard) takeOrphanLocked(digest Digest) slot {
	orphans := g.orphans[digest]
	switch len(orphans) {
	case 0:
		return noSlot
	case 1:
		delete(g.orphans, digest)
	default:
		g.orphans[digest] = orphans[1:]
	}
	return orphans[0].slot
}

// HasOrphans reports whether any request may be a replay.
func (g *Guard) HasOrphans() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.orphans) > 0
}
