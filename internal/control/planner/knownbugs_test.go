package planner

import (
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/control/metadata"
)

// The tests in this file show the README's known issues, and are expected to fail.

// Each command on the old copy raises its layout's revision. With TLS the later member cannot read that store, and so does not refuse it.
func TestRecoveryFromChangedOldCopyKeepsLaterMember(t *testing.T) {
	const laterID = "east-reader0"
	isKeptAfter := func(commandCount int64) bool {
		oldCopy := newShard(0)
		health := oldCopy.Health[laterID]
		health.Status.LayoutStoreID, health.Status.LayoutRevision = oldCopy.Record.StoreID, oldCopy.Layout.Revision+1
		unlisted := Shard{Health: map[string]Health{laterID: health}}
		unlisted.Layout.Nodes = map[string]metadata.NodeSpec{laterID: oldCopy.Layout.Nodes[laterID]}
		delete(oldCopy.Layout.Nodes, laterID)
		delete(oldCopy.Health, laterID)
		oldCopy.Layout.Revision += commandCount
		return oldCopy.ExtendOldCopy(unlisted).Layout.Nodes[laterID].ID != ""
	}
	if !isKeptAfter(0) {
		t.Fatal("a recovery from the unchanged copy drops the later member")
	}
	isKept := isKeptAfter(2)
	knownissuetest.ExpectFailure(t, !isKept, "node=%s has is_kept=%t", laterID, isKept)
}
