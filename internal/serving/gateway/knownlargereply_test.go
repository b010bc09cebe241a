package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/serving/frontend"
)

// The test in this file shows a known issue of the README, and is expected to fail.

// The replies exceed the client's share of the budget, and their requests cannot be repeated.
func TestSlowReaderGetsEveryUnrepeatableReply(t *testing.T) {
	const bufferSize, valueSize = 16 << 20, 512 << 10
	value := strings.Repeat("v", valueSize)
	for name, testCase := range map[string]struct {
		format string
		count  int
	}{
		"writes":                 {"GETDEL {a}%d", maxSharedReadCount},
		"reads before a write":   {"GET {a}%d", maxSharedReadCount},
		"writes of large values": {"MULTI;MGET" + strings.Repeat(" {a}%[1]d", 4) + ";DEL {a}%[1]d;EXEC", 4},
	} {
		t.Run(name, func(t *testing.T) {
			var replies string
			runGateway(t, Options{BufferSize: bufferSize}, func(f *fixture) {
				var requests string
				writer := f.connect()
				for index := range testCase.count {
					writer.expectReplies(fmt.Sprintf("SET {a}%d %s", index, value), "+OK")
					requests += fmt.Sprintf(testCase.format, index) + ";"
				}
				slow := f.connect().send(requests + "SET a last")
				time.Sleep(frontend.StallTimeout / 2)
				replies = slow.readReplies(strings.Count(requests, ";") + 1)
			})
			droppedCount := strings.Count(replies, "-EXECUTED")
			knownissuetest.ExpectFailure(t, droppedCount > 0 && strings.HasSuffix(replies, "+OK"), "dropped_count=%d, expected 0", droppedCount)
		})
	}
}
