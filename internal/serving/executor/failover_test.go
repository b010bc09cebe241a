package executor

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/serving/executor/executortest"
)

func (f *fixture) setAccepting(isAccepting bool) {
	f.Update(func(progress *shard.Progress) { progress.Accepting = isAccepting })
}

func TestDeposedPrimaryAcknowledgesNothing(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		write := f.newClient().submit("SET {a} 1")
		mixed := f.newClient().submit("GET {a}", "SETNX {a} 2", "DEL {a}")
		read := f.newClient().submit("GET {a}")
		f.Depose()
		f.advanceClock(defaultLimits.resolveTimeout)
		write.expectReplies("-uncertain")
		read.expectNoReply()

		// The successor's commit passes the same sequences, in what may be another history.
		f.Follow(2, "other")
		f.Confirm()
		mixed.expectReplies("-precedes_write", "-uncertain", "-uncertain")
		read.expectReplies("-other_primary")
	})
}

func TestCommittedHistoryResolvesWritesInFlight(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		kept, unconfirmed := f.newClient().submit("INCR {a}", "GET {a}"), f.newClient().submit("GET {a}")
		discarded := f.newClient().submit("INCR {a}")
		f.Depose()
		f.DiscardFrames(1)
		f.Follow(2, "other") // Its first frame takes the sequence of the discarded one.
		kept.expectNoReply()
		f.Apply()
		kept.expectReplies("1", "1")
		unconfirmed.expectReplies("-other_primary")
		discarded.expectReplies("-other_primary")
	})
}

func TestReelectedPrimaryExecutesDiscardedWriteOnce(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		c := f.newClient()
		kept, discarded := c.submit("APPEND {a} 1"), c.submit("APPEND {a} 2")
		f.Depose()
		queued := c.submit("APPEND {a} 3", "GET {a}")
		f.DiscardFrames(1)
		f.Promote(3)
		discarded.expectNoReply()
		f.SetBehavior(executortest.Behavior{IsAutomatic: true})
		kept.expectReplies("1")
		discarded.expectReplies("2")
		queued.expectReplies("3", "123")
	})
}

func TestNewPrimaryExecutesOnUncommittedFrames(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.newClient().submit("MSET {a}from 10 {a}to 0", "TRANSFER {a}p1 {a}from {a}to 6", "HSET {a} f 1")
		f.Depose()
		f.advanceClock(defaultLimits.resolveTimeout)
		f.StartLeading(2)
		group := f.newClient().submit("TRANSFER {a}p1 {a}from {a}to 6", "TRANSFER {a}p2 {a}from {a}to 6")
		if count := f.GetFrameCount(); count != 2 {
			f.t.Fatalf("frame_count=%d before any commit, expected 2", count)
		}
		group.expectNoReply()

		// The previous primary may have acknowledged the HSET, so storage is not current.
		c := f.newClient()
		if _, err := f.executor.AddCommittedRead(&c.newGroup().Group, c.prepareCall("HGETALL {a}")); !errors.Is(err, ErrNotServing) {
			f.t.Errorf("AddCommittedRead: error=%v, expected %v", err, ErrNotServing)
		}
		f.Commit()
		group.expectReplies("[duplicate 0:1:3]", "-INSUFFICIENT")
	})
}

func TestUnproposedWriteIsRedirected(t *testing.T) {
	runWithPacing(t, func(f *fixture) {
		proposed, unproposed := f.newClient().submit("INCR {a}"), f.newClient().submit("INCR {a}")
		f.Follow(2, "other")
		f.advanceClock(defaultLimits.resolveTimeout)
		proposed.expectReplies("-uncertain")
		unproposed.expectReplies("-other_primary")
	})
}

func TestPartlyProposedGroupDoesNotRunTwice(t *testing.T) {
	runWithPacing(t, func(f *fixture) {
		requests := f.listAmplifiedWrites()
		group := f.newClient().submit(requests[0], requests[1], "INCR {a}count")
		f.Follow(2, "other")
		f.Apply()
		group.expectReplies("-uncertain", "-uncertain", "-no_primary")
	})
}

