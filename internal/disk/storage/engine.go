package storage

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/gtid"
)

// Engine is the committed state of one replica. As a Reader it is safe for
// concurrent use and never waits for Apply. Each call reads one committed
// prefix, at least as new as an AppliedSequence that was read before it.
type Engine struct {
	options   Options
	lock      *pebble.Lock
	files     *fileStore
	catalog   *catalog
	memtables memtablePool
	// pebbleOptions is what Pebble wrote to its options file at Open.
	pebbleOptions []byte
	// spaceWaiter is options.FS.
	spaceWaiter fsutil.SpaceWaiter

	// ctx ends at the first failure or at Close; its cause is the sticky error.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// workers counts the background goroutines.
	workers sync.WaitGroup
	// versions counts the sets of tables that views still use.
	versions sync.WaitGroup

	current                        atomic.Pointer[view]
	isClosed                       atomic.Bool
	hasSummaries, hasRefilledCache atomic.Bool
	isReclaimUrgent                atomic.Bool
	// flushWaiterCount is the number of goroutines that wait for a flush.
	flushWaiterCount atomic.Int32
	// applyRate is the rate, in bytes per second, at which the last memtable filled.
	applyRate     atomic.Int64
	manifestSize  atomic.Int64
	stallTime     atomic.Int64
	cacheWorkDue  wakeup.Signal
	gaps          chan elementGaps
	absenceProbes chan absenceProbe

	// unchangedExports has the directories of Export that no repair has followed as its keys.
	unchangedExports sync.Map
	scrubbedSize     atomic.Uint64

	// Locks are taken in the order flushMutex or garbageMutex, commitLock, mutex.

	// garbageMutex is held by a compaction, which adds to the garbage of record
	// files, and by the packing of a file, which removes it.
	garbageMutex sync.Mutex
	// flushMutex is held during a flush, and guards records.
	flushMutex sync.Mutex
	records    [familyCount]recordWriter
	// commitLock serialises changes to the catalog. It is a channel because its
	// holder may sleep, and a wait for a mutex would stop the clock of testing/synctest.
	commitLock chan struct{}
	// mutex serialises changes to current, and guards active. It is never held
	// during I/O.
	mutex sync.Mutex
	// changed is signalled when the tables of current change or ctx ends.
	changed    sync.Cond
	active     activeMemtable
	flushTimer *time.Timer
}

func newEngine(options Options) *Engine {
	e := &Engine{options: options.withDefaults(), cacheWorkDue: wakeup.New(), commitLock: make(chan struct{}, 1)}
	e.gaps, e.absenceProbes = make(chan elementGaps, gapQueueLength), make(chan absenceProbe, absenceQueueLength)
	e.ctx, e.cancel = context.WithCancelCause(context.Background())
	e.spaceWaiter.FS, e.spaceWaiter.Logger, e.options.FS = e.options.FS, e.options.Logger, &e.spaceWaiter
	e.spaceWaiter.ObserveFailure = e.options.ObserveOutOfSpace
	e.spaceWaiter.MustYield = func() bool { return e.options.GetAvailableSize() < 0 }
	e.files = &fileStore{fs: e.options.FS, directory: options.Directory, logger: e.options.Logger, damageFound: wakeup.New()}
	e.changed.L = &e.mutex
	e.memtables.arenaCapacity = e.options.tuning.memtableSize
	return e
}

// Open opens or creates the engine in options.Directory.
func Open(options Options) (*Engine, error) {
	e := newEngine(options)
	if err := e.open(); err != nil {
		e.cancel(ErrClosed)
		return nil, fmt.Errorf("open storage directory=%s: %w", options.Directory, err)
	}
	context.AfterFunc(e.ctx, func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.changed.Broadcast()
	})
	for _, work := range []func() error{e.runFlushes, e.runCompactions, e.runSummaries, e.runReclaims, e.runTableReclaims, e.runSeparation, e.runMaintenance} {
		e.workers.Go(func() { e.fail(work()) })
	}
	return e, nil
}

func (e *Engine) open() error {
	options := e.options
	if options.MemoryBudget < MinMemoryBudget {
		return fmt.Errorf("memory_budget=%d is below the minimum of %d bytes", options.MemoryBudget, MinMemoryBudget)
	}
	if !options.isReadOnly {
		if err := fsutil.CreateDirectory(options.FS, options.Directory); err != nil {
			return err
		}
	}
	lock, err := pebble.LockDirectory(options.Directory, options.FS)
	if err != nil {
		return err
	}
	guard := &compactionGuard{FS: options.FS, direct: e.spaceWaiter.FS, ctx: e.ctx, hasRoom: func() bool {
		return options.GetAvailableSize() >= flushReserveCount*int64(options.tuning.memtableSize)
	}}
	db, err := openPebble(options, guard, lock, e.fail, e.files.reportCatalogDamage)
	if err != nil {
		return errors.Join(err, lock.Close())
	}
	e.lock = lock
	e.catalog = &catalog{db, e.files, guard}
	contents, err := e.catalog.load(e.ctx)
	e.publishFirstView(contents)
	if err == nil && !options.isReadOnly {
		_, err = e.adjustSummaries()
		var readErr error
		_, e.pebbleOptions, readErr = e.readPebbleFiles()
		err = errors.Join(err, readErr, e.files.removeOrphans(contents.listFiles()))
	}
	if err != nil {
		return errors.Join(err, e.releaseResources())
	}
	return nil
}

