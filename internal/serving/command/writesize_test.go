package command_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/cascade/internal/serving/command"
)

func TestWriteLimitCountsTheMemosOfEndedHolds(t *testing.T) {
	const holdCount = command.MaxWriteSetSize/command.MaxMemoSize + 10
	connection, memo := newConnection(), strings.Repeat("m", command.MaxMemoSize)
	expectReply(t, connection, "ACCOUNT.OPEN {a}x CURRENCY EUR FLOOR -1000", "*2 ok...")
	expectReply(t, connection, "ACCOUNT.OPEN {a}y CURRENCY EUR", "*2 ok...")
	releases, captures := "ATOMIC {a} 1800000000000 releases", "ATOMIC {a} 1800000000000 captures"
	for index := range holdCount {
		expectReply(t, connection, fmt.Sprintf("HOLD {a}h%d {a}x 1 TIMEOUT 60000 MEMO %s", index, memo), "*2 ok...")
		releases += fmt.Sprintf(" DO 2 RELEASE {a}h%d", index)
		captures += fmt.Sprintf(" DO 5 CAPTURE {a}c%d {a}h%d {a}y 1", index, index)
	}
	for _, request := range []string{releases, captures} {
		reply, err := connection.Execute(strings.Fields(request)...)
		if err != nil || !strings.HasPrefix(reply, "-EXECABORT") || !strings.Contains(reply, "would write more than the limit") {
			t.Errorf("reply=%.100q error=%v, expected the limit on a transaction's writes", reply, err)
		}
		expectReply(t, connection, "ACCOUNT.GET {a}x", fmt.Sprintf("*12 balance :0 held :%d...", holdCount))
	}
}
