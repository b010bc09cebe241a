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
	// Results flow if gaps below maxFlowGap make up minFlowShare of the recent time. Slow commits release them in bursts instead.
	maxFlowGap   = 100 * time.Millisecond
	minFlowShare = 0.25
	// Slow commits explain no latency above maxCommitLatency. Nor does a limited backlog explain lateness that lasts as long.
	maxCommitLatency = 10 * time.Second
)

// BacklogLimiter bounds the requests that a sender keeps for a node that answers more slowly than they arrive. That node cannot:
// it sees only a part of them, and those that it refuses for their age are sent again (journal/accepted-work-first.md).
//
// Like a Shedder, it finds an overload once replies have been late for GracePeriod, and only if the backlog grows. That of callers who
// wait for their replies does not, and that of an outage shrinks. While commits become slower it grows too, although
// the node keeps up, so results must also flow, or be older than that explains. The zero value is ready to use, and is not safe for concurrent use.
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
	// flowShare is the share of about the last GracePeriod, up to resultAt, in which results flowed.
	flowShare float64
	// timelyAt is the last reply that was not late, or whose request preceded overloadedAt.
	resultAt, timelyAt, overloadedAt time.Duration
}

// RecordReply takes a reply at now to a request of the given age, which is sent again unless isResult. countCalls returns the number of waiting calls.
func (l *BacklogLimiter) RecordReply(now, age time.Duration, isResult bool, countCalls func() int) {
	if !l.IsOverloaded(now) && age < MaxSoleDelay {
		l.isLate = false
		return
	}
	if silence := now - l.repliedAt; !l.isOverloaded && (!l.isLate || silence >= maxOverloadSilence) {
		*l = BacklogLimiter{isLate: true, lateSince: now, minCallCount: countCalls(), sampledAt: now, resultAt: now}
	} else {
		l.resultCount *= math.Exp(-float64(silence) / float64(maxBacklogDelay))
	}
	if l.repliedAt = now; isResult {
		l.recordResult(now)
	}
	if age < MaxSoleDelay || now-age <= l.overloadedAt {
		l.timelyAt = now
	}
	if l.isOverloaded || now-l.sampledAt < backlogSampleInterval {
		return
	}
	callCount := countCalls()
	l.sampledAt, l.minCallCount = now, min(l.minCallCount, callCount)
	hasGrown := callCount >= l.minCallCount+l.minCallCount/2+minBacklogGrowth
	if now-l.lateSince >= GracePeriod && hasGrown && (l.flowShare >= minFlowShare || age >= maxCommitLatency) {
		l.isOverloaded, l.overloadedAt, l.refusedAt, l.timelyAt = true, now, now, now
	}
}

func (l *BacklogLimiter) recordResult(now time.Duration) {
	gap := now - l.resultAt
	weight := math.Exp(-float64(gap) / float64(GracePeriod))
	if l.flowShare *= weight; gap < maxFlowGap {
		l.flowShare += 1 - weight
	}
	l.resultCount, l.resultAt = l.resultCount+1, now
}

// IsOverloaded reports whether the backlog is limited at now. That ends after MaxSoleDelay without a refusal, in an outage, and if the limit does not help.
func (l *BacklogLimiter) IsOverloaded(now time.Duration) bool {
	if l.isOverloaded && (now-l.refusedAt >= MaxSoleDelay || now-l.repliedAt >= maxOverloadSilence || now-l.timelyAt >= maxCommitLatency) {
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
