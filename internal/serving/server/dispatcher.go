package server

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxBatchLength tasks take about a quarter of a millisecond.
	maxBatchLength = 16
	// batchRescueDelay is how long a client that does not read can delay the others of its batch.
	batchRescueDelay = 2 * time.Millisecond
)

// task sends replies to one client. It blocks while that client does not read.
type task interface{ run() }

// dispatcher runs tasks on a few workers. A commit answers hundreds of connections at
// once. A goroutine for each would cost the executor half as much as their payments,
// and heartbeats would queue behind them all (journal/unpipelined-requests.md).
type dispatcher struct {
	mutex sync.Mutex
	queue []task
	// spareWorkerCount is how many more workers may start.
	spareWorkerCount int
	// isStartingWorker is set until the newest worker takes its first batch.
	isStartingWorker bool
}

func newDispatcher() *dispatcher {
	return &dispatcher{spareWorkerCount: max(1, runtime.GOMAXPROCS(0)*3/4)}
}

// dispatch never blocks. Tasks may run in any order, and concurrently.
func (d *dispatcher) dispatch(added task) {
	d.mutex.Lock()
	d.queue = append(d.queue, added)
	d.startWorkerAndUnlock()
}

// startWorkerAndUnlock starts workers one at a time, each from the one before.
func (d *dispatcher) startWorkerAndUnlock() {
	shouldStart := len(d.queue) > 0 && d.spareWorkerCount > 0 && !d.isStartingWorker
	if shouldStart {
		d.spareWorkerCount, d.isStartingWorker = d.spareWorkerCount-1, true
	}
	d.mutex.Unlock()
	if shouldStart {
		go d.runWorker(true)
	}
}

// runWorker ends when the queue is empty, or when another has replaced it because a task blocked.
func (d *dispatcher) runWorker(isNew bool) {
	for b := d.takeBatch(isNew); b != nil; b = d.takeBatch(false) {
		rescue := time.AfterFunc(batchRescueDelay, func() {
			b.startRemaining()
			d.runWorker(false)
		})
		for next := b.take(); next != nil; next = b.take() {
			next.run()
		}
		if !rescue.Stop() {
			return
		}
		if b.length == maxBatchLength {
			runtime.Gosched()
		}
	}
}

// takeBatch returns nil, and retires the calling worker, if the queue is empty.
func (d *dispatcher) takeBatch(isNewWorker bool) *batch {
	d.mutex.Lock()
	defer d.startWorkerAndUnlock()
	if isNewWorker {
		d.isStartingWorker = false
	}
	if len(d.queue) == 0 {
		d.spareWorkerCount++
		return nil
	}
	b := new(batch)
	b.length = int32(copy(b.tasks[:], d.queue))
	clear(d.queue[:b.length])
	d.queue = d.queue[b.length:]
	return b
}

// batch is the tasks that one worker has taken.
type batch struct {
	tasks      [maxBatchLength]task
	length     int32
	takenCount atomic.Int32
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
