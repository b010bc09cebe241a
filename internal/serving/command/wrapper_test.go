package command_test

import (
	"strings"
	"testing"

	"example.com/cascade/internal/serving/command"
)

func TestWrapperKeyHasTheLimitOfKeys(t *testing.T) {
	connection := newConnection()
	longest := "{s}" + strings.Repeat("k", command.MaxKeySize-3)
	expectReply(t, connection, "WITHGTID "+longest+" INCR {s}", "*2 :1 0:1:2")
	for _, request := range []string{"WITHGTID KEY INCR {s}", "IDEMPOTENT KEY 1 id INCR {s}", "FCALL_RO readafter 1 KEY 0:1:2 GET {s}"} {
		expectReply(t, connection, strings.Replace(request, "KEY", longest+"k", 1), "-ERR key_size=4097 exceeds the limit of 4096 bytes")
	}
}
