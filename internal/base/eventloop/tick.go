package eventloop

import "time"

// This file lets a moderate load run on one thread, which wakes once for many requests (journal/gateway-ticks.md).

const (
	// maxHelpDuration is how long a helper runs jobs before it leaves the rest to workers.
	maxHelpDuration = 600 * time.Microsecond
	// maxHelperBacklog is the number of queued jobs that starts a worker beside a helper.
	maxHelperBacklog = 64
)

// Pacer decides when a Loop polls next.
type Pacer interface {
	// EndPoll follows the jobs of each poll, of which some are still queued if isBehind. It returns the
	// time between the starts of that poll and the next, or 0 to poll at the next event. It must not block.
	EndPoll(isBehind bool) (interval time.Duration)
}

// BeginHelp announces that the caller submits jobs, and then calls EndHelp without blocking. A few jobs wake no worker meanwhile.
func (l *Loop) BeginHelp() {
	l.workers.mutex.Lock()
	defer l.workers.mutex.Unlock()
	l.workers.helperCount++
}

// EndHelp runs queued jobs on the caller's goroutine for up to maxHelpDuration.
func (l *Loop) EndHelp() { l.workers.runAsHelper(nil) }

// runAsHelper queues jobs, ends a BeginHelp, and reports whether it has left jobs to the workers.
func (p *Pool) runAsHelper(jobs []Job) (isBehind bool) {
	var buffer [loopBatchLength]Job
	startedAt := time.Now()
	p.mutex.Lock()
	defer p.startWorkerAndUnlock()
	for _, job := range jobs {
		p.addLocked(job)
	}
	for p.queue.length > 0 && time.Since(startedAt) < maxHelpDuration {
		batch := p.removeBatch(buffer[:])
		p.startWorkerAndUnlock()
		for _, job := range batch {
			job.Run()
		}
		p.mutex.Lock()
	}
	p.helperCount--
	return p.queue.length > 0
}
