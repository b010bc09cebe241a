package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/cascade/internal/devtools/checker"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
)

// A client sends a write and dies. The network delivers it only after another client's write has been acknowledged.
func TestLateWriteIsLinearizableAndConditionStopsIt(t *testing.T) {
	t.Parallel()
	const lateValue, laterValue = 1, 2
	cluster := devtest.Start(t, devcluster.Options{HasNoDelay: true})
	other, startedAt := connectClient(t, cluster), time.Now()
	for _, testCase := range []struct {
		key, condition string
		expected       *int64
		finalValue     int64
	}{
		{"plain", "", nil, lateValue},
		{"conditional", "MEMBERNX conditional value", new(int64), laterValue},
	} {
		late := checker.Operation{Kind: checker.KindSetRegister, Value: lateValue, Expected: testCase.expected, Outcome: checker.OutcomeUnknown, Start: time.Since(startedAt)}
		delayed := fmt.Sprintf("ATOMIC %[1]s %[2]d %[1]s %[3]s DO 4 HSET %[1]s value %[4]d", testCase.key, time.Now().UnixMilli(), testCase.condition, lateValue)
		late.End = time.Since(startedAt)

		later := checker.Operation{Kind: checker.KindSetRegister, Value: laterValue, Outcome: checker.OutcomeOK, Start: time.Since(startedAt)}
		reply, _ := other.Write(t.Context(), "HSET", testCase.key, "value", fmt.Sprint(laterValue))
		requireNoError(t, reply.Error())
		later.End = time.Since(startedAt)

		runScript(t, cluster, delayed) // Its sender never sees this reply.

		read := checker.Operation{Kind: checker.KindGetRegister, Outcome: checker.OutcomeOK, Start: time.Since(startedAt)}
		var err error
		read.Value, err = other.Read(t.Context(), "HGET", testCase.key, "value").AsInt64()
		requireNoError(t, err)
		read.End = time.Since(startedAt)

		if violations := checker.CheckRegisters([]checker.Operation{late, later, read}); len(violations) > 0 || read.Value != testCase.finalValue {
			t.Errorf("key=%s: value=%d violations=%v, expected value=%d and none", testCase.key, read.Value, violations, testCase.finalValue)
		}
		// The same read would be wrong if the late write had been answered, or if it had passed its condition.
		if read.Value = lateValue; testCase.expected == nil {
			late.Outcome = checker.OutcomeOK
		}
		if violations := checker.CheckRegisters([]checker.Operation{late, later, read}); len(violations) == 0 {
			t.Errorf("key=%s: the checker accepts a lost write", testCase.key)
		}
	}
}
