package delivery

import (
	"slices"
	"sync"
)

// Up to maxWriterCount goroutines share the streams of a batch, with at least minWriterShare each.
const (
	maxWriterCount = 4
	minWriterShare = 16
)

// batcher does the work that a commit causes off the executor's goroutine, and in one batch: a stream then
// writes the frame's deliveries and receipts with one system call, and a few goroutines serve all streams.
type batcher struct {
	// runCompletions gets the completions in the order of their addition, and returns what must follow the writes.
	runCompletions func([]func()) (finished []func())

	mutex   sync.Mutex
	streams []*stream
	// batches are in order. The first is the next to run, and the last takes additions.
	batches []batch
	// No batch starts while isHeld. isRunning is set while a goroutine is in runBatches.
	isHeld, isRunning bool
}

// batch is completions, and the jobs that were added after them.
type batch struct{ completions, jobs []func() }

func (b *batcher) setHeld(isHeld bool) { b.update(func() { b.isHeld = isHeld }) }

// addStream takes one that has messages to write.
func (b *batcher) addStream(added *stream) { b.update(func() { b.streams = append(b.streams, added) }) }

func (b *batcher) addCompletion(added func()) {
	b.update(func() {
		if len(b.batches) == 0 || len(b.batches[len(b.batches)-1].jobs) > 0 {
			b.batches = append(b.batches, batch{})
		}
		last := &b.batches[len(b.batches)-1]
		last.completions = append(last.completions, added)
	})
}

// addJob takes one that runs after the earlier completions and their writes, and before any later completion.
func (b *batcher) addJob(added func()) {
	b.update(func() {
		if len(b.batches) == 0 {
			b.batches = append(b.batches, batch{})
		}
		last := &b.batches[len(b.batches)-1]
		last.jobs = append(last.jobs, added)
	})
}

func (b *batcher) takeBatch() (first batch) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.batches) > 0 {
		first = b.batches[0]
		b.batches = slices.Delete(b.batches, 0, 1)
	}
	return first
}

func (b *batcher) hasBatch() bool { return !b.isHeld && len(b.streams)+len(b.batches) > 0 }

func (b *batcher) update(change func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if change(); !b.isRunning && b.hasBatch() {
		b.isRunning = true
		go b.runBatches()
	}
}

func (b *batcher) runBatches() {
	for hasBatch := true; hasBatch; {
		var finished []func()
		next := b.takeBatch()
		if len(next.completions) > 0 {
			finished = b.runCompletions(next.completions)
		}
		finished = append(finished, next.jobs...)
		streams := takeAll(&b.mutex, &b.streams)
		if len(streams) <= minWriterShare && len(finished) == 0 {
			flushStreams(streams)
		} else {
			for share := range slices.Chunk(streams, max(minWriterShare, (len(streams)+maxWriterCount-1)/maxWriterCount)) {
				go flushStreams(share)
			}
		}
		for _, finish := range finished {
			finish()
		}
		b.mutex.Lock()
		hasBatch = b.hasBatch()
		b.isRunning = hasBatch
		b.mutex.Unlock()
	}
}

// takeAll leaves list empty, with room for as many.
func takeAll[Element any](mutex *sync.Mutex, list *[]Element) (taken []Element) {
	mutex.Lock()
	defer mutex.Unlock()
	taken, *list = *list, make([]Element, 0, len(*list))
	return taken
}

func flushStreams(streams []*stream) {
	for _, s := range streams {
		s.flush()
	}
}
