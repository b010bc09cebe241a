package executor

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/serving/executor/executortest"
)

func TestWriteWaitsForCommit(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		first, second := f.newClient().submit("SET {a} 1"), f.newClient().submit("INCR {a}")
		f.Confirm()
		first.expectNoReply()

		f.Update(func(progress *shard.Progress) { progress.Commit = 2 })
		first.expectReplies("OK")
		second.expectNoReply()

		f.Commit()
		second.expectReplies("2")
	})
}

// Each reply reveals an uncommitted write, although its request writes nothing (C5).
func TestReplyWaitsForTheStateThatItSaw(t *testing.T) {
	testCases := []struct{ name, request, expected string }{
		{"read", "GET {a}from", "7"},
		{"range read", "HGETALL {a}hash", "[field value]"},
		{"duplicate payment", "TRANSFER {a}paid {a}from {a}to 3", "[duplicate 0:1:3]"},
		{"conflict", "TRANSFER {a}paid {a}from {a}to 4", "-CONFLICT"},
		{"repeated decline", "TRANSFER {a}declined {a}from {a}to 99", "-INSUFFICIENT"},
		{"type error", "GET {a}hash", "-WRONGTYPE"},
		{"conditional write", "SETNX {a}from 0", "0"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runOnPrimary(t, func(f *fixture) {
				f.execute("MSET {a}from 10 {a}to 0")
				f.newClient().submit("TRANSFER {a}paid {a}from {a}to 3", "TRANSFER {a}declined {a}from {a}to 99", "HSET {a}hash field value")
				group := f.newClient().submit(testCase.request)
				f.Confirm()
				group.expectNoReply()
				f.Commit()
				group.expectReplies(testCase.expected)
			})
		})
	}
}

func TestReadWaitsForConfirmationAfterItsArrival(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		// Neither this round nor this frame says anything about the time after the read arrives.
		f.newClient().submit("GET {a}")
		f.newClient().submit("SET {a} 1")
		read := f.newClient().submit("GET {a}")
		f.Update(func(progress *shard.Progress) { progress.ConfirmedRound, progress.Commit = 1, progress.Last })
		read.expectNoReply()
		f.Confirm()
		read.expectReplies("1")
	})
}

func TestLaterCommitConfirmsRead(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		read := f.newClient().submit("GET {a}")
		f.newClient().submit("SET {a} 1")
		read.expectNoReply()
		f.Commit()
		read.expectReplies("nil")
	})
}

func TestOverlappingRequestsShareBatch(t *testing.T) {
	runWithPacing(t, func(f *fixture) {
		first := f.newClient().submit("INCR {a}")
		f.newClient().submit("INCR {a}")
		last := f.newClient().submit("INCR {a}", "GET {a}")
		if count := f.GetFrameCount(); count != 1 {
			f.t.Fatalf("frame_count=%d before the interval has passed, expected 1", count)
		}
		time.Sleep(defaultLimits.batchInterval)
		synctest.Wait()
		if count := f.GetFrameCount(); count != 2 {
			f.t.Fatalf("frame_count=%d after the interval, expected 2", count)
		}
		f.Commit()
		first.expectReplies("1")
		last.expectReplies("3", "3")
	})
}

func TestOpenBatchIsNotConfirmedByEarlierRound(t *testing.T) {
	runWithPacing(t, func(f *fixture) {
		first, second := f.newClient().submit("GET {a}"), f.newClient().submit("GET {a}")
		f.Confirm()
		first.expectReplies("nil")
		second.expectNoReply()
		f.Confirm()
		second.expectReplies("nil")
	})
}

func TestNewPrimaryWaitsUntilLargeBacklogIsApplied(t *testing.T) {
	smallBacklog := getUnpacedLimits()
	smallBacklog.uncommittedSize = 1
	runWithLimits(t, smallBacklog, func(f *fixture) {
		f.newClient().submit("SET {a} inherited")
		f.Depose()
		read := f.newClient().submit("GET {a}")
		f.advanceClock(defaultLimits.resolveTimeout)
		f.Promote(2)
		synctest.Wait()
		f.Confirm()
		read.expectNoReply()

		f.Apply()
		synctest.Wait()
		f.Confirm()
		read.expectReplies("inherited")
	})
}

func (c *client) submitCommittedRead(request string) *testGroup {
	group := c.newGroup()
	if _, err := c.executor.AddCommittedRead(&group.Group, c.prepareCall(request)); err != nil {
		c.t.Fatalf("AddCommittedRead(%q): %v", request, err)
	}
	return c.submitGroup(group)
}

func TestCommittedReadWaitsForConfirmation(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.execute("HSET {a} field old")
		read := f.newClient().submitCommittedRead("HGETALL {a}")
		read.expectNoReply()
		f.Confirm()
		read.expectReplies("[field old]")

		read = f.newClient().submitCommittedRead("HGETALL {a}")
		f.Follow(2, "other")
		f.Confirm()
		read.expectReplies("-other_primary")
	})
}

func TestCommittedReadSeesEveryAcknowledgedWrite(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		write := f.newClient().submit("HSET {a} field new")
		f.Commit()
		write.expectReplies("1")

		c := f.newClient()
		if _, err := f.executor.AddCommittedRead(&c.newGroup().Group, c.prepareCall("HGETALL {a}")); !errors.Is(err, ErrNotServing) {
			f.t.Fatalf("AddCommittedRead on an engine that lags: error=%v, expected %v", err, ErrNotServing)
		}
		go func() {
			synctest.Wait()
			f.Apply()
		}()
		read := c.submitCommittedRead("HGETALL {a}")
		f.Confirm()
		read.expectReplies("[field new]")
	})
}

