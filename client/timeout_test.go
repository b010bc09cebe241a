package client

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/serving/command/commandtest"
	"example.com/cascade/internal/serving/routing/routingtest"
)

// newSimulatedCluster returns a shard that, like a real primary, refuses a late write and the requests behind it.
func newSimulatedCluster(ctx context.Context) *routingtest.Cluster {
	var mutex sync.Mutex
	store := commandtest.NewStore()
	return routingtest.NewCluster(ctx, 1, func() routingtest.Handler {
		session, isRefusing := &commandtest.Connection{Store: store}, false
		return func(_ string, command []string) string {
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case command[0] == "HELLO":
				return "%0\r\n"
			case command[0] == "CASCADE.RESUME":
				isRefusing = false
				return "+OK\r\n"
			case isRefusing && command[0] != "CASCADE.DEADLINE":
				return "-TRYAGAIN\r\n"
			}
			reply, err := session.Execute(command...)
			if err != nil {
				isRefusing, reply = true, "-TRYAGAIN "+errorcode.FencedText+"\r\n"
			}
			return reply
		}
	})
}

func TestCallWithShortTimeoutFailsNoOtherCall(t *testing.T) {
	const roundTrip = 70 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		cluster := newSimulatedCluster(t.Context())
		sender, err := Connect(t.Context(), Options{Addresses: []string{routingtest.Members[0].Address}, Dial: cluster.Dial, ConnectionCount: 1})
		if err != nil {
			t.Fatal(err)
		}
		defer sender.Close()
		cluster.Update(func(state *routingtest.State) { state.LinkDelay = roundTrip })
		writeKey := func(key string, timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			reply, _ := sender.Write(ctx, "SET", key, "1")
			return reply.Error()
		}
		if err := errors.Join(writeKey("first", time.Minute), writeKey("control", 2*roundTrip)); err != nil {
			t.Fatal(err)
		}
		var calls sync.WaitGroup
		defer calls.Wait()
		calls.Go(func() {
			if err := writeKey("late", roundTrip/2); err == nil || errors.Is(err, ErrUncertain) {
				t.Errorf("a call with a timeout of half a round trip got error=%v, expected a certain failure", err)
			}
		})
		synctest.Wait()
		if err := writeKey("other", 2*roundTrip); err != nil {
			t.Errorf("a call with a timeout of two round trips got error=%v", err)
		}

		cluster.Update(func(state *routingtest.State) { state.LinkDelay = 0 })
		_ = writeKey("sample", roundTrip/2) // It measures the link, even if it is not sent.
		synctest.Wait()
		if err := writeKey("fast", roundTrip/2); err != nil {
			t.Errorf("a call on a link that has become fast got error=%v", err)
		}
	})
}

// slowContext delays each call of Err, as a busy machine delays a batch between two of its requests.
type slowContext struct{ context.Context }

func (c slowContext) Err() error {
	time.Sleep(time.Millisecond)
	return c.Context.Err()
}

// The first payment's timeout is below the known round trip. Its attempt measures the link again, which has become fast.
func TestBatchSendsNoPaymentAfterUnsentOne(t *testing.T) {
	const roundTrip = 70 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		cluster := newSimulatedCluster(t.Context())
		sender, err := Connect(t.Context(), Options{Addresses: []string{routingtest.Members[0].Address}, Dial: cluster.Dial, ConnectionCount: 1})
		if err != nil {
			t.Fatal(err)
		}
		defer sender.Close()
		cluster.Update(func(state *routingtest.State) { state.LinkDelay = roundTrip })
		for _, balance := range [][2]string{{"{a}first", "1"}, {"{a}second", "0"}, {"{a}third", "0"}} {
			if reply, _ := sender.Write(t.Context(), "SET", balance[0], balance[1]); reply.Error() != nil {
				t.Fatal(reply.Error())
			}
		}
		cluster.Update(func(state *routingtest.State) { state.LinkDelay = 0 })
		payments := []Payment{{Key: "{a}p1", From: "{a}first", To: "{a}second", Amount: 1}, {Key: "{a}p2", From: "{a}second", To: "{a}third", Amount: 1}}
		ctx, cancel := context.WithTimeout(t.Context(), roundTrip/2)
		defer cancel()
		if results := sender.TransferBatch(slowContext{ctx}, payments); results[0].Err == nil {
			t.Fatal("the first payment was sent, expected its timeout to be too short")
		}
		for index, result := range sender.TransferBatch(t.Context(), payments) {
			if result.Err != nil {
				t.Errorf("the retry of the payment at index=%d got error=%v", index, result.Err)
			}
		}
	})
}

func TestReplicaReadLeavesSilentReplicaAfterResponseTimeout(t *testing.T) {
	const responseTimeout, tolerance = 5 * time.Second, 100 * time.Millisecond
	var err error
	var elapsed time.Duration
	synctest.Test(t, func(t *testing.T) {
		client, _ := connectToFake(t, Options{ResponseTimeout: responseTimeout}, func(_ string, command []string) string {
			if command[0] == "GET" {
				return routingtest.StaySilent
			}
			return "+OK\r\n"
		})
		startedAt := time.Now()
		err = client.ReadAfterOn(t.Context(), "reader1:1", Token{}, "GET", "key").Error()
		elapsed = time.Since(startedAt)
	})
	if !errors.Is(err, errSilent) || elapsed > responseTimeout+tolerance {
		t.Errorf("error=%v came after elapsed=%s, expected errSilent after %s", err, elapsed, responseTimeout)
	}
}
