package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
)

const elementFilter = bloom.FilterPolicy(10)

// openPebble opens the store of elements and of the catalog. It shares the
// engine's directory, where it ignores the files that it does not know.
func openPebble(options Options, guard *compactionGuard, lock *pebble.Lock, fail, reportDamage func(error)) (*pebble.DB, error) {
	// Peek fails on a format that is too new, which must not count as damage.
	if _, err := pebble.Peek(options.Directory, options.FS); isUnreadable(err) {
		return nil, markCorruption(err)
	} else if err != nil {
		return nil, err
	}
	pebbleOptions := &pebble.Options{
		ReadOnly:           options.isReadOnly,
		Lock:               lock,
		FS:                 guard,
		Logger:             pebbleLogger{options.Logger},
		FormatMajorVersion: pebble.FormatValueSeparation,
		// Every batch is flushed at once, so a log and large memtables have no use.
		DisableWAL:   true,
		MemTableSize: 256 << 10,
		CacheSize:    options.tuning.elementCacheSize,
		// Pebble's write stalls cannot be cancelled, and last forever on a full
		// disk. The catalog waits for flushes and compactions itself.
		MemTableStopWritesThreshold: math.MaxInt32,
		L0StopWritesThreshold:       math.MaxInt32,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { fail(markCorruption(err)) },
			CompactionEnd:   guard.observeCompaction,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { reportDamage(fmt.Errorf("%w: %w", ErrCorrupt, info.Details)) },
		},
	}
	limitTableSizes(pebbleOptions, options.getMaxFileSize())
	pebbleOptions.Levels[0].FilterPolicy = elementFilter
	db, err := pebble.Open(options.Directory, pebbleOptions)
	if errno := syscall.Errno(0); err != nil && !errors.As(err, &errno) {
		// The operating system did not fail, so Pebble rejected the contents of its files.
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return db, markCorruption(err)
}

func markCorruption(err error) error {
	if err != nil && (pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) || isUnreadable(err)) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// isUnreadable reports whether a read has met a bad sector. A failed write or sync is no damage (D5).
func isUnreadable(err error) bool {
	failure, found := errors.AsType[*fs.PathError](err)
	return found && failure.Op == "read" && errors.Is(failure, syscall.EIO)
}

const tableSuffix = ".sst"

// listTables returns the file names of Pebble's live tables.
func listTables(db *pebble.DB) (names []string, err error) {
	levels, err := db.SSTables()
	for _, table := range slices.Concat(levels...) {
		names = append(names, table.BackingSSTNum.String()+tableSuffix)
	}
	return names, err
}

// validateTable checks the checksum of every block of a table.
func validateTable(ctx context.Context, file sstable.ReadableFile) error {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return err
	}
	reader, err := sstable.NewReader(ctx, readable, sstable.ReaderOptions{
		Filters: map[string]sstable.FilterPolicy{elementFilter.Name(): elementFilter},
	})
	if err != nil {
		return err
	}
	return errors.Join(reader.ValidateBlockChecksums(), validateValueBlocks(reader), reader.Close())
}

// validateValueBlocks reads the older versions of keys, whose blocks ValidateBlockChecksums omits.
func validateValueBlocks(reader *sstable.Reader) error {
	if !reader.Attributes.Has(sstable.AttributeValueBlocks) {
		return nil
	}
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	for next := iterator.First(); next != nil && err == nil; next = iterator.Next() {
		_, _, err = next.Value(nil)
	}
	return errors.Join(err, iterator.Close())
}

// pebbleReader is the bottom of a stack of element layers.
type pebbleReader struct{ source pebble.Reader }

func (r pebbleReader) getElement(key string, buffer []byte) ([]byte, bool, error) {
	// Unlike Get, a prefix seek can use the filters of the bottom level.
	iterator, err := r.source.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return buffer, false, markCorruption(err)
	}
	found := iterator.SeekPrefixGE([]byte(key))
	if found {
		buffer = append(buffer, iterator.Value()...)
	}
	return buffer, found, markCorruption(iterator.Close())
}

func (r pebbleReader) iterateElements(bounds elementRange, scan *elementScan, visit func(key, value []byte) bool) (bool, error) {
	iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: []byte(bounds.start), UpperBound: []byte(bounds.end)})
	if err != nil {
		return false, markCorruption(err)
	}
	start, advance := iterator.First, iterator.Next
	if scan.isReverse {
		start, advance = iterator.Last, iterator.Prev
	}
	var countedSteps uint64
	move := func(operation func() bool) bool {
		hasElement, stepCount := operation(), iterator.Stats().InternalStats.PointCount
		scan.stepCount, countedSteps = scan.stepCount+int(stepCount-countedSteps), stepCount
		return hasElement
	}
	hasElement := move(start)
	for hasElement && visit(iterator.Key(), iterator.Value()) {
		hasElement = move(advance)
	}
	return !hasElement, markCorruption(iterator.Close())
}

// addOverlay adds the writes of overlay, which may be nil, to batch.
func addOverlay(batch *pebble.Batch, overlay *elementOverlay) (err error) {
	if overlay == nil {
		return nil
	}
	for _, deleted := range overlay.findDeletedRanges(allElements) {
		err = errors.Join(err, batch.DeleteRange([]byte(deleted.start), []byte(deleted.end), nil))
	}
	for point := range overlay.iteratePoints(elementRange{allEpochRanges.start, allElements.end}, false) {
		if point.value == nil {
			err = errors.Join(err, batch.Delete([]byte(point.key), nil))
		} else {
			err = errors.Join(err, batch.Set([]byte(point.key), point.value, nil))
		}
	}
	return err
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) { l.logger.Debug(fmt.Sprintf(format, args...)) }

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.logger.Error(fmt.Sprintf(format, args...))
}

// Fatalf reports a failed write of Pebble's manifest, which ends the process (D5).
func (l pebbleLogger) Fatalf(format string, args ...any) {
	pebble.DefaultLogger.Fatalf("storage: "+format, args...)
}
