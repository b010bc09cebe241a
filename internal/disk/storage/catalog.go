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
)

// The keys in Pebble. Those of the catalog hold JSON, except the lists of garbage.
const (
	checkpointKey    = "c/checkpoint"
	versionKey       = "c/version"
	horizonKey       = "c/horizon"
	markPrefix       = "c/flush/"
	garbagePrefix    = "c/garbage/"
	recordFilePrefix = "c/records/"
	runPrefix        = "c/run/"
	elementPrefix    = "e"
)

// A directory has baseFormatVersion until it holds a write that the first
// release cannot read. Only a shard at format version 2 commits such a write.
const (
	baseFormatVersion   = 1
	expiryFormatVersion = 2
)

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
}

// diskContents is what the catalog lists.
type diskContents struct {
	checkpoint  gtid.Checkpoint
	runs        []*run
	recordFiles recordFiles
	horizon     gtid.Sequence
	// hasExpiry is set at expiryFormatVersion.
	hasExpiry bool
	// blockedNodes cannot be compacted until damage is repaired. It is not stored.
	blockedNodes []hashPrefix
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

// listRecords returns the catalog's records, except the checkpoint, by key.
func (d *diskContents) listRecords() map[string]any {
	records := make(map[string]any, len(d.runs)+len(d.recordFiles))
	if d.hasExpiry {
		records[versionKey], records[horizonKey] = expiryFormatVersion, d.horizon
	}
	for _, live := range d.runs {
		records[runPrefix+live.file.name] = live.runInfo
	}
	for _, live := range d.recordFiles {
		records[fmt.Sprintf("%s%016x", recordFilePrefix, live.Address)] = live.recordFileInfo
	}
	return records
}

// load opens the listed files. The caller releases them, even after an error.
func (c *catalog) load(ctx context.Context) (contents diskContents, err error) {
	if contents.hasExpiry, err = c.checkVersion(ctx); err != nil {
		return contents, err
	}
	var lastNumber uint64
	err = errors.Join(
		decodeRecords(c.db, checkpointKey, func(checkpoint gtid.Checkpoint) error {
			contents.checkpoint = checkpoint
			return nil
		}),
		decodeRecords(c.db, horizonKey, func(horizon gtid.Sequence) error {
			contents.horizon = horizon
			return nil
		}),
		decodeRecords(c.db, runPrefix, func(info runInfo) error {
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
func (c *catalog) checkVersion(ctx context.Context) (hasExpiry bool, err error) {
	version, found, err := pebbleReader{c.db}.getElement(versionKey, nil)
	base, latest := strconv.Itoa(baseFormatVersion), strconv.Itoa(expiryFormatVersion)
	if err != nil || string(version) == base || string(version) == latest {
		return string(version) == latest, err
	}
	if found {
		return false, fmt.Errorf("format_version=%q is not supported, expected at most %s", version, latest)
	}
	names, err := c.files.listDataFiles()
	if err != nil {
		return false, err
	}
	if len(names) > 0 {
		return false, fmt.Errorf("%w: the catalog is missing, but file=%s exists", ErrCorrupt, names[0])
	}
	if err := c.db.Set([]byte(versionKey), []byte(base), pebble.NoSync); errors.Is(err, pebble.ErrReadOnly) {
		return false, fmt.Errorf("%w: the catalog is missing", ErrCorrupt)
	} else if err != nil {
		return false, err
	}
	return false, c.flush(ctx)
}

// visitRecords visits the records within bounds until visit returns false.
func visitRecords[Record any](reader pebbleReader, bounds elementRange, reverse bool, visit func(Record) bool) (decodeErr error) {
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

// commit atomically and durably replaces previous with next and applies
// batch. The contents of new files must have been synced.
func (c *catalog) commit(ctx context.Context, previous, next *diskContents, batch *pebble.Batch) (err error) {
	if next.checkpoint.Position() != previous.checkpoint.Position() {
		err = setRecord(batch, checkpointKey, next.checkpoint)
	}
	for _, file := range previous.recordFiles {
		if file.Garbage.Size > 0 && !next.recordFiles.contains(&file) {
			lists := getPrefixRange(formatGarbagePrefix(file.Number))
			err = errors.Join(err, batch.DeleteRange([]byte(lists.start), []byte(lists.end), nil))
		}
	}
	removed := previous.listRecords()
	for key, record := range next.listRecords() {
		if removed[key] != record {
			err = errors.Join(err, setRecord(batch, key, record))
		}
		delete(removed, key)
	}
	for key := range removed {
		err = errors.Join(err, batch.Delete([]byte(key), nil))
	}
	if err != nil || batch.Empty() {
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

// waitForCompactions bounds the sublevels of Pebble's L0, each of which a read consults.
func (c *catalog) waitForCompactions(ctx context.Context) error {
	const maxSublevelCount, pollInterval = 24, 10 * time.Millisecond
	for c.db.Metrics().Levels[0].Sublevels >= maxSublevelCount {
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
