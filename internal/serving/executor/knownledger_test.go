package executor

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/serving/command"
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

func TestRefundPassesLargeWriteOfOtherSlot(t *testing.T) {
	var status string
	runWithChannels(t, func(f *channelFixture) {
		f.execute("TRANSFER {b}p {b}a {c}unknown 30")
		f.newClient().submit("SET {f}large " + strings.Repeat("x", minStagedSize))
		f.commitParts(1)
		rejection := channel.Rejection{Number: 1, Reason: 3}
		receipt := channel.Receipt{Applied: f.entries[0].Position, Rejected: channel.Rejections{rejection}, RejectionHash: rejection.ExtendHash(0)}
		receipt.Header = channel.Header{ID: channel.ID{Destination: 1}, SourceEpoch: 2}
		f.executor.SubmitCall(NewOwnStream(), command.NewSettlementCall(receipt, false), func(error) {})
		synctest.Wait()
		status = f.execute("HGET {b}p status")[0]
		if f.finishStaging(); f.execute("HGET {b}p status")[0] != "noaccount" {
			f.t.Error("the payment is not refunded after the large write")
		}
	})
	knownissuetest.ExpectFailure(t, status == "pending", "status=%q beside the large write, expected noaccount", status)
}
