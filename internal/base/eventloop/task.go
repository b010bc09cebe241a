package eventloop

import (
	"cmp"
	"iter"
	"sync/atomic"
)

// The states of a task's input.
const (
	inputReady int32 = iota
	inputEmpty
	// inputAwaited is inputEmpty while the task is suspended until that changes.
	inputAwaited
)

// suspension says how a suspended task continues: on pool, or without one on a new goroutine.
type suspension struct {
	pool        *Pool
	awaitsInput bool
}

// task is a coroutine. At any time it runs on one goroutine, or is in one queue, or awaits input.
type task struct {
	loop       *Loop
	resume     func() (suspension, bool)
	suspend    func(suspension) bool
	inputState atomic.Int32
	lane       atomic.Pointer[Lane]
}

func (t *task) start(body func()) {
	// The body always returns, so nothing has to stop it.
	t.resume, _ = iter.Pull(func(suspend func(suspension) bool) {
		t.suspend = suspend
		body()
	})
	t.loop.Submit((*resumption)(t))
}

// SetLane selects the Lane of the socket's later jobs, or with nil the default one.
func (t *task) SetLane(lane *Lane) { t.lane.Store(lane) }

// GetLane returns the argument of SetLane.
func (t *task) GetLane() *Lane { return t.lane.Load() }

// IsLoopBehind reports whether a full batch of jobs waits in the socket's Lane, and returns their number.
func (t *task) IsLoopBehind() (isBehind bool, jobCount int) {
	workers := t.loop.workers
	workers.mutex.Lock()
	defer workers.mutex.Unlock()
	jobCount = len(cmp.Or(t.GetLane(), &workers.queue.defaultLane).queue)
	return jobCount >= loopBatchLength, jobCount
}

// MoveTo queues the calling task in pool, where it stays until its next Read.
func (t *task) MoveTo(pool *Pool) { t.suspend(suspension{pool: pool}) }

// Detach gives the calling task a goroutine of its own, on which it may block until its next Read or MoveTo.
func (t *task) Detach() { t.suspend(suspension{}) }

// awaitInput returns on a worker of the loop, behind the tasks whose input arrived earlier.
func (t *task) awaitInput() {
	t.suspend(suspension{pool: t.loop.workers, awaitsInput: true})
	t.inputState.Store(inputEmpty)
}

// markInputReady reports whether the caller must submit the task to the loop.
func (t *task) markInputReady() bool { return t.inputState.Swap(inputReady) == inputAwaited }

// resumption is a task as a Job.
type resumption task

// GetLane implements laneJob.
func (r *resumption) GetLane() *Lane { return r.lane.Load() }

// Run resumes the task, and passes it on only after it has suspended itself again.
func (r *resumption) Run() {
	switch next, isAlive := r.resume(); {
	case !isAlive, next.awaitsInput && r.inputState.CompareAndSwap(inputEmpty, inputAwaited):
	case next.pool != nil:
		next.pool.Submit(r)
	default:
		go r.Run()
	}
}
