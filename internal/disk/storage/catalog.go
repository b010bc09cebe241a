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

// The keys in Pebble. Those of the catalog hold JSON.
const (
	checkpointKey    = "c/checkpoint"
	versionKey       = "c/version"
	recordFilePrefix = "c/records/"
	runPrefix        = "c/run/"
	elementPrefix    = "e"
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

// listRecords returns the catalog's records of the files, by key.
func (d *diskContents) listRecords() map[string]any {
	records := make(map[string]any, len(d.runs)+len(d.recordFiles))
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
	if err := c.checkVersion(ctx); err != nil {
		return contents, err
	}
	var lastNumber uint64
	err = errors.Join(
		decodeRecords(c.db, checkpointKey, func(checkpoint gtid.Checkpoint) error {
			contents.checkpoint = checkpoint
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
			file, err := c.files.openFile(info.Number, recordSuffix, fileHeaderSize+info.Size)
			if err == nil {
				contents.recordFiles, lastNumber = append(contents.recordFiles, recordFile{info, file}), max(lastNumber, info.Number)
			}
			return err
		}))
	c.files.lastNumber.Store(lastNumber)
	return contents, err
}

// checkVersion refuses other formats, and marks a new directory with this one.
func (c *catalog) checkVersion(ctx context.Context) error {
	version, found, err := pebbleReader{c.db}.getElement(versionKey, nil)
	expected := strconv.Itoa(formatVersion)
	if err != nil || string(version) == expected {
		return err
	}
	if found {
		return fmt.Errorf("format_version=%q is not supported, expected %s", version, expected)
	}
	names, err := c.files.listDataFiles()
	if err != nil {
		return err
	}
	if len(names) > 0 {
		return fmt.Errorf("%w: the catalog is missing, but file=%s exists", ErrCorrupt, names[0])
	}
	if err := c.db.Set([]byte(versionKey), []byte(expected), pebble.NoSync); err != nil {
		return err
	}
	return c.flush(ctx)
}

// decodeRecords visits the records whose keys start with prefix, in order.
func decodeRecords[Record any](db *pebble.DB, prefix string, visit func(Record) error) (visitErr error) {
	_, err := pebbleReader{db}.iterateElements(getPrefixRange(prefix), false, func(key, value []byte) bool {
		var record Record
		if err := json.Unmarshal(value, &record); err != nil {
			visitErr = fmt.Errorf("%w: catalog key=%s: %w", ErrCorrupt, key, err)
		} else {
			visitErr = visit(record)
		}
		return visitErr == nil
	})
	return errors.Join(err, visitErr)
}

// commit atomically and durably replaces previous with next and applies
// elements. The contents of new files must have been synced.
func (c *catalog) commit(ctx context.Context, previous, next *diskContents, elements *elementOverlay) error {
	batch := c.db.NewBatch()
	defer batch.Close()
	err := addOverlay(batch, elements)
	setRecord := func(key string, record any) {
		encoded, marshalErr := json.Marshal(record)
		err = errors.Join(err, marshalErr, batch.Set([]byte(key), encoded, nil))
	}
	if next.checkpoint.Position() != previous.checkpoint.Position() {
		setRecord(checkpointKey, next.checkpoint)
	}
	removed := previous.listRecords()
	for key, record := range next.listRecords() {
		if removed[key] != record {
			setRecord(key, record)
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
