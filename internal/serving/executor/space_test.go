package executor

import (
	"testing"

	"example.com/cascade/internal/serving/executor/executortest"
)

func TestExhaustedDiskRefusesRemovals(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.execute("MSET {a}from 10 {a}to 0", "TRANSFER {a}p {a}from {a}to 1")
		f.executor.checkSpace = func() error { return ErrNoSpaceForRemovals }
		executortest.CheckReplies(t, f.execute("DEL {a}p", "MULTI", "DEL {a}p", "EXEC", "DEL {a}absent", "TRANSFER {a}p {a}from {a}to 1"),
			"-disk_full", "-disk_full", "-follows_rejection", "[duplicate 0:1:3]")
		executortest.CheckReplies(t, f.execute("DEL {a}absent"), "0")
	})
}
