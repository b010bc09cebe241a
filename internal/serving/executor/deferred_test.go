package executor

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/serving/command/commandtest"
	"example.com/cascade/internal/serving/executor/executortest"
)

// largeWrite adds 1,000 members, which is too many for the executor's goroutine.
var largeWrite = func() string {
	words := []string{"ZADD {a}set"}
	for index := range 1000 {
		words = append(words, fmt.Sprintf("%d m%[1]d", index))
	}
	return strings.Join(words, " ")
}()

func TestPaymentsPassLargeTransaction(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		// The precomputation waits for storage to apply this write.
		f.newClient().submit("MSET {a}from 10 {a}to 0")
		c := f.newClient()
		large := c.submit("MULTI", "TRANSFER {a}p1 {a}from {a}to 3", "WITHGTID {a} "+largeWrite, "GET {a}from", "EXEC")
		pipelined, conflicting := c.submit("GET {a}to"), f.newClient().submit("ZCARD {a}set")
		payment := f.newClient().submit("TRANSFER {a}p2 {a}from {a}to 5")
		f.Commit()
		f.Confirm()
		payment.expectReplies("[ok 0:1:3]")
		pipelined.expectNoReply()
		conflicting.expectNoReply()

		f.SetBehavior(executortest.Behavior{IsAutomatic: true})
		large.expectReplies("[[ok 0:1:4] [1000 0:1:4] 2]")
		pipelined.expectReplies("8")
		conflicting.expectReplies("1000")
	})
}

func TestDeclineDiscardsPrecomputedWrites(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.newClient().submit("MSET {a}from 10 {a}to 0")
		large := f.newClient().submit("MULTI", largeWrite, "TRANSFER {a}p1 {a}from {a}to 10", "EXEC")
		f.newClient().submit("TRANSFER {a}p2 {a}from {a}to 1")
		f.Commit()
		f.ApplySome(1) // In this snapshot the balance suffices.
		large.expectNoReply()
		f.SetBehavior(executortest.Behavior{IsAutomatic: true})
		large.expectReplies("-EXECABORT index=1 code=INSUFFICIENT")
		f.newClient().submit("EXISTS {a}set").expectReplies("0")
	})
}

func TestPrecomputedWriteAbortsWatcher(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.SetBehavior(executortest.Behavior{IsAutomatic: true})
		watcher := f.newClient()
		watcher.submit("WATCH {a}set")
		f.newClient().submit(largeWrite).expectReplies("1000")
		watcher.submit("MULTI", "EXEC").expectReplies("nil")
	})
}

func TestChangedIdempotencyRecordRepeatsPrecomputation(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.newClient().submit("SET {a}other 1")
		large := f.newClient().submit("MULTI", "IDEMPOTENT {a} 1000 id "+largeWrite, "ZADD {a}set 1 last", "ZCARD {a}set", "EXEC")
		f.newClient().submit("IDEMPOTENT {a} 1000 id INCR {a}other")
		f.Commit()
		f.ApplySome(1)
		large.expectNoReply()
		f.SetBehavior(executortest.Behavior{IsAutomatic: true})
		if reply := large.getReplies()[0]; !strings.HasPrefix(reply, "[-CONFLICT") || !strings.HasSuffix(reply, " 1 1]") {
			f.t.Errorf("reply=%q, expected a conflict and a set of one member", reply)
		}
	})
}

func TestDeposedPrimaryRedirectsDeferredRequests(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.newClient().submit("SET {a} 1")
		c := f.newClient()
		large, pipelined := c.submit(largeWrite), c.submit("SET {a} 2")
		f.Follow(2, "other")
		f.Apply()
		large.expectReplies("-other_primary")
		pipelined.expectReplies("-no_primary")
	})
}

func runWithoutStaging(t *testing.T, test func(f *fixture)) {
	limits := getUnpacedLimits()
	limits.minStagedSize = math.MaxInt
	runWithLimits(t, limits, test)
}

