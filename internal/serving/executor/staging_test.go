package executor

import (
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/serving/executor/executortest"
)

const stagedPartCount = minStagedSize/stagedPartSize + 1

// startStaging submits a transaction with a payment and a large value, and commits its first part.
func startStaging(f *fixture) *testGroup {
	f.execute("MSET {a}from 10 {a}to 0", "TRANSFER {a}p1 {a}from {a}to 1")
	large := f.newClient().submit("MULTI", "TRANSFER {a}p2 {a}from {a}to 5", "SET {a}large "+strings.Repeat("x", minStagedSize), "EXEC")
	f.commitParts(1)
	return large
}

func (f *fixture) commitParts(count int) {
	for range count {
		f.Commit()
		f.Apply()
		f.advanceClock(stagingInterval)
	}
}

func (f *fixture) finishStaging() {
	f.SetBehavior(executortest.Behavior{IsAutomatic: true})
	f.commitParts(stagedPartCount)
}

func TestPaymentsPassStagedWrites(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		large := startStaging(f)
		executortest.CheckReplies(t, f.execute("TRANSFER {a}p3 {a}from {a}to 1"), "[ok 0:1:6]")
		large.expectNoReply()
		f.finishStaging()
		large.expectReplies("[[ok 0:1:10] OK]")
		f.newClient().submit("STRLEN {a}large", "GET {a}to").expectReplies("524288", "7")
	})
}

func TestDeclineDiscardsStagedWrites(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		large := startStaging(f)
		f.execute("TRANSFER {a}p3 {a}from {a}to 9")
		f.finishStaging()
		large.expectReplies("-EXECABORT index=0 code=INSUFFICIENT")
		f.newClient().submit("EXISTS {a}large").expectReplies("0")
	})
}

func TestStagingStartsAgainInANewEpoch(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		large := startStaging(f)
		f.Promote(2)
		f.newClient().submit("TRANSFER {a}p3 {a}from {a}to 1")
		f.finishStaging()
		large.expectReplies("[[ok 0:2:13] OK]")
		f.newClient().submit("STRLEN {a}large").expectReplies("524288")
	})
}

func TestNewPrimarySeesInheritedStagedWrites(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		startStaging(f)
		f.commitParts(stagedPartCount - 1)
		f.Commit()
		f.Promote(2)
		read := f.newClient().submit("STRLEN {a}large")
		f.finishStaging()
		read.expectReplies("524288")
	})
}

// The gateway and client libraries give up soon after maxPacingDelay.
func TestStagingBoundsTheWaitOfEachRequest(t *testing.T) {
	const commitDuration = 20 * time.Millisecond
	runOnPrimary(t, func(f *fixture) {
		f.execute("TRANSFER {a}p {a}from {a}to 1")
		var writes []*testGroup
		for _, key := range []string{"{a}1", "{a}2", "{a}3"} {
			writes = append(writes, f.newClient().submit("SET "+key+" "+strings.Repeat("x", 4<<20)))
		}
		for range maxPacingDelay / commitDuration {
			f.newClient().submit("TRANSFER {a}p {a}from {a}to 1")
			f.Commit()
			f.Apply()
			f.advanceClock(commitDuration)
		}
		for _, write := range writes {
			write.expectReplies("OK")
		}
		f.finishStaging()
		f.newClient().submit("STRLEN {a}2").expectReplies("4194304")
	})
}
