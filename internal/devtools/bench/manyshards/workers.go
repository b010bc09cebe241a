package manyshards

import "sync"

// maxIdleWorkerCount bounds the stacks that the garbage collector scans once a backlog has ended.
const maxIdleWorkerCount = 16_384

// workerPool runs each task on a goroutine that has no other. It reuses the one that became idle last,
// whose stack has grown already and is most likely in the processor's cache.
type workerPool struct {
	runTask func(index uint64)
	workers sync.WaitGroup

	mutex    sync.Mutex
	idle     []chan uint64
	isClosed bool
	// busyCount tasks are running, and at most maxBusyCount were.
	busyCount, maxBusyCount int
}

// tryStart starts the task index, unless limit tasks are running. It never waits.
func (p *workerPool) tryStart(index uint64, limit int) bool {
	p.mutex.Lock()
	if p.busyCount >= limit {
		p.mutex.Unlock()
		return false
	}
	p.busyCount++
	p.maxBusyCount = max(p.maxBusyCount, p.busyCount)
	var tasks chan uint64
	if last := len(p.idle) - 1; last >= 0 {
		tasks, p.idle = p.idle[last], p.idle[:last]
	}
	p.mutex.Unlock()
	if tasks == nil {
		tasks = make(chan uint64, 1)
		p.workers.Go(func() { p.serve(tasks) })
	}
	tasks <- index
	return true
}

func (p *workerPool) serve(tasks chan uint64) {
	for index := range tasks {
		p.runTask(index)
		p.mutex.Lock()
		if p.busyCount--; p.isClosed || len(p.idle) >= maxIdleWorkerCount {
			close(tasks)
		} else {
			p.idle = append(p.idle, tasks)
		}
		p.mutex.Unlock()
	}
}

// close waits for the running tasks. No further one may start.
func (p *workerPool) close() {
	p.mutex.Lock()
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.idle, p.isClosed = nil, true
	p.mutex.Unlock()
	p.workers.Wait()
}
