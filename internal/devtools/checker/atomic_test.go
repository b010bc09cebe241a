package checker

import (
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"
)

func TestConditionsOfRegistersAreChecked(t *testing.T) {
	set := func(value int64, outcome Outcome) Operation {
		return Operation{Kind: KindSetRegister, Value: value, Outcome: outcome}
	}
	swap := func(expected, value int64, outcome Outcome) Operation {
		return Operation{Kind: KindSetRegister, Expected: &expected, Value: value, Outcome: outcome}
	}
	get := func(value int64) Operation { return Operation{Kind: KindGetRegister, Value: value, Outcome: OutcomeOK} }
	for _, testCase := range []struct {
		name    string
		history []Operation
		isValid bool
	}{
		{"true condition", []Operation{swap(0, 1, OutcomeOK), swap(1, 2, OutcomeOK), get(2)}, true},
		{"false condition", []Operation{set(1, OutcomeOK), swap(0, 2, OutcomeAborted), get(1)}, true},
		{"unknown write explains a false condition", []Operation{set(1, OutcomeUnknown), swap(0, 2, OutcomeAborted)}, true},
		{"refused write explains none", []Operation{set(1, OutcomeRefused), swap(0, 2, OutcomeAborted)}, false},
		{"false condition is ignored", []Operation{set(1, OutcomeOK), swap(0, 2, OutcomeOK)}, false},
		{"true condition fails", []Operation{set(1, OutcomeOK), swap(1, 2, OutcomeAborted)}, false},
		{"aborted write applies", []Operation{set(1, OutcomeOK), swap(0, 2, OutcomeAborted), get(2)}, false},
	} {
		for index := range testCase.history {
			testCase.history[index].Start, testCase.history[index].End = time.Duration(2*index), time.Duration(2*index+1)
		}
		if violations := CheckRegisters(testCase.history); (len(violations) == 0) != testCase.isValid {
			t.Errorf("%s: violations=%v, expected is_valid=%t", testCase.name, violations, testCase.isValid)
		}
	}
}

func TestDecodeAtomicReplies(t *testing.T) {
	newReply := func(status string, results ...any) any { return []any{[]byte(status), []byte("0:1:5"), results} }
	newLeg := func(status, token string) any { return []any{[]byte(status), []byte(token)} }
	paid := newLeg("ok", "0:1:5")
	for _, testCase := range []struct {
		name      string
		operation Operation
		reply     any
		expected  Outcome
	}{
		{"both legs", Operation{Kind: KindTransfer}, newReply("ok", paid, paid), OutcomeOK},
		{"duplicate", Operation{Kind: KindTransfer}, newReply("duplicate"), OutcomeDuplicate},
		{"duplicate that ran", Operation{Kind: KindTransfer}, newReply("duplicate", paid, paid), OutcomeInvalid},
		{"one leg", Operation{Kind: KindTransfer}, newReply("ok", newLeg("duplicate", "0:1:5"), paid), OutcomeInvalid},
		{"other token", Operation{Kind: KindTransfer}, newReply("ok", newLeg("ok", "0:1:4"), newLeg("ok", "0:1:4")), OutcomeInvalid},
		{"some legs are paid", Operation{Kind: KindTransfer}, redis.Error("CONFLICT index=0"), OutcomeInvalid},
		{"increment", Operation{Kind: KindIncrement, Expected: new(int64(1))}, newReply("ok", int64(2), int64(2), []byte("2")), OutcomeOK},
		{"unequal counters", Operation{Kind: KindIncrement}, newReply("ok", int64(2), int64(1), []byte("2")), OutcomeInvalid},
		{"ignored condition", Operation{Kind: KindIncrement, Expected: new(int64(0))}, newReply("ok", int64(2), int64(2), []byte("2")), OutcomeInvalid},
		{"false condition", Operation{Kind: KindIncrement, Expected: new(int64(0))}, redis.Error("CONDITION index=0"), OutcomeAborted},
		{"failure without a condition", Operation{Kind: KindIncrement}, redis.Error("CONDITION index=0"), OutcomeInvalid},
		{"duplicate without a payment", Operation{Kind: KindSetRegister}, newReply("duplicate"), OutcomeInvalid},
	} {
		operation := testCase.operation
		operation.isAtomic = true
		err, _ := testCase.reply.(error)
		if new(workload).decodeReplies(&operation, []any{testCase.reply}, err); operation.Outcome != testCase.expected {
			t.Errorf("%s: outcome=%s error=%q, expected %s", testCase.name, operation.Outcome, operation.Error, testCase.expected)
		}
	}
}
