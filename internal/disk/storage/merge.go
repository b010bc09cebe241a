package storage

import (
	"math"
	"math/bits"
	"slices"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/writeset"
)

// cursor reads the entries of a memtable or a run in hash order.
type cursor interface {
	// appendBatch appends the next entries to an empty slice, or none at the
	// end. Entries with equal hashes arrive in one batch. A batch is valid
	// until the next call.
	appendBatch(entries []entry) ([]entry, error)
}

// visitCursor visits every entry of source until visit fails.
func visitCursor(source cursor, visit func(entry) error) error {
	batch, err := source.appendBatch(nil)
	for ; len(batch) > 0; batch, err = source.appendBatch(batch[:0]) {
		for _, next := range batch {
			if err := visit(next); err != nil {
				return err
			}
		}
	}
	return err
}

// merger combines cursors, and keeps the newest entry of each key.
type merger struct {
	// sources is newest first.
	sources     []mergeSource
	records     recordFiles
	timeHorizon writeset.KeyTime
	// visitShadowed, if set, receives each pointer that a newer entry replaces.
	visitShadowed func(recordLocation, *writeset.Write)

	group []entry
	// keys holds the distinct keys of group.
	keys    []writeset.Write
	reader  bucketReader
	yielder wakeup.Yielder
}

type mergeSource struct {
	cursor cursor
	// remaining is the unvisited end of batch. It is empty only at the end of cursor.
	batch, remaining []entry
	// nextHash is the hash of remaining[0].
	nextHash uint64
}

func (m *merger) addCursor(source cursor) { m.sources = append(m.sources, mergeSource{cursor: source}) }

func (m *merger) addRuns(runs []*run, hashes hashRange, hasher keyHasher) {
	for _, source := range runs {
		m.addCursor(newRunCursor(source, hashes, hasher))
	}
}

// visitEntries visits the merged entries, deletions included, until visit fails.
func (m *merger) visitEntries(visit func(entry) error) error {
	err := m.loadBatches()
	for err == nil && len(m.sources) > 0 {
		source, isUnique := m.findLowestSource()
		if isUnique && len(source.remaining) > 1 && source.remaining[1].hash != source.nextHash {
			err = visit(source.remaining[0])
			source.remaining, source.nextHash = source.remaining[1:], source.remaining[1].hash
		} else if err = m.visitGroup(source.nextHash, visit); err == nil {
			err = m.loadBatches()
		}
	}
	return err
}

// findLowestSource returns the source with the lowest hash, and whether no other has that hash.
func (m *merger) findLowestSource() (source *mergeSource, isUnique bool) {
	lowestIndex, lowest, secondLowest := 0, m.sources[0].nextHash, uint64(math.MaxUint64)
	for index := 1; index < len(m.sources); index++ {
		// The order is random, so this loop must compile without branches.
		hash := m.sources[index].nextHash
		_, isLower := bits.Sub64(hash, lowest, 0)
		lowestIndex += (index - lowestIndex) & -int(isLower)
		lowest, secondLowest = min(lowest, hash), min(secondLowest, max(lowest, hash))
	}
	return &m.sources[lowestIndex], lowest < secondLowest
}

// loadBatches refills the sources whose batches are used up, and drops those at their end.
func (m *merger) loadBatches() (err error) {
	for index := len(m.sources) - 1; index >= 0; index-- {
		source := &m.sources[index]
		if len(source.remaining) == 0 {
			m.yielder.YieldIfDue()
			if source.batch, err = source.cursor.appendBatch(source.batch[:0]); err != nil {
				return err
			}
			source.remaining = source.batch
		}
		if len(source.remaining) == 0 {
			m.sources = slices.Delete(m.sources, index, index+1)
		} else {
			source.nextHash = source.remaining[0].hash
		}
	}
	return nil
}

// visitGroup consumes all entries with hash, and visits the newest of each key.
func (m *merger) visitGroup(hash uint64, visit func(entry) error) error {
	m.group = m.group[:0]
	for index := range m.sources {
		source := &m.sources[index]
		for ; len(source.remaining) > 0 && source.remaining[0].hash == hash; source.remaining = source.remaining[1:] {
			m.group = append(m.group, source.remaining[0])
		}
	}
	err := m.dropShadowed()
	for index := 0; index < len(m.group) && err == nil; index++ {
		err = visit(m.group[index])
	}
	return err
}

// dropShadowed leaves the first entry of each key in m.group. Only here does
// compaction read records: equal hashes do not prove equal keys.
func (m *merger) dropShadowed() error {
	if len(m.group) == 1 {
		return nil
	}
	kept := m.group[:0]
	m.keys = m.keys[:0]
	var keysByFingerprint map[fingerprint][]writeset.Write // Only crafted keys make a group that needs it.
	if len(m.group) > maxCollisionCount {
		keysByFingerprint = make(map[fingerprint][]writeset.Write, len(m.group))
	}
	for _, candidate := range m.group {
		if candidate.isPointer() && candidate.isRemoved(m.timeHorizon) {
			continue
		}
		var write writeset.Write
		if err := m.records.resolveEntry(candidate, &write, &m.reader); err != nil {
			return err
		}
		newerKeys := m.keys
		if keysByFingerprint != nil {
			newerKeys = keysByFingerprint[getFingerprint(&write)]
		}
		if !slices.ContainsFunc(newerKeys, func(newer writeset.Write) bool { return haveSameKey(&newer, &write) }) {
			if candidate.isPointer() {
				write.Key = slices.Clone(write.Key) // The next record overwrites the reader's memory.
			}
			if kept, newerKeys = append(kept, candidate), append(newerKeys, write); keysByFingerprint != nil {
				keysByFingerprint[getFingerprint(&write)] = newerKeys
			} else {
				m.keys = newerKeys
			}
		} else if candidate.isPointer() && m.visitShadowed != nil {
			shadowed := write // Only this rare path lets a write escape to the heap.
			m.visitShadowed(candidate.getLocation(), &shadowed)
		}
	}
	m.group = kept
	return nil
}
