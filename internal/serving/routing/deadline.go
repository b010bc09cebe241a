package routing

import (
	"strconv"
	"sync/atomic"
	"time"
)

// This file is the sender's side of CASCADE.DEADLINE, which package command describes.

const (
	// An attempt of a write may execute until its lease ends.
	smallWriteLease = 500 * time.Millisecond
	// After a slow reply, leases last at least latencyFactor times as long as it took, for latencyLifetime.
	latencyFactor   = 4
	latencyLifetime = 10 * time.Second
	// A node's clock may be slower than this one by one part in driftDivisor.
	driftDivisor = 1000
	// maxClockAge bounds the part of a lease that the allowance for drift takes.
	maxClockAge = time.Minute
	// Writes share one CASCADE.DEADLINE if it shortens their leases by at most one part in leaseSlackDivisor.
	leaseSlackDivisor = 8
)

var (
	// largeWriteLease lets a large write wait for its turn on the node.
	largeWriteLease = DefaultResponseTimeout
	// MaxWriteLease bounds a lease, which grows whenever the node refuses the write after its end.
	MaxWriteLease = 2 * largeWriteLease
	// An attempt that takes longer than maxLinkLatency has waited on the node, which says nothing about the next.
	maxLinkLatency = largeWriteLease / latencyFactor
)

// leaseFloor keeps the leases of a shard's streams above its recent latency. It is safe for concurrent use.
type leaseFloor struct {
	current atomic.Pointer[learnedLease]
	latency atomic.Int64
}

type learnedLease struct {
	duration  time.Duration
	expiresAt time.Time
}

func (f *leaseFloor) getDuration() time.Duration {
	if learned := f.current.Load(); learned != nil {
		return learned.duration
	}
	return smallWriteLease
}

// getLatency returns the last recorded latency.
func (f *leaseFloor) getLatency() time.Duration { return time.Duration(f.latency.Load()) }

// recordLatency takes the time between sentAt and the present, in which a small request was answered.
// Only such a reply lowers the floor, because an idle link is no faster than it was.
func (f *leaseFloor) recordLatency(sentAt time.Time) {
	now := time.Now()
	latency := min(now.Sub(sentAt), maxLinkLatency)
	f.latency.Store(int64(latency))
	if duration := latencyFactor * latency; duration > smallWriteLease && duration >= f.getDuration()/2 {
		f.current.Store(&learnedLease{duration, now.Add(latencyLifetime)})
	} else if learned := f.current.Load(); learned != nil && now.After(learned.expiresAt) {
		f.current.CompareAndSwap(learned, nil)
	}
}

// nodeClock is a lower bound on a node's clock. It is zero if the node's build has no deadlines.
type nodeClock struct {
	// The node's clock was at least reading microseconds at receivedAt.
	reading    int64
	receivedAt time.Time
	// minRoundTrip is the shortest of sampleCount round trips.
	minRoundTrip time.Duration
	sampleCount  int
}

// getMinRoundTrip returns a lease below which a write arrives late, or 0 if that is unknown. One
// sample may include a pause of the node. The result never excludes a lease that no caller has shortened.
func (c *nodeClock) getMinRoundTrip() time.Duration {
	if c.sampleCount < 2 {
		return 0
	}
	return min(c.minRoundTrip, smallWriteLease)
}

func (c *nodeClock) isKnown() bool { return !c.receivedAt.IsZero() }

// recordReply takes the reply to a CASCADE.DEADLINE that was sent at sentAt.
func (c *nodeClock) recordReply(reply []byte, sentAt time.Time) {
	reading, err := DecodeReply(reply).AsInt64()
	if err != nil {
		return
	}
	now := time.Now()
	if c.isKnown() {
		reading = max(reading, c.translateTime(now)) // The reply may have waited behind others.
	}
	if c.sampleCount++; c.sampleCount == 1 || now.Sub(sentAt) < c.minRoundTrip {
		c.minRoundTrip = now.Sub(sentAt)
	}
	c.reading, c.receivedAt = reading, now
}

// translateTime returns a reading that the node's clock has reached at instant.
func (c *nodeClock) translateTime(instant time.Time) int64 {
	elapsed := instant.Sub(c.receivedAt)
	return c.reading + (elapsed - elapsed/driftDivisor).Microseconds()
}

func formatDeadline(reading int64) []string {
	return []string{"CASCADE.DEADLINE", strconv.FormatInt(reading, 10)}
}

