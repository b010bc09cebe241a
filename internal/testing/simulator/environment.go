package simulator

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"
)

// environment is the clock, the event queue and the random numbers, which all shards of a run share.
// Only one goroutine runs at a time.
type environment struct {
	random     *rand.Rand
	trace      io.Writer
	statistics Statistics

	now    time.Duration
	events eventQueue
	// advanceClock, unless nil, makes package time follow now.
	advanceClock func(time.Duration)
	// runningWorker and runningScript are the coroutine that has control, or nil.
	runningWorker *worker
	runningScript *script
}

func newEnvironment(random *rand.Rand, trace io.Writer) *environment {
	return &environment{random: random, trace: trace, statistics: Statistics{}}
}

// earlyEnd ends a run that has left the fault model, and names the statistic that counts it.
type earlyEnd string

// catchViolation calls run, and returns the first violation.
func (e *environment) catchViolation(run func()) (err error) {
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case unmarkedRollback:
			e.statistics["unmarked_rollback"]++
		case earlyEnd:
			e.statistics[string(recovered)]++
		case *ViolationError:
			err = recovered
		default:
			err = &ViolationError{"panic", e.now, fmt.Sprintf("%v\n%s", recovered, debug.Stack())}
		}
		if err != nil {
			e.tracef("checker", "%v", err)
		}
		e.statistics["simulated_ms"] = int(e.now.Milliseconds())
		e.statistics["steps"] = int(e.events.pushCount)
	}()
	run()
	return nil
}

// failf ends the run with a violation of check.
func (e *environment) failf(check, format string, arguments ...any) {
	panic(&ViolationError{check, e.now, fmt.Sprintf(format, arguments...)})
}

func (e *environment) schedule(delay time.Duration, action func()) {
	e.events.push(event{time: e.now + delay, action: action})
}

func (e *environment) runFor(duration time.Duration) {
	if e.runningScript != nil {
		e.runningScript.sleep(duration)
		return
	}
	deadline := e.now + duration
	for e.events.getNextTime() <= deadline {
		next := e.events.pop()
		e.setTime(next.time)
		if next.process != nil {
			next.process.step(next.action)
		} else {
			next.action()
		}
	}
	e.setTime(deadline)
}

func (e *environment) setTime(now time.Duration) {
	if e.advanceClock != nil {
		e.advanceClock(now - e.now)
	}
	e.now = now
}

// runUntil reports whether isDone becomes true within timeout.
func (e *environment) runUntil(timeout time.Duration, isDone func() bool) bool {
	const pollInterval = 20 * time.Millisecond
	for deadline := e.now + timeout; !isDone(); e.runFor(pollInterval) {
		if e.now >= deadline {
			return false
		}
	}
	return true
}

func (e *environment) tracef(subject, format string, arguments ...any) {
	if e.trace != nil {
		_, _ = fmt.Fprintf(e.trace, "%10.6f %-8s %s\n", e.now.Seconds(), subject, fmt.Sprintf(format, arguments...))
	}
}

func (e *environment) drawChance(probability float64) bool {
	return probability > 0 && e.random.Float64() < probability
}

// drawDuration returns a uniform duration from low to high.
func (e *environment) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(e.random.Int64N(int64(high-low)+1))
}

// drawSkewedDuration returns a duration up to high in which each of the seven
// highest binary orders of magnitude is equally likely.
func (e *environment) drawSkewedDuration(high time.Duration) time.Duration {
	high = cmp.Or(high>>e.random.IntN(7), high)
	return e.drawDuration(high/2, high)
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func drawMilliseconds(random *rand.Rand, counts ...int) time.Duration {
	return time.Duration(drawElement(random, counts...)) * time.Millisecond
}
