package simulator

import (
	"iter"
	"slices"
	"time"
)

// script is a coroutine, so that the sequential faults and checks of several shards interleave.
type script struct {
	yield func(time.Duration) bool
	stop  func()
}

// startScript calls run beside the caller. Within it, runFor only sleeps.
func (c *cluster) startScript(run func()) {
	started := new(script)
	var next func() (time.Duration, bool)
	next, started.stop = iter.Pull(func(yield func(time.Duration) bool) {
		defer func() {
			if recovered := recover(); recovered != nil && recovered != any(errKilled) {
				panic(recovered)
			}
		}()
		started.yield = yield
		run()
	})
	var resume func()
	resume = func() {
		c.runningScript = started
		duration, isSleeping := next()
		if c.runningScript = nil; isSleeping {
			c.schedule(duration, resume)
		} else {
			c.scripts = slices.DeleteFunc(c.scripts, func(other *script) bool { return other == started })
		}
	}
	c.scripts = append(c.scripts, started)
	c.schedule(0, resume)
}

func (s *script) sleep(duration time.Duration) {
	if !s.yield(duration) {
		panic(errKilled)
	}
}
