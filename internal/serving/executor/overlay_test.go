package executor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/serving/executor/executortest"
)

// generateRequests returns one random command, or a transaction of several.
func generateRequests(random *rand.Rand) []string {
	templates := []string{
		"SET {a}s%[1]d %[2]d", "INCR {a}s%[1]d", "GET {a}s%[1]d", "DEL {a}s%[1]d", "MGET {a}s0 {a}s1 {a}s2",
		"TRANSFER {a}p%[2]d {a}s%[1]d {a}to %[3]d", "INCR {a}to", "DEL {a}p%[2]d",
		"HSET {a}h%[1]d f%[2]d %[3]d", "HDEL {a}h%[1]d f%[2]d", "HGET {a}h%[1]d f%[2]d", "HGETALL {a}h%[1]d",
		"ZADD {a}z%[1]d %[3]d m%[2]d", "ZADD {a}z%[1]d %[2]d m%[3]d", "ZREM {a}z%[1]d m%[2]d", "DEL {a}z%[1]d {a}h%[1]d",
		"ZRANGE {a}z%[1]d 0 -1 WITHSCORES", "ZRANGE {a}z%[1]d 0 2 REV", "ZRANGE {a}z%[1]d %[2]d %[3]d BYSCORE LIMIT 0 2",
		// These are precomputed.
		"ZADD {a}z%[1]d" + strings.Repeat(" %[3]d m%[2]d", maxInlineElementCount+2),
		"DEL {a}h%[1]d" + strings.Repeat(" {a}s0", maxInlineArgumentCount),
		"SET {a}padding " + strings.Repeat("x", 100<<10),
	}
	generateCommand := func() string {
		command := fmt.Sprintf(templates[random.IntN(len(templates))], random.IntN(3), random.IntN(8), 1+random.IntN(8))
		command, _, _ = strings.Cut(command, "%!") // The complaint about unused arguments.
		return command
	}
	if random.IntN(5) > 0 {
		return []string{generateCommand()}
	}
	return []string{"MULTI", generateCommand(), generateCommand(), generateCommand(), generateCommand(), "EXEC"}
}

// The replies must not depend on how far storage lags, on when a group was
// prefetched, or on when the overlay drops a layer. The reference applies each
// request and drops the whole overlay before the next.
func TestRepliesDoNotDependOnStorageLag(t *testing.T) {
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 0))
		requests := make([][]string, 1000)
		for index := range requests {
			requests[index] = generateRequests(random)
		}
		var expected []string
		withoutOverlay := getUnpacedLimits()
		withoutOverlay.overlaySize = 1
		runWithLimits(t, withoutOverlay, func(f *fixture) {
			for _, request := range requests {
				expected = append(expected, f.execute(request...)...)
			}
		})
		runOnPrimary(t, func(f *fixture) {
			c := f.newClient()
			var groups []*testGroup
			for len(groups) < len(requests) {
				prefetchedCount := min(1+random.IntN(100), len(requests)-len(groups))
				for _, request := range requests[len(groups):][:prefetchedCount] {
					groups = append(groups, c.prefetch(request...))
				}
				maxAppliedCount := random.IntN(2) * 10
				// Other clients' groups were prefetched later, and let the overlay's floor advance.
				for _, group := range groups[len(groups)-prefetchedCount:] {
					f.newClient().submit("GET {a}")
					c.submitGroup(group)
					f.Commit()
					f.Confirm()
					f.ApplySome(random.IntN(1 + maxAppliedCount))
				}
			}
			f.SetBehavior(executortest.Behavior{IsAutomatic: true})
			for index, group := range groups {
				if replies := group.getReplies(); !slices.Equal(replies, expected[index:index+1]) {
					f.t.Fatalf("seed=%d index=%d request=%.80q: replies=%q, expected %q", seed, index, requests[index], replies, expected[index])
				}
			}
		})
	}
}

