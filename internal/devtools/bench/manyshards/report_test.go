package manyshards

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/bench"
	"example.com/cascade/internal/model/gtid"
)

var testStart = time.Unix(1000, 0)

// simulateRun merges, through JSON, the reports of generators whose payments have the results of getResult.
func simulateRun(t *testing.T, plan Plan, getResult func(shards []int, scheduled time.Duration) (time.Duration, error)) *Report {
	t.Helper()
	w := newTestWorkload(t, plan)
	periods := w.plan.newSchedule()
	reports := make([]*Report, plan.GeneratorCount)
	for generatorIndex := range reports {
		r := newRecorder(w, generatorIndex, testStart, false)
		for index := uint64(generatorIndex); index < periods.countPayments(); index += uint64(len(reports)) {
			p, scheduled := w.getPayment(index), periods.getOffset(index)
			latency, err := getResult(w.appendShards(nil, &p), scheduled)
			r.record(index, &p, timing{scheduled, scheduled, scheduled + latency}, client.Receipt{}, err)
		}
		r.finish()
		encoded, err := json.Marshal(r.report)
		if err == nil {
			err = json.Unmarshal(encoded, &reports[generatorIndex])
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	merged, err := Merge(reports)
	if err != nil {
		t.Fatal(err)
	}
	return merged
}

func assertText(t *testing.T, report *Report, expectedParts ...string) {
	t.Helper()
	var text strings.Builder
	if err := report.WriteText(&text); err != nil {
		t.Fatal(err)
	}
	for _, expected := range expectedParts {
		if !strings.Contains(text.String(), expected) {
			t.Errorf("the report lacks %q:\n%s", expected, &text)
		}
	}
}

func TestMergedReportSeparatesTheWatchedShard(t *testing.T) {
	plan := newTestPlan()
	plan.Warmup, plan.WatchedShards = time.Second, []int{3}
	report := simulateRun(t, plan, func(shards []int, scheduled time.Duration) (time.Duration, error) {
		if slices.Contains(shards, 3) && scheduled >= 2*time.Second && scheduled < 7*time.Second {
			return time.Second, fmt.Errorf("%w: %w", client.ErrUncertain, client.ErrPending)
		}
		return 100 * time.Microsecond, nil
	})
	watched, others := report.Watched.computeTotal(), report.Unwatched.computeTotal()
	if watched.OfferedCount+others.OfferedCount != 8000 || watched.OfferedCount != report.ByShard[3].OfferedCount {
		t.Errorf("watched=%+v and others=%+v, expected the 8000 payments after the warm-up", watched, others)
	}
	if others.LateCount != 0 || watched.FailedCount < 500 || watched.LateCount != watched.FailedCount || report.FailedCounts["pending"] != watched.FailedCount {
		t.Errorf("watched=%+v, others=%+v and failed=%v, expected only pending payments of the watched shard to be late", watched, others, report.FailedCounts)
	}
	assertText(t, report, "2 of 2 generators offered 800/s", "p50 0.10 ms", "[5010 ms on shard 3 at 2.0 s, ")
}

func TestOverloadHasUsefulRateAndRecoveryTime(t *testing.T) {
	plan := newTestPlan()
	plan.Duration, plan.OverloadRate, plan.OverloadAfter, plan.OverloadDuration = 12*time.Second, 400, 2*time.Second, 3*time.Second
	for slowUntil, expected := range map[time.Duration]string{
		5 * time.Second: "normal again 0 s after", 6500 * time.Millisecond: "normal again 2 s after", 10 * time.Second: "not normal again",
	} {
		report := simulateRun(t, plan, func(shards []int, scheduled time.Duration) (time.Duration, error) {
			switch {
			case scheduled >= 2*time.Second && scheduled < 5*time.Second && shards[0] >= 2:
				return 0, client.ErrOverloaded
			case scheduled >= 5*time.Second && scheduled < slowUntil:
				return time.Millisecond, nil
			default:
				return 100 * time.Microsecond, nil
			}
		})
		assertText(t, report, "offered 3200/s, useful 800/s", "failed as overload: 7200", expected)
	}
}

func TestDisruptionsExplainOneChangeOfPrimaryEach(t *testing.T) {
	w := newTestWorkload(t, newTestPlan())
	r, p := newRecorder(w, 0, testStart, false), w.getPayment(0)
	for _, seen := range []struct{ shard, epoch, second int }{
		{0, 1, -2}, {0, 2, -1}, {1, 1, 0}, // No change within the run.
		{0, 3, 1}, {1, 2, 1}, // The switchover of shard 0.
		{0, 4, 5}, {1, 3, 5}, {1, 4, 6}, {1, 2, 7}, // The fault, and an old token of a duplicate.
		{0, 5, 9},
	} {
		at, token := time.Duration(seen.second)*time.Second, client.Token{Shard: seen.shard, GTID: gtid.GTID{Epoch: gtid.Epoch(seen.epoch)}}
		r.record(0, &p, timing{at, at, at}, client.Receipt{CreditToken: token}, nil)
	}
	r.report.Disruptions = []bench.Disruption{
		{Event: bench.Event{Kind: bench.EventSwitchover, Time: testStart}, End: testStart.Add(2 * time.Second)},
		{Event: bench.Event{Kind: bench.EventZoneLoss, Time: testStart.Add(4 * time.Second)}, End: testStart.Add(8 * time.Second)},
	}
	assertText(t, r.report, "changes of primary: 6, of which 3 unplanned [shard 1 at 1.0 s, shard 1 at 6.0 s, shard 0 at 9.0 s]")
}

func TestReportWarnsOfSlowAndInterruptedGenerators(t *testing.T) {
	report := newReport(newTestPlan(), testStart)
	report.Generators = []GeneratorSummary{{Index: 0, IsInterrupted: true}, {Index: 1}}
	report.Generators[0].SendDelay.record(time.Millisecond)
	report.Generators[1].SendDelay.record(time.Second)
	assertText(t, report, "generators [0] were interrupted", "generators [1] sent over 1%")
}

func TestMergeAndVerifyCheckRefuseWhatIsIncomplete(t *testing.T) {
	newChecked := func(seed uint64, summary GeneratorSummary) *Report {
		report := newReport(Plan{Seed: seed, GeneratorCount: 2, AccountCount: 10}, testStart)
		report.Generators = []GeneratorSummary{summary}
		return report
	}
	first, second := newChecked(1, GeneratorSummary{CheckedAccountCount: 5}), GeneratorSummary{Index: 1, CheckedAccountCount: 5}
	for expected, others := range map[string][]*Report{
		"<nil>":                           {newChecked(1, second)},
		"generator_index=1 has no report": nil,
		"is in two reports":               {first},
		"different runs":                  {newChecked(2, second)},
		"not of a many-shard run":         {new(Report)},
		"only 5 of 10 accounts":           {newChecked(1, GeneratorSummary{Index: 1})},
		"generator_index=1: wrong":        {newChecked(1, GeneratorSummary{Index: 1, CheckedAccountCount: 5, CheckError: "wrong"})},
	} {
		merged, err := Merge(append(others, first))
		if err == nil {
			err = merged.VerifyCheck()
		}
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error=%v, expected %q", err, expected)
		}
	}
}
