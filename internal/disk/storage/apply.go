package storage

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/writeset"
)

// activeMemtable is the writer's side of the memtable that receives writes.
type activeMemtable struct {
	table *memtable
	// elements is nil until an element is written.
	elements *elementOverlay
	// sizeLimit is the memory size at which the memtable is frozen.
	sizeLimit int
	startTime time.Time
	// pending is the batch of writes whose table positions are being prefetched.
	pending []pendingWrite
	// putCount elements were put, of which probeCount were sent to probes.
	putCount, probeCount int
	probes               chan<- absenceProbe
}

type pendingWrite struct {
	entry
	writeset.Write
}

// Apply applies committed frames, which must continue from Applied. It blocks
// if flushes or compactions have fallen behind. Only one goroutine may call it.
// It keeps no reference to frames.
func (e *Engine) Apply(frames []frame.Frame) error {
	for _, next := range frames {
		if err := e.applyFrame(next); err != nil {
			return fmt.Errorf("apply frame at position=%s: %w", next.Position(), err)
		}
	}
	return nil
}

func (e *Engine) applyFrame(source frame.Frame) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err := context.Cause(e.ctx); err != nil {
		return err
	}
	if applied := e.Applied().Position(); source.Previous() != applied {
		return fmt.Errorf("previous=%s differs from applied=%s", source.Previous(), applied)
	}
	var payload []byte
	if source.Kind() == frame.KindTransactions {
		payload = source.Payload()
	}
	payload, err := e.expandStaged(payload)
	if err != nil {
		return err
	}
	if err := e.makeRoom(len(payload)); err != nil {
		return err
	}
	next := *e.current.Load()
	previous := next.checkpoint.History
	next.checkpoint, next.sequence = source.Extend(next.checkpoint), source.Position().Sequence
	if source.Kind() == frame.KindConfiguration {
		e.active.recordEpochs(previous, &next)
	}
	if err := e.active.applyPayload(payload, source.Time(), &next); err != nil {
		e.fail(err) // The tables hold part of the frame, which no view shows.
		return err
	}
	e.current.Store(&next)
	return nil
}

// applyPayload adds the writes of payload to the tables, and updates next to show them.
func (a *activeMemtable) applyPayload(payload []byte, frameTime time.Time, next *view) error {
	a.table.populateArena(len(payload))
	hasElements, mark := false, next.active.mark
	for len(payload) > 0 {
		var write writeset.Write
		size := write.Decode(payload)
		if size == 0 {
			return fmt.Errorf("%w: invalid write at remaining_size=%d", writeset.ErrCorrupt, len(payload))
		}
		var err error
		switch write.Kind {
		case writeset.EndTransaction:
		case writeset.PutElement, writeset.DeleteElement, writeset.DeleteElementRange:
			hasElements = true
			if a.ensureElements().applyWrite(&write); write.Kind == writeset.PutElement {
				a.samplePut(write.Key)
			}
		case writeset.Stage, writeset.ApplyStaged:
			hasElements = true
			a.ensureElements().applyStaging(&write)
		case writeset.AdvanceHorizon, writeset.AdvanceTimeHorizon:
			err = next.horizons.Advance(&write)
		default:
			if write.Kind == writeset.PutRecord {
				mark.RecordCount++
			}
			a.addKeyWrite(&write, payload[:size], next)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", writeset.ErrCorrupt, err)
		}
		next.active.version = max(next.active.version, getFormatVersion(write.Kind))
		payload = payload[size:]
	}
	a.insertPending(next.cache, next.sequence)

	if mark != next.active.mark {
		next.active.mark = flushMark{Sequence: next.sequence, Time: max(mark.Time, frameTime.UnixNano()), RecordCount: mark.RecordCount}
	}
	if hasElements {
		next.active.elements = a.elements.clone()
	}
	next.active.arenaSize, next.active.memorySize = a.table.arenaSize, a.table.arenaSize+a.table.indexSize+a.table.overflow.getMemorySize()
	if a.elements != nil {
		next.active.memorySize += a.elements.memorySize
	}
	return nil
}

