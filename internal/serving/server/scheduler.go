package server

import (
	"runtime"
	runtimemetrics "runtime/metrics"

	"example.com/cascade/internal/base/wakeup"
)

// class is a kind of work. Each has its own queue, so that a burst of one kind
// does not delay the others.
type class int

const (
	// classLocal is a request that reads no data.
	classLocal class = iota
	// classData is a read or write other than a payment.
	classData
	classPipelinedPayment
	// classSinglePayment is a payment that arrived alone. Its turn takes
	// microseconds of processor time, and is limited only for the disk's sake.
	classSinglePayment
	// classHandshake is a TLS handshake. A failover brings thousands at once.
	classHandshake
	classCount
)

const (
	// maxTurnCount bounds the connections of one class that wait for the disk,
	// each of which occupies a thread.
	maxTurnCount = 128
	// The executor works in the order of arrival, so these bound what a single
	// payment can find in front of it.
	maxPendingDataSize    = 4 << 20
	maxPendingPaymentSize = 16 << 20
	// paymentCredit is the number of requests after a payment that count as payments
	// too. Its connection's next payment would otherwise wait behind them.
	paymentCredit = 16
)

// scheduler decides which connections may parse and prefetch now.
//
// Go polls the network only when a processor has nothing to run, or else every
// 10 ms, and it has no priorities. Replication is therefore on time only if fewer
// goroutines are runnable than there are processors (journal/client-isolation.md).
type scheduler [classCount]*turnQueue

func newScheduler() *scheduler {
	processorCount := runtime.GOMAXPROCS(0)
	share := max(1, processorCount/2)
	countIdleProcessors := func() int { return max(2, processorCount) - countOtherActiveGoroutines() }
	return &scheduler{
		classHandshake:        newTurnQueue(1, share, unlimitedSize, countIdleProcessors),
		classLocal:            newTurnQueue(1, share, unlimitedSize, countIdleProcessors),
		classData:             newTurnQueue(1, share, maxPendingDataSize, countIdleProcessors),
		classPipelinedPayment: newTurnQueue(share, share, maxPendingPaymentSize, countIdleProcessors),
		classSinglePayment:    newTurnQueue(maxTurnCount, maxTurnCount, unlimitedSize, countIdleProcessors),
	}
}

// countOtherActiveGoroutines counts the running and runnable goroutines but the caller.
func countOtherActiveGoroutines() int {
	samples := []runtimemetrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	runtimemetrics.Read(samples)
	return int(samples[0].Value.Uint64()+samples[1].Value.Uint64()) - 1
}

// turn is one connection's standing with the scheduler.
type turn struct {
	scheduler *scheduler
	granted   wakeup.Signal
	// queue granted the turn that the connection holds, and is otherwise nil.
	queue *turnQueue
	// credit is what is left of paymentCredit.
	credit      int
	isPipelined bool
}

func newTurn(scheduler *scheduler) turn { return turn{scheduler: scheduler, granted: wakeup.New()} }

func (t *turn) observeRequest(arguments [][]byte, isPipelined bool) {
	name := arguments[0]
	if isKeyword(name, "fcall") && len(arguments) > 1 {
		name = arguments[1]
	}
	t.credit, t.isPipelined = max(0, t.credit-1), isPipelined
	if isKeyword(name, "transfer") {
		t.credit = 1 + paymentCredit
	}
}

// classify returns the class in which the last observed request runs.
func (t *turn) classify(requested class) class {
	switch {
	case t.credit == 0:
		return requested
	case t.isPipelined || t.isHeld(classPipelinedPayment):
		return classPipelinedPayment
	default:
		return classSinglePayment
	}
}

func (t *turn) isHeld(class class) bool { return t.queue == t.scheduler[class] }

// acquire blocks until the connection has a turn of class. It must hold no other.
func (t *turn) acquire(class class) {
	t.queue = t.scheduler[class]
	t.queue.acquire(t.granted)
}

func (t *turn) release() {
	if t.queue != nil {
		t.queue.release()
		t.queue = nil
	}
}
