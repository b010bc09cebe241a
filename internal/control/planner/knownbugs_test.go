package planner

import (
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// A joint recovery has fenced the child's nodes, and has failed before it stored anything. The source has a primary again.
func TestSplitEndsAfterFailedRecoveryHasFencedItsChild(t *testing.T) {
	view := newReadySplit(t).withPhase(topology.SplitForking)
	for id := range view.Child.Health {
		view.Child = changeHealth(view.Child, id, func(health *Health) {
			health.Status.State, health.Status.Durable.StoreID = shard.StateStarting, "recovery"
		})
	}
	action := view.Advance()
	knownissuetest.ExpectFailure(t, !action.IsAbort && !action.IsFork && action.Layout == nil, "the split waits: %s", action.Pending)
}
