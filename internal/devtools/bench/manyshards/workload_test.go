package manyshards

import (
	"math"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/model/hashslot"
)

const testShardCount = 8

func newTestPlan() Plan {
	return Plan{
		Seed: 1, GeneratorCount: 2, AccountCount: 10_000, Rate: 100, Duration: 10 * time.Second,
		CrossShardPercent: 80, FeePercent: 20, RefusedPercent: 1, DuplicatePercent: 0.5,
	}
}

func newTestWorkload(t *testing.T, plan Plan) *workload {
	t.Helper()
	if err := plan.applyDefaults([]int{0, 1, 2, 3, 4, 5, 6, 7}); err != nil {
		t.Fatal(err)
	}
	w, err := newWorkload(&plan, func(key string) int { return hashslot.Compute([]byte(key)) % testShardCount })
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestPaymentsHaveThePlannedShares(t *testing.T) {
	const paymentCount = 200_000
	w := newTestWorkload(t, newTestPlan())
	counts := map[string]float64{}
	for index := range uint64(paymentCount) {
		p := w.getPayment(index)
		for name, matches := range map[string]bool{
			"cross": w.shardOf[p.from] != w.shardOf[p.to], "fee": p.fee > 0, "refused": p.isRefused, "duplicate": p.isDuplicate,
			"fee on another shard": p.fee > 0 && w.shardOf[p.feeTo] != w.shardOf[p.from],
			"from shard 3":         w.shardOf[p.from] == 3, "to itself": p.from == p.to || p.fee > 0 && p.from == p.feeTo,
		} {
			if matches {
				counts[name]++
			}
		}
		original := w.getPayment(p.originalIndex)
		if original.isDuplicate || p.isDuplicate == (p.originalIndex == index) || p.originalIndex%2 != index%2 ||
			!slices.Equal(w.appendLegs(nil, &p), w.appendLegs(nil, &original)) {
			t.Fatalf("payment=%+v at index=%d differs from its original=%+v, or has another generator", p, index, original)
		}
	}
	for name, expected := range map[string]float64{"cross": 80, "fee": 20, "refused": 1, "duplicate": 0.5, "fee on another shard": 16, "from shard 3": 12.5, "to itself": 0} {
		if actual := 100 * counts[name] / paymentCount; math.Abs(actual-expected) > expected/10 {
			t.Errorf("%s: percent=%.2f, expected %g", name, actual, expected)
		}
	}
}

func TestPayeesFollowZipfOverAllShardsUnlessUniform(t *testing.T) {
	const paymentCount = 100_000
	// Rank 1 has 9.8% of Zipf 0.99 over 10,000 ranks, and 12.6% over the 1,250 of one shard.
	for isUniform, expected := range map[bool]float64{false: 9.8, true: 12.6 / testShardCount} {
		plan := newTestPlan()
		plan.CrossShardPercent, plan.HasUniformPayeeShards = 100, isUniform
		w, count := newTestWorkload(t, plan), 0.0
		for index := range uint64(paymentCount) {
			if w.getPayment(index).to == 0 {
				count++
			}
		}
		if actual := 100 * count / paymentCount; math.Abs(actual-expected) > expected/10 {
			t.Errorf("uniform=%t: the most popular payee has percent=%.2f, expected %.2f", isUniform, actual, expected)
		}
	}
}

func TestControlAndOneChannelInvolveOnlyTheirShards(t *testing.T) {
	control, oneChannel := newTestPlan(), newTestPlan()
	control.CrossShardPercent, control.PayerShards = 0, []int{5}
	oneChannel.CrossShardPercent, oneChannel.FeePercent, oneChannel.PayerShards, oneChannel.PayeeShards = 100, 100, []int{5}, []int{2}
	for _, test := range []struct {
		plan     Plan
		expected []int
	}{{control, []int{5}}, {oneChannel, []int{5, 2}}} {
		w := newTestWorkload(t, test.plan)
		for index := range uint64(1000) {
			p := w.getPayment(index)
			if shards := w.appendShards(nil, &p); !slices.Equal(shards, test.expected) {
				t.Fatalf("payment=%+v involves shards=%v, expected %v", p, shards, test.expected)
			}
		}
	}
}

func TestScheduleHasTheRateOfEachPeriod(t *testing.T) {
	plan := Plan{PayerShards: []int{0, 1}, Rate: 50, Warmup: time.Second, Duration: 4 * time.Second, OverloadRate: 500, OverloadAfter: time.Second, OverloadDuration: 2 * time.Second}
	periods, counts := plan.newSchedule(), make([]int, 5)
	for index := range periods.countPayments() {
		counts[(periods.getOffset(index)+plan.Warmup)/time.Second]++
	}
	if expected := []int{100, 100, 1000, 1000, 100}; !slices.Equal(counts, expected) {
		t.Errorf("counts=%v, expected %v", counts, expected)
	}
}

func TestInvalidPlansAreRefused(t *testing.T) {
	for name, change := range map[string]func(*Plan){
		"no seed":             func(p *Plan) { p.Seed = 0 },
		"no other shard":      func(p *Plan) { p.PayeeShards = []int{1} },
		"unknown shard":       func(p *Plan) { p.WatchedShards = []int{2} },
		"share above 100":     func(p *Plan) { p.FeePercent = 101 },
		"rate is NaN":         func(p *Plan) { p.Rate = math.NaN() },
		"part of a second":    func(p *Plan) { p.Duration = 1500 * time.Millisecond },
		"overload to the end": func(p *Plan) { p.OverloadRate, p.OverloadAfter, p.OverloadDuration = 1, time.Second, 9*time.Second },
	} {
		plan := newTestPlan()
		if change(&plan); plan.applyDefaults([]int{0, 1}) == nil {
			t.Errorf("%s: no error", name)
		}
	}
}