// publishFirstView takes over the references to the files of contents.
func (e *Engine) publishFirstView(contents diskContents) {
	e.records = [familyCount]recordWriter{recordFamily: {store: e.files}, timedFamily: {store: e.files, nextAddress: firstTimedAddress}}
	for _, file := range contents.recordFiles {
		e.records[file.getFamily()].nextAddress = file.Address + file.Size
	}
	e.flushTimer = time.NewTimer(e.options.tuning.flushInterval)
	first := &view{
		checkpoint: contents.checkpoint,
		sequence:   contents.checkpoint.Position().Sequence,
		horizons:   contents.horizons,
		hasher:     e.options.tuning.keyHasher,
		cache:      newCache(e.options.tuning.cacheSize, e.cacheWorkDue),
		active:     e.startMemtable(0),
		disk:       e.newDiskState(contents),
		gaps:       e.gaps,
	}
	e.retainTables(first)
	e.current.Store(first)
	for _, table := range first.listResources() {
		table.release()
	}
	for _, file := range contents.listFiles() {
		file.release()
	}
}

// retainTables gives next a new version, which keeps its tables alive.
func (e *Engine) retainTables(next *view) {
	releaseTables := retainAll(next.listResources())
	e.versions.Add(1)
	// The last release may be a reader's, which must not wait for munmap or unlink.
	next.version = newStripedResource(func() {
		go func() {
			defer e.versions.Done()
			releaseTables()
		}()
	})
}

// replaceVersion publishes a view in which edit has replaced some tables. The
// caller holds e.mutex.
func (e *Engine) replaceVersion(edit func(next *view)) {
	previous := e.current.Load()
	next := *previous
	edit(&next)
	e.retainTables(&next)
	e.current.Store(&next)
	previous.version.retire()
	e.changed.Broadcast()
}

// acquireView returns the current view. The caller releases it.
func (e *Engine) acquireView() (pinnedView, error) {
	for !e.isClosed.Load() {
		current := e.current.Load()
		if reference := current.version.tryRetain(); reference != nil {
			return pinnedView{current, reference}, nil
		}
	}
	return pinnedView{}, ErrClosed
}

// waitUntil waits with e.mutex held until isReady, a failure or Close.
func (e *Engine) waitUntil(isReady func(*view) bool) error {
	for e.ctx.Err() == nil && !isReady(e.current.Load()) {
		e.changed.Wait()
	}
	return context.Cause(e.ctx)
}

// repeatOnChange calls step until the engine stops. After a step without
// progress it waits for the tables to change.
func (e *Engine) repeatOnChange(step func() (hasProgress bool, err error)) error {
	for {
		before := e.current.Load().version
		hasProgress, err := step()
		if err != nil {
			return err
		}
		e.mutex.Lock()
		err = e.waitUntil(func(current *view) bool { return hasProgress || current.version != before })
		e.mutex.Unlock()
		if err != nil {
			return err
		}
	}
}

// fail stops all writing. Nothing that failed is retried (D5).
func (e *Engine) fail(err error) {
	if e.ctx.Err() == nil {
		e.options.Logger.Error("storage failed", "directory", e.options.Directory, "error", err)
	}
	e.cancel(err)
}

// Close flushes and closes the engine. It interrupts checksums, and waits for
// reads in progress and for snapshots to be closed.
func (e *Engine) Close() error {
	if e.isClosed.Swap(true) {
		return ErrClosed
	}
	err := e.Flush()
	e.cancel(ErrClosed)
	e.workers.Wait()
	return errors.Join(err, e.releaseResources())
}

func (e *Engine) releaseResources() error {
	e.mutex.Lock() // Waits for an Apply that races with Close.
	e.current.Load().version.retire()
	e.mutex.Unlock()
	e.versions.Wait()
	e.memtables.replaceSpare(nil)
	return errors.Join(e.sealRecordFiles(), e.catalog.db.Close(), e.lock.Close())
}

// Applied returns the end of the last applied frame.
func (e *Engine) Applied() gtid.Checkpoint { return e.current.Load().checkpoint }

// AppliedSequence returns the last applied sequence.
func (e *Engine) AppliedSequence() gtid.Sequence { return e.current.Load().sequence }

// Durable returns a sequence that survives a crash. The log must be retained
// after it. It trails AppliedSequence by at most two memtables, and a write
// starts to be flushed within 30 seconds.
func (e *Engine) Durable() gtid.Sequence { return e.current.Load().disk.checkpoint.Position().Sequence }

// IsWarm reports whether the engine has loaded, since Open, what it keeps in
// memory. Until then lookups are correct, but read the disk far more often.
func (e *Engine) IsWarm() bool { return e.hasSummaries.Load() && e.hasRefilledCache.Load() }
