package gateway

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/routing"
	"example.com/cascade/internal/serving/routing/routingtest"
)

// Each client holds a watch, and has a slow range read or a large write in flight. Together they wait longer than the request timeout.
func TestConnectionsToNodesAreBoundedWhateverClientsSend(t *testing.T) {
	const clientCount, readDuration = 20 * maxDedicatedCount, 200 * time.Millisecond
	const maxStandbyCount = 1 + 2*2 + maxRetiredCount // Discovery, and shared reads and writes in two protocol versions.
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.wrapHandler(func(address string, command []string, handle routingtest.Handler) string {
			if command[0] == "ZRANGE" {
				time.Sleep(readDuration)
			}
			f.Update(func(state *routingtest.State) {
				if primary, other := state.OpenCounts["voter1:2"], state.OpenCounts["voter2:2"]; primary > maxStandbyCount+maxDedicatedCount || other > maxStandbyCount {
					t.Errorf("connection_count=%d on the primary and %d on another voter", primary, other)
				}
			})
			return handle(address, command)
		})
		f.startGateway(Options{}, routing.Identity{})
		var watching, clients sync.WaitGroup
		watching.Add(clientCount)
		for index := range clientCount {
			clients.Go(func() {
				client, key := f.connect(), fmt.Sprint("{a}", index)
				client.expectReplies(fmt.Sprint("HELLO ", 2+index%2), "")
				client.expectReplies("WATCH "+key+";ZRANGE {a}set 0 -1;SET {a}large "+strings.Repeat("v", 2*maxSharedRequestSize), "+OK *0 +OK")
				watching.Done()
				watching.Wait()
				client.expectReplies("MULTI;INCR "+key+";EXEC", "+OK +QUEUED *1 :1")
			})
		}
		clients.Wait()
	})
}

func TestEndlessPipelinesDoNotKeepTheirUpstreams(t *testing.T) {
	const readDuration = 10 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.wrapHandler(func(address string, command []string, handle routingtest.Handler) string {
			if command[0] == "ZRANGE" {
				time.Sleep(readDuration)
			}
			return handle(address, command)
		})
		f.startGateway(Options{}, routing.Identity{})
		var clients sync.WaitGroup
		var isStopped atomic.Bool
		for range maxDedicatedCount {
			clients.Go(func() {
				client := f.connect().send("ZRANGE a 0 -1")
				for !isStopped.Load() {
					client.expectReplies("ZRANGE a 0 -1", "*0")
				}
				client.readReplies(1)
			})
		}
		time.Sleep(time.Second)
		client := f.connect()
		_ = client.socket.SetDeadline(time.Now().Add(10 * readDuration))
		client.expectReplies("ZRANGE a 0 -1", "*0")
		isStopped.Store(true)
		clients.Wait()
	})
}

func TestAccountWaitsForNoLoanOfAnother(t *testing.T) {
	const readDuration = 500 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.wrapHandler(func(address string, command []string, handle routingtest.Handler) string {
			if command[0] == "ZCOUNT" {
				time.Sleep(readDuration)
			}
			return handle(address, command)
		})
		f.startGateway(Options{}, routing.Identity{})
		other := f.connect()
		other.expectReplies("AUTH payer secret", "+OK")
		var clients sync.WaitGroup
		for range 2 * maxDedicatedCount {
			clients.Go(func() { f.connect().expectReplies("ZCOUNT a 0 1", ":0") })
		}
		time.Sleep(readDuration / 10)
		_ = other.socket.SetDeadline(time.Now().Add(readDuration / 10))
		other.expectReplies("ZRANGE a 0 -1", "*0")
		clients.Wait()
	})
}

func TestPendingPaymentKeepsNoLoan(t *testing.T) {
	const pendingReply, creditedReply = "*2\r\n$7\r\npending\r\n+0:1:7\r\n", "*3\r\n+ok\r\n+0:1:7\r\n+1:2:9\r\n"
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.wrapHandler(func(address string, command []string, handle routingtest.Handler) string {
			switch command[0] {
			case "TRANSFER":
				return string(resp.StageProvisional) + ":1\r\n" + pendingReply
			case "ZCOUNT":
				return string(resp.StageFinal) + ":1\r\n" + creditedReply + ":0\r\n"
			}
			return handle(address, command)
		})
		f.startGateway(Options{}, routing.Identity{})
		payer := f.connect().send("TRANSFER {a}p {a}x {b}y 1;ZRANGE a 0 -1")
		time.Sleep(dialDelay)
		// This client gets the payer's connection, and so the final reply passes it, only if the payer has returned that.
		f.connect().expectReplies("ZCOUNT a 0 1", ":0")
		if replies := payer.readReplies(2); replies != "*3 +ok +0:1:7 +1:2:9 *0" {
			t.Errorf("replies=%q, expected the final reply and the read", replies)
		}
	})
}
