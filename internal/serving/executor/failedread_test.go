package executor

import (
	"testing"

	"example.com/cascade/internal/serving/executor/executortest"
)

func TestNoWriteOvertakesFailedRead(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		executortest.CheckReplies(t, f.execute("INCR {a}n", "GET "+executortest.UnreadableKey, "INCR {a}n", "GET {a}n"), "1", "-storage", "-follows_rejection", "1")
		executortest.CheckReplies(t, f.execute("INCR {a}n"), "2")
	})
}
