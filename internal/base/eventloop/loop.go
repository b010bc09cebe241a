// Package eventloop serves many sockets from a few goroutines.
//
// The code that reads a socket, its task, is sequential, and runs as a coroutine. A
// worker resumes it when input arrives, which involves neither Go's scheduler nor an
// empty read. Writes never block. The workers share one queue and start on demand, so
// a light load wakes one thread, and no load makes more goroutines runnable than there
// are processors (journal/event-loop.md).
//
// A task must not block a worker. It first moves to another Pool, or detaches.
package eventloop

import (
	"fmt"
	"io"
	"net"
	"runtime"
	"sync"
	"time"

	"example.com/cascade/internal/base/wakeup"
)

// loopBatchLength reads or writes take about a quarter of a millisecond.
const loopBatchLength = 16

// Poller reports changes in the readiness of sockets. Tests replace the operating system's.
type Poller interface {
	// Add takes over connection, even on an error, and reports its events for socket.
	Add(connection net.Conn, socket *Socket) (Descriptor, error)
	// Wait blocks until it can append to events. It fails after Close.
	Wait(events []Event) ([]Event, error)
	// PollAfter sleeps for delay, and then appends the events that there are. It fails after Close.
	PollAfter(delay time.Duration, events []Event) ([]Event, error)
	Close() error
}

// Descriptor is a connection whose Read and Write return syscall.EAGAIN where they would
// block. A short Read has taken all input. A short Write is not an error.
type Descriptor interface {
	io.ReadWriteCloser
	CloseWrite() error
	// GetInputAge returns the time since data last arrived.
	GetInputAge() time.Duration
	// GrowReceiveBuffer lets the kernel hold as much unread input as its settings allow.
	GrowReceiveBuffer()
	// MeasureUnreadSize returns the bytes that have arrived and are not read.
	MeasureUnreadSize() int64
}

// Event is an edge-triggered change of a socket.
type Event struct {
	Socket                 *Socket
	IsReadable, IsWritable bool
	// IsHungUp says that the peer will send no more, and IsReset that it has also given up on what it sent.
	IsHungUp, IsReset bool
}

// Loop runs the tasks of its sockets. It is safe for concurrent use.
type Loop struct {
	poller         Poller
	pacer          Pacer
	workers        *Pool
	tasks, polling sync.WaitGroup
}

// Start returns a running Loop, which owns poller. Without a pacer, it polls at each event.
func Start(poller Poller, pacer Pacer) *Loop {
	// The polling goroutine is a worker too. Go polls other sockets, such as
	// those of replication, only on a processor that has nothing to run.
	workerCount := max(1, runtime.GOMAXPROCS(0)*3/4-1)
	l := &Loop{poller: poller, pacer: pacer, workers: NewPool(PoolOptions{MinWorkerCount: workerCount, MaxWorkerCount: workerCount})}
	l.workers.batchLength, l.workers.hasLanes = loopBatchLength, true
	l.polling.Go(l.poll)
	return l
}

// Add takes over connection, runs task for it, and closes it when task returns.
func (l *Loop) Add(connection net.Conn, task func(*Socket)) (err error) {
	s := newSocket(l, connection)
	if s.descriptor, err = l.poller.Add(connection, s); err != nil {
		return fmt.Errorf("poll the connection from address=%s: %w", s.remoteAddress, err)
	}
	l.tasks.Add(1)
	s.start(func() {
		defer l.tasks.Done()
		defer s.release()
		task(s)
	})
	return nil
}

// Submit runs job, which must not block, on a worker. A job with a method GetLane waits in that Lane.
func (l *Loop) Submit(job Job) { l.workers.Submit(job) }

// Close waits until every task has returned.
func (l *Loop) Close() error {
	l.tasks.Wait()
	defer l.polling.Wait()
	return l.poller.Close()
}

func (l *Loop) poll() {
	var jobs []Job
	var yielder wakeup.Yielder
	var interval time.Duration
	for events, err := l.poller.Wait(nil); err == nil; {
		polledAt := time.Now()
		for _, event := range events {
			jobs = event.Socket.appendReadyJobs(jobs, event)
		}
		var isBehind bool
		if interval > 0 {
			l.BeginHelp()
			isBehind = l.workers.runAsHelper(jobs)
		} else {
			isBehind = l.workers.submitAndRunBatch(jobs)
		}
		if l.pacer != nil {
			interval = l.pacer.EndPoll(isBehind)
		}
		clear(events)
		clear(jobs)
		jobs = jobs[:0]
		if delay := interval - time.Since(polledAt); delay > 0 {
			events, err = l.poller.PollAfter(delay, events[:0])
			yielder.Restart()
		} else if yielder.YieldIfDue(); interval > 0 {
			events, err = l.poller.PollAfter(0, events[:0])
		} else {
			events, err = l.poller.Wait(events[:0])
		}
	}
}
