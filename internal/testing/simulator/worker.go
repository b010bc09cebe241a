package simulator

import (
	"errors"
	"iter"
	"time"
)

// errKilled unwinds the stack of a worker whose process has died.
var errKilled = errors.New("process was killed")

// worker stands for a goroutine of a process that does blocking disk I/O. It
// is a coroutine that sleeps in each fsync, so the rest of the simulation runs,
// and the process may crash, in the middle of a call into wal or datadir.
type worker struct {
	process *process
	tasks   []task
	resume  func()
	yield   func(struct{}) bool
	stop    func()
}

// task is blocking work. If work fails the replica stops; otherwise
// finish, if not nil, runs as a step of the process.
type task struct {
	work   func() error
	finish func()
}

func newWorker(p *process) *worker {
	w := &worker{process: p}
	next, stop := iter.Pull(w.runTasks)
	w.stop = stop
	w.resume = func() {
		p.runningWorker = w
		next()
		p.runningWorker = nil
	}
	return w
}

func (w *worker) isIdle() bool { return len(w.tasks) == 0 }

func (w *worker) submit(work func() error, finish func()) {
	if w.isIdle() {
		w.process.schedule(0, w.resume)
	}
	w.tasks = append(w.tasks, task{work, finish})
}

// sleep suspends the running task.
func (w *worker) sleep(duration time.Duration) {
	w.process.schedule(duration, w.resume)
	if !w.yield(struct{}{}) {
		panic(errKilled)
	}
}

func (w *worker) runTasks(yield func(struct{}) bool) {
	defer func() {
		if recovered := recover(); recovered != nil && recovered != any(errKilled) {
			panic(recovered)
		}
	}()
	w.yield = yield
	for {
		for ; !w.isIdle(); w.tasks = w.tasks[1:] {
			current := w.tasks[0]
			if err := current.work(); err != nil {
				w.process.schedule(0, func() { w.process.stop(err) })
				return
			}
			if current.finish != nil {
				w.process.schedule(0, current.finish)
			}
		}
		if !yield(struct{}{}) {
			return
		}
	}
}
