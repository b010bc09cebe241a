package executor

import (
	"strings"
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/serving/executor/executortest"
)

// The tests in this file show known issues, and are expected to fail.

// The server cannot distinguish a half-close from a close, and reports both with RecordHangUp.
func TestWriteOfHalfClosedConnectionSucceeds(t *testing.T) {
	sendWriteBeside := func(concurrentWrite string) (reply string) {
		runOnPrimary(t, func(f *fixture) {
			f.executor.RecordHangUp(&f.newClient().stream)
			halfClosed := f.submitAndHangUp("SET {a}key 1")
			f.newClient().submit(concurrentWrite)
			f.SetBehavior(executortest.Behavior{IsAutomatic: true})
			reply = strings.Join(halfClosed.getReplies(), ";")
		})
		return reply
	}
	if reply := sendWriteBeside("SET {a}other 2"); reply != "OK" {
		t.Fatalf("a write without contention got reply=%q", reply)
	}
	reply := sendWriteBeside("SET {a}key 2")
	knownissuetest.ExpectFailure(t, strings.HasPrefix(reply, "-overtaken"), "reply=%q, expected OK", reply)
}
