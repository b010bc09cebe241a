package server

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/shard"
)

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
		paced := f.connect().send(largeWrite)
		f.connect().send("GET {a}absent").expectReplies("nil")
		paced.expectNoReply()
		time.Sleep(2 * time.Second)
		paced.expectReplies("OK")
	})
}

// startPacedReads starts a large write that is paced for a payment, and then readCount reads of valueSize bytes that wait for it.
func (f *fixture) startPacedReads(valueSize, readCount int) (waitForReads func()) {
	value := strings.Repeat("x", valueSize)
	f.connect().send("SET {a}document " + value).expectReplies("OK")
	f.connect().send("TRANSFER {a}p {a}from {a}to 1").expectReplies("-NOACCOUNT")
	f.connect().send("SET {a}value " + strings.Repeat("x", maxPendingDataSize)).expectNoReply()
	readers := make([]*client, readCount)
	for index := range readers {
		readers[index] = f.connect().send("GET {a}document")
	}
	return func() {
		time.Sleep(5 * time.Second)
		for _, reader := range readers {
			reader.expectReplies(value)
		}
		if size := f.server.scheduler.shares[""].data.delayedSize.Load(); size != 0 {
			f.t.Errorf("delayed_size=%d after the last reply, expected 0", size)
		}
	}
}

func TestReadsPassReadsThatWaitForLargeWrite(t *testing.T) {
	for valueSize, readCount := range map[int]int{3 << 20: 1, 1 << 20: 8} {
		runServer(t, Options{}, func(f *fixture) {
			waitForReads := f.startPacedReads(valueSize, readCount)
			f.connect().send("GET {a}absent").expectReplies("nil")
			waitForReads()
		})
	}
}

func TestReadsThatWaitForLargeWriteHoldBoundedMemory(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		const valueSize = 1 << 20
		waitForReads := f.startPacedReads(valueSize, 2*maxDelayedSize/valueSize)
		if used := f.server.memory.Used(); used > 2*maxDelayedSize {
			f.t.Errorf("buffer_bytes=%d, expected at most %d", used, 2*maxDelayedSize)
		}
		waitForReads()
	})
}

func TestRequestsAfterPaymentShareItsClass(t *testing.T) {
	classes := New(Options{}).scheduler.shares[""]
	permit := permit{share: classes}
	permit.observeRequest([][]byte{[]byte("FCALL"), []byte("Transfer")}, 0)
	if permit.classify(classes.data) != classes.singlePayment {
		t.Error("a payment that arrived alone is not in the class of single payments")
	}
	for count := 1; count <= 2*paymentCredit; count++ {
		permit.observeRequest([][]byte{[]byte("GET")}, 1)
		if isPayment := permit.classify(classes.data) == classes.pipelinedPayment; isPayment != (count <= paymentCredit) {
			t.Errorf("read number %d after a payment has is_payment=%t", count, isPayment)
		}
	}
}

func TestRefusedPipelineEndsAtOnce(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		const requestCount = 30_000 // Several times maxPendingDataSize.
		f.Update(func(progress *shard.Progress) { progress.Accepting = false })
		c := f.connect().send(slices.Repeat([]string{"INCR {a}"}, requestCount)...)
		time.Sleep(1100 * time.Millisecond)
		if count := len(c.takeReplies()); count != requestCount {
			f.t.Fatalf("reply_count=%d after the first refusal, expected %d", count, requestCount)
		}
		f.Update(func(progress *shard.Progress) { progress.Accepting = true })
		c.send("INCR {a}").expectReplies("1")
	})
}

func TestColdPaymentsLeaveEventLoopFree(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		f.Engine.ReadDelay = time.Second
		payers := make([]*client, maxWorkerCount)
		for index, request := range formatEach(len(payers), "TRANSFER {a}%d {a}from {a}to 1") {
			payers[index] = f.connect().send(request)
		}
		f.connect().send("PING").expectReplies("PONG")
		time.Sleep(4 * time.Second) // Each reads three keys.
		for _, payer := range payers {
			payer.expectReplies("-NOACCOUNT")
		}
	})
}
