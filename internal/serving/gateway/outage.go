package gateway

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// This file keeps the outage of one shard from occupying all connections of an application's pool, which its requests to the others need.

// Once a shard has been silent for the request timeout, maxOutageWaiterCount clients at a time wait that long. The others wait for burstDuration.
const maxOutageWaiterCount = 8

// outageState is safe for concurrent use.
type outageState struct {
	// repliedAt is nil before the shard's first reply. probedAt is nil unless a probe is unanswered.
	repliedAt, probedAt atomic.Pointer[time.Time]

	mutex sync.Mutex
	// waiterDeadlines has the time at which each admitted request times out.
	waiterDeadlines [maxOutageWaiterCount]time.Time
}

// hasLasted reports whether the shard has owed a reply, and sent none, for timeout. A probe follows a third of that.
func (s *outageState) hasLasted(now time.Time, timeout time.Duration) bool {
	probedAt, repliedAt := s.probedAt.Load(), s.repliedAt.Load()
	return probedAt != nil && now.Sub(*probedAt) >= timeout-timeout/3 && (repliedAt == nil || now.Sub(*repliedAt) >= timeout)
}

// admitWaiter reports whether a request may wait until deadline.
func (s *outageState) admitWaiter(now, deadline time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.waiterDeadlines[:], func(other time.Time) bool { return !other.After(now) })
	if index >= 0 {
		s.waiterDeadlines[index] = deadline
	}
	return index >= 0
}

// exceedsOutageLimitLocked reports whether the client's oldest operation has waited long enough for a shard in an outage.
func (p *pipeline) exceedsOutageLimitLocked(now time.Time) bool {
	if len(p.operations) == 0 {
		return false
	}
	oldest := p.operations[0]
	outage, waitingSince := &p.upstreams.getShard(oldest.shard).outage, p.getWaitingSince(oldest)
	// The refusal of a late attempt is a reply too.
	if renewedAt, repliedAt := oldest.GetRenewalTime(), outage.repliedAt.Load(); renewedAt != nil && (repliedAt == nil || renewedAt.After(*repliedAt)) {
		outage.repliedAt.CompareAndSwap(repliedAt, renewedAt)
	}
	if oldest.isOutageWaiter || oldest.isKeyless || now.Sub(waitingSince) < burstDuration || !outage.hasLasted(now, p.requestTimeout) || len(p.slots.ListShards()) == 1 {
		return false
	}
	oldest.isOutageWaiter = outage.admitWaiter(now, waitingSince.Add(p.requestTimeout))
	return !oldest.isOutageWaiter
}
