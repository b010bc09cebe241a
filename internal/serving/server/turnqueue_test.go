package server

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/base/wakeup"
)

// startWaiters queues count goroutines, each of which sends its index once it has a turn.
func startWaiters(queue *turnQueue, count int) <-chan int {
	granted := make(chan int, count)
	for index := range count {
		go func() {
			queue.acquire(wakeup.New())
			granted <- index
		}()
		synctest.Wait()
	}
	return granted
}

func TestTurnLimitFollowsIdleProcessors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiterCount = 200
		var idleCount atomic.Int64
		queue := newTurnQueue(1, 2, 1000, func() int { return int(idleCount.Load()) })
		granted := startWaiters(queue, waiterCount)
		expectGrants := func(idle int64, expected int) {
			t.Helper()
			idleCount.Store(idle)
			if time.Sleep(time.Second); len(granted) != expected {
				t.Fatalf("grant_count=%d with idle_count=%d, expected %d", len(granted), idle, expected)
			}
		}
		expectGrants(1, 2)
		expectGrants(4, maxTurnCount)
		expectGrants(0, maxTurnCount)
		for range maxTurnCount {
			<-granted
			queue.release()
		}
		expectGrants(0, 1)
		for expected := maxTurnCount; expected < waiterCount; expected++ {
			if index := <-granted; index != expected {
				t.Fatalf("waiter=%d got a turn before waiter=%d", index, expected)
			}
			queue.release()
		}
	})
}

func TestPendingRequestsWithholdTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newTurnQueue(1, 2, 1000, func() int { return 8 })
		queue.addPending(1000)
		granted := startWaiters(queue, 1)
		if time.Sleep(time.Second); len(granted) != 0 {
			t.Fatal("a turn was granted at the limit of pending bytes")
		}
		queue.addPending(-1)
		<-granted
	})
}

func TestPaymentsPassBacklogOfOtherRequests(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		f.connect().send("SET {a}from 9", "SET {a}to 0").expectReplies("OK", "OK")
		resume := f.pauseReplication()
		const readCount = 5000
		readers := make([]*client, 10)
		for index := range readers {
			readers[index] = f.connect().send(slices.Repeat([]string{"GET {a}absent"}, readCount)...)
		}
		if used := f.server.memory.Used(); used > 2*maxPendingDataSize {
			f.t.Errorf("buffer_bytes=%d of reads are in the executor, expected about %d", used, maxPendingDataSize)
		}
		frameCount := f.GetFrameCount()
		f.connect().send("PING", "TRANSFER {a}p1 {a}from {a}to 1", "GET {a}to", "FCALL transfer 3 {a}p2 {a}from {a}to 1").expectReplies("PONG")
		time.Sleep(batchTimeout)
		if f.GetFrameCount() == frameCount {
			f.t.Error("the payments wait behind the reads")
		}
		resume()
		time.Sleep(time.Second / 2)
		for _, reader := range readers {
			reader.expectReplies(slices.Repeat([]string{"nil"}, readCount)...)
		}
	})
}

func TestReadsPassPacedWrite(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		largeWrite := "SET {a}value " + strings.Repeat("x", maxPendingDataSize)
		f.connect().send("TRANSFER {a}p {a}from {a}to 1").expectReplies("-NOACCOUNT")
		f.connect().send(largeWrite).expectReplies("OK")
		paced := f.connect().send(largeWrite)
		f.connect().send("GET {a}absent").expectReplies("nil")
		paced.expectNoReply()
	})
}

func TestRequestsAfterPaymentShareItsClass(t *testing.T) {
	turn := newTurn(newScheduler())
	turn.observeRequest([][]byte{[]byte("FCALL"), []byte("Transfer")}, false)
	if class := turn.classify(classData); class != classSinglePayment {
		t.Errorf("a payment has class=%d", class)
	}
	for count := 1; count <= 2*paymentCredit; count++ {
		turn.observeRequest([][]byte{[]byte("GET")}, true)
		if class := turn.classify(classData); (class == classPipelinedPayment) != (count <= paymentCredit) {
			t.Errorf("read number %d after a payment has class=%d", count, class)
		}
	}
}
