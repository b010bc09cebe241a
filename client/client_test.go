package client

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/valkey-io/valkey-go"

	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/serving/routing/routingtest"
)

const (
	okReply        = "*2\r\n+ok\r\n+0:1:7\r\n"
	duplicateReply = "*2\r\n+duplicate\r\n+0:1:7\r\n"
)

var testPayment = Payment{Key: "p{a}", From: "x{a}", To: "y{a}", Amount: 5}

func TestTransferRetries(t *testing.T) {
	token, _ := ParseToken("0:1:7")
	testCases := []struct {
		name            string
		replies         []string
		expectedReceipt Receipt
		expectedError   error
		isRejected      bool // An error that is not ErrUncertain.
	}{
		{"success", []string{okReply}, Receipt{Token: token, CreditToken: token}, nil, false},
		{"refusals are retried", []string{"-TRYAGAIN\r\n", "-MOVED 1 a:1\r\n", "-LOADING\r\n", "-CLUSTERDOWN\r\n", okReply},
			Receipt{Token: token, CreditToken: token}, nil, false},
		{"uncertain reply", []string{"-UNCERTAIN\r\n", duplicateReply}, Receipt{token, token, true, true}, nil, false},
		{"lost connection", []string{routingtest.CloseConnection, duplicateReply}, Receipt{token, token, true, true}, nil, false},
		{"silent connection", []string{routingtest.StaySilent, okReply}, Receipt{token, token, false, true}, nil, false},
		{"decline after uncertain reply", []string{"-UNCERTAIN\r\n", "-INSUFFICIENT\r\n"}, Receipt{}, ErrInsufficientFunds, true},
		{"conflict", []string{"-CONFLICT\r\n"}, Receipt{}, ErrConflict, true},
		{"rejection", []string{"-NOPERM\r\n", okReply}, Receipt{}, nil, true},
		{"rejection after uncertain reply", []string{"-UNCERTAIN\r\n", "-NOPERM\r\n"}, Receipt{}, ErrUncertain, false},
		{"refused until the timeout", []string{"-CLUSTERDOWN\r\n"}, Receipt{}, nil, true},
		{"uncertain, then refused until the timeout", []string{routingtest.CloseConnection, "-CLUSTERDOWN\r\n"}, Receipt{}, ErrUncertain, false},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				handle, _ := replyInOrder(testCase.replies...)
				client, _ := connectToFake(t, Options{}, handle)
				receipt, err := client.Transfer(t.Context(), testPayment)
				isRejected := err != nil && !errors.Is(err, ErrUncertain)
				if receipt != testCase.expectedReceipt || isRejected != testCase.isRejected ||
					(testCase.expectedError != nil || !isRejected) && !errors.Is(err, testCase.expectedError) {
					t.Errorf("Transfer = %+v, %v; expected %+v, %v, is_rejected=%t",
						receipt, err, testCase.expectedReceipt, testCase.expectedError, testCase.isRejected)
				}
			})
		})
	}
}

// The fake clock advances only when every goroutine is blocked, so a reply at
// the instant of publication shows that no timer was involved.
func TestSilentPrimaryIsLeftAtPublication(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, shard := connectToFake(t, Options{}, func(string, []string) string { return okReply })
		for _, failover := range []struct{ paused, successor string }{{"voter1:1", "voter3:1"}, {"voter3:1", "voter4:1"}} {
			if _, err := client.Transfer(t.Context(), testPayment); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
			shard.Pause(failover.paused, "voter2:1")
			const failoverDuration = 350 * time.Millisecond
			time.AfterFunc(failoverDuration, func() { shard.Publish(failover.successor) })
			start := time.Now()
			receipt, err := client.Transfer(t.Context(), testPayment)
			if elapsed := time.Since(start); err != nil || !receipt.Resent || elapsed != failoverDuration {
				t.Fatalf("Transfer = %+v, %v after %s; expected a re-sent payment after %s", receipt, err, elapsed, failoverDuration)
			}
		}
	})
}

