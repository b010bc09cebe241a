package shard

import "slices"

// FenceEvidence is a node's status from before a recovery fenced it. Without it, the next attempt would take that
// fence for a restart from an old disk. It passes only in memory, and only to the replica that the fence starts (S3).
type FenceEvidence struct {
	// StoreID identifies the recovery. It is empty if several have fenced the node since Before.
	StoreID string `json:"store_id,omitempty"`
	// StoreIDs identifies all those recoveries. Releases up to 0.5.0 omit it.
	StoreIDs []string `json:"store_ids,omitempty"`
	Before   Status   `json:"before"`
}

// NewFenceEvidence returns the evidence for the replica that follows the one with status, which adopts storeID.
func NewFenceEvidence(status Status, storeID string) *FenceEvidence {
	if status.FenceEvidence != nil {
		return &FenceEvidence{StoreIDs: append(slices.Clip(status.FenceEvidence.StoreIDs), storeID), Before: status.FenceEvidence.Before}
	}
	return &FenceEvidence{StoreID: storeID, StoreIDs: []string{storeID}, Before: status}
}

// AppliesTo reports whether the replica with status has taken part in nothing since the fence, and has lost no frame. e may be nil.
func (e *FenceEvidence) AppliesTo(status Status) bool {
	// The fence clears both former ends, so either one shows later damage (D7, D13).
	isUndamaged := status.Durable.EndBeforeDamage.Sequence == 0 && status.Durable.TornEnd.Sequence == 0
	return e != nil && status.State == StateStarting && isUndamaged && status.History.Contains(e.Before.History.Last())
}
