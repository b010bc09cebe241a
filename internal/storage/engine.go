package storage

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/frame"
	"example.com/cascade/internal/gtid"
	"example.com/cascade/internal/writeset"
)

const (
	elementPrefix = 'e'
	keyPrefix     = 'k'
	flushInterval = 10 * time.Second
)

var checkpointKey = []byte("checkpoint")

// Engine is the committed state of one replica. As a Reader it is safe for
// concurrent use, and each result is at least as new as an AppliedSequence
// that was read before the call.
type Engine struct {
	reader
	options Options
	db      *pebble.DB
	applied atomic.Pointer[gtid.Checkpoint]
	durable atomic.Uint64
	stop    context.CancelFunc
	workers sync.WaitGroup
}

// Open opens or creates the engine in options.Directory.
func Open(options Options) (*Engine, error) {
	options.FS = cmp.Or(options.FS, vfs.Default)
	options.MemoryBudget = cmp.Or(options.MemoryBudget, DefaultMemoryBudget)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	pebbleOptions := &pebble.Options{
		FS:                          options.FS,
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatValueSeparation,
		CacheSize:                   options.MemoryBudget / 2,
		MemTableSize:                uint64(min(options.MemoryBudget/8, 64<<20)),
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       48,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
		Logger:                      pebbleLogger{options.Logger},
		EventListener:               &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	}
	pebbleOptions.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	db, err := pebble.Open(options.Directory, pebbleOptions)
	if err != nil {
		return nil, fmt.Errorf("open storage directory=%s: %w", options.Directory, markCorruption(err))
	}
	engine := &Engine{reader: reader{db}, options: options, db: db}
	checkpoint, err := engine.readCheckpoint()
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	engine.applied.Store(&checkpoint)
	engine.durable.Store(uint64(checkpoint.Position().Sequence))
	var ctx context.Context
	ctx, engine.stop = context.WithCancel(context.Background())
	engine.workers.Go(func() { engine.flushPeriodically(ctx) })
	return engine, nil
}

func (e *Engine) flushPeriodically(ctx context.Context) {
	for ticks := time.Tick(flushInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			if err := e.Flush(); err != nil {
				e.options.Logger.Error("storage flush failed", "error", err)
			}
		}
	}
}

// Flush makes everything that was applied before the call durable.
func (e *Engine) Flush() error {
	sequence := e.AppliedSequence()
	if sequence == e.Durable() {
		return nil
	}
	if err := e.db.Flush(); err != nil {
		return fmt.Errorf("flush storage to sequence=%d: %w", sequence, err)
	}
	e.durable.Store(uint64(sequence))
	return nil
}

// Close flushes and closes the engine. Snapshots must be closed first.
func (e *Engine) Close() error {
	e.stop()
	e.workers.Wait()
	return errors.Join(e.Flush(), e.db.Close())
}

// Apply applies committed frames, which must continue from Applied. It may
// block while background work catches up. Only one goroutine may call it.
func (e *Engine) Apply(frames []frame.Frame) error {
	batch := e.db.NewBatch()
	checkpoint := e.Applied()
	for _, next := range frames {
		if next.Previous() != checkpoint.Position() {
			return fmt.Errorf("apply frame with previous=%s to storage at applied=%s", next.Previous(), checkpoint.Position())
		}
		if next.Kind() == frame.KindTransactions {
			if err := addWrites(batch, next.Payload()); err != nil {
				return fmt.Errorf("apply frame at position=%s: %w", next.Position(), err)
			}
		}
		checkpoint = checkpoint.Extend(next.Position())
	}
	encoded, err := json.Marshal(checkpoint)
	if err := errors.Join(err, batch.Set(checkpointKey, encoded, nil), batch.Commit(pebble.NoSync), batch.Close()); err != nil {
		return fmt.Errorf("apply frames up to position=%s: %w", checkpoint.Position(), err)
	}
	e.applied.Store(&checkpoint)
	return nil
}

func addWrites(batch *pebble.Batch, payload []byte) (err error) {
	var key []byte
	writes := writeset.NewIterator(payload)
	for err == nil && writes.Next() {
		switch writes.Kind {
		case writeset.Put, writeset.PutRecord:
			key = appendKey(key[:0], writes.Key)
			err = batch.Set(key, writes.Value, nil)
		case writeset.Delete:
			err = batch.Delete(appendKey(nil, writes.Key), nil)
		case writeset.PutElement:
			err = batch.Set(encodeElement(writes.Key), writes.Value, nil)
		case writeset.DeleteElement:
			err = batch.Delete(encodeElement(writes.Key), nil)
		case writeset.DeleteElementRange:
			if bytes.Compare(writes.Key, writes.Value) < 0 {
				err = batch.DeleteRange(encodeElement(writes.Key), encodeElement(writes.Value), nil)
			}
		case writeset.EndTransaction:
		}
	}
	return errors.Join(err, writes.Err())
}

// Applied returns the end of the last applied frame.
func (e *Engine) Applied() gtid.Checkpoint { return *e.applied.Load() }

// AppliedSequence returns the last applied sequence.
func (e *Engine) AppliedSequence() gtid.Sequence { return e.applied.Load().History.Last().Sequence }

// Durable returns a sequence that survives a crash. The log must be retained
// after it.
func (e *Engine) Durable() gtid.Sequence { return gtid.Sequence(e.durable.Load()) }

