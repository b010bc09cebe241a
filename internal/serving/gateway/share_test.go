package gateway

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/serving/routing"
	"example.com/cascade/internal/serving/routing/routingtest"
)

func TestNodeOverloadIsPassedOnInOrderAndNotRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isOverloaded atomic.Bool
		var refusedCount atomic.Int64
		f := newFixture(t)
		f.wrapHandler(func(address string, command []string, handle routingtest.Handler) string {
			if isOverloaded.Load() && strings.Contains(strings.Join(command, " "), "{a}") {
				refusedCount.Add(1)
				return string(routing.EncodeError(errorcode.FormatOverload("test")))
			}
			return handle(address, command)
		})
		f.startGateway(Options{}, routing.Identity{})
		client := f.connect()
		client.expectReplies("MSET {a}1 10 {a}2 0 {a}3 0", "+OK")
		const first, second = "TRANSFER {a}p1 {a}1 {a}2 10", "TRANSFER {a}p2 {a}2 {a}3 10"
		const uncertain, unavailable = "-UNCERTAIN cause=overload this attempt did nothing: test", "-UNAVAILABLE cause=overload this attempt did nothing: test"

		isOverloaded.Store(true)
		client.expectReplies(first+";ZRANGE {a}set 0 -1;DEL {a}1", uncertain+" "+unavailable+" "+unavailable)
		isOverloaded.Store(false)
		// The node would execute the rest of the pipeline, and decline it. Other shards and clients are not affected.
		client.expectReplies(second+";EXISTS b", uncertain+" :0")
		f.connect().expectReplies("GET {a}1", "$2 10")
		if time.Sleep(burstDuration); refusedCount.Load() > 3 {
			t.Errorf("refused_count=%d at the node, expected at most one for each of 3 requests", refusedCount.Load())
		}
		client.expectReplies(first, "*2 $2 ok")
		client.expectReplies(second+";GET {a}3", "*2 $2 ok")
	})
}

func TestBacklogOfSharedUpstreamIsRefused(t *testing.T) {
	const clientCount, roundCount, roundLength, roundInterval = 8, 70, 40, 100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.wrapHandler(func(address string, command []string, handle routingtest.Handler) string {
			reply := handle(address, command)
			if command[0] == "TRANSFER" && !strings.HasPrefix(reply, "-") {
				time.Sleep(time.Millisecond) // A third of the offered rate. As on a node, a refusal takes no such time.
			}
			return reply
		})
		f.startGateway(Options{}, routing.Identity{})
		f.connect().expectReplies("MSET {a}from 1000000 {a}to 0", "+OK")
		var clients sync.WaitGroup
		var paidCount, unknownCount, refusedCount atomic.Int64
		for index := range clientCount {
			client := f.connect()
			clients.Go(func() {
				for round := range roundCount {
					payments := make([]string, roundLength)
					for offset := range payments {
						payments[offset] = fmt.Sprintf("TRANSFER {a}%d.%d.%d {a}from {a}to 1", index, round, offset)
					}
					client.send(strings.Join(payments, ";"))
					time.Sleep(roundInterval)
				}
			})
			clients.Go(func() {
				replies := client.readReplies(roundCount * roundLength)
				paidCount.Add(int64(strings.Count(replies, " ok ") + strings.Count(replies, " duplicate ")))
				unknownCount.Add(int64(strings.Count(replies, "-UNCERTAIN the request may have been executed")))
				refusedCount.Add(int64(strings.Count(replies, "-UNCERTAIN cause=overload this attempt did nothing: the gateway or the shard behind it is too slow")))
			})
		}
		clients.Wait()
		if refusedCount.Load() == 0 || paidCount.Load() < 4000 {
			t.Errorf("paid_count=%d and refused_count=%d, expected at least 4000 and 1", paidCount.Load(), refusedCount.Load())
		}
		// The node may still be working through requests that the gateway has withdrawn. No refused one may pay.
		time.Sleep(10 * time.Second)
		var size, balance int64
		reply := f.connect().send("GET {a}to").readReplies(1)
		if _, err := fmt.Sscanf(reply, "$%d %d", &size, &balance); err != nil || balance < paidCount.Load() || balance > paidCount.Load()+unknownCount.Load() {
			t.Errorf("balance=%q, expected paid_count=%d and at most unknown_count=%d more", reply, paidCount.Load(), unknownCount.Load())
		}
	})
}

// The first payment is the limit in docs/guarantees.md, "Order after a refusal". The second states its dependency.
func TestRequestAfterRefusalIsDeclinedOnlyWithoutCondition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isOverloaded atomic.Bool
		f := newFixture(t)
		f.wrapHandler(func(address string, command []string, handle routingtest.Handler) string {
			if command[0] == "TRANSFER" && isOverloaded.Swap(false) {
				return string(routing.EncodeError(errorcode.FormatOverload("test")))
			}
			return handle(address, command)
		})
		f.startGateway(Options{}, routing.Identity{})
		client := f.connect()
		client.expectReplies("MSET {a}1 10 {a}2 0 {a}3 0", "+OK")
		const deposit, plain = "TRANSFER {a}deposit {a}1 {a}2 10", "TRANSFER {a}plain {a}2 {a}3 10"
		formatConditional := func(requestID string) string {
			return fmt.Sprintf("ATOMIC {a} %d %s MEMBEREQ {a}deposit status ok DO 5 TRANSFER {a}conditional {a}2 {a}3 10", time.Now().UnixMilli(), requestID)
		}

		isOverloaded.Store(true)
		client.send(deposit)
		time.Sleep(burstDuration)
		replies := client.send(plain + ";" + formatConditional("first")).readReplies(3)
		if !regexp.MustCompile(`^-UNCERTAIN cause=overload .* -INSUFFICIENT .* -CONDITION `).MatchString(replies) {
			t.Fatalf("replies=%q, expected a refusal, a decline and a false condition", replies)
		}
		client.expectReplies(deposit, "*2 $2 ok")
		client.expectReplies(plain, "-INSUFFICIENT")
		client.expectReplies(formatConditional("second"), "*3 $2 ok")
		client.expectReplies("MGET {a}1 {a}2 {a}3", "*3 $1 0 $1 0 $2 10")
	})
}