func TestSwitchoverFailsNoWrite(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		inFlight := f.newClient().submit("SET {a} 1")
		f.setAccepting(false)
		held := f.newClient().submit("SET {a} 2")
		// The executor may see only the second of these reports.
		f.Commit()
		f.Depose()
		inFlight.expectReplies("OK")
		held.expectNoReply()
		f.Follow(2, "other")
		held.expectReplies("-other_primary")
	})
}

func TestAbandonedSwitchoverResumesInOrder(t *testing.T) {
	runWithPacing(t, func(f *fixture) {
		c := f.newClient()
		proposed, executed := c.submit("APPEND {a} 1"), c.submit("APPEND {a} 2")
		f.setAccepting(false)
		queued := c.submit("APPEND {a} 3", "GET {a}")
		f.setAccepting(true)
		f.SetBehavior(executortest.Behavior{IsAutomatic: true})
		proposed.expectReplies("1")
		executed.expectReplies("2")
		queued.expectReplies("3", "123")
	})
}

func TestRefusedFrameRunsOnce(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.SetBehavior(executortest.Behavior{Err: shard.ErrNotPrimary})
		group := f.newClient().submit("INCR {a}")
		group.expectNoReply()
		f.SetBehavior(executortest.Behavior{IsAutomatic: true})
		f.advanceClock(0)
		group.expectReplies("1")
	})
}

func TestWatchDoesNotSurviveOverlay(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.SetBehavior(executortest.Behavior{IsAutomatic: true})
		c := f.newClient()
		c.submit("WATCH {a}").expectReplies("OK")
		f.Promote(3)
		c.submit("MULTI", "SET {a} 1", "EXEC").expectReplies("nil")
	})
}

func TestVoterHoldsRequestsDuringFailover(t *testing.T) {
	testCases := []struct {
		name     string
		finish   func(f *fixture)
		expected string
	}{
		{"promoted", func(f *fixture) { f.Promote(3) }, "1"},
		{"other voter promoted", func(f *fixture) { f.Follow(3, "other") }, "-other_primary"},
		{"only this voter lost the primary", func(f *fixture) { f.advanceClock(defaultLimits.holdTimeout) }, "-no_primary"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runOnPrimary(t, func(f *fixture) {
				f.SetBehavior(executortest.Behavior{IsAutomatic: true})
				f.Follow(2, "old")
				f.Update(func(progress *shard.Progress) { progress.PrimaryLost = true })
				group := f.newClient().submit("INCR {a}")
				f.advanceClock(defaultLimits.holdTimeout / 2)
				group.expectNoReply()
				testCase.finish(f)
				group.expectReplies(testCase.expected)
			})
		})
	}
}

func TestBlockedPrimaryRefusesRequests(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		inFlight := f.newClient().submit("INCR {a}", "GET {a}")
		f.advanceClock(defaultLimits.holdTimeout)
		late := f.newClient().submit("INCR {a}")
		f.advanceClock(defaultLimits.holdTimeout)
		late.expectReplies("-no_primary")
		inFlight.expectNoReply()
		f.advanceClock(defaultLimits.commitTimeout)
		inFlight.expectReplies("-uncertain", "-no_primary")

		f.SetBehavior(executortest.Behavior{IsAutomatic: true})
		f.newClient().submit("GET {a}").expectReplies("1")
	})
}

func TestRefusalExtendsToRequestsAlreadySent(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.SetBehavior(executortest.Behavior{IsAutomatic: true})
		f.Depose()
		c := f.newClient()
		first := c.submit("SET {a} first")
		f.advanceClock(defaultLimits.holdTimeout / 2)
		second, unrelated := c.submit("SET {a} second"), f.newClient().submit("SET {a}other 1")
		f.advanceClock(defaultLimits.holdTimeout / 2)
		first.expectReplies("-no_primary")

		// Had the second write run now, the client's retry of the first would overwrite it.
		f.Promote(2)
		second.expectReplies("-follows_refusal")
		unrelated.expectReplies("OK")
		c.submit("SET {a} first", "SET {a} second", "GET {a}").expectReplies("OK", "OK", "second")
	})
}

