package checker

import (
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"example.com/cascade/internal/model/gtid"
)

// Indexes in the operations of newValidRecord.
const (
	firstPayment = iota
	firstSet
	secondPayment
	declinedPayment
	discardedPayment
	uncertainPayment
	refusedPayment
	refusedSet
	paymentAfterFailover
	secondSet
	duplicatePayment
	discardedPaymentRead
	paymentRead
	balanceRead
	registerRead
	laggingRead
	tokenRead
)

func newGTID(epoch gtid.Epoch, sequence gtid.Sequence) gtid.GTID {
	return gtid.GTID{Epoch: epoch, Sequence: sequence}
}

// newBalances returns the balances after account 0 has paid amount to account 1.
func newBalances(amount int64) *Balances {
	balances := fillBalances(initialBalance)
	balances[0], balances[1] = initialBalance-amount, initialBalance+amount
	return &balances
}

// newValidRecord returns a run with a failover from node a to node b. Operation N starts at second N.
func newValidRecord() *Record {
	record := &Record{
		Version: formatVersion,
		Load:    Interval{0, 20 * time.Second},
		Payments: []Payment{
			{Terms{0, 1, 1}, OutcomeOK, newGTID(1, 3)},
			{Terms{0, 1, 2}, OutcomeOK, newGTID(1, 5)},
			{Terms{0, 1, initialBalance}, OutcomeInsufficient, newGTID(1, 6)},
			{Terms{0, 1, 4}, OutcomeAbsent, gtid.GTID{}},
			{Terms{0, 1, 8}, OutcomeOK, newGTID(1, 7)},
			{Terms{0, 1, 16}, OutcomeAbsent, gtid.GTID{}},
			{Terms{0, 1, 32}, OutcomeOK, newGTID(2, 9)},
		},
		FinalBalances: *newBalances(43),
		Operations: []Operation{
			firstPayment:         {Kind: KindTransfer, Node: "a", Payment: 0, Outcome: OutcomeOK, GTID: newGTID(1, 3)},
			firstSet:             {Kind: KindSetRegister, Node: "a", Value: 1, Outcome: OutcomeOK, GTID: newGTID(1, 4)},
			secondPayment:        {Kind: KindTransfer, Node: "a", Payment: 1, Outcome: OutcomeOK, GTID: newGTID(1, 5)},
			declinedPayment:      {Kind: KindTransfer, Node: "a", Payment: 2, Outcome: OutcomeInsufficient},
			discardedPayment:     {Kind: KindTransfer, Node: "a", Payment: 3, Outcome: OutcomeUnknown},
			uncertainPayment:     {Kind: KindTransfer, Node: "a", Payment: 4, Outcome: OutcomeUnknown},
			refusedPayment:       {Kind: KindTransfer, Node: "b", Payment: 5, Outcome: OutcomeRefused},
			refusedSet:           {Kind: KindSetRegister, Node: "b", Value: 2, Outcome: OutcomeRefused},
			paymentAfterFailover: {Kind: KindTransfer, Node: "b", Payment: 6, Outcome: OutcomeOK, GTID: newGTID(2, 9)},
			secondSet:            {Kind: KindSetRegister, Node: "b", Value: 3, Outcome: OutcomeOK, GTID: newGTID(2, 10)},
			duplicatePayment:     {Kind: KindTransfer, Node: "b", Payment: 1, Outcome: OutcomeDuplicate, GTID: newGTID(1, 5)},
			discardedPaymentRead: {Kind: KindReadPayment, Node: "b", Payment: 3, Outcome: OutcomeAbsent},
			paymentRead:          {Kind: KindReadPayment, Node: "b", Payment: 6, Outcome: OutcomeOK, GTID: newGTID(2, 9)},
			balanceRead:          {Kind: KindReadBalances, Node: "b", Outcome: OutcomeOK, Balances: newBalances(43)},
			registerRead:         {Kind: KindGetRegister, Node: "b", Value: 3, Outcome: OutcomeOK},
			laggingRead:          {Kind: KindReplicaRead, Node: "c", Outcome: OutcomeOK, Balances: newBalances(3)},
			tokenRead:            {Kind: KindTokenRead, Node: "c", Outcome: OutcomeOK, GTID: newGTID(2, 9), Balances: newBalances(43)},
		},
	}
	for index := range record.Operations {
		operation := &record.Operations[index]
		operation.Connection, operation.Start = index, time.Duration(index)*time.Second
		operation.End = operation.Start + time.Millisecond
	}
	return record
}

