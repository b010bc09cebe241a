package client

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestStalledDestinationCausesFewRepetitions(t *testing.T) {
	const paymentCount, stallDuration = 1000, 5 * time.Second
	for _, batchSize := range []int{1, 50} {
		t.Run(fmt.Sprintf("batch_size=%d", batchSize), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var stalledRequestCount atomic.Int64
				recoveredAt := time.Now().Add(stallDuration)
				client, _ := connectToFake(t, Options{}, func(_ string, command []string) string {
					if !strings.EqualFold(command[0], "TRANSFER") || !time.Now().Before(recoveredAt) {
						return recreditedReply
					}
					stalledRequestCount.Add(1)
					return pendingReply
				})
				var calls sync.WaitGroup
				for range paymentCount / batchSize {
					payments := make([]Payment, batchSize)
					for index := range payments {
						payments[index] = remotePayment
					}
					calls.Go(func() {
						for _, result := range client.TransferBatch(t.Context(), payments) {
							if result.Err != nil {
								t.Error(result.Err)
							}
						}
					})
					time.Sleep(stallDuration * time.Duration(batchSize) / paymentCount)
				}
				calls.Wait()
				if repetitionCount := stalledRequestCount.Load() - paymentCount; repetitionCount > paymentCount/5 {
					t.Errorf("repetition_count=%d during the stall, expected at most %d", repetitionCount, paymentCount/5)
				}
				if delay := time.Since(recoveredAt); delay > stallDuration {
					t.Errorf("the last payment has ended delay=%v after the stall, expected at most %v", delay, stallDuration)
				}
			})
		})
	}
}
