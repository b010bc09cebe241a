package client

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"

	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command/commandtest"
	"example.com/cascade/internal/serving/routing/routingtest"
)

func TestOversizedLegIsNeverSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handle, listRequests := replyInOrder(okReply)
		client, _ := connectToFake(t, Options{}, handle)
		_, err := client.TransferAtomic(t.Context(), Payment{Memo: strings.Repeat("m", resp.MaxRequestSize)}, testPayment)
		if err == nil || len(listRequests()) > 0 {
			t.Errorf("err=%v and request_count=%d, expected an error and no request", err, len(listRequests()))
		}
	})
}

func TestReplicaOfAnotherClusterIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, cluster := connectToFake(t, Options{}, func(string, []string) string { return "+999\r\n" })
		cluster.Update(func(state *routingtest.State) { state.ForeignAddress = "reader1:1" })
		if value, err := client.ReadAfterOn(t.Context(), "reader1:1", Token{}, "GET", "x").ToString(); err == nil {
			t.Errorf("value=%q, expected an error", value)
		}
	})
}

func TestSeedMayFailBeforeFirstRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, cluster := connectToFake(t, Options{}, func(string, []string) string { return okReply })
		cluster.Pause("voter1:1")
		cluster.Publish("voter2:1")
		if _, err := client.Transfer(t.Context(), testPayment); err != nil {
			t.Error(err)
		}
	})
}

// The clock of synctest starts in the year 2000, so entering it sets the clock back.
func TestPaymentIDFollowsClockCorrection(t *testing.T) {
	NewPaymentID()
	synctest.Test(t, func(t *testing.T) {
		id := uuid.MustParse(NewPaymentID())
		if issuedAt := time.Unix(id.Time().UnixTime()); id.Version() != 7 || !issuedAt.Equal(time.Now()) {
			t.Errorf("id=%s has time=%v, expected %v", id, issuedAt, time.Now())
		}
	})
}

func TestForcedFailoverIsFoundWhileOldVotersAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, cluster := connectToFake(t, Options{RetryTimeout: 5 * time.Second}, func(address string, _ []string) string {
			if address != "relay1:1" {
				return "-CLUSTERDOWN\r\n"
			}
			return okReply
		})
		time.AfterFunc(time.Second, func() { cluster.Update(func(state *routingtest.State) { state.PromotedAddress = "relay1:1" }) })
		if _, err := client.Transfer(t.Context(), testPayment); err != nil {
			t.Error(err)
		}
	})
}

func TestStaleReplicaFailsOnlyOneCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isStale atomic.Bool
		isStale.Store(true)
		client, _ := connectToFake(t, Options{Region: "east"}, func(address string, _ []string) string {
			if address == "reader1:1" && isStale.Load() {
				time.Sleep(time.Second)
				return "-STALE\r\n"
			}
			return "+" + address + "\r\n"
		})
		token, _ := ParseToken("0:1:5")
		readAddresses := func() map[string]int {
			counts := map[string]int{}
			for range 30 {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
				address, _ := client.ReadAfter(ctx, token, "GET", "x").ToString()
				counts[address]++
				cancel()
				time.Sleep(time.Second)
			}
			return counts
		}
		if counts := readAddresses(); counts[""] != 1 {
			t.Errorf("counts=%v, expected one failure", counts)
		}
		isStale.Store(false)
		if counts := readAddresses(); counts["reader1:1"] < 20 {
			t.Errorf("counts=%v, expected reader1 to be used again", counts)
		}
	})
}

func TestCanceledCallsSpareLargeWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		store := commandtest.NewStore()
		cluster := routingtest.NewCluster(t.Context(), 1, func() routingtest.Handler {
			connection := &commandtest.Connection{Store: store}
			return func(_ string, command []string) string {
				switch command[0] {
				case "HELLO", "CASCADE.RESUME":
					return "+OK\r\n"
				case "TRANSFER":
					time.Sleep(100 * time.Millisecond)
				case "IDEMPOTENT":
					time.Sleep(2 * time.Second)
				}
				mutex.Lock()
				defer mutex.Unlock()
				if reply, err := connection.Execute(command...); err == nil {
					return reply
				}
				return "-TRYAGAIN\r\n"
			}
		})
		client, err := Connect(t.Context(), Options{Addresses: []string{"voter1:1"}, Dial: cluster.Dial, RetryTimeout: 3 * time.Second})
		if err != nil {
			t.Fatal(err)
		}
		defer time.Sleep(time.Minute)
		defer client.Close()
		go func() {
			for range 20 {
				time.Sleep(100 * time.Millisecond)
				ctx, cancel := context.WithCancel(t.Context())
				time.AfterFunc(time.Millisecond, cancel)
				_, _ = client.Transfer(ctx, testPayment)
			}
		}()
		if reply, _ := client.Write(t.Context(), "SET", "x", strings.Repeat("v", 1<<20)); reply.Error() != nil {
			t.Error(reply.Error())
		}
	})
}
