package topology

import (
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/split"
)

// SplitPhase is how far the controllers have taken a split.
type SplitPhase string

// A split passes through the first four phases in order. Only the first two can lead to SplitCanceled.
const (
	SplitCopying SplitPhase = "copying"
	// SplitForking is stored before the source is asked to fork, so only its log can tell whether it has.
	SplitForking  SplitPhase = "forking"
	SplitForked   SplitPhase = "forked"
	SplitDone     SplitPhase = "done"
	SplitCanceled SplitPhase = "canceled"
)

// SplitState is the state of the split that creates a shard. It must not be changed.
type SplitState struct {
	split.Split
	Phase SplitPhase `json:"phase"`
	// OperationID names the operation without which the split is canceled.
	OperationID string `json:"operation_id,omitempty"`
	// CancelReason, unless empty, ends the split if it has not forked.
	CancelReason string `json:"cancel_reason,omitempty"`
	// Fork is set from SplitForked on.
	Fork *split.Fork `json:"fork,omitempty"`
	// AcceptedEnds is zero unless the sides have different transactions from before the fork, and an operator has accepted that.
	AcceptedEnds ForkEnds `json:"accepted_ends,omitzero"`
}

// ForkEnds holds split.Fork.Last as each side of a split records it.
type ForkEnds struct {
	Source gtid.GTID `json:"source"`
	Child  gtid.GTID `json:"child"`
}

// AwaitsFork reports whether s, which may be nil, has neither forked nor been canceled.
func (s *SplitState) AwaitsFork() bool {
	return s != nil && (s.Phase == SplitCopying || s.Phase == SplitForking)
}

// IsUnfinished reports whether s, which may be nil, is neither done nor canceled.
func (s *SplitState) IsUnfinished() bool { return s.AwaitsFork() || s != nil && s.Phase == SplitForked }

// IsCanceled reports whether s, which may be nil, can never fork.
func (s *SplitState) IsCanceled() bool { return s != nil && s.Phase == SplitCanceled }

// HasSlots is false for the child of a split that has not forked. Only the split itself acts on such a shard.
func (l Layout) HasSlots() bool { return l.Split == nil || l.Split.Fork != nil }

// HasSplitSteps reports whether the split that creates the shard is unfinished, or its source still keeps the moved keys and its log for it.
func (l Layout) HasSplitSteps() bool { return l.Split.IsUnfinished() || l.Source != nil }

// IsDetachedChild reports whether child has published a primary, and no longer needs its source's copy of its slots (H9). r may be nil.
func (r *Routes) IsDetachedChild(child int) bool {
	return r != nil && child < len(r.Shards) && r.Shards[child].Epoch != 0 && r.Shards[child].Source == nil
}

// RoutedSplit is a split whose child still has its source in a node's routes.
type RoutedSplit struct {
	split.Split
	// HasForked is true if the routes give the child slots. Otherwise the split may have forked all the same.
	HasForked bool `json:"has_forked,omitempty"`
	// NodeIDs lists the members of the child by region.
	NodeIDs map[string][]string `json:"node_ids"`
}

// ListSplits returns those from and to shardID. r may be nil.
func (r *Routes) ListSplits(shardID int) (splits []RoutedSplit) {
	for child := shardID; r != nil && child < len(r.Shards); child++ {
		route := r.Shards[child]
		if route.Source == nil || route.Source.Split == nil || child != shardID && route.Source.Shard != shardID {
			continue
		}
		routed := RoutedSplit{Split: *route.Source.Split, HasForked: len(r.Slots.ListRanges(child)) > 0, NodeIDs: make(map[string][]string)}
		for _, node := range route.Nodes {
			routed.NodeIDs[node.Region] = append(routed.NodeIDs[node.Region], node.ID)
		}
		splits = append(splits, routed)
	}
	return splits
}
