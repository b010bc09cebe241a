package executor

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/executor/executortest"
)

// Each EXISTS shares a key with the payment, and so cannot be precomputed.
func TestSlowCommandsLinkedToPaymentAreRefused(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.execute("MSET {a}from 10 {a}to 0")
		requests := []string{"MULTI", "TRANSFER {a}p {a}from {a}to 1"}
		for index := range 100 {
			requests = append(requests, fmt.Sprint("EXISTS {a}from {a}", index))
		}
		c := f.newClient()
		group := c.prefetch(append(requests, "EXEC")...)
		group.clearPrefetched()
		group.requests[0].prefetchEnd = 0
		group.hasPayment = false // It would be prefetched again.
		f.Engine.ReadDelay = 100 * time.Millisecond
		f.executor.limits.deferredTimeout = time.Hour
		f.SetBehavior(executortest.Behavior{IsAutomatic: true})
		c.submitGroup(group)
		for range 200 {
			f.advanceClock(time.Second)
			if err := f.executor.CheckProgress(); err != nil {
				t.Fatal(err)
			}
		}
		group.expectReplies("-limit its commands delay other clients")
	})
}

func TestBlockedExecutorIsReported(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		c := f.newClient()
		group := c.prefetch("GET {a}")
		group.prefetched[0].isLoaded = false
		f.Engine.ReadDelay = time.Minute
		c.submitGroup(group)
		if f.advanceClock(maxStepDuration); f.executor.CheckProgress() == nil {
			t.Error("a blocked executor reports no error")
		}
		time.Sleep(time.Minute)
		if synctest.Wait(); f.executor.CheckProgress() != nil {
			t.Error("an idle executor reports an error")
		}
	})
}

func TestReadOfManyKeysHasTheLimitOnValues(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.execute("SET {a} " + strings.Repeat("v", 200<<10))
		c := f.newClient()
		for count, isRefused := range map[int]bool{150: false, 200: true} {
			err := f.executor.ReadCommitted(c.prepareCall("EXISTS"+strings.Repeat(" {a}", count)), new(resp.Writer), &c.newGroup().Memory)
			if errors.Is(err, errNamedValuesTooLarge) != isRefused {
				t.Errorf("key_count=%d error=%v", count, err)
			}
		}
	})
}

func TestNoFrameExceedsThePayloadLimit(t *testing.T) {
	limits := getUnpacedLimits()
	limits.payloadSize = 1000
	runWithLimits(t, limits, func(f *fixture) {
		value := strings.Repeat("v", 600)
		executortest.CheckReplies(t, f.execute("SET {a}1 "+value, "SET {a}2 "+value, "EXISTS {a}1 {a}2"), "OK", "-limit", "1")
	})
}

// A committed read runs on the executor's goroutine if its epoch ends before its confirmation.
func TestRepeatedScanWaitsForLargeWrite(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		c := f.newClient()
		scan := c.newGroup()
		if _, err := f.executor.AddCommittedRead(&scan.Group, c.prepareCall("SCAN 0")); err != nil {
			t.Fatal(err)
		}
		f.Promote(2)
		f.Apply()
		write := f.newClient().submit("MSET" + strings.Repeat(" {a} 1", maxInlineArgumentCount))
		f.Commit()
		write.expectReplies("OK")
		c.submitGroup(scan)
		f.Confirm()
		f.Apply()
		f.advanceClock(0)
		f.Confirm()
		scan.expectReplies("[0 [{a}]]")
	})
}
