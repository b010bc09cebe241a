package load

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestZipfMatchesExactDistribution(t *testing.T) {
	const rankCount, drawCount = 1000, 1_000_000
	distribution, source := NewZipf(rankCount, ZipfExponent), rand.NewPCG(1, 2)
	counts := make([]float64, rankCount+1)
	for range drawCount {
		counts[distribution.DrawRank(source)]++
	}
	totalWeight := 0.0
	for rank := 1; rank <= rankCount; rank++ {
		totalWeight += math.Pow(float64(rank), -ZipfExponent)
	}
	for rank := 1; rank <= rankCount; rank++ {
		expected := drawCount * math.Pow(float64(rank), -ZipfExponent) / totalWeight
		if math.Abs(counts[rank]-expected) > 5*math.Sqrt(expected) {
			t.Errorf("rank=%d was drawn %.0f times, expected %.0f", rank, counts[rank], expected)
		}
	}
}

func TestWorkloadMatchesReplay(t *testing.T) {
	const paymentCount, accountCount = 200_000, 100
	workload := NewWorkload(7, accountCount)
	expectedBalances := slices.Repeat([]int64{OpeningBalance}, accountCount)
	originals := map[[16]byte]Payment{}
	for index := range uint64(paymentCount) {
		payment := workload.Payment(index)
		if original, isDuplicate := originals[payment.ID]; isDuplicate {
			if payment != original {
				t.Fatalf("payment index=%d reuses an id with other parameters", index)
			}
			continue
		}
		if payment.From == payment.To || payment.Amount < 1 {
			t.Fatalf("payment index=%d has from=%d to=%d amount=%d", index, payment.From, payment.To, payment.Amount)
		}
		originals[payment.ID] = payment
		expectedBalances[payment.From] -= payment.Amount
		expectedBalances[payment.To] += payment.Amount
	}
	if duplicateCount := paymentCount - len(originals); duplicateCount < 850 || duplicateCount > 1150 {
		t.Errorf("duplicate_count=%d, expected about 1000", duplicateCount)
	}
	if actual := workload.CountOriginals(paymentCount); actual != len(originals) {
		t.Errorf("CountOriginals = %d, expected %d", actual, len(originals))
	}
	if !slices.Equal(workload.ComputeBalances(paymentCount), expectedBalances) {
		t.Error("ComputeBalances differs from a replay of the payments")
	}
	if _, found := originals[NewWorkload(8, accountCount).Payment(0).ID]; found {
		t.Error("two seeds share a payment id")
	}
}

func TestGapDetector(t *testing.T) {
	type acknowledgement struct {
		timeMs int
		epoch  uint64
	}
	type gap struct {
		durationMs float64
		newEpoch   uint64
	}
	testCases := []struct {
		name             string
		acknowledgements []acknowledgement
		expected         []gap
	}{
		{"steady", []acknowledgement{{0, 1}, {10, 1}, {59, 1}}, nil},
		{"two stalls", []acknowledgement{{0, 1}, {80, 1}, {140, 1}, {141, 1}}, []gap{{80, 0}, {60, 0}}},
		{"short switchover", []acknowledgement{{0, 1}, {1, 1}, {9, 2}, {10, 2}}, []gap{{8, 2}}},
		{"duplicates precede the new epoch", []acknowledgement{{0, 1}, {300, 1}, {301, 1}, {302, 3}}, []gap{{300, 3}}},
		{"two epochs in a row", []acknowledgement{{0, 1}, {30, 2}, {40, 3}}, []gap{{30, 2}, {10, 3}}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			detector, start := newGapDetector(0, 0), time.Now()
			for _, event := range testCase.acknowledgements {
				detector.observeAcknowledgement(start.Add(time.Duration(event.timeMs)*time.Millisecond), event.epoch)
			}
			detector.flush()
			var actual []gap
			for _, detected := range detector.gaps {
				actual = append(actual, gap{detected.DurationMs, detected.NewEpoch})
			}
			if !slices.Equal(actual, testCase.expected) {
				t.Errorf("gaps = %v, expected %v", actual, testCase.expected)
			}
		})
	}
}

// A single worker stalls for 1 s of a 10 s run. Latency from the actual send
// would show one late operation; latency from the schedule shows all of them.
func TestOpenLoopCountsQueueingAndFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, stalledIndex, failedIndex = 100, 300, 700
		generator := Generator{WorkerCount: 1, MaxBatchSize: 1, sleepUntil: sleepOnRuntimeTimer}
		generator.Send = func(_ context.Context, batch Batch) (outcome Outcome) {
			switch batch.First {
			case stalledIndex:
				time.Sleep(time.Second)
			case failedIndex:
				outcome.AddFailure(errors.New("refused"))
			}
			return outcome
		}
		recorder := NewRecorder(time.Second, 10*time.Second)
		generator.Run(t.Context(), rate, recorder)
		result := recorder.Summarize(rate)
		if result.Latency.Count != 999 || result.FailedCount != 1 || result.LateCount != 96 || result.LateFraction != 0.096 {
			t.Errorf("result: %v, count=%d, late_count=%d; expected 999 acknowledged, 1 failed, 96 late",
				result, result.Latency.Count, result.LateCount)
		}
		if len(result.Gaps) != 1 || result.Gaps[0].DurationMs != 1010 {
			t.Errorf("gaps = %+v, expected one of 1010 ms", result.Gaps)
		}
	})
}

func TestOverloadedOpenLoopCountsUnsentOperations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sentCount atomic.Int64
		generator := Generator{WorkerCount: 2, MaxBatchSize: 1, sleepUntil: sleepOnRuntimeTimer}
		generator.Send = func(context.Context, Batch) Outcome {
			sentCount.Add(1)
			time.Sleep(100 * time.Millisecond)
			return Outcome{}
		}
		recorder := NewRecorder(0, 10*time.Second)
		generator.Run(t.Context(), 100, recorder)
		result := recorder.Summarize(100)
		if result.UnsentCount != 1000-sentCount.Load() || result.LateCount != 1000 || result.MeetsTarget() {
			t.Errorf("result: %v after sent_count=%d; expected the rest unsent and all late", result, sentCount.Load())
		}
	})
}

func TestSearchRate(t *testing.T) {
	for _, limit := range []float64{500, 7400, 99_000} {
		actual := SearchRate(100_000, func(rate float64) bool { return rate <= limit })
		if actual > limit || actual*searchPrecision < limit {
			t.Errorf("SearchRate with limit=%.0f returned %.0f", limit, actual)
		}
	}
	if actual := SearchRate(100_000, func(float64) bool { return false }); actual != 0 {
		t.Errorf("SearchRate without a passing rate returned %.0f, expected 0", actual)
	}
}

func sleepOnRuntimeTimer(deadline time.Time) {
	time.Sleep(time.Until(deadline))
}
