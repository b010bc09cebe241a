package server

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxBatchLength tasks take about a quarter of a millisecond.
	maxBatchLength = 32
	// batchRescueDelay is how long a client that does not read can delay the others of its batch.
	batchRescueDelay = 2 * time.Millisecond
)

// task sends replies to one client. It blocks while that client does not read.
type task interface{ run() }

// dispatcher runs tasks in batches, one goroutine for each. A commit answers hundreds
// of connections at once, and waking a goroutine for each would cost the executor's
// goroutine half as much as executing their payments (journal/unpipelined-requests.md).
type dispatcher struct {
	mutex sync.Mutex
	// open is a batch whose goroutine has not started yet.
	open *batch
}

type batch struct {
	tasks      [maxBatchLength]task
	length     int32
	takenCount atomic.Int32
}

// dispatch never blocks. Tasks may run in any order, and concurrently.
func (d *dispatcher) dispatch(added task) {
	d.mutex.Lock()
	b := d.open
	isNew := b == nil || b.length == maxBatchLength
	if isNew {
		b = new(batch)
		d.open = b
	}
	b.tasks[b.length] = added
	b.length++
	d.mutex.Unlock()
	if isNew {
		go d.runBatch(b)
	}
}

func (d *dispatcher) runBatch(b *batch) {
	d.mutex.Lock()
	if d.open == b {
		d.open = nil
	}
	d.mutex.Unlock()
	if b.length > 1 {
		defer time.AfterFunc(batchRescueDelay, b.startRemaining).Stop()
	}
	for next := b.take(); next != nil; next = b.take() {
		next.run()
	}
}

func (b *batch) startRemaining() {
	for next := b.take(); next != nil; next = b.take() {
		go next.run()
	}
}

// take returns a task that nobody has started, or nil.
func (b *batch) take() task {
	if index := b.takenCount.Add(1) - 1; index < b.length {
		return b.tasks[index]
	}
	return nil
}