// computeLeaseEnd returns until when an attempt that is sent at now may execute, or zero if the node runs it as a read.
func (r *Request) computeLeaseEnd(now time.Time, minLease time.Duration) time.Time {
	switch {
	case r.isFinished || !r.IsWrite && !r.RecordsReply:
		return time.Time{}
	case r.IsLargeWrite():
		minLease = largeWriteLease
	}
	r.lease = max(r.lease, minLease)
	if r.GetDeadline == nil {
		return now.Add(r.lease)
	}
	return now.Add(min(r.lease, r.GetDeadline().Sub(now)))
}

// lacksTime reports whether an attempt of a write that is sent at now would arrive after its caller has given up.
func (r *Request) lacksTime(now time.Time) bool {
	return r.minLease > 0 && r.GetDeadline != nil && r.GetDeadline().Sub(now) < r.minLease
}

// recordFencedLocked follows an attempt's first refusal, if its cause is the fence or the lease of refused. The
// primary works, and refuses the later requests only for their order, so all get the time for another attempt.
func (q *queue) recordFencedLocked(refused *Request) {
	// If the caller's timeout has cut the lease short, the next writes of a backlog are about as late. Each
	// would fail an attempt, during which the following ones become as late too. They must not be sent.
	latency := time.Since(refused.sentAt)
	isExpired := refused.isFinished || refused.GetDeadline != nil && time.Until(refused.GetDeadline()) < latency/leaseSlackDivisor
	if isExpired && refused.leaseEnd.Sub(refused.sentAt) < maxLinkLatency {
		q.attempt.nextMinLease = min(latency+latency/2, maxLinkLatency)
	}
	q.attempt.stopCause = errFenced
	q.renewRequestsLocked()
}

// renewRequestsLocked runs again at the end of the attempt, for the requests that have waited for its last replies.
func (q *queue) renewRequestsLocked() {
	now := time.Now()
	for _, queued := range q.requests {
		queued.minLease = q.attempt.nextMinLease
		queued.renewedAt.CompareAndSwap(nil, &now)
	}
}

// GetRenewalTime returns when a fence or a lease first delayed the request, or nil. A caller whose timeout
// is meant for a silent primary may restart it then. Any goroutine may call GetRenewalTime.
func (r *Request) GetRenewalTime() *time.Time { return r.renewedAt.Load() }

// needsDeadline reports whether the link's deadline does not suit a write that may execute until leaseEnd.
func (a *attempt) needsDeadline(now, leaseEnd time.Time) bool {
	if leaseEnd.IsZero() || !a.link.clock.isKnown() {
		return false
	}
	return a.deadline.IsZero() || a.deadline.After(leaseEnd) || leaseEnd.Sub(a.deadline) > leaseEnd.Sub(now)/leaseSlackDivisor
}

// appendDeadlineLocked sets the link's deadline to leaseEnd, or first reads the node's clock again.
func (q *queue) appendDeadlineLocked(batch []byte, now, leaseEnd time.Time) []byte {
	a := q.attempt
	request := q.insertInternalLocked(formatDeadline(a.link.clock.translateTime(leaseEnd))...)
	request.readsClock, a.deadline = true, leaseEnd
	if now.Sub(a.link.clock.receivedAt) > min(maxClockAge, leaseEnd.Sub(now)*driftDivisor/leaseSlackDivisor) {
		a.prerequisite, a.deadline = request, time.Time{}
	}
	return q.appendRequestLocked(batch, request, now)
}

// deferCompletionLocked reports whether a request that has just finished is a write without a
// result that may still execute. If so, it calls OnComplete once that is impossible.
func (r *Request) deferCompletionLocked() bool {
	if !r.isAbandoned || !r.IsWrite {
		return false
	}
	delay := time.Until(r.lostLeaseEnd)
	if r.pendingReplyCount > 0 {
		delay = max(delay, time.Until(r.leaseEnd))
	}
	if delay > 0 {
		r.completion = time.AfterFunc(delay, r.OnComplete)
	}
	return delay > 0
}

// endLeaseLocked follows the reply to the last attempt.
func (r *Request) endLeaseLocked() {
	if r.completion != nil && r.completion.Stop() {
		r.completion.Reset(time.Until(r.lostLeaseEnd))
	}
	if !r.isFinished && !r.leaseEnd.IsZero() && time.Until(r.leaseEnd) < r.lease/leaseSlackDivisor {
		r.lease = min(max(2*r.lease, largeWriteLease), MaxWriteLease)
	}
}
