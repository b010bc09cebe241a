package fairshare

import (
	"math"
	"time"
)

const (
	// A backlog is measured once in each backlogSampleInterval. It has grown once it has half as many calls more, and minBacklogGrowth.
	backlogSampleInterval = 250 * time.Millisecond
	minBacklogGrowth      = 16
	// During an overload a sender keeps what the node answers in maxBacklogDelay, but at least minBacklogLimit requests.
	maxBacklogDelay = 500 * time.Millisecond
	minBacklogLimit = 8
	// An overloaded node can leave one connection without a reply for seconds. A longer silence is an outage.
	maxOverloadSilence = 3 * time.Second
)

// BacklogLimiter bounds the requests that a sender keeps for a node that answers more slowly than they arrive. That node cannot:
// it sees only a part of them, and those that it refuses for their age are sent again (journal/accepted-work-first.md).
//
// Like a Shedder, it finds an overload once replies have been late for GracePeriod, and only if the backlog grows. That of callers who
// wait for their replies does not, and that of an outage shrinks. The zero value is ready to use, and is not safe for concurrent use.
type BacklogLimiter struct {
	// Every reply from lateSince until repliedAt was late, unless isOverloaded.
	lateSince, repliedAt time.Duration
	isLate, isOverloaded bool
	// minCallCount is the smallest backlog since lateSince.
	minCallCount int
	sampledAt    time.Duration
	// resultCount counts the results, and forgets them at the rate that makes it the number in maxBacklogDelay.
	resultCount float64
	refusedAt   time.Duration
}

// RecordReply takes a reply at now to a request of the given age, which is sent again unless isResult. countCalls returns the number of waiting calls.
func (l *BacklogLimiter) RecordReply(now, age time.Duration, isResult bool, countCalls func() int) {
	if !l.IsOverloaded(now) && age < MaxSoleDelay {
		l.isLate = false
		return
	}
	if silence := now - l.repliedAt; !l.isOverloaded && (!l.isLate || silence >= maxOverloadSilence) {
		*l = BacklogLimiter{isLate: true, lateSince: now, minCallCount: countCalls(), sampledAt: now}
	} else {
		l.resultCount *= math.Exp(-float64(silence) / float64(maxBacklogDelay))
	}
	if l.repliedAt = now; isResult {
		l.resultCount++
	}
	if l.isOverloaded || now-l.sampledAt < backlogSampleInterval {
		return
	}
	callCount := countCalls()
	l.sampledAt, l.minCallCount = now, min(l.minCallCount, callCount)
	if now-l.lateSince >= GracePeriod && callCount >= l.minCallCount+l.minCallCount/2+minBacklogGrowth {
		l.isOverloaded, l.refusedAt = true, now
	}
}

// IsOverloaded reports whether the backlog is limited at now. That ends after MaxSoleDelay without a refusal, and in an outage.
func (l *BacklogLimiter) IsOverloaded(now time.Duration) bool {
	if l.isOverloaded && (now-l.refusedAt >= MaxSoleDelay || now-l.repliedAt >= maxOverloadSilence) {
		*l = BacklogLimiter{}
	}
	return l.isOverloaded
}

// ShouldRefuse reports whether a request is refused that would wait behind aheadCount others.
func (l *BacklogLimiter) ShouldRefuse(now time.Duration, aheadCount int) bool {
	if !l.IsOverloaded(now) || aheadCount < max(int(l.resultCount), minBacklogLimit) {
		return false
	}
	l.refusedAt = now
	return true
}