// View calls read with a Reader of one committed prefix. It must be short.
func (e *Engine) View(read func(Reader) error) error {
	snapshot := e.db.NewSnapshot()
	return errors.Join(read(reader{snapshot}), snapshot.Close())
}

// Metrics returns the engine's resource use.
func (e *Engine) Metrics() Metrics {
	metrics := e.db.Metrics()
	total := metrics.Total()
	return Metrics{
		DiskBytes:           metrics.DiskSpaceUsage(),
		MemoryBytes:         metrics.MemTable.Size + uint64(metrics.BlockCache.Size),
		WrittenBytes:        total.TableBytesFlushed + total.TableBytesCompacted,
		CompactionDebtBytes: metrics.Compact.EstimatedDebt,
	}
}

// Export creates directory as a self-contained copy that Open accepts, using
// hard links, and returns its checkpoint. The copy holds at least what was
// applied before the call. It is safe beside Apply.
func (e *Engine) Export(directory string) (gtid.Checkpoint, error) {
	if err := errors.Join(e.Flush(), e.db.Checkpoint(directory)); err != nil {
		return gtid.Checkpoint{}, fmt.Errorf("export storage to directory=%s: %w", directory, err)
	}
	exported, err := pebble.Open(directory, &pebble.Options{FS: e.options.FS, ReadOnly: true, Logger: pebbleLogger{e.options.Logger}})
	if err != nil {
		return gtid.Checkpoint{}, fmt.Errorf("open exported directory=%s: %w", directory, markCorruption(err))
	}
	checkpoint, err := reader{exported}.readCheckpoint()
	return checkpoint, errors.Join(err, exported.Close())
}

// Snapshot is the state at one frame boundary, for long scans.
type Snapshot struct{ snapshot *pebble.Snapshot }

// NewSnapshot captures the current state. Call it between calls of Apply.
func (e *Engine) NewSnapshot() (*Snapshot, error) { return &Snapshot{e.db.NewSnapshot()}, nil }

// Checksum reads the whole snapshot.
func (s *Snapshot) Checksum(ctx context.Context) (Checksum, error) {
	var sum checksummer
	state := reader{s.snapshot}
	err := state.iterate([]byte{keyPrefix}, []byte{keyPrefix + 1}, false, func(key, value []byte) bool {
		sum.addKey(key[9:], value)
		return ctx.Err() == nil
	})
	err = errors.Join(err, state.IterateElements(nil, nil, false, func(key, value []byte) bool {
		sum.addElement(key, value)
		return ctx.Err() == nil
	}))
	return sum.getChecksum(), errors.Join(err, ctx.Err())
}

// Close releases the snapshot.
func (s *Snapshot) Close() error { return s.snapshot.Close() }

type reader struct{ source pebble.Reader }

func (r reader) readCheckpoint() (checkpoint gtid.Checkpoint, err error) {
	encoded, found, err := r.get(checkpointKey, nil)
	if found {
		err = json.Unmarshal(encoded, &checkpoint)
	}
	return checkpoint, err
}

// Get implements Reader.
func (r reader) Get(key, buffer []byte) ([]byte, bool, error) {
	return r.get(appendKey(nil, key), buffer)
}

// GetElement implements Reader.
func (r reader) GetElement(key, buffer []byte) ([]byte, bool, error) {
	return r.get(encodeElement(key), buffer)
}

func (r reader) get(key, buffer []byte) ([]byte, bool, error) {
	iterator, err := r.source.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return buffer, false, markCorruption(err)
	}
	found := iterator.SeekPrefixGE(key)
	if found {
		buffer = append(buffer, iterator.Value()...)
	}
	return buffer, found, markCorruption(iterator.Close())
}

// IterateElements implements Reader.
func (r reader) IterateElements(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	upperBound := []byte{elementPrefix + 1}
	if upper != nil {
		if bytes.Compare(lower, upper) >= 0 {
			return nil
		}
		upperBound = encodeElement(upper)
	}
	return r.iterate(encodeElement(lower), upperBound, reverse, func(key, value []byte) bool { return visit(key[1:], value) })
}

// ScanKeys implements Reader.
func (r reader) ScanKeys(cursor uint64, count int, visit func(key, value []byte)) (next uint64, err error) {
	lower := binary.BigEndian.AppendUint64([]byte{keyPrefix}, cursor)
	count = max(count, 1)
	err = r.iterate(lower, []byte{keyPrefix + 1}, false, func(key, value []byte) bool {
		hash := binary.BigEndian.Uint64(key[1:])
		if count <= 0 && hash != cursor {
			next = hash
			return false
		}
		visit(key[9:], value)
		cursor = hash
		count--
		return true
	})
	return next, err
}

func (r reader) iterate(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return markCorruption(err)
	}
	start, advance := iterator.First, iterator.Next
	if reverse {
		start, advance = iterator.Last, iterator.Prev
	}
	for valid := start(); valid && visit(iterator.Key(), iterator.Value()); {
		valid = advance()
	}
	return markCorruption(iterator.Close())
}

func appendKey(buffer, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(buffer, keyPrefix), xxh3.Hash(key)), key...)
}

func encodeElement(key []byte) []byte { return append([]byte{elementPrefix}, key...) }

func markCorruption(err error) error {
	if err != nil && pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) { l.logger.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLogger) Errorf(format string, args ...any) {
	l.logger.Error(fmt.Sprintf(format, args...))
}
func (l pebbleLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
