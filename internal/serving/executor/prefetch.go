package executor

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/serving/command"
)

const (
	// maxPrefetchProbes bounds the search for a key among a request's prefetched values.
	maxPrefetchProbes = 16
	// maxDeferredValueSize covers a balance and a usual payment record. Values up
	// to this size count as part of keyOverhead.
	maxDeferredValueSize = 256
)

type prefetchedValue struct {
	key []byte
	entry
	hash uint32
	// isLoaded is false until entry has been read.
	isLoaded, isElement, isPaymentKey bool
	// balance is the memory of a short value whose read was deferred.
	balance [24]byte
}

// Add appends call to group and reads its keys from the engine
// so that the executor's goroutine need not. The group takes call; Add returns
// an unused Call in exchange. A call that MayBeLarge delays other clients unless
// it is alone in its group.
//
// On an error, which is from package memory, the group is unchanged.
func (e *Executor) Add(group *Group, call *command.Call) (*command.Call, error) {
	if group.Len() == 0 {
		group.prefetchedAt = e.engine.AppliedSequence()
	}
	added := request{call: call}
	requestSize := group.requestSize + getRequestSize(call)
	group.Memory.Cover(requestSize + 2*group.valueSize)
	// A replica prefetches too: it may win an election while it holds the request, or forward it.
	// A write goes ahead without its values: it may hold the memory that it would wait for.
	if err := e.prefetch(group, &added, requestSize); err != nil && !call.IsWrite() {
		return call, err
	}
	group.addCost(call)
	return group.appendRequest(added), nil
}

// prefetch reads the keys and elements of target into group. Their size predicts
// that of the reply, which lets the connection apply back-pressure in time. A
// payment's reply is always short, so its reads are deferred to TryPrefetch.
func (e *Executor) prefetch(group *Group, target *request, requestSize int) error {
	firstIndex, previousSize, keys := len(group.prefetched), group.valueSize, target.call.Keys()
	target.prefetchStart, target.prefetchEnd = firstIndex, firstIndex
	var err error
	if target.call.MayPrefetchInBatch() {
		e.deferReads(group, target.call)
	} else if transfers := target.call.ListTransfers(); transfers != nil {
		if err = e.prefetchValues(group, target.call.ListElementKeys(nil), true, requestSize); err == nil {
			for _, transfer := range transfers {
				e.deferReads(group, transfer)
			}
		}
	} else if err = e.prefetchValues(group, keys, false, requestSize); err == nil {
		getValue := func(keyIndex int) []byte { return group.prefetched[firstIndex+keyIndex].value }
		if err = e.prefetchValues(group, target.call.ListDerivedKeys(getValue), false, requestSize); err == nil {
			err = e.prefetchValues(group, target.call.ListElementKeys(getValue), true, requestSize)
		}
	}
	if err != nil {
		clear(group.prefetched[firstIndex:])
		group.prefetched, group.valueSize = group.prefetched[:firstIndex], previousSize
		return err
	}
	target.prefetchEnd = len(group.prefetched)
	return nil
}

// deferReads leaves the keys of call to TryPrefetch, except a payee on another shard.
func (e *Executor) deferReads(group *Group, call *command.Call) {
	keys, isTransfer := call.Keys(), call.Name() == "transfer"
	if slot, isCrossSlot := call.GetPayeeSlot(); isCrossSlot && e.settings.GetSlotOwner(slot) != e.settings.Shard {
		keys = keys[:len(keys)-1]
	}
	for index, key := range keys {
		group.deferred = append(group.deferred, len(group.prefetched))
		group.prefetched = append(group.prefetched, prefetchedValue{key: key, hash: hashKey(key), isPaymentKey: isTransfer && index == 0})
	}
}

// prefetchValues reserves each value twice, because the reply may repeat it. A
// failed read is left to the executor, which repeats and reports it.
func (e *Executor) prefetchValues(group *Group, keys [][]byte, isElement bool, requestSize int) error {
	for _, key := range keys {
		read := prefetchedValue{key: key, hash: hashKey(key), isElement: isElement}
		if value, exists, err := readValue(e.engine, key, group.getValueSpace(), isElement); err == nil {
			if err := group.Memory.Grow(requestSize+2*(group.valueSize+len(value)), true); err != nil {
				return err
			}
			read.entry, read.isLoaded = entry{group.keepValue(value), exists}, true
		}
		group.prefetched = append(group.prefetched, read)
	}
	return nil
}

// getValueSpace returns the empty buffer into which the next value is read. A full
// chunk is replaced, not grown: earlier values would keep each outgrown copy alive.
func (g *Group) getValueSpace() []byte {
	const chunkSize, minSpace = 4 << 10, 256
	if cap(g.valueChunk)-len(g.valueChunk) < minSpace {
		g.valueChunk = make([]byte, 0, chunkSize)
	}
	return g.valueChunk[len(g.valueChunk):]
}

