//go:build faults

package operations

import (
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/control/nodeapi"
)

// TestReturningVoterFollowsAddedVoterWithoutStore is the same case with running voters that it knows.
func TestReturningVoterFindsAddedVoterWithoutKnownOnes(t *testing.T) {
	t.Parallel()
	const addedID, returningID, timeout = "s0-reader3", "s0-voter3", 10 * time.Second
	h := startAfterMissedAddition(t, addedID, returningID)
	h.check(h.Kill("s0-voter1", "s0-voter2"))
	h.check(h.StartProcesses(returningID))
	deadline, parent := time.Now().Add(timeout), ""
	h.waitForNode(returningID, "answers", func(status nodeapi.NodeStatus) bool {
		parent = status.Parent
		return parent == addedID || time.Now().After(deadline)
	})
	knownissuetest.ExpectFailure(t, parent != addedID, "the voter has parent=%q after timeout=%v, expected %s", parent, timeout, addedID)
}