func TestCanceledWriteIsUncertain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _ := connectToFake(t, Options{}, func(string, []string) string { return routingtest.StaySilent })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := client.Transfer(ctx, testPayment); !errors.Is(err, ErrUncertain) || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Transfer past its deadline returned %v", err)
		}
		time.AfterFunc(time.Second, client.Close)
		if _, err := client.Transfer(t.Context(), testPayment); !errors.Is(err, ErrUncertain) || !errors.Is(err, ErrClosed) {
			t.Errorf("Transfer during Close returned %v", err)
		}
	})
}

func TestBatchResendsOnlyUnsettledPayments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handle, listRequests := replyInOrder(okReply, "-TRYAGAIN\r\n", "-INSUFFICIENT\r\n", duplicateReply)
		client, _ := connectToFake(t, Options{}, handle)
		results := client.TransferBatch(t.Context(), []Payment{{"p1", "x", "y", 1, "", 0}, {"p2", "x", "y", 2, "rent", 0}, {"p3", "x", "y", 3, "", 0}})
		if results[0].Err != nil || results[0].Duplicate || !results[1].Duplicate || !errors.Is(results[2].Err, ErrInsufficientFunds) {
			t.Errorf("results = %+v, expected ok, duplicate and a decline", results)
		}
		if requests := listRequests(); len(requests) != 4 || requests[3] != "voter1:1 TRANSFER p2 x y 2 MEMO rent" {
			t.Errorf("requests = %q, expected only p2 to be repeated", requests)
		}
	})
}

func TestReadAfterPrefersRegionAndLeavesStaleReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handle, listRequests := replyInOrder("-STALE\r\n", "+5\r\n", "-STALE\r\n")
		client, _ := connectToFake(t, Options{Region: "east"}, handle)
		token, _ := ParseToken("0:1:7")
		if value, err := client.ReadAfter(t.Context(), token, "GET", "x").ToString(); value != "5" || err != nil {
			t.Errorf("ReadAfter = %q, %v; expected 5", value, err)
		}
		expected := []string{"reader1:1 READAFTER x 0:1:7 GET x", "relay1:1 READAFTER x 0:1:7 GET x"}
		if !slices.Equal(listRequests(), expected) {
			t.Errorf("requests = %q, expected %q", listRequests(), expected)
		}
		if err := client.ReadAfter(t.Context(), token, "GET", "x").Error(); !errors.Is(err, ErrStale) {
			t.Errorf("ReadAfter with only stale replicas returned %v", err)
		}
	})
}

func TestWriteRepeatsItsRequestID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handle, listRequests := replyInOrder(routingtest.CloseConnection, "*2\r\n:42\r\n+0:1:7\r\n")
		client, _ := connectToFake(t, Options{}, handle)
		for range 2 {
			reply, token := client.Write(t.Context(), "INCRBY", "counter", "1")
			if value, err := reply.AsInt64(); value != 42 || err != nil || token.String() != "0:1:7" {
				t.Fatalf("Write = %d, %v, token=%s", value, err, token)
			}
		}
		requests := listRequests()
		if len(requests) != 3 || requests[0] != requests[1] || requests[1] == requests[2] || !strings.HasSuffix(requests[0], "INCRBY counter 1") {
			t.Errorf("requests = %q, expected one identical retry and then a new request id", requests)
		}
	})
}

func TestKeyOwnerAgreesWithValkeyGo(t *testing.T) {
	for _, shardCount := range []int{1, 3, 64, 1000} {
		slots := hashslot.NewEvenMap(shardCount)
		for index := range 50_000 {
			key := "a:{" + strconv.Itoa(index) + "}:1"
			command := valkey.Completed{}.SetSlot(key)
			if actual, expected := slots.GetKeyOwner(key), slots.GetOwner(int(command.Slot())); actual != expected {
				t.Fatalf("GetKeyOwner(%q) with shard_count=%d = %d, expected %d", key, shardCount, actual, expected)
			}
		}
	}
}
