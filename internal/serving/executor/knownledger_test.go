package executor

import (
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/shard"
)

// The tests in this file show known issues, and are expected to fail.

// The primary has restarted 30 s before the only other voter that runs.
func TestHoldEndsOnTimeBeforeFormatVersion6(t *testing.T) {
	var status string
	runWithAccount(t, shard.FormatVersion5, func(f *holdFixture) {
		f.restartVoters(30 * time.Second)
		f.exchangeClocks(0, 0)
		f.exchangeClocks(-30 * time.Second)
		f.expectPrefix("HOLD {a}h {a}x 1 TIMEOUT 1000", "[ok")
		time.Sleep(10 * time.Second)
		status = f.execute("HGET {a}h status")[0]
	})
	knownissuetest.ExpectFailure(t, status == "held", "status=%q 10 s after a hold of 1 s, expected expired", status)
}

// Only the hold names the payer.
func TestCapturePassesLargeWriteOfItsSlot(t *testing.T) {
	var replies []string
	runWithAccount(t, shard.MaxFormatVersion, func(f *holdFixture) {
		f.expectPrefix("ACCOUNT.OPEN {a}shop CURRENCY EUR", "[ok")
		f.expectPrefix("HOLD {a}h {a}x 1 TIMEOUT 100000", "[ok")
		f.newClient().submit("SET {a}large " + strings.Repeat("x", minStagedSize))
		f.commitParts(1)
		replies = f.execute("CAPTURE {a}c {a}h {a}shop 1")
		if f.finishStaging(); f.execute("GET {a}shop")[0] != "1" {
			f.t.Error("the hold is not captured after the large write")
		}
	})
	knownissuetest.ExpectFailure(t, len(replies) == 0, "the capture has no reply beside the large write")
}
