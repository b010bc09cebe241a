package eventloop

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// adjustmentInterval is how often a Pool whose jobs wait for a worker revises its limit.
	adjustmentInterval = time.Millisecond
	// timeSlice is how long a worker keeps its processor from other goroutines, such as those of replication.
	timeSlice = 250 * time.Microsecond
	// maxUnusedWorkerCount is how far a raised limit stays above the number of workers.
	maxUnusedWorkerCount = 2
)

// Job is a unit of work for a Pool.
type Job interface{ Run() }

// PoolOptions configures a Pool.
type PoolOptions struct {
	MinWorkerCount, MaxWorkerCount int
	// IsPaused, if set, keeps jobs from starting. Call Resume when it turns false.
	IsPaused func() bool
}

// Pool starts jobs in the order of submission, on workers that exist only while there are jobs.
//
// No fixed number of workers would do: jobs that wait for the disk need to overlap by the
// dozen, and jobs that compute must leave a processor free. The limit therefore rises
// while processors are idle, and falls when none is.
type Pool struct {
	options PoolOptions
	// A worker takes batchLength jobs at a time.
	batchLength         int
	countIdleProcessors func() int
	// hasLanes is set for the workers of a Loop, whose order holds only within each Lane.
	hasLanes bool

	mutex                    sync.Mutex
	queue                    laneQueue
	workerCount, workerLimit int
	// helperCount counts the goroutines between Loop.BeginHelp and its end.
	helperCount int
	// isStartingWorker is set until the newest worker takes its first batch.
	isStartingWorker, isAdjusting bool
}

// NewPool returns a Pool, which holds nothing that must be released.
func NewPool(options PoolOptions) *Pool {
	return &Pool{options: options, batchLength: 1, countIdleProcessors: countIdleProcessors, workerLimit: options.MinWorkerCount}
}

// Submit queues job. It never blocks.
func (p *Pool) Submit(job Job) {
	p.mutex.Lock()
	defer p.startWorkerAndUnlock()
	p.addLocked(job)
}

// CountQueued returns the number of jobs that wait for a worker.
func (p *Pool) CountQueued() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.queue.length
}

// Resume starts the jobs that PoolOptions.IsPaused has held back.
func (p *Pool) Resume() {
	p.mutex.Lock()
	p.startWorkerAndUnlock()
}

// submitAndRunBatch queues jobs, and runs the oldest batch on the caller's goroutine. It reports whether that was not all.
func (p *Pool) submitAndRunBatch(jobs []Job) (isBehind bool) {
	var buffer [loopBatchLength]Job
	p.mutex.Lock()
	for _, job := range jobs {
		p.addLocked(job)
	}
	batch := p.removeBatch(buffer[:])
	isBehind = p.queue.length > 0
	p.startWorkerAndUnlock()
	for _, job := range batch {
		job.Run()
	}
	return isBehind
}

func (p *Pool) hasRunnableJob() bool {
	return p.queue.length > 0 && (p.options.IsPaused == nil || !p.options.IsPaused())
}

// startWorkerAndUnlock starts workers one at a time, each from the one before. Only
// a full batch is worth waking another thread.
func (p *Pool) startWorkerAndUnlock() {
	needsWorker := p.hasRunnableJob() && !p.isStartingWorker && (p.workerCount == 0 || p.queue.length >= p.batchLength) &&
		(p.helperCount == 0 || p.queue.length >= maxHelperBacklog)
	shouldStart := needsWorker && p.workerCount < p.workerLimit
	if shouldStart {
		p.workerCount, p.isStartingWorker = p.workerCount+1, true
	} else if needsWorker && !p.isAdjusting && p.options.MinWorkerCount < p.options.MaxWorkerCount {
		p.isAdjusting = true
		time.AfterFunc(adjustmentInterval, p.adjustLimit)
	}
	p.mutex.Unlock()
	if shouldStart {
		go p.runWorker()
	}
}

func (p *Pool) runWorker() {
	var buffer [loopBatchLength]Job
	yieldedAt := time.Now()
	for batch := p.takeBatch(buffer[:], true); len(batch) > 0; batch = p.takeBatch(buffer[:], false) {
		for _, job := range batch {
			job.Run()
		}
		// Go has no priorities, and queues a woken goroutine behind its waker.
		if time.Since(yieldedAt) >= timeSlice {
			runtime.Gosched()
			yieldedAt = time.Now()
		}
	}
}

// takeBatch returns no jobs if it has retired the calling worker.
func (p *Pool) takeBatch(buffer []Job, isNewWorker bool) []Job {
	p.mutex.Lock()
	defer p.startWorkerAndUnlock()
	if isNewWorker {
		p.isStartingWorker = false
	}
	if p.hasRunnableJob() && p.workerCount <= p.workerLimit {
		return p.removeBatch(buffer)
	}
	// An unused limit expires, or a sudden burst of computing jobs would start that many workers.
	p.workerCount--
	p.workerLimit = min(p.workerLimit, p.workerCount+max(p.options.MinWorkerCount, maxUnusedWorkerCount))
	return nil
}

func (p *Pool) removeBatch(buffer []Job) []Job { return p.queue.remove(buffer[:p.batchLength]) }

func (p *Pool) addLocked(job Job) {
	var lane *Lane
	if owned, ok := job.(laneJob); ok && p.hasLanes {
		lane = owned.GetLane()
	}
	p.queue.add(job, lane)
}

func (p *Pool) adjustLimit() {
	idleCount := p.countIdleProcessors()
	p.mutex.Lock()
	defer p.startWorkerAndUnlock()
	switch {
	case idleCount > 1:
		p.workerLimit = min(p.workerLimit+1, p.options.MaxWorkerCount)
	case idleCount < 1:
		p.workerLimit = max(p.workerLimit-1-p.workerLimit/8, p.options.MinWorkerCount)
	}
	p.isAdjusting = false
}

// countIdleProcessors counts the caller's as idle. The result is negative while goroutines queue.
func countIdleProcessors() int {
	samples := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return max(2, runtime.GOMAXPROCS(0)) - int(samples[0].Value.Uint64()+samples[1].Value.Uint64()) + 1
}
