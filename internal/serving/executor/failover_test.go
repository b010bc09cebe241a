package executor

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"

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
		write.expectReplies("-UNCERTAIN")
		read.expectNoReply()

		// The successor's commit passes the same sequences, in what may be another history.
		f.Follow(2, "other")
		f.Confirm()
		mixed.expectReplies(movedToOther, "-UNCERTAIN", "-UNCERTAIN")
		read.expectReplies(movedToOther)
	})
}

func TestCommitOfLaterEpochReleasesNothing(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		group := f.newClient().submit("INCR {a}", "GET {a}")
		f.Promote(3)
		f.SetBehavior(executortest.Behavior{IsAutomatic: true})
		group.expectReplies("-UNCERTAIN", "1")
	})
}

func TestUnproposedWriteIsRedirected(t *testing.T) {
	runWithPacing(t, func(f *fixture) {
		proposed, unproposed := f.newClient().submit("INCR {a}"), f.newClient().submit("INCR {a}")
		f.Follow(2, "other")
		proposed.expectReplies("-UNCERTAIN")
		unproposed.expectReplies(movedToOther)
	})
}

func TestPartlyProposedGroupDoesNotRunTwice(t *testing.T) {
	runWithPacing(t, func(f *fixture) {
		requests := f.listAmplifiedWrites()
		group := f.newClient().submit(requests[0], requests[1], "INCR {a}count")
		f.Follow(2, "other")
		group.expectReplies("-UNCERTAIN", "-UNCERTAIN", movedToOther)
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
		held.expectReplies(movedToOther)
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
		{"other voter promoted", func(f *fixture) { f.Follow(3, "other") }, movedToOther},
		{"only this voter lost the primary", func(f *fixture) { f.advanceClock(defaultLimits.holdTimeout) }, "-MOVED 15495 old:6379"},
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
		late.expectReplies("-CLUSTERDOWN")
		inFlight.expectNoReply()
		f.advanceClock(defaultLimits.commitTimeout)
		inFlight.expectReplies("-UNCERTAIN", "-CLUSTERDOWN")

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
		first.expectReplies("-CLUSTERDOWN")

		// Had the second write run now, the client's retry of the first would overwrite it.
		f.Promote(2)
		second.expectReplies("-TRYAGAIN")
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
			shed.expectReplies("-TRYAGAIN")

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
		write.expectReplies("-UNCERTAIN")
		read.expectReplies("-CLUSTERDOWN")
		f.newClient().submit("SET {a} 2").expectReplies("-CLUSTERDOWN")
	})
}

func TestReplicatorFailureEndsRun(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		failure := errors.New("injected failure")
		f.SetBehavior(executortest.Behavior{Err: failure})
		f.newClient().submit("SET {a} 1").expectReplies("-UNCERTAIN")
		if err := f.stop(); !errors.Is(err, failure) {
			f.t.Errorf("Run() = %v, expected %v", err, failure)
		}
	})
}
