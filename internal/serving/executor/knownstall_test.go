package executor

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/serving/executor/executortest"
)

// This test shows a known issue, and is expected to fail. A slow disk takes two fsyncs for each of the frames.
func TestWriteAfterStallSharesFrameOfLedgerClock(t *testing.T) {
	frameCount := 0
	runWithAccount(t, shard.MaxFormatVersion, func(f *holdFixture) {
		f.SetBehavior(executortest.Behavior{})
		f.newClient().submit("SET {a}first 1")
		f.advanceClock(f.executor.limits.commitTimeout + 100*time.Millisecond)
		f.newClient().submit("SET {a}second 1")
		previousCount := f.GetFrameCount()
		f.Commit()
		synctest.Wait()
		f.advanceClock(0)
		frameCount = f.GetFrameCount() - previousCount
		f.finishStaging()
	})
	knownissuetest.ExpectFailure(t, frameCount == 2, "frame_count=%d after the stall, expected 1", frameCount)
}