func TestLargeValuesArePacedOnlyBesidePayments(t *testing.T) {
	runWithoutStaging(t, func(f *fixture) {
		f.SetBehavior(executortest.Behavior{IsAutomatic: true})
		largeValue := "SET {a} " + strings.Repeat("x", 2<<20)
		for _, request := range []string{largeValue, largeValue, "MSET {a}from 10 {a}to 0"} {
			f.newClient().submit(request).expectReplies("OK")
		}
		f.newClient().submit("TRANSFER {a}p1 {a}from {a}to 1")
		f.newClient().submit(largeValue).expectReplies("OK")
		paced := f.newClient().submit(largeValue)
		f.newClient().submit("TRANSFER {a}p2 {a}from {a}to 1").expectReplies("[ok 0:1:7]")
		paced.expectNoReply()
		f.advanceClock(maxPacingDelay)
		paced.expectReplies("OK")
	})
}

func TestPacingEndsBeforeTheDeadlineOfWrite(t *testing.T) {
	const lease = 500 * time.Millisecond
	runWithoutStaging(t, func(f *fixture) {
		reply, _ := (&commandtest.Connection{Store: commandtest.NewStore()}).Execute("CASCADE.DEADLINE", "0")
		reading, _ := strconv.ParseInt(strings.Trim(reply, ":\r\n"), 10, 64)
		f.SetBehavior(executortest.Behavior{IsAutomatic: true})
		largeValue := "SET {a} " + strings.Repeat("x", 2<<20)
		f.newClient().submit("MSET {a}from 10 {a}to 0").expectReplies("OK")
		f.newClient().submit("TRANSFER {a}p1 {a}from {a}to 1")
		f.newClient().submit(largeValue).expectReplies("OK")
		client := f.newClient()
		client.submit(fmt.Sprint("CASCADE.DEADLINE ", reading+lease.Microseconds()))
		paced := client.submit(largeValue)
		paced.expectNoReply()
		f.advanceClock(maxPacingDelay)
		paced.expectReplies("OK")
	})
}

func TestPacingBoundsTheWaitOfEachRequest(t *testing.T) {
	runWithoutStaging(t, func(f *fixture) {
		f.SetBehavior(executortest.Behavior{IsAutomatic: true})
		largeValue := "SET {a} " + strings.Repeat("x", 3<<20)
		f.newClient().submit("TRANSFER {a}p {a}from {a}to 1")
		f.newClient().submit(largeValue).expectReplies("OK")
		first, second := f.newClient().submit(largeValue), f.newClient().submit(largeValue)
		for range 2 { // The second request also prefetches the first one's value.
			f.newClient().submit("SET {b} " + strings.Repeat("x", 1<<20)).expectReplies("OK")
		}
		for range 3 {
			first.expectNoReply()
			f.newClient().submit("TRANSFER {a}p {a}from {a}to 1")
			f.advanceClock(maxPacingDelay/3 + timeoutCheckInterval)
		}
		first.expectReplies("OK")
		second.expectReplies("OK")
	})
}

func TestFullDiskRefusesOnlyNewData(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.execute("MSET {a}from 10 {a}to 0", "TRANSFER {a}p1 {a}from {a}to 1", "HSET {a}hash f 1 g 2")
		f.executor.checkSpace = func() error { return errors.New("the disk is full") }
		executortest.CheckReplies(t,
			f.execute("TRANSFER {a}p2 {a}from {a}to 1", "TRANSFER {a}p1 {a}from {a}to 1",
				"MULTI", "DEL {a}from", "SET {a} 1", "EXEC", "IDEMPOTENT {a} 1000 id HDEL {a}hash f", "GET {a}from"),
			"-disk_full", "[duplicate 0:1:3]", "-disk_full", "-follows_rejection", "9")
		executortest.CheckReplies(t, f.execute("IDEMPOTENT {a} 1000 id HDEL {a}hash f"), "[1 0:1:5]")
	})
}

// If a failover lost the replies, the retry of TRANSFER would otherwise execute after DEL.
func TestResumableStreamCommitsNothingAfterRejection(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.execute("MSET {a}from 10 {a}to 0 {a}lock 1")
		f.executor.checkSpace = func() error { return errors.New("the disk is full") }
		c := f.newClient()
		c.stream.Resume()
		group := c.submit("TRANSFER {a}p {a}from {a}to 1", "SET {a} 1", "GET {a}to", "DEL {a}lock", "GET {a}lock")
		f.Commit()
		f.Confirm()
		f.Apply()
		group.expectReplies("-disk_full", "-disk_full", "0", "-follows_refusal", "-follows_refusal")
		c.stream.Resume()
		group = c.submit("DEL {a}lock")
		f.Commit()
		f.Confirm()
		f.Apply()
		group.expectReplies("1")
	})
}
