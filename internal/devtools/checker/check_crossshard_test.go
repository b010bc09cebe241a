package checker

import (
	"testing"
	"time"
)

// newCrossShardRecord returns a correct record: a payment that is pending and then a duplicate, and one that is refunded.
func newCrossShardRecord() *CrossShardRecord {
	at := func(start, end time.Duration) Interval { return Interval{start, end} }
	return &CrossShardRecord{
		Accounts: []Account{{Key: "payer", FinalBalance: crossShardBalance - 5}, {Key: "payee", FinalBalance: crossShardBalance + 5}, {Key: "absent", IsAbsent: true, FinalBalance: absentBalance}},
		Payments: []*CrossShardPayment{
			{Legs: []Leg{{"paid", 1, 5, OutcomeOK, "0:1:7"}}, Attempts: []Attempt{{at(10, 20), OutcomePending, "0:1:7", ""}, {at(30, 40), OutcomeDuplicate, "0:1:7", ""}}},
			{Legs: []Leg{{"refunded", 2, 7, OutcomeNoAccount, "0:1:8"}}, Attempts: []Attempt{{at(50, 60), OutcomeNoAccount, "", ""}}},
		},
		Reads: []BalanceRead{
			{at(21, 22), 0, crossShardBalance - 5}, {at(21, 22), 1, crossShardBalance}, {at(41, 42), 1, crossShardBalance + 5},
			{at(51, 52), 0, crossShardBalance - 12}, {at(61, 62), 0, crossShardBalance - 5},
		},
	}
}

func TestCheckFindsEachBreachOfConservation(t *testing.T) {
	countViolations := func(record *CrossShardRecord) int {
		return Check(&Record{CrossShard: record}, Limits{}).ViolationCounts[PromiseConservation]
	}
	if count := countViolations(newCrossShardRecord()); count > 0 {
		t.Fatalf("a correct record has violation_count=%d", count)
	}
	for name, damage := range map[string]func(*CrossShardRecord){
		"lost credit":     func(r *CrossShardRecord) { r.Accounts[1].FinalBalance -= 5 },
		"repeated refund": func(r *CrossShardRecord) { r.Accounts[0].FinalBalance += 7 },
		"created payee":   func(r *CrossShardRecord) { r.Accounts[2].FinalBalance = 7 },
		"pending for ever": func(r *CrossShardRecord) {
			r.Payments[1].Legs[0].Outcome, r.Payments[1].Attempts[0].Outcome = OutcomePending, OutcomeUnknown
		},
		"refund without a cause": func(r *CrossShardRecord) { r.Payments[1].Legs[0].To = 1 },
		"second debit":           func(r *CrossShardRecord) { r.Payments[0].Attempts[0].Token = "0:1:6" },
		"ok twice": func(r *CrossShardRecord) {
			r.Payments[0].Attempts = []Attempt{{Interval{10, 20}, OutcomeOK, "0:1:7", ""}, {Interval{30, 40}, OutcomeOK, "0:1:7", ""}}
			r.Reads = nil
		},
		"decline of a paid one": func(r *CrossShardRecord) { r.Payments[0].Attempts[1].Outcome = OutcomeNoAccount },
		"pending before debit":  func(r *CrossShardRecord) { r.Reads[0].Balance += 5 },
		"ok before credit":      func(r *CrossShardRecord) { r.Reads[2].Balance -= 5 },
		"decline before refund": func(r *CrossShardRecord) { r.Reads[4].Balance -= 7 },
		"one leg of two": func(r *CrossShardRecord) {
			r.Payments[0].Legs = append(r.Payments[0].Legs, Leg{To: 1, Amount: 1, Outcome: OutcomeAbsent})
		},
	} {
		record := newCrossShardRecord()
		if damage(record); countViolations(record) == 0 {
			t.Errorf("damage=%q is not reported", name)
		}
	}
}
