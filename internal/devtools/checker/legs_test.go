package checker

import (
	"fmt"
	"testing"

	"github.com/gomodule/redigo/redis"
)

func TestLegsMustShareOneOutcome(t *testing.T) {
	newResult := func(status, token string) any { return []any{[]byte(status), []byte(token)} }
	executed, duplicate := newResult("ok", "0:1:3"), newResult("duplicate", "0:1:3")
	testCases := []struct {
		name     string
		reply    any
		expected Outcome
	}{
		{"both executed", []any{executed, executed}, OutcomeOK},
		{"both repeated", []any{duplicate, duplicate}, OutcomeDuplicate},
		{"declined", redis.Error(declinedLegPrefix + " Transaction discarded"), OutcomeInsufficient},
		{"fee executed earlier", []any{duplicate, executed}, OutcomeInvalid},
		{"two transactions", []any{executed, newResult("ok", "0:1:4")}, OutcomeInvalid},
		{"fee charged for a decline", []any{executed, redis.Error("INSUFFICIENT")}, OutcomeInvalid},
	}
	for _, testCase := range testCases {
		operation := Operation{Kind: KindTransfer}
		err, _ := testCase.reply.(error)
		new(workload).decodeReplies(&operation, []any{"OK", "QUEUED", "QUEUED", testCase.reply}, err)
		if operation.Outcome != testCase.expected {
			t.Errorf("%s: outcome=%s, expected %s", testCase.name, operation.Outcome, testCase.expected)
		}
	}
}

func TestFeedMustShowFeeExactlyIfPaymentSucceeds(t *testing.T) {
	const amount = 100
	w := &workload{Keys: Keys{Prefix: "{run}", HasFees: true}}
	for _, status := range []Outcome{OutcomeOK, OutcomeInsufficient} {
		for _, feeLeg := range []string{"", fmt.Sprintf(`{"key":"{run}fee0","amount":%d},`, feeAmount)} {
			line := fmt.Appendf(nil, `{"token":"0:1:3","payments":[%s{"key":"{run}payment0","from":"{run}account0","to":"{run}account1","amount":%d,"status":%q}]}`,
				feeLeg, amount-feeAmount, status)
			change, err := w.decodeChange(line)
			if isValid := (status == OutcomeOK) == (feeLeg != ""); err != nil || (change.Amount == amount) != isValid {
				t.Errorf("decodeChange(%s) = %+v, %v; expected amount=%d exactly if is_valid=%t", line, change, err, amount, isValid)
			}
		}
	}
}
