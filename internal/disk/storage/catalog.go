package storage

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/writeset"
)

// The keys in Pebble. Those of the catalog hold JSON, except the lists of garbage.
const (
	checkpointKey    = "c/checkpoint"
	versionKey       = "c/version"
	horizonKey       = "c/horizon"
	timeHorizonKey   = "c/time-horizon"
	separationKey    = "c/separation"
	epochPrefix      = "c/epoch/"
	markPrefix       = "c/flush/"
	garbagePrefix    = "c/garbage/"
	recordFilePrefix = "c/records/"
	runPrefix        = "c/run/"
	elementPrefix    = "e"
)

// directoryFormat says which releases can read a directory.
type directoryFormat struct {
	// version rises only once the shard's has, so that a node can roll back until then.
	version shard.FormatVersion
	// separatedPartCount is the progress of runSeparation.
	separatedPartCount int
}

var allElements = getPrefixRange(elementPrefix)

func getPrefixRange(prefix string) elementRange {
	end := []byte(prefix)
	end[len(end)-1]++
	return elementRange{prefix, string(end)}
}

// catalog is the durable list of live files and the position that they
// represent. A file that it does not list is garbage.
type catalog struct {
	db    *pebble.DB
	files *fileStore
	guard *compactionGuard
}

// diskContents is what the catalog lists.
type diskContents struct {
	directoryFormat
	checkpoint  gtid.Checkpoint
	runs        []*run
	recordFiles recordFiles
	horizons    writeset.Horizons
	// blockedNodes cannot be compacted until damage is repaired. It is not stored.
	blockedNodes []nodeID
	// maxCompactionSize, unless zero, postpones compactions with larger inputs, for which the disk has no room. It is not stored.
	maxCompactionSize int64
}

func (d *diskContents) listFiles() []*dataFile {
	files := make([]*dataFile, 0, len(d.runs)+len(d.recordFiles))
	for _, live := range d.runs {
		files = append(files, live.file)
	}
	for _, live := range d.recordFiles {
		files = append(files, live.file)
	}
	return files
}

func (r *run) getCatalogKey() string { return runPrefix + r.file.name }

func (i *recordFileInfo) getCatalogKey() string {
	return fmt.Sprintf("%s%016x", recordFilePrefix, i.Address)
}

// load opens the listed files. The caller releases them, even after an error.
func (c *catalog) load(ctx context.Context) (contents diskContents, err error) {
	if contents.version, err = c.checkVersion(ctx); err != nil {
		return contents, err
	}
	var lastNumber uint64
	err = errors.Join(
		loadRecord(c.db, checkpointKey, &contents.checkpoint),
		loadRecord(c.db, horizonKey, &contents.horizons.Sequence),
		loadRecord(c.db, timeHorizonKey, &contents.horizons.Time),
		loadRecord(c.db, separationKey, &contents.separatedPartCount),
		decodeRecords(c.db, runPrefix, func(info runInfo) error {
			if info.Keys.isEmpty() {
				info.Keys = allKeys // An earlier release wrote the run.
			}
			file, err := c.files.openFile(info.Number, runSuffix, info.getFileSize())
			if err == nil {
				contents.runs, lastNumber = append(contents.runs, &run{runInfo: info, file: file}), max(lastNumber, info.Number)
			}
			return err
		}),
		decodeRecords(c.db, recordFilePrefix, func(info recordFileInfo) error {
			file, err := c.files.openFile(info.Number, info.getSuffix(), info.getFileSize())
			if err == nil {
				contents.recordFiles, lastNumber = append(contents.recordFiles, recordFile{info, file}), max(lastNumber, info.Number)
			}
			return err
		}))
	c.files.lastNumber.Store(lastNumber)
	return contents, err
}

// checkVersion refuses unknown formats, and marks a new directory.
func (c *catalog) checkVersion(ctx context.Context) (shard.FormatVersion, error) {
	text, found, err := pebbleReader{c.db}.getElement(versionKey, nil)
	if err != nil {
		return 0, err
	}
	if found {
		version, _ := strconv.Atoi(string(text))
		if version < int(shard.FormatVersion1) || version > int(maxDirectoryVersion) {
			return 0, fmt.Errorf("format_version=%q is not supported, expected at most %d", text, maxDirectoryVersion)
		}
		return shard.FormatVersion(version), nil
	}
	names, err := c.files.listDataFiles()
	if err != nil {
		return 0, err
	}
	if len(names) > 0 {
		return 0, fmt.Errorf("%w: the catalog is missing, but file=%s exists", ErrCorrupt, names[0])
	}
	if err := c.db.Set([]byte(versionKey), fmt.Append(nil, int(shard.FormatVersion1)), pebble.NoSync); errors.Is(err, pebble.ErrReadOnly) {
		return 0, fmt.Errorf("%w: the catalog is missing", ErrCorrupt)
	} else if err != nil {
		return 0, err
	}
	return shard.FormatVersion1, c.flush(ctx)
}

