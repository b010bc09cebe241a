package executor

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/serving/executor/executortest"
)

func TestLargeTransactionSeesTimeoutOfHold(t *testing.T) {
	for _, test := range []struct{ steps, expected string }{
		{"MEMBEREQ {a}h status held", "-CONDITION"},
		{"DO 2 ACCOUNT.GET {a}x", "held 0"},
		{"DO 3 HGET {a}h status DO 2 DEL {a}h DO 3 SET {a}other 1", "expired 1 OK"},
	} {
		runWithAccount(t, shard.FormatVersion6, func(f *holdFixture) {
			f.expectPrefix("HOLD {a}h {a}x 1 TIMEOUT 1", "[ok")
			f.expectPrefix("TRANSFER {a}paces {a}x {a}missing 1", "-NOACCOUNT")
			time.Sleep(700 * time.Millisecond)
			f.expectPrefix("HGET {a}h status", "held")
			f.SetBehavior(executortest.Behavior{})
			large := f.newClient().submit(fmt.Sprintf("ATOMIC {a} %d id %s DO 3 SET {a}large %s", time.Now().UnixMilli(), test.steps, strings.Repeat("x", minStagedSize)))
			time.Sleep(400 * time.Millisecond)
			large.expectNoReply()
			f.finishStaging()
			if replies := large.getReplies(); len(replies) != 1 || !strings.Contains(replies[0], test.expected) {
				t.Errorf("steps=%q have replies=%q, expected %q", test.steps, replies, test.expected)
			}
		})
	}
}

// watch returns a function that executes a transaction in the slot of {b}, and reports whether the watch of key has aborted it.
func (f *fixture) watch(key string) (isAborted func() bool) {
	c := f.newClient()
	submit := func(requests ...string) string {
		group := c.submit(requests...)
		f.Commit()
		f.Confirm()
		return group.getReplies()[0]
	}
	if reply := submit("WATCH " + key); reply != "OK" {
		f.t.Fatalf("WATCH has reply=%q", reply)
	}
	return func() bool {
		reply := submit("MULTI", "EXISTS {b}missing", "EXEC")
		if strings.HasPrefix(reply, "-") {
			f.t.Fatalf("EXEC has reply=%q", reply)
		}
		return reply != "[0]"
	}
}

func TestWatchSeesTimeoutOfHold(t *testing.T) {
	runWithAccount(t, shard.FormatVersion6, func(f *holdFixture) {
		f.expectPrefix("HOLD {a}h {a}x 1 TIMEOUT 1000", "[ok")
		f.expectPrefix("HOLD {a}long {a}x 1 TIMEOUT 60000", "[ok")
		hold, account, long := f.watch("{a}h"), f.watch("{a}x"), f.watch("{a}long")
		time.Sleep(time.Second + maxHoldDelay)
		later := f.watch("{a}h")
		if actual := [...]bool{hold(), account(), long(), later()}; actual != [...]bool{true, true, false, false} {
			t.Errorf("the watches of the hold, its account, a live hold and the ended hold have is_aborted=%v", actual)
		}
	})
}

func TestWatchSeesSettlement(t *testing.T) {
	runWithChannels(t, func(f *channelFixture) {
		f.execute("TRANSFER {b}p {b}a {c}a 1", "TRANSFER {b}q {b}a {c}a 1")
		settled, unsettled := f.watch("{b}p"), f.watch("{b}q")
		if err := f.settle(channel.Receipt{Applied: f.entries[0].Position}); err != nil {
			t.Fatal(err)
		}
		if actual := [...]bool{settled(), unsettled()}; actual != [...]bool{true, false} {
			t.Errorf("the watches of a settled and an unsettled payment have is_aborted=%v", actual)
		}
	})
}

func TestForkAbortsWatches(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		moved := f.watch("{a}")
		f.RequestFork(0, 1, "{a}")
		f.execute("INCR {b}")
		if !moved() {
			t.Error("EXEC has run, although another shard may have written the watched key")
		}
	})
}

func TestCaptureAndReleasePassLargeWriteOfOtherSlot(t *testing.T) {
	runWithAccount(t, shard.FormatVersion6, func(f *holdFixture) {
		f.expectPrefix("ACCOUNT.OPEN {a}y CURRENCY EUR", "[ok")
		f.expectPrefix("HOLD {a}h1 {a}x 1 TIMEOUT 60000", "[ok")
		f.expectPrefix("HOLD {a}h2 {a}x 1 TIMEOUT 60000", "[ok")
		f.SetBehavior(executortest.Behavior{})
		large := f.newClient().submit("SET {b}large " + strings.Repeat("x", minStagedSize))
		f.commitParts(1)
		for _, request := range []string{"CAPTURE {a}c {a}h1 {a}y 1", "RELEASE {a}h2"} {
			if replies := f.execute(request); len(replies) != 1 || !strings.HasPrefix(replies[0], "[ok") {
				t.Errorf("request=%q has replies=%q, expected ok before the large write", request, replies)
			}
		}
		sameSlot := f.newClient().submit("RELEASE {b}h")
		f.Commit()
		f.Confirm()
		sameSlot.expectNoReply()
		large.expectNoReply()
		f.finishStaging()
		large.expectReplies("OK")
	})
}
