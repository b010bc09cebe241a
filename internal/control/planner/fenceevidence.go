package planner

import (
	"maps"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
)

// FenceEvidence holds each node's last status from before one recovery fenced it. Without that, the
// recovery's later attempts would take its own fence for a restart from an old disk. The zero value is empty.
type FenceEvidence struct {
	statuses map[string]nodeapi.NodeStatus
}

// Record saves the status of each reachable node that has not adopted storeID. It must precede each request to adopt it.
func (e *FenceEvidence) Record(shardView Shard, storeID string) {
	if e.statuses == nil {
		e.statuses = make(map[string]nodeapi.NodeStatus)
	}
	for id, health := range shardView.Health {
		if health.Reachable && health.Status.Durable.StoreID != storeID {
			e.statuses[id] = health.Status
		}
	}
}

// Restore returns shardView with KeepEvidence applied to each node that is fenced for storeID,
// unless its process has restarted since Record, or its log may have lost frames.
func (e *FenceEvidence) Restore(shardView Shard, storeID string) Shard {
	shardView.Health = maps.Clone(shardView.Health)
	for id, before := range e.statuses {
		health := shardView.Health[id]
		status := health.Status
		isFenced := health.Reachable && status.State == shard.StateStarting && status.Durable.StoreID == storeID
		// The fence clears both former ends, so either one shows later damage (D7, D13).
		isLogIntact := status.Durable.EndBeforeDamage.Sequence == 0 && status.Durable.TornEnd.Sequence == 0 && status.History.Contains(before.History.Last())
		if isFenced && isLogIntact && status.StartedAt.Equal(before.StartedAt) {
			health.Status.Status = KeepEvidence(status.Status, before.Status)
			shardView.Health[id] = health
		}
	}
	return shardView
}