func TestValidRecordIsAccepted(t *testing.T) {
	record := newValidRecord()
	report := Check(record, DefaultLimits)
	if len(report.Violations) > 0 || report.CommittedCount != 5 || report.UnknownCommittedCount != 1 || report.UnknownDiscardedCount != 1 {
		t.Errorf("expected no violation, 5 committed payments, and 1 unknown payment of each fate:\n%s", report)
	}
	record.Load.End, record.Outages = 100*time.Second, []Interval{{20 * time.Second, 80 * time.Second}}
	if report := Check(record, DefaultLimits); len(report.Violations) > 0 {
		t.Errorf("expected an outage to excuse the write gap:\n%s", report)
	}
}

func TestDoctoredRecordIsRejected(t *testing.T) {
	commitPayment := func(r *Record, payment int, id gtid.GTID) {
		r.Payments[payment].Outcome, r.Payments[payment].GTID = OutcomeOK, id
		r.FinalBalances = *newBalances(43 + r.Payments[payment].Amount)
		r.Operations = r.Operations[:discardedPaymentRead]
	}
	expectViolations(t, newValidRecord, []doctoredRecord{
		{"acknowledged payment is lost", PromiseDurability, func(r *Record) { r.Payments[0].Outcome = OutcomeAbsent }},
		{"decline is lost", PromiseDurability, func(r *Record) { r.Payments[2].Outcome = OutcomeAbsent }},
		{"payment has another GTID later", PromiseDurability, func(r *Record) { r.Payments[6].GTID = newGTID(2, 11) }},
		{"duplicate has another token", PromiseDurability, func(r *Record) { r.Operations[duplicatePayment].GTID = newGTID(2, 11) }},
		{"later payment is ordered first", PromiseDurability, func(r *Record) {
			r.Payments[0].GTID, r.Operations[firstPayment].GTID = newGTID(1, 5), newGTID(1, 5)
			r.Payments[1].GTID, r.Operations[secondPayment].GTID, r.Operations[duplicatePayment].GTID = newGTID(1, 3), newGTID(1, 3), newGTID(1, 3)
		}},
		{"read exposes a discarded payment", PromiseDurability, func(r *Record) {
			r.Operations[discardedPaymentRead].Outcome, r.Operations[discardedPaymentRead].GTID = OutcomeOK, newGTID(1, 8)
		}},
		{"two nodes acknowledge in one epoch", PromiseOnePrimary, func(r *Record) { r.Operations[secondSet].Node = "a" }},
		{"deposed primary acknowledges", PromiseOnePrimary, func(r *Record) {
			r.Operations[secondSet].Node, r.Operations[secondSet].GTID = "a", newGTID(1, 10)
		}},
		{"two writes share a GTID", PromiseOnePrimary, func(r *Record) { r.Operations[secondSet].GTID = newGTID(2, 9) }},
		{"deposed primary's payment is merged", PromiseOnePrimary, func(r *Record) { commitPayment(r, 3, newGTID(2, 11)) }},
		{"replica skips a payment", PromisePrefix, func(r *Record) { r.Operations[laggingRead].Balances = newBalances(1 + 8) }},
		{"replica shows a discarded payment", PromisePrefix, func(r *Record) { r.Operations[laggingRead].Balances = newBalances(3 + 4) }},
		{"replica shows half a payment", PromisePrefix, func(r *Record) { r.Operations[laggingRead].Balances[0] -= 8 }},
		{"replica exceeds max staleness", PromisePrefix, func(r *Record) { r.Operations[laggingRead].Balances = newBalances(1) }},
		{"replica rewinds", PromisePrefix, func(r *Record) { r.Operations[laggingRead].Connection = balanceRead }},
		{"token read lacks its write", PromisePrefix, func(r *Record) { r.Operations[tokenRead].Balances = newBalances(11) }},
		{"acknowledged token is called foreign", PromisePrefix, func(r *Record) { r.Operations[tokenRead].Outcome = OutcomeInvalid }},
		{"writes do not resume", PromiseAvailability, func(r *Record) { r.Load.End = 40 * time.Second }},
		{"writes do not resume after an outage", PromiseAvailability, func(r *Record) {
			r.Load.End, r.Outages = 100*time.Second, []Interval{{10 * time.Second, 69 * time.Second}}
		}},
		{"nothing is acknowledged", PromiseAvailability, func(r *Record) { r.Operations = nil }},
		{"re-parent stalls writes", PromiseReparent, func(r *Record) { r.Reparents = []Interval{{3 * time.Second, 6 * time.Second}} }},
		{"primary returns old balances", PromiseLinearizability, func(r *Record) { r.Operations[balanceRead].Balances = newBalances(11) }},
		{"primary lacks a payment", PromiseLinearizability, func(r *Record) { r.Operations[paymentRead].Outcome = OutcomeAbsent }},
		{"primary returns an old register", PromiseLinearizability, func(r *Record) { r.Operations[registerRead].Value = 1 }},
		{"register is lost", PromiseLinearizability, func(r *Record) { r.Operations[registerRead].Value = 0 }},
		{"refused payment executes", PromiseRefusal, func(r *Record) { commitPayment(r, 5, newGTID(2, 11)) }},
		{"refused register write executes", PromiseRefusal, func(r *Record) { r.Operations[registerRead].Value = 2 }},
		{"retry executes again", PromiseLedger, func(r *Record) { r.Operations[duplicatePayment].Outcome = OutcomeOK }},
		{"money appears", PromiseLedger, func(r *Record) { r.FinalBalances[2]++ }},
		{"covered payment is declined", PromiseLedger, func(r *Record) { r.Payments[2].Amount = 1 }},
		{"account is overdrawn", PromiseLedger, func(r *Record) { r.Payments[2].Outcome, r.FinalBalances = OutcomeOK, *newBalances(43 + initialBalance) }},
		{"record has other terms", PromiseLedger, func(r *Record) { r.Payments[3].Outcome = OutcomeInvalid }},
	})
}

// doctoredRecord is a change to a valid record, and the promise that it breaks.
type doctoredRecord struct {
	name     string
	expected Promise
	doctor   func(r *Record)
}

func expectViolations(t *testing.T, newRecord func() *Record, testCases []doctoredRecord) {
	if report := Check(newRecord(), DefaultLimits); len(report.Violations) > 0 {
		t.Fatalf("expected no violation in the original record:\n%s", report)
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			record := newRecord()
			testCase.doctor(record)
			if report := Check(record, DefaultLimits); report.ViolationCounts[testCase.expected] == 0 {
				t.Errorf("expected a violation of promise=%s:\n%s", testCase.expected, report)
			}
		})
	}
}

func TestSavedRecordsLoad(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "record.json.gz"), []*Record{newValidRecord()}
	if err := SaveRecords(path, expected); err != nil {
		t.Fatal(err)
	}
	if actual, err := LoadRecords(path); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("LoadRecords = %+v, %v; expected %+v", actual, err, expected)
	}
	expected[0].Operations[firstPayment].Payment = len(expected[0].Payments)
	if err := SaveRecords(path, expected); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadRecords(path); err == nil {
		t.Error("LoadRecords accepted a payment index that is out of range")
	}
}
