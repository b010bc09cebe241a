//go:build knownissues

// The tag keeps these tests out of TestMutants, because even a harmless mutant changes the schedule.

package simulator

import (
	"errors"
	"io"
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
)

// A change of the simulator's schedule can hide the violation of a seed without a fix. Another seed must then replace it.
func expectSeedViolation(t *testing.T, run func(uint64, io.Writer) (Statistics, error), seed uint64, check string) {
	t.Helper()
	_, err := run(seed, getTrace())
	violation, isViolation := errors.AsType[*ViolationError](err)
	knownissuetest.ExpectFailure(t, isViolation && violation.Check == check, "error=%v", err)
}

func TestSecondForcedFailoverKeepsPrefixOfErrantLog(t *testing.T) {
	expectSeedViolation(t, RunOperations, 780001870, "E7")
}
