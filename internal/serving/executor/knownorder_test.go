package executor

import (
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/serving/executor/executortest"
)

// This test shows a known issue, and is expected to fail.
func TestNoWriteOvertakesFailedRead(t *testing.T) {
	var replies []string
	runOnPrimary(t, func(f *fixture) { replies = f.execute("GET "+executortest.UnreadableKey, "INCR {a}n") })
	knownissuetest.ExpectFailure(t, len(replies) == 2 && replies[0][0] == '-' && replies[1] == "1", "replies=%q, expected a refusal of both", replies)
}