func TestScanInTransactionSeesOverlay(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.execute("MSET {a}kept 1 {a}deleted 1 {a}changed 1")
		group := f.newClient().submit("DEL {a}deleted", "MULTI", "MSET {a}added 1 {a}changed 2", "SCAN 0", "EXEC")
		f.Commit()
		keys := strings.Fields(strings.Trim(strings.TrimPrefix(group.getReplies()[1], "[OK [0 "), "[]"))
		slices.Sort(keys)
		executortest.CheckReplies(t, keys, "{a}added", "{a}changed", "{a}kept")
	})
}

func listPayments(count int) []string {
	requests := make([]string, count)
	for index := range requests {
		requests[index] = fmt.Sprintf("TRANSFER {a}%d {a}from {a}to 1", index)
	}
	return requests
}

func TestHeldReadOfLargeValueFillsItsGroup(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.execute("SET {a} " + strings.Repeat("x", maxGroupSize))
		f.Depose()
		synctest.Wait()
		if !f.newClient().prefetch("GET {a}").IsFull() {
			f.t.Error("the group would take more reads, whose replies together exceed the connection's memory")
		}
	})
}

func TestSlowReadsOverlap(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.execute("MSET {a}from 1000 {a}to 0")
		f.Engine.ReadDelay = time.Millisecond
		group := f.newClient().prefetch(listPayments(100)...)
		// The clock is simulated. One at a time, the 300 reads would take 300 ms.
		if time.Sleep(25 * time.Millisecond); !group.collectDiskReads() {
			f.t.Error("the reads take more than 25ms")
		}
		if count := f.Engine.ReadAheadCount.Load(); count != 299 {
			f.t.Errorf("read_ahead_count=%d, expected every key but the first", count)
		}
		if index := slices.IndexFunc(group.prefetched, func(value prefetchedValue) bool { return !value.isLoaded }); index >= 0 {
			f.t.Errorf("value at index=%d was not loaded", index)
		}
	})
}

func TestSlowReadsOfConsecutiveGroupsOverlap(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.execute("MSET {a}from 1000 {a}to 0")
		f.SetBehavior(executortest.Behavior{IsAutomatic: true})
		c, other := f.newClient(), f.newClient()
		last, unrelated := c.prefetch("INCR {a}to"), other.prefetch("INCR {a}other")
		f.Engine.ReadDelay = 10 * time.Millisecond
		for _, payment := range listPayments(50) {
			c.submit(payment)
		}
		c.submitGroup(last).expectNoReply()
		other.submitGroup(unrelated).expectReplies("1")
		time.Sleep(3*f.Engine.ReadDelay + time.Millisecond) // Each payment reads three keys.
		last.expectReplies("51")
	})
}

func TestDeposedPrimaryRedirectsWithoutWaitingForTheDisk(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.Engine.ReadDelay = time.Minute
		group := f.newClient().submit(listPayments(1)...)
		f.Update(func(progress *shard.Progress) { progress.LeaderEpoch, progress.Primary = 0, "successor" })
		group.expectReplies("-other_primary")
		time.Sleep(4 * f.Engine.ReadDelay)
	})
}

func TestPaymentAllocatesNothing(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.execute("MSET {a}from 1000000 {a}to 0")
		synctest.Wait()
		const paymentCount = 100
		group, p := f.newClient().prefetch(listPayments(paymentCount)...), newPipeline(f.executor)
		p.epoch, p.progress = 1, f.executor.Progress()
		p.updateOverlay()
		allocationCount := testing.AllocsPerRun(10, func() {
			p.executeGroup(&group.Group)
			p.overlay.active.reset()
			p.transaction.Reset()
			p.open.groups = p.open.groups[:0]
		})
		if allocationCount > 0 || p.last < 10*paymentCount {
			f.t.Errorf("allocation_count=%v per group with last=%d, expected 0 with every payment written", allocationCount, p.last)
		}
	})
}

func TestExpiredPaymentLeavesOverlay(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		payments := listPayments(2)
		f.execute(append([]string{"MSET {a}from 10 {a}to 0"}, payments...)...)
		f.executor.AdvanceHorizons(writeset.Horizons{Sequence: 3}, 3)
		f.execute("GET {a}")
		executortest.CheckReplies(t, f.execute(payments...), "-EXPIRED", "[duplicate 0:1:4]")
	})
}
