package server

import (
	"strings"
	"testing"
	"time"
)

func TestInfoReportsLargeRequestWhileItHoldsKeys(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		expectField := func(expected string) {
			t.Helper()
			if info := f.connect().send("INFO clients").takeReplies()[0]; !strings.Contains(info, expected) {
				t.Errorf("INFO clients = %q, expected %s", info, expected)
			}
		}
		resume := f.pauseReplication()
		writer := f.connect().send("MSET" + strings.Repeat(" {a} 1", 8192))
		expectField("has_large_requests:1")
		resume()
		time.Sleep(time.Second)
		writer.expectReplies("OK")
		expectField("has_large_requests:0")
	})
}
