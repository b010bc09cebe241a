package checker

import (
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"
)

// Indexes in the operations of newCounterRecord.
const (
	firstIncrement = tokenRead + 1 + iota
	uncertainIncrement
	refusedIncrement
	abortedIncrement
	retriedIncrement
	repeatedIncrement
	counterRead
	laggingCounterRead
)

// newCounterRecord continues newValidRecord with transactions.
func newCounterRecord() *Record {
	record := newValidRecord()
	record.Load.End = 30 * time.Second
	for _, operation := range []Operation{
		{Kind: KindWatchedIncrement, Increment: 0, Outcome: OutcomeOK, Value: 1, GTID: newGTID(2, 11)},
		{Kind: KindIncrement, Increment: 1, Outcome: OutcomeUnknown},
		{Kind: KindIncrement, Increment: 2, Outcome: OutcomeRefused},
		{Kind: KindWatchedIncrement, Increment: 3, Outcome: OutcomeAborted},
		{Kind: KindIncrement, Increment: 1, Outcome: OutcomeOK, Value: 2, GTID: newGTID(2, 12)},
		{Kind: KindIncrement, Increment: 0, Outcome: OutcomeOK, Value: 1, GTID: newGTID(2, 11)},
		{Kind: KindReadCounters, Outcome: OutcomeOK, Value: 2},
		{Kind: KindReplicaCounters, Outcome: OutcomeOK, Value: 1},
	} {
		operation.Connection = len(record.Operations)
		operation.Start = time.Duration(operation.Connection) * time.Second
		operation.End = operation.Start + time.Millisecond
		record.Operations = append(record.Operations, operation)
	}
	return record
}

func TestDoctoredCountersAreRejected(t *testing.T) {
	if report := Check(newCounterRecord(), DefaultLimits); len(report.Violations) > 0 {
		t.Fatalf("expected no violation in the original record:\n%s", report)
	}
	testCases := []struct {
		name     string
		expected Promise
		doctor   func(operations []Operation)
	}{
		{"retry gets another value", PromiseIdempotence, func(o []Operation) { o[repeatedIncrement].Value = 2 }},
		{"retry gets another token", PromiseIdempotence, func(o []Operation) { o[repeatedIncrement].GTID = newGTID(2, 13) }},
		{"unknown, refused or aborted attempt also executes", PromiseIdempotence, func(o []Operation) { o[counterRead].Value = 3 }},
		{"retry is aborted", PromiseIdempotence, func(o []Operation) { o[repeatedIncrement].Outcome = OutcomeAborted }},
		{"increment is lost", PromiseDurability, func(o []Operation) { o[retriedIncrement].Value = 1 }},
		{"increment precedes an earlier write", PromiseDurability, func(o []Operation) { o[firstIncrement].GTID = newGTID(2, 8) }},
		{"increment shares a GTID", PromiseOnePrimary, func(o []Operation) { o[retriedIncrement].GTID = newGTID(2, 11) }},
		{"primary returns old counters", PromiseLinearizability, func(o []Operation) { o[counterRead].Value = 1 }},
		{"replica rewinds", PromisePrefix, func(o []Operation) { o[laggingCounterRead].Connection = counterRead }},
		{"reply is invalid", PromiseTransaction, func(o []Operation) { o[counterRead].Outcome = OutcomeInvalid }},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			record := newCounterRecord()
			testCase.doctor(record.Operations)
			if report := Check(record, DefaultLimits); report.ViolationCounts[testCase.expected] == 0 {
				t.Errorf("expected a violation of promise=%s:\n%s", testCase.expected, report)
			}
		})
	}
}

func TestDecodeReplies(t *testing.T) {
	newResult := func(value int64, token string) any { return []any{value, []byte(token)} }
	second := newResult(2, "0:1:5")
	testCases := []struct {
		name     string
		kind     Kind
		replies  []any
		expected Outcome
	}{
		{"equal counters", KindReplicaCounters, []any{[]any{[]byte("2"), []byte("2"), []byte("2")}}, OutcomeOK},
		{"partial transaction", KindReplicaCounters, []any{[]any{[]byte("1"), []byte("1"), nil}}, OutcomeInvalid},
		{"two tokens", KindIncrement, []any{[]any{second, second, newResult(2, "0:1:6")}}, OutcomeInvalid},
		{"abort without WATCH", KindIncrement, []any{nil}, OutcomeInvalid},
		{"abort", KindWatchedIncrement, []any{"OK", nil, nil}, OutcomeAborted},
		{"watched key is unchanged", KindWatchedIncrement, []any{"OK", []byte("1"), []any{second, second, second}}, OutcomeOK},
		{"watched key changed", KindWatchedIncrement, []any{"OK", nil, []any{second, second, second}}, OutcomeInvalid},
		{"WATCH is refused", KindWatchedIncrement, []any{redis.Error("TRYAGAIN"), nil, []any{second, second, second}}, OutcomeOK},
		{"foreign token is served", KindForeignRead, []any{make([]any, accountCount)}, OutcomeInvalid},
	}
	for _, testCase := range testCases {
		operation := Operation{Kind: testCase.kind}
		newWorkload(Options{ShardCount: 1}).decodeReplies(&operation, testCase.replies, nil)
		if operation.Outcome != testCase.expected {
			t.Errorf("%s: outcome=%s error=%q; expected outcome=%s", testCase.name, operation.Outcome, operation.Error, testCase.expected)
		}
	}
}
