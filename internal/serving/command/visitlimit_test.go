package command_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestTransactionLimitsItsScansAndStatements(t *testing.T) {
	connection := newConnection()
	expectReply(t, connection, "ACCOUNT.OPEN {a}x CURRENCY EUR FLOOR -1000", "*2 ok...")
	expectReply(t, connection, "ACCOUNT.OPEN {a}y CURRENCY EUR", "*2 ok...")
	for index := range 500 {
		expectReply(t, connection, fmt.Sprintf("TRANSFER {a}p%d {a}x {a}y 1", index), "*2 ok...")
	}
	for _, request := range []string{"SCAN 0 COUNT 1000 MATCH none", "STATEMENT {a}x COUNT 500"} {
		expectReply(t, connection, "MULTI", "+OK")
		for range 250 {
			expectReply(t, connection, request, "+QUEUED")
		}
		reply, err := connection.Execute("EXEC")
		if first, _, isRefused := strings.Cut(reply, "-ERR the request visits more"); err != nil || !isRefused || len(first) < 100 {
			t.Errorf("250 times request=%q have error=%v and is_refused=%t after reply_size=%d, expected replies and then the limit", request, err, isRefused, len(first))
		}
	}
}
