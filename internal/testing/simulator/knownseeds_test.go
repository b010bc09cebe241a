//go:build knownissues

// The tag keeps this test out of TestMutants, because even a harmless mutant changes the schedule.

package simulator

import (
	"errors"
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
)

// A change of the simulator's schedule can hide the violation without a fix. Another seed must then replace this one.
func TestRecoveryOfOldStoreReportsLossOfLaterGeneration(t *testing.T) {
	_, err := RunOperations(2200009291, getTrace())
	violation, isViolation := errors.AsType[*ViolationError](err)
	knownissuetest.ExpectFailure(t, isViolation && violation.Check == "E7", "error=%v", err)
}
