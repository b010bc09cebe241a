package client

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/timeouts"
)

// slowChannel is the primary of shard 1, whose payments to shard 0 are credited in order, one in each creditInterval from startsAt on.
type slowChannel struct {
	mutex      sync.Mutex
	startsAt   time.Time
	creditedAt map[string]time.Time
	lastID     int
	// waiting has the final replies that are due. They leave with the next reply.
	waiting map[int]finalReply
}

type finalReply struct {
	dueAt time.Time
	text  string
}

const creditInterval = 10 * time.Millisecond

func (s *slowChannel) handle(_ string, command []string) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, reply := time.Now(), okReply
	if command[0] == "TRANSFER" && command[3] == remotePayment.To {
		if _, isDebited := s.creditedAt[command[1]]; !isDebited {
			s.startsAt = now.Add(max(s.startsAt.Sub(now), 0) + creditInterval)
			s.creditedAt[command[1]] = s.startsAt
		}
		final := finalReply{s.creditedAt[command[1]], creditedReply}
		if deadline := now.Add(timeouts.Default.CreditTimeout); final.dueAt.After(deadline) {
			final = finalReply{deadline, pendingReply}
		}
		s.lastID++
		s.waiting[s.lastID], reply = final, fmt.Sprintf("%s:%d\r\n%s", resp.StageProvisional, s.lastID, pendingReply)
	}
	for id, final := range s.waiting {
		if !final.dueAt.After(now) {
			reply += fmt.Sprintf("%s:%d\r\n%s", resp.StageFinal, id, final.text)
			delete(s.waiting, id)
		}
	}
	return reply
}

// payThroughSlowChannel pays shard 0 in each interval of duration, while payments within a slot continue until the last has ended.
func payThroughSlowChannel(t *testing.T, stall, interval, duration time.Duration) (paidCount, refusedCount int64, drainTime time.Duration) {
	channel := &slowChannel{startsAt: time.Now().Add(stall), creditedAt: map[string]time.Time{}, waiting: map[int]finalReply{}}
	client, _ := connectToShards(t, 2, Options{ConnectionCount: 1}, channel.handle)
	var calls, localCalls sync.WaitGroup
	var paid, refused atomic.Int64
	var isDone atomic.Bool
	localCalls.Go(func() {
		for ; !isDone.Load(); time.Sleep(2 * creditInterval) {
			if _, err := client.Transfer(t.Context(), Payment{Key: "p{a}", From: "x{a}", To: "y{a}", Amount: 1}); err != nil {
				t.Errorf("a payment within a slot has error=%v", err)
			}
		}
	})
	for index := range int(duration / interval) {
		calls.Go(func() {
			payment := remotePayment
			payment.Key = fmt.Sprint("{a}", index)
			if _, err := client.Transfer(t.Context(), payment); err == nil {
				paid.Add(1)
			} else if refused.Add(1); !errors.Is(err, ErrOverloaded) || !errors.Is(err, ErrUncertain) {
				t.Errorf("error=%v, expected ErrOverloaded and ErrUncertain", err)
			}
		})
		time.Sleep(interval)
	}
	endedAt := time.Now()
	calls.Wait()
	drainTime = time.Since(endedAt)
	isDone.Store(true)
	localCalls.Wait()
	return paid.Load(), refused.Load(), drainTime
}

func TestSaturatedPayeeShardGetsNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 30 * time.Second
		paidCount, _, drainTime := payThroughSlowChannel(t, 0, creditInterval/2, duration)
		if minPaidCount := int64(duration/creditInterval) * 8 / 10; paidCount < minPaidCount || drainTime > 2*time.Second {
			t.Errorf("paid_count=%d and drain_time=%v, expected at least %d and at most 2 s", paidCount, drainTime, minPaidCount)
		}
	})
}

func TestPaymentsToStalledShardAreNotRefused(t *testing.T) {
	for _, stall := range []time.Duration{2 * time.Second, 5 * time.Second, 15 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			if _, refusedCount, _ := payThroughSlowChannel(t, stall, 2*creditInterval, 2*stall+5*time.Second); refusedCount > 0 {
				t.Errorf("refused_count=%d around stall=%v at half of the capacity, expected 0", refusedCount, stall)
			}
		})
	}
}
