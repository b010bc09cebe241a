package executor

import (
	"fmt"
	"testing"
	"time"

	"example.com/cascade/internal/serving/executor/executortest"
)

func TestUnusedSessionsAndTheirRepliesAreFreed(t *testing.T) {
	const sessionCount = 1000 // They fall into nearly every batch of the table.
	runOnPrimary(t, func(f *fixture) {
		active := "CASCADE.NUMBERED " + f.execute("CASCADE.SESSION")[0]
		var unused string
		for range sessionCount {
			unused = "CASCADE.NUMBERED " + f.execute("CASCADE.SESSION")[0] + " 1 1 INCR {a}"
			f.execute(unused)
		}
		f.SetBehavior(executortest.Behavior{IsAutomatic: true})
		for number := 1; number <= 11; number++ {
			f.advanceClock(time.Minute)
			f.newClient().submit(fmt.Sprint(active, " 1 ", number, " INCR {a}b")).expectReplies(fmt.Sprint(number))
		}
		f.newClient().submit(unused).expectReplies("-NOSESSION")
		replyCount := 0
		err := f.Engine.IterateElements([]byte{0x11}, []byte{0x12}, false, func(_, _ []byte) bool {
			replyCount++
			return true
		})
		if err != nil || replyCount != 1 {
			t.Errorf("reply_count=%d error=%v, expected only that of the active session", replyCount, err)
		}
	})
}
