package checker

import (
	"testing"
	"time"
)

// Indexes in the operations of newRelayedRecord.
const (
	forwardedPayment = tokenRead + 1 + iota
	selfDuplicatePayment
	uncertainGatewayPayment
	abandonedPayment
	defectivePayment
	plainWrite
	uncertainPlainWrite
	refusedPlainWrite
	expiredPayment
	expiredPaymentRead
)

// newRelayedRecord continues newValidRecord on the other routes.
func newRelayedRecord() *Record {
	record := newValidRecord()
	record.Load.End, record.PaymentRetention = 30*time.Second, 20*time.Second
	record.FinalBalances, record.PlainWriteCounts = *newBalances(43 + 4*64), []int64{1, 1, 0}
	for index, outcome := range []Outcome{OutcomeOK, OutcomeOK, OutcomeOK, OutcomeOK, OutcomeDeclined} {
		record.Payments = append(record.Payments, Payment{Terms{0, 1, 64}, outcome, record.Payments[6+index].GTID})
		record.Payments[7+index].GTID.Sequence += 2
	}
	for _, operation := range []Operation{
		{Kind: KindTransfer, Route: RouteForwarded, Node: "a", Payment: 7, Outcome: OutcomeOK, GTID: newGTID(2, 11)},
		{Kind: KindTransfer, Route: RouteGateway, Payment: 8, Outcome: OutcomeDuplicate, GTID: newGTID(2, 13)},
		{Kind: KindTransfer, Route: RouteGateway, Payment: 9, Outcome: OutcomeUnknown, Error: "UNCERTAIN"},
		{Kind: KindTransfer, Route: RouteAbandoned, Payment: 10, Outcome: OutcomeUnknown},
		{Kind: KindTransfer, Route: RouteLibrary, Payment: 11, Outcome: OutcomeDeclined},
		{Kind: KindPlainWrite, Route: RouteGateway, PlainWrite: 0, Outcome: OutcomeOK, Value: 1},
		{Kind: KindPlainWrite, Route: RouteGateway, PlainWrite: 1, Outcome: OutcomeUnknown},
		{Kind: KindPlainWrite, Route: RouteGateway, PlainWrite: 2, Outcome: OutcomeRefused, Error: "UNAVAILABLE"},
		{Kind: KindTransfer, Payment: 0, Outcome: OutcomeRefused, Error: expiredCode},
		{Kind: KindReadPayment, Payment: 0, Outcome: OutcomeAbsent},
	} {
		operation.Connection, operation.Start = forwardedPayment, time.Duration(len(record.Operations))*time.Second
		operation.End = operation.Start + time.Millisecond
		record.Operations = append(record.Operations, operation)
	}
	return record
}

// delayTimeoutPastOutage makes a request that follows the outage fail together with one that began in it, interval earlier.
func delayTimeoutPastOutage(r *Record, interval time.Duration) {
	first, second := &r.Operations[uncertainGatewayPayment], &r.Operations[refusedPlainWrite]
	r.Load.End, second.Start, first.End = first.Start+time.Millisecond, first.Start+interval, second.End
}

func TestTimeoutMayFailNewerRequestsOfItsConnection(t *testing.T) {
	record := newRelayedRecord()
	delayTimeoutPastOutage(record, maxBurstTime-1)
	if report := Check(record, DefaultLimits); len(report.Violations) > 0 {
		t.Errorf("expected no violation:\n%s", report)
	}
}

// overtakeOnAnotherConnection acknowledges a payment that is sent after an UNCERTAIN one, and executes before it.
func overtakeOnAnotherConnection(r *Record) {
	r.Payments[9].GTID = newGTID(2, 30)
	r.Operations[uncertainGatewayPayment].Connection++
	r.Operations[abandonedPayment].Outcome, r.Operations[abandonedPayment].GTID = OutcomeOK, r.Payments[10].GTID
}

func TestWriteThatPrecedesUncertainReplyMayOvertake(t *testing.T) {
	record := newRelayedRecord()
	overtakeOnAnotherConnection(record)
	record.Operations[uncertainGatewayPayment].End = record.Operations[abandonedPayment].Start
	if report := Check(record, DefaultLimits); len(report.Violations) > 0 {
		t.Errorf("expected no violation:\n%s", report)
	}
}

