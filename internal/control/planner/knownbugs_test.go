package planner

import (
	"errors"
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/control/adminapi"
)

// The tests in this file show bugs of docs/known-issues.md, and are expected to fail.

// A new operation, or another leading controller, has no FenceEvidence.
func TestRepeatedRecoveryOfFencedVotersNeedsNoConsent(t *testing.T) {
	before := loseStore(newShard(0))
	if _, err := PlanRecovery(adminapi.Request{}, before, nil); err != nil {
		t.Fatal(err)
	}
	_, err := PlanRecovery(adminapi.Request{}, fenceNodes(before), nil)
	knownissuetest.ExpectFailure(t, errors.Is(err, ErrConsentRequired), "the recovery after the fence has error=%v, expected nil", err)
}
