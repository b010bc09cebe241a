package checker

import (
	"testing"

	"github.com/gomodule/redigo/redis"
)

func TestPaymentWithDefectMustBeDeclined(t *testing.T) {
	const noAccount, aborted, valid = 1, 2, 3
	executed := []any{[]byte("ok"), []byte("0:1:3")}
	testCases := []struct {
		payment  int
		reply    any
		expected Outcome
	}{
		{noAccount, redis.Error("NOACCOUNT"), OutcomeDeclined},
		{noAccount, redis.Error("EXECABORT index=1 code=NOACCOUNT Transaction discarded"), OutcomeDeclined},
		{noAccount, []any{int64(1), executed}, OutcomeInvalid},
		{aborted, redis.Error("EXECABORT index=1 code=WRONGTYPE Transaction discarded"), OutcomeDeclined},
		{aborted, []any{executed, redis.Error("WRONGTYPE")}, OutcomeInvalid},
		{aborted, executed, OutcomeInvalid},
		{valid, redis.Error("EXECABORT index=1 code=NOACCOUNT Transaction discarded"), OutcomeInvalid},
	}
	for _, testCase := range testCases {
		operation := Operation{Kind: KindTransfer, Payment: testCase.payment}
		err, _ := testCase.reply.(error)
		(&workload{Keys: Keys{HasDefects: true}}).decodeReplies(&operation, []any{testCase.reply}, err)
		if operation.Outcome != testCase.expected {
			t.Errorf("payment=%d reply=%q: outcome=%s, expected %s", testCase.payment, testCase.reply, operation.Outcome, testCase.expected)
		}
	}
}
