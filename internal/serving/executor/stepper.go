package executor

import (
	"fmt"
	"time"
)

// Stepper makes the decisions of an Executor on its caller's goroutine. Run is a loop
// around one, and the simulator steps one from its event queue.
type Stepper struct{ pipeline *pipeline }

// NewStepper returns the executor's only Stepper. Call either it or Run, once.
func (e *Executor) NewStepper() Stepper { return Stepper{newPipeline(e)} }

// Step advances every stage once, and reports whether it could do more at once. After an error only Stop may follow.
func (s Stepper) Step() (hasMore bool, err error) {
	p := s.pipeline
	if hasMore = p.step(); p.failure != nil {
		return false, fmt.Errorf("replicate on shard=%d: %w", p.settings.Shard, p.failure)
	}
	return hasMore, nil
}

// Woken is signalled when an event calls for a step.
func (s Stepper) Woken() <-chan struct{} { return s.pipeline.monitor.wake }

// GetDeadline returns when a step is due without any event, or the zero time for never.
func (s Stepper) GetDeadline() time.Time {
	if timeout := s.pipeline.getTimeout(); timeout > 0 {
		return s.pipeline.now.Add(timeout)
	}
	return time.Time{}
}

// Stop completes every group, and makes Submit refuse from now on.
func (s Stepper) Stop() { s.pipeline.stop() }
