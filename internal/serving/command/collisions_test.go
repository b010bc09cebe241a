package command_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestRequestCannotStoreManyKeysWithOneHash(t *testing.T) {
	arguments := []string{"MSET"}
	for index := range 65 {
		// The first word cancels that of XXH3's default secret, so the second is multiplied by zero.
		arguments = append(arguments, fmt.Sprintf("\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe%08d{tag}payment:key", index), "1")
	}
	connection := newConnection()
	if reply := execute(t, connection, arguments...); !strings.HasPrefix(reply, "-ERR more than 64 keys") {
		t.Errorf("MSET: reply=%q", reply)
	}
	execute(t, connection, "MULTI")
	for index := 1; index < len(arguments); index += 2 {
		execute(t, connection, "SET", arguments[index], "1")
	}
	expectReply(t, connection, "EXEC", "-ERR more than 64 keys...")
	copy(arguments[3:], arguments[1:3])
	if reply := execute(t, connection, arguments...); reply != "+OK" {
		t.Errorf("MSET of 64 distinct keys: reply=%q", reply)
	}
}
