package executor

import (
	"fmt"
	"strings"
	"testing"
)

// The sizes of the second write lie on both sides of the thresholds for staging and for a large group.
func TestSecondLargeWriteKeepsLocksOfFirst(t *testing.T) {
	for _, size := range []int{minStagedSize - 100, minStagedSize, minLargeCost<<10 - 4<<10, minLargeCost << 10} {
		t.Run(fmt.Sprint("size=", size), func(t *testing.T) {
			runOnPrimary(t, func(f *fixture) {
				f.execute("MSET {a}from 10 {a}to 0", "TRANSFER {a}p {a}from {a}to 1")
				first := f.newClient().submit("MULTI", "INCRBY {a}to 100", "SET {a}first "+strings.Repeat("x", minStagedSize), "EXEC")
				f.commitParts(stagedPartCount)
				f.Commit() // Storage has not applied the transaction, and the overlay never holds it.
				first.expectReplies("[101 OK]")

				second := f.newClient().submit("SET {a}second " + strings.Repeat("x", size))
				deposit := f.newClient().submit("INCR {a}to")
				f.finishStaging()
				f.commitParts(stagedPartCount)
				second.expectReplies("OK")
				deposit.expectReplies("102")
			})
		})
	}
}

func TestSmallRequestWaitsForOneLargeWriteOnly(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		largeWrite := "MSET" + strings.Repeat(" {a} 1", maxInlineArgumentCount)
		first := f.newClient().submit(largeWrite)
		second := f.newClient().submit(largeWrite)
		small := f.newClient().submit("INCR {a}")
		f.Commit()
		f.Apply()
		first.expectReplies("OK")
		f.Commit()
		small.expectReplies("2")
		second.expectNoReply()
	})
}
