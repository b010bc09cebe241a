package client

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// connectToSlowFake returns a client of a node that answers 100 payments a second.
func connectToSlowFake(t *testing.T) *Client {
	client, _ := connectToFake(t, Options{ConnectionCount: 1}, func(string, []string) string {
		time.Sleep(10 * time.Millisecond)
		return okReply
	})
	return client
}

func TestLatencyIsNormalSoonAfterAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := connectToSlowFake(t)
		var calls sync.WaitGroup
		var paidCount atomic.Int64
		for range 4000 { // Twice the capacity for 20 s.
			calls.Go(func() {
				if _, err := client.Transfer(t.Context(), testPayment); err == nil {
					paidCount.Add(1)
				} else if !errors.Is(err, ErrOverloaded) || !errors.Is(err, ErrUncertain) {
					t.Errorf("error=%v, expected ErrOverloaded and ErrUncertain", err)
				}
			})
			time.Sleep(5 * time.Millisecond)
		}
		endedAt := time.Now()
		if calls.Wait(); time.Since(endedAt) > time.Second || paidCount.Load() < 2000 {
			t.Errorf("the last call has ended delay=%v after the overload with paid_count=%d, expected at most 1 s and at least 2000", time.Since(endedAt), paidCount.Load())
		}
	})
}

func TestLongBatchesOnlyWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := connectToSlowFake(t)
		var callers sync.WaitGroup
		for range 4 {
			callers.Go(func() {
				for range 2 {
					results := client.TransferBatch(t.Context(), slices.Repeat([]Payment{testPayment}, 500))
					if index := slices.IndexFunc(results, func(result TransferResult) bool { return result.Err != nil }); index >= 0 {
						t.Errorf("the payment at index=%d has error=%v", index, results[index].Err)
					}
				}
			})
			time.Sleep(3 * time.Second)
		}
		callers.Wait()
	})
}
