package command_test

import (
	"strconv"
	"strings"
	"testing"
)

func TestRepeatedKeyOfFeedLineIsLimited(t *testing.T) {
	const refusal = "-ERR the transaction would write more"
	longKey, escapedKey := strings.Repeat("k", 4096), strings.Repeat("\x01", 1024)
	connection := newConnection()
	for _, step := range []struct {
		name, key         string
		firstIndex, count int
		expected          string
	}{
		{"HSET", longKey[:256], 0, 32000, ":32000"},
		{"HSET", escapedKey, 0, 6000, refusal},
		{"ZADD", longKey, 0, 8000, refusal},
		{"ZADD", longKey, 0, 7000, ":7000"},
		{"ZADD", longKey, 7000, 1000, ":1000"},
		{"ZREM", longKey, 0, 4000, refusal},
	} {
		arguments := []string{step.name, step.key}
		for index := step.firstIndex; index < step.firstIndex+step.count; index++ {
			arguments = append(arguments, strconv.Itoa(index), strconv.Itoa(index))
		}
		if reply := execute(t, connection, arguments...); !strings.HasPrefix(reply, step.expected) {
			t.Errorf("%s with key_size=%d and count=%d: reply=%q, expected %q", step.name, len(step.key), step.count, reply, step.expected)
		}
	}
	expectReply(t, connection, "ZREMRANGEBYSCORE "+longKey+" 1 +inf", refusal+"...")
	expectReply(t, connection, "ZREMRANGEBYSCORE "+longKey+" 1 7000", ":7000")
	expectReply(t, connection, "DEL "+longKey, ":1")
}
