package executor

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/gtid"
)

const (
	// While other groups are queued, one expensive group runs in each deferredInterval.
	deferredInterval = time.Millisecond
	// Deferred groups are paced for paymentProtectionTime after a payment.
	paymentProtectionTime = time.Second
	// deferredWindowSize bounds the bytes of small deferred groups that a payment finds ahead of it in the log.
	deferredWindowSize = 256 << 10

	// A large group delays payments while it executes and while its frame is
	// replicated. Each unit of time beyond toleratedDelay postpones the next large
	// group by pacingFactor units, so that few payments notice. A delay below
	// minPacedDelay leaves payments within 10 ms, and postpones nothing.
	replicationTimePerMiB = 4 * time.Millisecond
	toleratedDelay        = 3 * time.Millisecond
	minPacedDelay         = 7 * time.Millisecond
	pacingFactor          = 200
	// maxPacingDelay bounds each group's wait, however many are ahead of it. It is
	// below the default timeouts of stock clients, which would send the request again.
	maxPacingDelay = 1500 * time.Millisecond
	// A group that only copies values is not paced if it reads and writes at most maxUnpacedSize bytes each.
	maxUnpacedSize = 1280 << 10
)

// deferredQueue holds the groups that must not delay payments: expensive ones, those
// that conflict with the background request, and the later ones of their streams.
type deferredQueue struct {
	streamQueues
	// scanCount identifies a call of executeQueued.
	scanCount uint64

	lastExecutedAt, lastPaymentAt, nextLargeAt time.Time
	// windowSize counts the bytes written since windowEnd, which must commit before the next group runs.
	windowSize int
	windowEnd  gtid.Sequence
}

func (q *deferredQueue) removeAll() []*Group {
	groups := q.streamQueues.removeAll()
	*q = deferredQueue{scanCount: q.scanCount}
	return groups
}

func (q *deferredQueue) protectsPayments(now time.Time) bool {
	return now.Sub(q.lastPaymentAt) <= paymentProtectionTime
}

// recordExecution paces the queue after a group that began at start, and wrote size bytes up to sequence last.
func (q *deferredQueue) recordExecution(start time.Time, needsPacing bool, size int, last gtid.Sequence) {
	q.lastExecutedAt = time.Now()
	if !q.protectsPayments(start) {
		return
	}
	if q.windowSize += size; q.windowSize >= deferredWindowSize {
		q.windowSize, q.windowEnd = 0, last
	}
	delay := q.lastExecutedAt.Sub(start) + replicationTimePerMiB*time.Duration(size)>>20
	if needsPacing && delay >= minPacedDelay {
		q.nextLargeAt = q.lastExecutedAt.Add(min(pacingFactor*(delay-toleratedDelay), maxPacingDelay))
	}
}

func (p *pipeline) shouldDefer(group *Group) bool {
	return group.Stream.deferredCount > 0 ||
		!p.hasValidCommittedRead(group) && (group.isExpensive() || p.background.conflictsWith(group))
}

// waitsForLargeRequests reports whether group, which is about to be deferred, may wait for large requests or their pacing.
func (p *pipeline) waitsForLargeRequests(group *Group) bool {
	return p.background.isActive() || group.needsPacing() && p.now.Before(p.deferred.nextLargeAt) || p.deferred.largeWriteCount > 0
}

func (p *pipeline) isDeferredReady(group *Group) bool {
	switch {
	case p.background.group == group:
		return p.background.isFinished() && !p.isPacedUntil(group, p.background.nextPartAt)
	case p.isOverdue(group) || group.FollowsRefusal():
		return true
	case group.IsLarge() && (group.needsPacing() && p.isPacedUntil(group, p.deferred.nextLargeAt) || p.background.isActive()):
		return false
	default:
		return !p.background.conflictsWith(group)
	}
}

// isPacedUntil leaves a write half of its lease for executing.
func (p *pipeline) isPacedUntil(group *Group, deadline time.Time) bool {
	delay := p.now.Sub(group.submittedAt)
	return p.now.Before(deadline) && delay < maxPacingDelay &&
		!slices.ContainsFunc(group.requests, func(r request) bool { return r.call.IsDeadlineWithin(delay) })
}

