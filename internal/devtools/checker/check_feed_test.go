package checker

import (
	"slices"
	"testing"
)

func TestDoctoredFeedIsRejected(t *testing.T) {
	edits := map[string]func(*FeedRun){
		"":                    func(*FeedRun) {},
		"gap":                 func(run *FeedRun) { run.Changes = slices.Delete(run.Changes, 1, 2) },
		"gap at the end":      func(run *FeedRun) { run.Last = newGTID(2, 9) },
		"repeat":              func(run *FeedRun) { run.Changes = append(run.Changes, run.Changes[2]) },
		"wrong order":         func(run *FeedRun) { slices.Reverse(run.Changes) },
		"wrong amount":        func(run *FeedRun) { run.Changes[0].Amount++ },
		"decline shown as ok": func(run *FeedRun) { run.Changes[1].Outcome = OutcomeOK },
		"payment left out":    func(run *FeedRun) { run.Changes[0] = FeedChange{Payment: Payment{GTID: run.Changes[0].GTID}} },
		"token refused":       func(run *FeedRun) { run.Error = "BADTOKEN" },
		"discarded payment": func(run *FeedRun) {
			run.Changes = append(run.Changes, FeedChange{Payment{Terms{0, 1, 4}, OutcomeOK, newGTID(1, 8)}, 3})
		},
	}
	for name, edit := range edits {
		record, run := newValidRecord(), FeedRun{After: newGTID(1, 4), Last: newGTID(1, 7)}
		for _, index := range []int{1, 2, 4} {
			run.Changes = append(run.Changes, FeedChange{record.Payments[index], index})
		}
		edit(&run)
		record.Feeds = []FeedRun{run}
		if report := Check(record, DefaultLimits); (report.ViolationCounts[PromiseFeed] > 0) != (name != "") {
			t.Errorf("a feed with fault=%q gave:\n%s", name, report)
		}
	}
}