// getFormatVersion returns the first version that has kind.
func getFormatVersion(kind writeset.Kind) shard.FormatVersion {
	switch {
	case kind >= writeset.PutTimedRecord:
		return shard.FormatVersion3
	case kind >= writeset.ExpireRecord:
		return shard.FormatVersion2
	default:
		return shard.FormatVersion1
	}
}

func (a *activeMemtable) addKeyWrite(write *writeset.Write, encoded []byte, next *view) {
	if getFamily(write.Kind) == timedFamily {
		keyTime := getKeyTime(write.Key)
		if keyTime == noKeyTime {
			return // See writeset.PutTimedRecord. The frame is committed, so an error would stop every replica for good.
		}
		next.active.newestKeyTime = max(next.active.newestKeyTime, keyTime)
	}
	if a.pending = append(a.pending, pendingWrite{entry{next.hasher.hashKey(write.Key), encoded}, *write}); len(a.pending) == prefetchBatchSize {
		a.insertPending(next.cache, next.sequence)
	}
}

func (a *activeMemtable) ensureElements() *elementOverlay {
	if a.elements == nil {
		a.elements = newElementOverlay()
	}
	return a.elements
}

func (a *activeMemtable) insertPending(values *cache, sequence gtid.Sequence) {
	for index := range a.pending {
		write := &a.pending[index]
		if a.table.prefetchSlot(write.hash); getFamily(write.Kind) == valueFamily {
			values.getSegment(write.hash).prefetch(write.hash)
		}
	}
	for index := range a.pending {
		a.table.prefetchWrite(a.pending[index].hash)
	}
	for index := range a.pending {
		// The key of a record was absent or a record before, and so is not cached.
		if write := &a.pending[index]; getFamily(write.Kind) == valueFamily {
			values.getSegment(write.hash).update(write.hash, write.Key, write.Value, write.Kind == writeset.Put, sequence)
		}
	}
	for index := range a.pending {
		a.table.insert(a.pending[index].hash, a.pending[index].Key, a.pending[index].encoded)
	}
	clear(a.pending)
	a.pending = a.pending[:0]
}

// makeRoom ensures that the active memtable can take a payload of payloadSize.
func (e *Engine) makeRoom(payloadSize int) error {
	hasRoom := func(current *view) bool {
		return current.active.memorySize < e.active.sizeLimit && e.active.table.canHold(payloadSize)
	}
	if hasRoom(e.current.Load()) {
		return nil
	}
	start := time.Now()
	err := e.waitForFlush(func(current *view) bool { return current.frozen.table == nil || hasRoom(current) })
	e.stallTime.Add(int64(time.Since(start)))
	if err == nil && !hasRoom(e.current.Load()) {
		e.rotateMemtable(payloadSize)
	}
	return err
}

// rotateMemtable hands the active memtable to the flusher, unless nothing has
// been applied to it, and starts one that can take a payload of payloadSize.
// No memtable may be frozen.
func (e *Engine) rotateMemtable(payloadSize int) {
	e.replaceVersion(func(next *view) {
		if next.sequence > e.Durable() {
			next.frozen, next.frozenCheckpoint, next.frozenHorizons = next.active, next.checkpoint, next.horizons
		}
		e.applyRate.Store(int64(float64(next.active.arenaSize) / max(time.Since(e.active.startTime), time.Millisecond).Seconds()))
		next.active = e.startMemtable(payloadSize)
	})
	e.active.table.release()
	for _, segment := range e.current.Load().cache {
		if !segment.isUndersized() {
			segment.evictionCount.Store(0)
		}
	}
	e.cacheWorkDue.Notify() // The summaries have grown.
}

// startMemtable replaces e.active. The caller releases the new table.
func (e *Engine) startMemtable(payloadSize int) memtableView {
	tuning := e.options.tuning
	e.active = activeMemtable{
		table: e.memtables.acquire(payloadSize),
		// Replicas receive the same frames. Random limits keep them from
		// flushing at the same moment, which would slow a whole quorum.
		sizeLimit: tuning.memtableSize - rand.N(tuning.memtableSize/4),
		startTime: time.Now(),
		pending:   e.active.pending,
		probes:    e.absenceProbes,
	}
	e.flushTimer.Reset(tuning.flushInterval - rand.N(tuning.flushInterval/2))
	return memtableView{table: e.active.table}
}