func (p *pipeline) isOverdue(group *Group) bool {
	return p.now.Sub(group.submittedAt) >= p.limits.deferredTimeout
}

// findReady returns the index of the oldest deferred group of one kind that is the first of its stream and ready, or -1.
func (p *pipeline) findReady(isExpensive bool) int {
	return slices.IndexFunc(p.deferred.groups, func(head deferredGroup) bool {
		return head.isExpensive() == isExpensive && p.isDeferredReady(head.Group)
	})
}

// executeDeferred advances some deferred groups, and reports whether more could follow at once.
func (p *pipeline) executeDeferred() bool {
	if p.overlay == nil {
		return false
	}
	p.releaseBackgroundKeys()
	// Those that have waited for one large request's keys do not also wait for the next one's.
	if p.executeCheapDeferred() {
		return true
	}
	return p.overlay != nil && p.executeExpensiveDeferred()
}

// executeCheapDeferred does not pace the groups that have only waited for others. A stream that
// has had one expensive request would otherwise stay in the queue for as long as its payments arrive.
func (p *pipeline) executeCheapDeferred() (hasMore bool) {
	for cost := 0; p.overlay != nil && p.deferred.cheapCount > 0; {
		index := p.findReady(false)
		if index < 0 {
			return false
		}
		if cost >= maxStepRequests || p.transaction.Size() >= p.limits.frameSize {
			return true
		}
		group := p.deferred.groups[index].Group
		switch cost += group.getStepCost(); {
		case group.FollowsRefusal():
			p.refuseDeferred(index, ReasonFollowsRefusal)
		case p.isOverdue(group):
			p.refuseDeferred(index, ReasonOverload)
		case !p.hasCapacity(p.limits.overlaySize):
			return false
		default:
			if removed := p.deferred.remove(index); !p.executeGroup(group) {
				p.deferred.restore(removed)
				return false
			}
		}
	}
	return false
}

func (p *pipeline) executeExpensiveDeferred() (hasMore bool) {
	if !p.queued.isEmpty() && p.now.Sub(p.deferred.lastExecutedAt) < deferredInterval {
		return false
	}
	index := p.findReady(true)
	if index < 0 {
		return false
	}
	group := p.deferred.groups[index].Group
	isPrecomputed := p.background.group == group
	// Half of the overlay is kept for payments.
	canExecute := p.progress.Commit >= p.deferred.windowEnd && p.hasCapacity((p.limits.overlaySize+1)/2)
	switch {
	case group.FollowsRefusal():
		p.refuseDeferred(index, ReasonFollowsRefusal)
	case p.isOverdue(group) && (!isPrecomputed || !canExecute):
		p.refuseDeferred(index, ReasonOverload)
	case !canExecute:
		return false
	case isPrecomputed && p.hasPartToStage():
		p.stagePart()
	case !isPrecomputed && p.needsBackground(group):
		p.requestBackground(group)
	default:
		p.executeDeferredGroup(index)
	}
	return len(p.deferred.groups) > 0
}

func (p *pipeline) refuseDeferred(index int, reason Reason) {
	group := p.deferred.remove(index).Group
	if p.background.group == group {
		p.background.stop()
	}
	p.refuseInOrder(group, reason)
}

func (p *pipeline) executeDeferredGroup(index int) {
	needsPacing := p.deferred.groups[index].needsPacing()
	if p.deferred.groups[index].IsLarge() {
		if p.sealOpenBatch(); p.overlay == nil {
			return
		}
	}
	removed, start, previousSize := p.deferred.remove(index), time.Now(), p.uncommittedSize+p.transaction.Size()
	group := removed.Group
	if !p.executeGroup(group) {
		group.needsPrecomputation = group.precomputation != nil
		p.deferred.restore(removed)
	}
	if p.overlay == nil {
		return
	}
	if p.background.group == group {
		p.finishBackground()
	}
	p.deferred.recordExecution(start, needsPacing, p.uncommittedSize+p.transaction.Size()-previousSize, p.last)
}
