package executor

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/writeset"
)

// On an exhausted disk, only that expiry could make room for the payment's credit.
func TestNewPrimaryExpiresOlderIDsBesideUnsettledPayment(t *testing.T) {
	var horizon writeset.KeyTime
	runWithChannels(t, func(f *channelFixture) {
		expire := func(horizon writeset.KeyTime) writeset.KeyTime {
			before := f.executor.Progress().Last
			f.executor.AdvanceHorizons(writeset.Horizons{Time: horizon}, math.MaxInt64)
			synctest.Wait()
			f.execute("SET {b}marker 1")
			payloads, err := f.ReadPayloads(before, f.executor.Progress().Last, math.MaxInt)
			var written writeset.Horizons
			for writes := writeset.NewIterator(slices.Concat(payloads...)); writes.Next() && err == nil; {
				if writes.Kind == writeset.AdvanceTimeHorizon {
					err = written.Advance(&writes.Write)
				}
			}
			if err != nil {
				t.Fatal(err)
			}
			return written.Time
		}
		f.execute("TRANSFER {b}00dc6acf-ac00-7000-8000-000000000001 {b}a {c}a 1")
		if horizon := expire(1000); horizon != 1000 || len(f.entries) != 1 {
			t.Fatalf("the primary of the debit has time_horizon=%d and entry_count=%d", horizon, len(f.entries))
		}
		f.Promote(3)
		f.Apply()
		synctest.Wait()
		horizon = expire(2000)
	})
	knownissuetest.ExpectFailure(t, horizon == 0, "the next primary has written time_horizon=%d, expected 2000", horizon)
}
