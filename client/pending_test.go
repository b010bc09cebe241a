package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/routing/routingtest"
)

const (
	pendingReply     = "*2\r\n$7\r\npending\r\n+0:1:7\r\n"
	creditedReply    = "*3\r\n+ok\r\n+0:1:7\r\n+1:2:9\r\n"
	recreditedReply  = "*3\r\n+duplicate\r\n+0:1:7\r\n+1:2:9\r\n"
	provisionalReply = string(resp.StageProvisional) + ":1\r\n" + pendingReply
	finalPrefix      = string(resp.StageFinal) + ":1\r\n"
	refundedReply    = "-NOACCOUNT to_key does not exist" + errorcode.FinalSuffix + "\r\n"
)

var remotePayment = Payment{Key: "p{a}", From: "x{a}", To: "y{b}", Amount: 5}

func TestTransferBetweenShards(t *testing.T) {
	token, _ := ParseToken("0:1:7")
	creditToken, _ := ParseToken("1:2:9")
	first, repeated := Receipt{Token: token, CreditToken: creditToken}, Receipt{token, creditToken, true, true}
	for name, testCase := range map[string]struct {
		replies         []string
		expectedReceipt Receipt
		expectedError   error
		maxDuration     time.Duration
	}{
		"final reply":               {[]string{provisionalReply + finalPrefix + creditedReply}, first, nil, 0},
		"refund":                    {[]string{provisionalReply + finalPrefix + refundedReply}, Receipt{}, ErrDeclined, 0},
		"deposed primary":           {[]string{provisionalReply + finalPrefix + "-TRYAGAIN\r\n", recreditedReply}, repeated, nil, 0},
		"lost final reply":          {[]string{provisionalReply, recreditedReply}, repeated, nil, 1250 * time.Millisecond},
		"late credit":               {[]string{pendingReply, pendingReply, recreditedReply}, repeated, nil, 2 * pendingRetryInterval},
		"late refund":               {[]string{pendingReply, refundedReply}, Receipt{}, ErrDeclined, pendingRetryInterval},
		"refusal of a repetition":   {[]string{pendingReply, "-NOPERM\r\n", recreditedReply}, repeated, nil, 2 * pendingRetryInterval},
		"refusal of routing's copy": {[]string{provisionalReply + finalPrefix + "-TRYAGAIN\r\n", "-NOPERM\r\n"}, Receipt{Token: token}, ErrPending, time.Minute},
		"dead destination":          {[]string{pendingReply}, Receipt{Token: token}, ErrPending, time.Minute},
		"dead source after pending": {[]string{pendingReply, routingtest.CloseConnection}, Receipt{Token: token}, ErrPending, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				handle, _ := replyInOrder(testCase.replies...)
				client, _ := connectToFake(t, Options{ConnectionCount: 1}, handle)
				start := time.Now()
				receipt, err := client.Transfer(t.Context(), remotePayment)
				if receipt != testCase.expectedReceipt || !errors.Is(err, testCase.expectedError) || errors.Is(err, ErrPending) != errors.Is(err, ErrUncertain) {
					t.Errorf("receipt=%+v error=%v, expected %+v and %v", receipt, err, testCase.expectedReceipt, testCase.expectedError)
				}
				if duration := time.Since(start); duration > testCase.maxDuration {
					t.Errorf("duration=%v, expected at most %v", duration, testCase.maxDuration)
				}
			})
		})
	}
}

// A payment that waits for its credit must not stall the connection, nor make its primary look silent.
func TestDeferredReplyDelaysNoOtherPayment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handle, listRequests := replyInOrder(provisionalReply, okReply, okReply+finalPrefix+creditedReply)
		client, _ := connectToFake(t, Options{ConnectionCount: 1}, handle)
		results := make(chan error)
		go func() {
			_, err := client.Transfer(t.Context(), remotePayment)
			results <- err
		}()
		for range 2 {
			time.Sleep(400 * time.Millisecond)
			start := time.Now()
			if _, err := client.Transfer(t.Context(), testPayment); err != nil || time.Since(start) > 0 {
				t.Errorf("a payment within a slot has error=%v after duration=%v", err, time.Since(start))
			}
		}
		if err := <-results; err != nil || len(listRequests()) != 3 {
			t.Errorf("error=%v after requests=%q, expected success without a repetition", err, listRequests())
		}
	})
}

func TestDeferredReplySurvivesFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, cluster := connectToFake(t, Options{}, func(address string, _ []string) string {
			if address == "voter1:1" {
				return provisionalReply
			}
			return recreditedReply
		})
		const failoverDelay = 20 * time.Millisecond
		time.AfterFunc(failoverDelay, func() { cluster.Publish("voter2:1") })
		start := time.Now()
		if receipt, err := client.Transfer(t.Context(), remotePayment); err != nil || !receipt.Resent || time.Since(start) != failoverDelay {
			t.Errorf("receipt=%+v error=%v after duration=%v, expected a result at the failover", receipt, err, time.Since(start))
		}
	})
}

func TestCanceledPaymentReportsItsDebit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handle, _ := replyInOrder(provisionalReply)
		client, _ := connectToFake(t, Options{}, handle)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		receipt, err := client.Transfer(ctx, remotePayment)
		if !errors.Is(err, ErrPending) || !errors.Is(err, context.DeadlineExceeded) || receipt.Token.Sequence != 7 {
			t.Errorf("receipt=%+v error=%v, expected ErrPending with the debit's token", receipt, err)
		}
	})
}

func TestPendingPaymentBacksOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxRequestCount = 40
		handle, listRequests := replyInOrder(pendingReply)
		client, _ := connectToFake(t, Options{}, handle)
		if _, err := client.Transfer(t.Context(), remotePayment); !errors.Is(err, ErrPending) || len(listRequests()) > maxRequestCount {
			t.Errorf("error=%v after request_count=%d, expected ErrPending after at most %d", err, len(listRequests()), maxRequestCount)
		}
		closedAt := time.Now().Add(30 * time.Second)
		time.AfterFunc(time.Until(closedAt), client.Close)
		if _, err := client.Transfer(t.Context(), remotePayment); !errors.Is(err, ErrClosed) || time.Since(closedAt) > 0 {
			t.Errorf("error=%v at delay=%v after Close, expected ErrClosed at once", err, time.Since(closedAt))
		}
	})
}
