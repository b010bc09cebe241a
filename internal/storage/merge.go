package storage

import (
	"math"

	"example.com/cascade/internal/writeset"
)

// cursor reads the entries of a memtable or a run in hash order.
type cursor interface {
	// appendBatch appends the next entries to an empty slice, or none at the
	// end. Entries with equal hashes arrive in one batch. A batch is valid
	// until the next call.
	appendBatch(entries []entry) ([]entry, error)
}

// merger combines cursors, and keeps the newest entry of each key.
type merger struct {
	// sources is newest first.
	sources []mergeSource
	records recordFiles
	// visitShadowed, if set, receives each pointer that a newer entry replaces.
	visitShadowed func(recordLocation, *writeset.Write)

	group  []entry
	buffer []byte
}

type mergeSource struct {
	cursor    cursor
	batch     []entry
	nextIndex int
	isDone    bool
}

func (m *merger) addCursor(source cursor) { m.sources = append(m.sources, mergeSource{cursor: source}) }

func (m *merger) addRuns(runs []*run, hashes hashRange, hasher keyHasher) {
	for _, source := range runs {
		m.addCursor(newRunCursor(source, hashes, hasher))
	}
}

// visitEntries visits the merged entries, deletions included, until visit fails.
func (m *merger) visitEntries(visit func(entry) error) error {
	for {
		hash, err := m.findNextHash()
		if err != nil {
			return err
		}
		if m.collectGroup(hash); len(m.group) == 0 {
			return nil
		}
		if len(m.group) > 1 {
			if err := m.dropShadowed(); err != nil {
				return err
			}
		}
		for _, next := range m.group {
			if err := visit(next); err != nil {
				return err
			}
		}
	}
}

func (m *merger) findNextHash() (hash uint64, err error) {
	hash = math.MaxUint64
	for index := range m.sources {
		source := &m.sources[index]
		if source.nextIndex == len(source.batch) && !source.isDone {
			if source.batch, err = source.cursor.appendBatch(source.batch[:0]); err != nil {
				return 0, err
			}
			source.nextIndex, source.isDone = 0, len(source.batch) == 0
		}
		if !source.isDone {
			hash = min(hash, source.batch[source.nextIndex].hash)
		}
	}
	return hash, nil
}

// collectGroup moves the entries with hash to m.group, newest first.
func (m *merger) collectGroup(hash uint64) {
	m.group = m.group[:0]
	for index := range m.sources {
		source := &m.sources[index]
		for ; source.nextIndex < len(source.batch) && source.batch[source.nextIndex].hash == hash; source.nextIndex++ {
			m.group = append(m.group, source.batch[source.nextIndex])
		}
	}
}

// dropShadowed leaves the first entry of each key in m.group. Only here does
// compaction read records: equal hashes do not prove equal keys.
func (m *merger) dropShadowed() error {
	var write, newer writeset.Write
	var newerBuffer []byte
	kept := m.group[:1]
	for _, candidate := range m.group[1:] {
		if err := m.records.resolveEntry(candidate, &write, &m.buffer); err != nil {
			return err
		}
		isShadowed := false
		for index := 0; index < len(kept) && !isShadowed; index++ {
			if err := m.records.resolveEntry(kept[index], &newer, &newerBuffer); err != nil {
				return err
			}
			isShadowed = string(newer.Key) == string(write.Key)
		}
		if !isShadowed {
			kept = append(kept, candidate)
		} else if candidate.isPointer() && m.visitShadowed != nil {
			shadowed := write // Only this rare path lets a write escape to the heap.
			m.visitShadowed(candidate.getLocation(), &shadowed)
		}
	}
	m.group = kept
	return nil
}