// keepValue accounts for a value that was appended to getValueSpace. One that did not fit has memory of its own.
func (g *Group) keepValue(value []byte) []byte {
	if end := len(g.valueChunk) + len(value); end <= cap(g.valueChunk) {
		g.valueChunk = g.valueChunk[:end]
	}
	g.valueSize += len(value)
	return slices.Clip(value)
}

// clearPrefetched drops every reference to a prefetched value.
func (g *Group) clearPrefetched() {
	if g.valueSize > 0 {
		clear(g.prefetched)
	}
	g.prefetched, g.valueChunk, g.valueSize, g.diskReads = g.prefetched[:0], g.valueChunk[:0], 0, nil
	g.deferred, g.residentValues = g.deferred[:0], g.residentValues[:0]
}

func readValue(reader storage.Reader, key, buffer []byte, isElement bool) ([]byte, bool, error) {
	if isElement {
		return reader.GetElement(key, buffer)
	}
	return reader.Get(key, buffer)
}

// TryPrefetch does the reads that Add has deferred, and only starts those that need a file. It never
// blocks. Call it before Submit, and then WaitAndPrefetch if it returns false.
func (e *Executor) TryPrefetch(group *Group) bool {
	if len(group.deferred) == 0 {
		return true
	}
	group.batchKeys = group.batchKeys[:0]
	for _, index := range group.deferred {
		group.batchKeys = append(group.batchKeys, group.prefetched[index].key)
	}
	if group.onResident == nil {
		group.onResident = group.keepResident
	}
	e.engine.GetResident(group.batchKeys, group.onResident)
	group.deferred = slices.DeleteFunc(group.deferred, func(index int) bool { return group.prefetched[index].isLoaded })
	if len(group.deferred) > 0 && e.diskReadLimit.TryAcquire(int64(len(group.deferred))) {
		e.startDiskReads(group)
	}
	return len(group.deferred) == 0
}

// WaitAndPrefetch starts the reads that TryPrefetch has left, once fewer others are in progress.
func (e *Executor) WaitAndPrefetch(group *Group) {
	_ = e.diskReadLimit.Acquire(context.Background(), int64(len(group.deferred))) // Only a context makes it fail.
	e.startDiskReads(group)
}

func (g *Group) keepResident(position int, value []byte, exists bool) {
	switch target := &g.prefetched[g.deferred[position]]; {
	case len(value) <= len(target.balance):
		target.entry, target.isLoaded = entry{append(target.balance[:0], value...), exists}, true
	case len(value) <= maxDeferredValueSize: // An account or a record. Growing residentValues leaves the earlier ones valid.
		start := len(g.residentValues)
		g.residentValues = append(g.residentValues, value...)
		target.entry, target.isLoaded = entry{slices.Clip(g.residentValues[start:]), exists}, true
	}
}

// refreshPrefetched prefetches again for a group of one request, whose values may predate the overlay's floor.
func (e *Executor) refreshPrefetched(group *Group) {
	group.prefetchedAt = e.engine.AppliedSequence()
	group.clearPrefetched()
	_ = e.prefetch(group, &group.requests[0], group.requestSize) // Without memory, the executor reads the engine itself.
}

// prefetchedReader is the engine, with one request's prefetched values in front of it.
type prefetchedReader struct {
	storage.Reader
	values []prefetchedValue
	// index is that of the last match. Commands mostly read keys in their order.
	index     int
	missCount int
	// missSize counts the bytes that the request has read from the engine, up to maxMissSize.
	missSize, maxMissSize int
}

func (r *prefetchedReader) Get(key, buffer []byte) ([]byte, bool, error) {
	return r.findValue(key, buffer, false)
}

func (r *prefetchedReader) GetElement(key, buffer []byte) ([]byte, bool, error) {
	return r.findValue(key, buffer, true)
}

func (r *prefetchedReader) findValue(key, buffer []byte, isElement bool) ([]byte, bool, error) {
	for range min(len(r.values), maxPrefetchProbes) {
		if candidate := &r.values[r.index]; candidate.isLoaded && candidate.isElement == isElement && bytes.Equal(candidate.key, key) {
			return candidate.value, candidate.exists, nil
		}
		if r.index++; r.index == len(r.values) {
			r.index = 0
		}
	}
	r.missCount++
	value, exists, err := readValue(r.Reader, key, buffer, isElement)
	if r.missSize += len(value) - len(buffer); r.missSize > r.maxMissSize {
		return buffer, false, limitError{fmt.Errorf("it reads more than the limit of %d bytes", r.maxMissSize)}
	}
	return value, exists, err
}
