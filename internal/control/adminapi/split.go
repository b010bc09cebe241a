package adminapi

import (
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/topology"
)

// The events of a split, besides that of its operation.
const (
	EventSplitStarted  = "split_started"
	EventSplitForked   = "split_forked"
	EventSplitCanceled = "split_canceled"
)

// Split is the plan and the result of one shard's split.
type Split struct {
	// Child is the new shard. Until the step starts, another split may take that number.
	Child int             `json:"child"`
	Slots hashslot.Ranges `json:"slots"`
	// LoadPercent is the share of Slots in the shard's requests when the step was planned. It is nil for an idle shard.
	LoadPercent *int `json:"load_percent,omitempty"`
	// Fork is the last transaction that both shards have, once the slots have moved.
	Fork gtid.GTID `json:"fork,omitzero"`
}

// SplitStatus describes an unfinished split, or a canceled one that still has spare nodes.
type SplitStatus struct {
	Source int                 `json:"source"`
	Child  int                 `json:"child"`
	Slots  hashslot.Ranges     `json:"slots"`
	Phase  topology.SplitPhase `json:"phase"`
	// Operation is the ID with which to cancel it.
	Operation string `json:"operation,omitempty"`
	// Detail says what it waits for.
	Detail string `json:"detail"`
	// Nodes lists the child's nodes, of which CurrentCount have caught up.
	Nodes        []string `json:"nodes"`
	CurrentCount int      `json:"current_count"`
}

// FindShard returns the shard with the given ID. That is not its index in Shards if a split with a lower number is unfinished or was canceled.
func (s Status) FindShard(id int) (ShardStatus, bool) {
	for _, shard := range s.Shards {
		if shard.ID == id {
			return shard, true
		}
	}
	return ShardStatus{}, false
}