func TestCommittedReadRunsAgainInLaterEpoch(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		read := f.newClient().submitCommittedRead("HGETALL {a}")
		f.newClient().submit("HSET {a} field new")
		f.Depose()
		f.advanceClock(defaultLimits.resolveTimeout)
		f.Promote(3)
		f.SetBehavior(executortest.Behavior{IsAutomatic: true})
		read.expectReplies("[field new]")
	})
}

func TestFailedRequestLeavesNoWrite(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		replies := f.execute("SET {a} kept", "MULTI", "SET {a} undone", "HSET {a}hash field undone", "GET "+executortest.UnreadableKey, "EXEC",
			"GET {a}", "EXISTS {a}hash", "WITHGTID {a} SET {a} next")
		executortest.CheckReplies(t, replies, "OK", "-storage", "kept", "0", "-follows_rejection")
		executortest.CheckReplies(t, f.execute("WITHGTID {a} SET {a} next"), "[OK 0:1:3]")
	})
}

func TestChecksumFrameTakesOneSequence(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.SetBehavior(executortest.Behavior{IsAutomatic: true})
		id, err := f.executor.ProposeChecksum(f.t.Context())
		if expected := (gtid.GTID{Epoch: 1, Sequence: 2}); id != expected || err != nil {
			f.t.Fatalf("ProposeChecksum() = %v, %v; expected %v", id, err, expected)
		}
		f.newClient().submit("WITHGTID {a} SET {a} 1").expectReplies("[OK 0:1:3]")

		f.Follow(2, "other")
		if _, err := f.executor.ProposeChecksum(f.t.Context()); !errors.Is(err, shard.ErrNotPrimary) {
			f.t.Fatalf("ProposeChecksum() on a replica: error=%v, expected %v", err, shard.ErrNotPrimary)
		}
	})
}

func TestControlFrameFollowsOpenBatch(t *testing.T) {
	runWithPacing(t, func(f *fixture) {
		c := f.newClient()
		c.submit("SET {a} 1")
		before := c.submit("WITHGTID {a} SET {a} 2")
		f.Update(func(progress *shard.Progress) { progress.NeedsControlFrame = true })
		after := c.submit("WITHGTID {a} SET {a} 3")
		f.advanceClock(0)
		f.Commit()
		before.expectReplies("[OK 0:1:3]")
		after.expectReplies("[OK 0:1:5]")
	})
}

func TestStalledPrimaryProposesControlFrame(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.newClient().submit("SET {a} 1")
		f.advanceClock(defaultLimits.holdTimeout)
		f.Update(func(progress *shard.Progress) { progress.NeedsControlFrame = true })
		synctest.Wait()
		if count := f.GetFrameCount(); count != 2 {
			f.t.Errorf("frame_count=%d, expected 2", count)
		}
	})
}

// On slow disks each change of the ack set after a failover takes longer than a request waits.
func TestRetryWaitsForNoControlFrame(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.execute("MSET {a}from 10 {a}to 0")
		payment := f.newClient().submit("TRANSFER {a}paid {a}from {a}to 3")
		f.advanceClock(defaultLimits.commitTimeout)
		payment.expectReplies("-uncertain")
		for range 2 {
			f.Update(func(progress *shard.Progress) { progress.NeedsControlFrame = true })
			synctest.Wait()
		}
		retry := f.newClient().submit("TRANSFER {a}paid {a}from {a}to 3", "WITHGTID {a} SETNX {a}to 0")
		f.Confirm()
		retry.expectNoReply()

		f.Update(func(progress *shard.Progress) { progress.Commit = 3 })
		retry.expectNoReply()
		f.Confirm()
		retry.expectReplies("[duplicate 0:1:3]", "[0 0:1:3]")
	})
}

// The next epoch gives the sequence of a discarded control frame to a write.
func TestWriteWaitsForCommitAtSequenceOfDiscardedControlFrame(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		for range 2 {
			f.Update(func(progress *shard.Progress) { progress.NeedsControlFrame = true })
			synctest.Wait()
		}
		f.Follow(2, "other")
		f.DiscardFrames(3)
		f.Promote(3)
		write := f.newClient().submit("WITHGTID {a} SET {a} 1")
		f.advanceClock(0)
		write.expectNoReply()
		f.Commit()
		write.expectReplies("[OK 0:3:3]")
	})
}

// listAmplifiedWrites returns a pipeline of small requests with large write sets.
func (f *fixture) listAmplifiedWrites() []string {
	value := strings.Repeat("x", 3<<20)
	f.newClient().submit("SET {a} " + value)
	return []string{"APPEND {a} 1", "APPEND {a} 2", "APPEND {a} 3"}
}

func TestGroupSpansFrames(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		group := f.newClient().submit(f.listAmplifiedWrites()...)
		f.Update(func(progress *shard.Progress) { progress.Commit = progress.Last - 1 })
		group.expectNoReply()
		f.Commit()
		group.expectReplies("3145729", "3145730", "3145731")
		if count := f.GetFrameCount(); count != 3 {
			f.t.Errorf("frame_count=%d, expected 3", count)
		}
	})
}

func TestNoReplyIsSentWhileAnotherRegionLags(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		write := f.newClient().submit("SET {a} 1")
		f.Update(func(progress *shard.Progress) { progress.WithholdsReplies = true })
		held := f.newClient().submit("INCR {a}")
		f.Commit()
		write.expectNoReply()
		if last := f.executor.Progress().Last; last != 2 {
			t.Fatalf("last=%d, expected that no request is executed meanwhile", last)
		}
		f.Update(func(progress *shard.Progress) { progress.WithholdsReplies = false })
		write.expectReplies("OK")
		f.Commit()
		held.expectReplies("2")
	})
}
