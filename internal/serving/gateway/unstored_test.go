package gateway

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/serving/routing"
	"example.com/cascade/internal/serving/routing/routingtest"
)

func TestRetryOfWriteWithoutStoredResultSeesNoLaterWrite(t *testing.T) {
	for _, testCase := range []struct{ setup, first, second, expected string }{
		{"ACCOUNT.OPEN {a}x CURRENCY EUR FLOOR -10", "RELEASE {a}h", "HOLD {a}h {a}x 1 TIMEOUT 1000", "-NOHOLD"},
		{"SET {a}x text", "ACCOUNT.OPEN {a}x CURRENCY EUR", "DEL {a}x", "-"},
	} {
		runGateway(t, Options{}, func(f *fixture) {
			client := f.connect()
			client.send(testCase.setup).readReplies(1)
			client.expectReplies("INCR a", ":1")
			f.injectFaults(strings.Fields(testCase.first)[0], faultDropReplies)
			client.send(testCase.first + ";" + testCase.second)
			time.Sleep(dialDelay)
			f.Publish("voter2:1")
			if first, second := client.readReplies(1), client.readReplies(1); !strings.HasPrefix(first, testCase.expected) || strings.HasPrefix(first, "-UNCERTAIN") || second[0] == '-' {
				f.t.Errorf("request=%q has reply=%q, expected %q; the next has reply=%q", testCase.first, first, testCase.expected, second)
			}
		})
	}
}

func TestStoredAbortIsFinal(t *testing.T) {
	for _, firstFault := range []fault{faultNone, faultCloseAfterCommit} {
		runGateway(t, Options{}, func(f *fixture) {
			f.refusesSessions = true // No fence then proves that the first attempt has ended.
			client := f.connect()
			client.expectReplies("ACCOUNT.OPEN {a}x CURRENCY EUR", "*2 $2 ok")
			f.injectFaults("ATOMIC", firstFault)
			now := time.Now()
			client.expectReplies(fmt.Sprintf("ATOMIC {a} %d id DO 4 BALANCE {a}x AT %d", now.UnixMilli(), now.AddDate(100, 0, 0).UnixMilli()), "-EXECABORT index=0 code=STALE")
		})
	}
}

// The second write arrives in another burst, long before the rejection of the first.
func TestNoWriteOvertakesRejectedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.wrapHandler(func(address string, command []string, handle routingtest.Handler) string {
			if slices.Contains(command, "{a}deposit") {
				time.Sleep(2 * burstDuration)
				return "-IOERR a storage read failed\r\n"
			}
			return handle(address, command)
		})
		f.startGateway(Options{}, routing.Identity{})
		client := f.connect()
		client.expectReplies("MSET {a}1 10 {a}2 0 {a}3 0", "+OK")
		client.send("TRANSFER {a}deposit {a}1 {a}2 10")
		time.Sleep(burstDuration + burstDuration/2)
		client.send("TRANSFER {a}payment {a}2 {a}3 10;GET {a}1")
		for _, expected := range []string{"-UNCERTAIN cause=ioerr", "-UNCERTAIN cause=ioerr", "$2 10"} {
			if reply := client.readReplies(1); !strings.HasPrefix(reply, expected) {
				t.Errorf("reply=%q, expected %q", reply, expected)
			}
		}
		client.expectReplies("INCR {a}2", ":1")
	})
}

func TestOverloadLastsWhileItsRefusalWaitsForEarlierReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isOverloaded atomic.Bool
		f := newFixture(t)
		f.wrapHandler(func(address string, command []string, handle routingtest.Handler) string {
			if slices.Contains(command, "b") {
				time.Sleep(time.Second)
			} else if command[0] == "TRANSFER" && isOverloaded.Swap(false) {
				return string(routing.EncodeError(errorcode.FormatOverload("test")))
			}
			return handle(address, command)
		})
		f.startGateway(Options{}, routing.Identity{})
		client := f.connect()
		client.expectReplies("MSET {a}1 10 {a}2 0 {a}3 0", "+OK")
		isOverloaded.Store(true)
		client.send("INCR b;TRANSFER {a}deposit {a}1 {a}2 10")
		time.Sleep(2 * burstDuration)
		if replies := client.send("TRANSFER {a}payment {a}2 {a}3 10").readReplies(3); strings.Count(replies, "-UNCERTAIN cause=overload") != 2 {
			t.Errorf("replies=%q, expected a refusal of both payments", replies)
		}
		time.Sleep(burstDuration)
		client.expectReplies("TRANSFER {a}deposit {a}1 {a}2 10", "*2 $2 ok")
	})
}

// The retry of the first payment is refused, while the last two writes still have the numbers of the lost attempt.
func TestRefusalAfterFailoverKeepsNumbersInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isSilent, refusesWrites atomic.Bool
		f := newFixture(t)
		f.wrapHandler(func(address string, command []string, handle routingtest.Handler) string {
			switch {
			case address == "voter1:2" && isSilent.Load():
				return ""
			case command[0] == "CASCADE.RESUME":
				refusesWrites.Store(false)
			case slices.Contains(command, "{a}refused"):
				refusesWrites.Store(command[0] != "CASCADE.NUMBERED")
				return "-CHANNEL the channel is stopped\r\n"
			case refusesWrites.Load() && command[0] != "CASCADE.DEADLINE":
				return "-TRYAGAIN\r\n"
			}
			return handle(address, command)
		})
		f.startGateway(Options{}, routing.Identity{})
		refused, payer, counter := f.connect(), f.connect(), f.connect()
		counter.expectReplies("MSET {a}1 10 {a}2 0", "+OK")
		isSilent.Store(true)
		for index, client := range []*testClient{refused, payer, counter} {
			client.send([]string{"TRANSFER {a}refused {a}1 {b}2 1", "TRANSFER {a}p {a}1 {a}2 1", "INCR a;INCR a"}[index])
			time.Sleep(10 * time.Millisecond)
		}
		f.Publish("voter2:1")
		for client, expected := range map[*testClient]string{refused: "-UNCERTAIN", payer: "*2 $2 ok", counter: ":1"} {
			if reply := client.readReplies(1); !strings.HasPrefix(reply, expected) {
				t.Errorf("reply=%q, expected %q", reply, expected)
			}
		}
		if reply := counter.readReplies(1); reply != ":2" {
			t.Errorf("the second INCR has reply=%q, expected 2", reply)
		}
	})
}