func TestDoctoredRelayedRecordIsRejected(t *testing.T) {
	expectViolations(t, newRelayedRecord, []doctoredRecord{
		{"plain write is repeated", PromiseOnce, func(r *Record) { r.PlainWriteCounts[0] = 2 }},
		{"repeated HSETNX finds its own field", PromiseOnce, func(r *Record) { r.Operations[plainWrite].Value = 0 }},
		{"plain write is lost", PromiseOnce, func(r *Record) { r.PlainWriteCounts[0] = 0 }},
		{"unanswered plain write is repeated", PromiseOnce, func(r *Record) { r.PlainWriteCounts[r.Operations[uncertainPlainWrite].PlainWrite] = 2 }},
		{"refused plain write executes", PromiseRefusal, func(r *Record) { r.PlainWriteCounts[r.Operations[refusedPlainWrite].PlainWrite] = 1 }},
		{"refused payment executes", PromiseRefusal, func(r *Record) { r.Operations[uncertainGatewayPayment].Outcome = OutcomeRefused }},
		{"node forwards despite CLIENT CAPA", PromiseOnePrimary, func(r *Record) { r.Operations[forwardedPayment].Route = RouteDirect }},
		{"uncertain payment is overtaken", PromiseOrder, func(r *Record) { r.Payments[9].GTID = newGTID(2, 30) }},
		{"uncertain payment is overtaken by another connection", PromiseOrder, overtakeOnAnotherConnection},
		{"uncertain payment overtakes", PromiseOrder, func(r *Record) { r.Payments[9].GTID = newGTID(2, 12) }},
		{"unanswered payment is overtaken", PromiseOrder, func(r *Record) {
			r.Payments[9].GTID, r.Operations[uncertainGatewayPayment].Error = newGTID(2, 30), ""
		}},
		{"repeated payment is overtaken", PromiseOrder, func(r *Record) {
			r.Payments[8].GTID, r.Operations[selfDuplicatePayment].GTID = newGTID(2, 16), newGTID(2, 16)
		}},
		{"gateway fails a request without an outage", PromiseGateway, func(r *Record) {
			r.Operations[secondSet].End = r.Operations[refusedPlainWrite].Start - time.Millisecond
			r.Load.End = r.Operations[refusedPlainWrite].End + time.Millisecond
		}},
		{"gateway fails a request during another connection's timeout", PromiseGateway, func(r *Record) {
			delayTimeoutPastOutage(r, maxBurstTime-1)
			r.Operations[refusedPlainWrite].Connection++
		}},
		{"timeout fails a much newer request", PromiseGateway, func(r *Record) { delayTimeoutPastOutage(r, maxBurstTime) }},
		{"only the gateway reports a full disk", PromiseGateway, func(r *Record) {
			r.Load.End, r.Operations[refusedPlainWrite].Error = r.Operations[plainWrite].End, "DISKFULL"
		}},
		{"gateway never answers", PromiseGateway, func(r *Record) { r.Gateways = []string{"127.0.0.1:6379"} }},
		{"abandoned payment reaches a later primary", PromiseGateway, func(r *Record) {
			r.Operations[abandonedPayment].Start, r.Operations[abandonedPayment].End = 5*time.Second, 6*time.Second
		}},
		{"corrected retry pays", PromiseDurability, func(r *Record) { r.Payments[r.Operations[defectivePayment].Payment].Outcome = OutcomeOK }},
		{"payment expires early", PromiseExpiry, func(r *Record) { r.PaymentRetention = r.Operations[expiredPayment].End + 1 }},
		{"payment expires without a retention", PromiseExpiry, func(r *Record) { r.PaymentRetention = 0 }},
		{"record disappears early", PromiseLinearizability, func(r *Record) { r.Operations[expiredPaymentRead].Payment = 6 }},
		{"expired payment returns", PromiseExpiry, func(r *Record) {
			retry := &r.Operations[expiredPaymentRead]
			retry.Kind, retry.Outcome, retry.GTID = KindTransfer, OutcomeDuplicate, newGTID(1, 3)
		}},
	})
}

func TestFeedReplacesOnlyExpiredRecords(t *testing.T) {
	record := newRelayedRecord()
	expired, lost := record.Payments[0], record.Payments[6]
	record.Feeds = []FeedRun{{Changes: []FeedChange{{expired, 0}, {lost, 6}}}}
	record.Payments[0].Outcome, record.Payments[6].Outcome = OutcomeAbsent, OutcomeAbsent
	record.restoreExpiredPayments(record.PaymentRetention)
	if record.Payments[0] != expired || record.Payments[6].Outcome != OutcomeAbsent {
		t.Errorf("payments=%+v; expected only payment=0 to be restored", record.Payments)
	}
}
