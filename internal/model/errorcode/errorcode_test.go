package errorcode

import "testing"

func TestOutcomeOfMessage(t *testing.T) {
	for message, expected := range map[string]Outcome{
		"MOVED 1 host:6379":               OutcomeRetryable,
		Uncertain.Sprintf("epoch=%d", 7):  OutcomeUnknown,
		"ERR the text mentions UNCERTAIN": OutcomeFailed,
		"EXPIRED":                         OutcomeFinal,
		"NEWCODE of a later release":      OutcomeRejected,
		"":                                OutcomeRejected,
	} {
		if actual := Parse(message).Outcome(); actual != expected {
			t.Errorf("outcome of message=%q is %d, expected %d", message, actual, expected)
		}
	}
}

func TestParseAbort(t *testing.T) {
	expected := Abort{Index: 12, Code: Insufficient}
	if actual, ok := ParseAbort(expected.FormatMessage("index=3 code=ERR")); !ok || actual != expected {
		t.Errorf("ParseAbort() = %+v, %t; expected %+v", actual, ok, expected)
	}
	if actual, ok := ParseAbort("EXECABORT Transaction discarded because of previous errors."); ok {
		t.Errorf("ParseAbort() = %+v for a transaction that was never executed", actual)
	}
}