func TestBacklogStopsExecution(t *testing.T) {
	smallOverlay, smallWindow := getUnpacedLimits(), getUnpacedLimits()
	smallOverlay.overlaySize, smallWindow.uncommittedSize = 1000, 1000
	largeWrite := "SET {a} " + strings.Repeat("x", 1000)

	t.Run("storage lags", func(t *testing.T) {
		runWithLimits(t, smallOverlay, func(f *fixture) {
			f.newClient().submit(largeWrite)
			f.Commit()
			shed := f.newClient().submit("INCR {a}count")
			f.advanceClock(defaultLimits.holdTimeout)
			shed.expectReplies("-overload")

			delayed := f.newClient().submit("INCR {a}count", "STRLEN {a}")
			f.Apply()
			synctest.Wait()
			f.Commit()
			delayed.expectReplies("1", "1000")
		})
	})
	t.Run("replication lags", func(t *testing.T) {
		runWithLimits(t, smallWindow, func(f *fixture) {
			f.newClient().submit(largeWrite)
			delayed := f.newClient().submit("INCR {a}count")
			if count := f.GetFrameCount(); count != 1 {
				f.t.Fatalf("frame_count=%d, expected 1", count)
			}
			f.SetBehavior(executortest.Behavior{IsAutomatic: true})
			delayed.expectReplies("1")
		})
	})
}

func TestStopCompletesEveryGroup(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		write, read := f.newClient().submit("SET {a} 1"), f.newClient().submit("GET {a}")
		if err := f.stop(); err != nil {
			f.t.Fatal(err)
		}
		write.expectReplies("-uncertain")
		read.expectReplies("-no_primary")
		f.newClient().submit("SET {a} 2").expectReplies("-no_primary")
	})
}

func TestReplicatorFailureEndsRun(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		failure := errors.New("injected failure")
		f.SetBehavior(executortest.Behavior{Err: failure})
		f.newClient().submit("SET {a} 1").expectReplies("-uncertain")
		if err := f.stop(); !errors.Is(err, failure) {
			f.t.Errorf("Run() = %v, expected %v", err, failure)
		}
	})
}

// BenchmarkTakeover measures the time from a promotion to the first proposed frame,
// with 5 ms of payments at 40,000/s inherited, and 20 ms of them held.
func BenchmarkTakeover(b *testing.B) {
	const inheritedCount, heldCount = 200, 800
	for b.Loop() {
		b.StopTimer()
		f := &fixture{Node: new(executortest.Node), budget: memorybudget.NewBudget(1 << 30)}
		f.executor = New(Options{Engine: &f.Engine, Replicator: f.Node})
		f.Observer = f.executor
		previous, payments := newPipeline(f.executor), listPayments(inheritedCount+heldCount)
		f.Promote(1)
		f.executor.Submit(&f.newClient().prefetch(append([]string{"MSET {a}from 9999 {a}to 0"}, payments[:inheritedCount]...)...).Group)
		previous.step()
		f.Depose()
		for _, payment := range payments[inheritedCount:] {
			f.executor.Submit(&f.newClient().prefetch(payment).Group)
		}
		successor := newPipeline(f.executor)
		b.StartTimer()
		f.StartLeading(2)
		if successor.step(); f.GetFrameCount() != 2 {
			b.Fatal("the new primary has proposed no frame")
		}
	}
}

// Its successor may be withholding replies because another region lags (R2).
func TestDeposedPrimaryAcknowledgesNothingUnderRegionLag(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		kept := f.newClient().submit("INCR {a}")
		f.Depose()
		f.Follow(2, "other")
		f.Update(func(progress *shard.Progress) { progress.WithholdsReplies = true })
		f.Apply()
		kept.expectReplies("-uncertain")
	})
}
