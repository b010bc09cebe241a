package command

import (
	"strings"
	"testing"
)

func TestTransactionWaitsForItsLatestBalanceTime(t *testing.T) {
	call := new(Call)
	for word := range strings.FieldsSeq("ATOMIC {a} 1 id DO 4 BALANCE {a}x AT 9 DO 2 GET {a} DO 4 BALANCE {a}y AT 7") {
		call.AppendArgument([]byte(word))
	}
	if err := call.parse(); err != nil {
		t.Fatal(err)
	}
	if timeMs, isFound := call.GetBalanceTime(); timeMs != 9 || !isFound {
		t.Errorf("time_ms=%d is_found=%t, expected 9", timeMs, isFound)
	}
}