// visitRecords visits the records within bounds until visit returns false.
func visitRecords[Record any](reader elementReader, bounds elementRange, reverse bool, visit func(Record) bool) (decodeErr error) {
	_, err := reader.iterateElements(bounds, &elementScan{isReverse: reverse}, func(key, value []byte) bool {
		var record Record
		if err := json.Unmarshal(value, &record); err != nil {
			decodeErr = fmt.Errorf("%w: catalog key=%s: %w", ErrCorrupt, key, err)
		}
		return decodeErr == nil && visit(record)
	})
	return errors.Join(err, decodeErr)
}

// decodeRecords visits the records whose keys start with prefix, in order.
func decodeRecords[Record any](db *pebble.DB, prefix string, visit func(Record) error) (visitErr error) {
	err := visitRecords(pebbleReader{db}, getPrefixRange(prefix), false, func(record Record) bool {
		visitErr = visit(record)
		return visitErr == nil
	})
	return errors.Join(err, visitErr)
}

func setRecord(batch *pebble.Batch, key string, record any) error {
	encoded, err := json.Marshal(record)
	return errors.Join(err, batch.Set([]byte(key), encoded, nil))
}

// loadRecord leaves record unchanged if key is absent.
func loadRecord[Record any](db *pebble.DB, key string, record *Record) error {
	return decodeRecords(db, key, func(loaded Record) error {
		*record = loaded
		return nil
	})
}

func updateRecord[Record comparable](batch *pebble.Batch, key string, previous, next Record) error {
	if previous == next {
		return nil
	}
	return setRecord(batch, key, next)
}

// addChanges adds the writes that turn the records of previous into those of next.
func addChanges(batch *pebble.Batch, previous, next *diskContents) error {
	err := errors.Join(
		updateRecord(batch, versionKey, previous.version, next.version),
		updateRecord(batch, separationKey, previous.separatedPartCount, next.separatedPartCount),
		updateRecord(batch, horizonKey, previous.horizons.Sequence, next.horizons.Sequence),
		updateRecord(batch, timeHorizonKey, previous.horizons.Time, next.horizons.Time))
	if next.checkpoint.Position() != previous.checkpoint.Position() {
		err = errors.Join(err, setRecord(batch, checkpointKey, next.checkpoint))
	}
	for _, removed := range listMissing(previous.runs, next.runs, (*run).getNumber) {
		err = errors.Join(err, batch.Delete([]byte(removed.getCatalogKey()), nil))
	}
	for _, added := range listMissing(next.runs, previous.runs, (*run).getNumber) {
		err = errors.Join(err, setRecord(batch, added.getCatalogKey(), added.runInfo))
	}
	for _, removed := range listMissing(previous.recordFiles, next.recordFiles, func(live recordFile) uint64 { return live.Number }) {
		if err = errors.Join(err, batch.Delete([]byte(removed.getCatalogKey()), nil)); removed.Garbage.Size > 0 {
			lists := getPrefixRange(formatGarbagePrefix(removed.Number))
			err = errors.Join(err, batch.DeleteRange([]byte(lists.start), []byte(lists.end), nil))
		}
	}
	for _, live := range next.recordFiles {
		if known := previous.recordFiles.findFile(live.Address); known == nil || known.recordFileInfo != live.recordFileInfo {
			err = errors.Join(err, setRecord(batch, live.getCatalogKey(), live.recordFileInfo))
		}
	}
	return err
}

// commit atomically and durably replaces previous with next and applies
// batch. The contents of new files must have been synced.
func (c *catalog) commit(ctx context.Context, previous, next *diskContents, batch *pebble.Batch) error {
	if err := addChanges(batch, previous, next); err != nil || batch.Empty() {
		return err
	}
	if err := fsutil.SyncDirectory(c.files.fs, c.files.directory); err != nil {
		return err
	}
	if err := c.waitForCompactions(ctx); err != nil {
		return err
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	return c.flush(ctx)
}

// waitForCompactions bounds the sublevels of Pebble's L0, each of which a read consults, unless the disk has no room to compact them.
func (c *catalog) waitForCompactions(ctx context.Context) error {
	const maxSublevelCount, pollInterval = 24, 10 * time.Millisecond
	for c.db.Metrics().Levels[0].Sublevels >= maxSublevelCount && !c.guard.isStarved.Load() {
		if !wakeup.Sleep(ctx, pollInterval) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// flush waits for Pebble's flush, or for a failure, which Pebble would retry forever.
func (c *catalog) flush(ctx context.Context) error {
	flushed, err := c.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// maxDirectoryVersion is the last format version that changed the storage directory.
const maxDirectoryVersion = shard.FormatVersion4
