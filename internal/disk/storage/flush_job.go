package storage

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/writeset"
)

// A file of timed records is sealed at 1/timedFileShare of them all, because its
// space returns only when the last of its records expires.
const timedFileShare = 64

// flush writes a frozen memtable as up to one run of each family, and appends its
// records to their files.
type flush struct {
	engine *Engine
	source *view
	disk   *diskState
	// format is that of the directory after the flush.
	format        directoryFormat
	valueFamilies []family
	pacer         *pacer
	writers       [familyCount]runWriter
	// lastHash measures the progress.
	lastHash   uint64
	buffer     []byte
	hasRecords [familyCount]bool
	deletions  deletionSample

	runs        []*run
	recordFiles []*recordFile
}

func (e *Engine) newFlush(source *view, disk *diskState) *flush {
	f := &flush{engine: e, source: source, disk: disk, format: disk.directoryFormat}
	f.format.version = max(f.format.version, source.frozen.version)
	// Frames of format version 1, which precede the first configuration, may delete
	// a record like a value. That needs both in one family.
	isPastVersion1 := source.frozenCheckpoint.Configuration != "" || f.format.version >= shard.FormatVersion3
	if active := e.options.GetFormatVersion(); isPastVersion1 && active >= shard.FormatVersion3 {
		f.format.version = max(f.format.version, min(active, maxDirectoryVersion))
	}
	if !disk.hasSeparationStarted() {
		f.format.separatedPartCount = e.chooseSeparatedPartCount(disk, f.format.version)
	}
	f.deletions.maxCount = getMaxSampleCount(len(disk.recordFiles))
	f.valueFamilies = f.format.listValueFamilies()
	// If the load rises, the flush speeds up so as to end before the next memtable is 5/8 full.
	f.pacer = e.newPacer(func(current *view) bool {
		size := e.options.tuning.memtableSize
		return e.flushWaiterCount.Load() > 0 || current.active.memorySize > size/8+scaleHash(f.lastHash, size/2)
	})
	estimates := source.frozen.table.estimates
	if !f.format.areValuesSeparate() {
		estimates[recordFamily].add(estimates[valueFamily].entryCount, estimates[valueFamily].size)
	}
	for next := range familyCount {
		plan := runPlan{nodeID: nodeID{Family: next}, sequence: source.frozenCheckpoint.Position().Sequence, estimate: estimates[next]}
		f.writers[next] = runWriter{runPlan: plan, store: e.files, pacer: f.pacer}
	}
	return f
}

func (f *flush) release() {
	for _, written := range f.runs {
		written.release()
	}
	for _, written := range f.recordFiles {
		written.file.release()
	}
}

func (f *flush) writeRuns() error {
	var entries merger
	entries.addCursor(&memtableCursor{view: &f.source.frozen, hasher: f.source.hasher, remaining: allHashes})
	err := entries.visitEntries(f.addEntry)
	for index := range f.writers {
		var written *run
		if written, err = f.writers[index].finish(err); written != nil {
			f.runs = append(f.runs, written)
		}
	}
	return err
}

func (f *flush) addEntry(next entry) error {
	var write writeset.Write
	next.decodeWrite(&write)
	f.lastHash = next.hash
	owner, keys := getFamily(write.Kind), newKeyBounds(write.Key)
	if owner == valueFamily {
		return f.addToRuns(next, keys, f.valueFamilies...)
	}
	if owner != timedFamily || keys.LastTime >= f.source.frozenHorizons.Time {
		stored, err := f.storeRecord(next, &write, keys)
		if err == nil {
			err = f.addToRuns(stored, keys, owner)
		}
		if err != nil {
			return err
		}
	}
	if !f.source.frozen.table.deletedValues[string(write.Key)] {
		return nil
	}
	// If the record is in the same run, it hides this entry by preceding it.
	return f.addToRuns(entry{next.hash, writeset.Write{Kind: writeset.Delete, Key: write.Key}.Append(nil)}, keys, f.valueFamilies...)
}

// storeRecord returns the entry that stands for a record or for its deletion in a run.
func (f *flush) storeRecord(source entry, write *writeset.Write, keys keyBounds) (entry, error) {
	owner := getFamily(write.Kind)
	if isExpired(write, 0) {
		switch f.deletions.add(lookup{write.Key, source.hash, keys}); {
		case owner != timedFamily:
			f.buffer = appendDigest(f.buffer[:0], source.hash, getFingerprint(write))
		case f.format.version >= shard.FormatVersion4:
			f.buffer = appendTimedDigest(f.buffer[:0], source.hash, keys.LastTime, getFingerprint(write))
		default:
			return source, nil // The key gives the deletion its time.
		}
		return entry{source.hash, f.buffer}, nil
	}
	location, err := f.engine.records[owner].appendRecord(source.encoded, keys.LastTime, f.pacer)
	f.hasRecords[owner], f.buffer = true, appendPointer(f.buffer[:0], source.hash, keys.LastTime, location)
	return entry{source.hash, f.buffer}, err
}

func (f *flush) addToRuns(next entry, keys keyBounds, families ...family) error {
	for _, owner := range families {
		f.writers[owner].keys.add(keys)
		if err := f.writers[owner].add(next); err != nil {
			return err
		}
	}
	return nil
}

func (f *flush) syncRecords() error {
	for owner := range familyCount {
		if f.hasRecords[owner] {
			written, err := f.engine.records[owner].sync()
			if err != nil {
				return err
			}
			f.recordFiles = append(f.recordFiles, written)
		}
	}
	return nil
}

func (f *flush) commit() error {
	deletions, err := f.deletions.locateRecords(f.disk, f.source.hasher)
	if err != nil {
		return err
	}
	return f.engine.changeDisk(func(next *diskContents, batch *pebble.Batch) (err error) {
		if f.source.frozenHorizons.Sequence > next.horizons.Sequence {
			err = f.disk.removeOldMarks(batch)
		}
		next.checkpoint, next.horizons = f.source.frozenCheckpoint, f.source.frozenHorizons
		if !next.hasSeparationStarted() { // Afterwards runSeparation advances the count.
			next.separatedPartCount = f.format.separatedPartCount
		}
		next.version = f.format.version
		next.runs = append(next.runs, f.runs...)
		for _, written := range f.recordFiles {
			next.recordFiles = next.recordFiles.extend(*written)
		}
		next.recordFiles.addDeletions(deletions)
		next.removeExpiredFiles()
		mark := f.source.frozen.mark
		mark.EndAddress = f.engine.records[recordFamily].nextAddress
		return errors.Join(err, addOverlay(batch, f.source.frozen.elements), addMark(batch, mark))
	})
}

func (f *flush) sealFullFiles() (err error) {
	for _, written := range f.recordFiles {
		owner := written.getFamily()
		if written.Size >= f.engine.options.tuning.recordFileSize || owner == timedFamily && written.Size*timedFileShare >= f.disk.recordFiles.getSize(owner) {
			err = errors.Join(err, f.engine.records[owner].seal())
		}
	}
	return err
}
