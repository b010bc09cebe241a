package executor

import (
	"testing"
	"testing/synctest"

	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/executor/executortest"
)

// A callback that panics may hold a lock, so a second call would block the panic for ever.
func TestPanicCallsNoFurtherCallback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := new(executortest.Node)
		executor := New(Options{Engine: &node.Engine, Replicator: node})
		node.Observer = executor
		panics, callCount := make(chan any, 1), 0
		go func() {
			defer func() { panics <- recover() }()
			_ = executor.Run(t.Context())
		}()
		node.Promote(1)
		node.Apply()
		for range 2 {
			executor.SubmitCall(NewOwnStream(), command.NewBarrierCall(), func(error) {
				callCount++
				panic("a bug in a callback")
			})
		}
		synctest.Wait()
		node.Confirm()
		if recovered := <-panics; recovered == nil || callCount != 1 {
			t.Fatalf("recovered=%v call_count=%d, expected that the first panic leaves Run", recovered, callCount)
		}
	})
}
