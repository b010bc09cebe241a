package gateway

import (
	"sync/atomic"
	"time"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/serving/frontend"
	"example.com/cascade/internal/serving/routing"
)

// This file chooses each operation's upstream, so that no client delays another.

const (
	// Beyond either count a client would delay the others, and borrows a dedicated upstream.
	maxSharedCount     = 1024
	maxSharedReadCount = 32
	// maxSharedReplySize is the size above which a reply delays the others on a shared upstream.
	maxSharedReplySize = 256 << 10
)

// shardState is one client's use of one shard.
type shardState struct {
	// unsent holds the operations that wait for submission, and may include canceled ones.
	unsent []*operation
	// largeWriteCount counts the unfinished ones. Streams read it without the mutex.
	largeWriteCount atomic.Int32
	// current has all of the client's operations in flight, which order counts. It is nil if there are none.
	current *upstream
	order   frontend.SendOrder
	window  sendWindow
	// repeatedCount counts the reads at the start of unsent that a shared upstream has given back, until none is in flight.
	repeatedCount int
	// loan is set while acceptLoan submits to it. hasReply is set once current has answered.
	loan     *upstream
	hasReply bool
	// awaitsLoan is set until acceptLoan. Streams read it without the mutex.
	awaitsLoan atomic.Bool
	// repliedAt is nil before the first reply. Streams read it without the mutex.
	repliedAt atomic.Pointer[time.Time]
	// Requests that are read before backlogRefusedUntil fail at once.
	backlogRefusedUntil time.Time
	isProbed            bool
	batch               batchState
}

func (p *pipeline) trySubmitLocked(next *operation) bool {
	if next.isFinished {
		return true
	}
	if required := next.requiresWatch; required != nil {
		if required.unansweredCount > 0 {
			return false
		}
		if next.requiresWatch = nil; !required.appendExec(next) {
			p.finishLocked(next)
			return true
		}
	}
	state, key := next.state, p.selectUpstreamLocked(next)
	switch current := state.current; {
	case !state.order.MaySend(&next.Request), state.repeatedCount > 0:
		return false
	case current == nil && key.class == classDedicated:
		if state.current = p.borrowLocked(key); state.current == nil {
			return false
		}
	case current == nil:
		state.current = p.upstreams.acquireShared(key)
	case current.class < key.class || current.identity != key.identity || current.isRetired.Load():
		return false
	case current.class == classDedicated && state.order.Count >= state.window.getSize():
		return false
	case current.class == classDedicated && state.hasReply && p.upstreams.getLender(next.shard, next.identity).hasWaiters.Load():
		return false // An endless pipeline must not keep the loan.
	}
	state.order.Add(&next.Request)
	if next.upstream = state.current; next.upstream.class == classDedicated {
		if next.submittedAt = time.Now(); next.IsWrite {
			next.OnDeferral = func() { p.handleDeferral(next) }
		}
	}
	next.upstream.Submit(next.Request.Request)
	return true
}

// selectUpstreamLocked considers all unfinished operations, because a change of upstream costs a round trip.
func (p *pipeline) selectUpstreamLocked(next *operation) upstreamKey {
	key, readCount := upstreamKey{next.identity, next.shard, next.class}, p.classCounts[classSharedRead]
	switch {
	case p.classCounts[classDedicated] > 0, p.unfinishedCount > maxSharedCount, readCount > maxSharedReadCount, readCount > 0 && p.hasSlowReads:
		key.class = classDedicated
	case readCount > 0:
		key.class = classSharedRead
	}
	return key
}

// borrowLocked returns nil if the client has to wait for a dedicated upstream.
func (p *pipeline) borrowLocked(key upstreamKey) (borrowed *upstream) {
	switch state := p.shards[key.shard]; {
	case state.loan != nil && state.loan.upstreamKey == key:
		borrowed, state.loan = state.loan, nil
	case !state.awaitsLoan.Load():
		borrowed = p.upstreams.borrow(key, p)
		state.awaitsLoan.Store(borrowed == nil)
	}
	return borrowed
}

// acceptLoan takes the upstream that borrowLocked has waited for.
func (p *pipeline) acceptLoan(lent *upstream) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state := p.shards[lent.shard]
	if answeredAt := p.upstreams.getLender(lent.shard, lent.identity).answeredAt.Load(); answeredAt != nil {
		state.repliedAt.Store(answeredAt)
	}
	state.loan = lent
	state.awaitsLoan.Store(false)
	if p.advanceLocked(); state.loan != nil { // Its operations were canceled meanwhile.
		state.loan = nil
		p.upstreams.endLoan(lent)
	}
}

// handleDeferral follows the provisional reply to an operation on a dedicated upstream. The operation has
// committed, and its final reply needs no position on the connection, so it keeps neither the loan nor later operations waiting.
func (p *pipeline) handleDeferral(deferred *operation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if deferred.isFinished {
		return
	}
	p.recordProgressLocked(deferred)
	deferred.upstream.acquire()
	p.releaseUpstreamLocked(deferred)
	deferred.isDeferred = true
	p.advanceLocked()
}

// acceptSharedReplyLocked protects the other clients of a shared upstream, which must not wait
// for this client to read. It returns false if it has queued the request again for a dedicated one.
func (p *pipeline) acceptSharedReplyLocked(answered *operation) bool {
	// STALE ends a wait of a second for a token.
	if len(answered.Reply) > maxSharedReplySize || routing.ParseErrorCode(answered.Reply) == errorcode.Stale {
		p.hasSlowReads = true
		p.upstreams.retire(answered.upstream)
	}
	state := answered.state
	// A reply from before the repetition of an earlier read would be older than that read's.
	isOutdated := state.repeatedCount > 0 && answered.MayReadAgain()
	switch {
	case !isOutdated && (len(answered.Reply) <= answered.size || p.quota.CanHold(len(answered.Reply))):
	case answered.IsWrite || answered.RecordsReply:
		// It cannot be repeated, so it is kept beyond the limit. The upstream then reads on only within the budget.
		answered.upstream.isCongested.Store(true)
	default:
		p.queueLocked(answered, state.repeatedCount)
		state.repeatedCount++
		p.releaseUpstreamLocked(answered)
		p.hasSlowReads, answered.upstream, answered.Request.Request = true, nil, answered.CloneRead()
		return false
	}
	return true
}

// canTakeReply reports whether the dedicated upstream lent may read more. Without memory, a client that has taken
// its replies must still get that of its first operation, because the replies that hold the memory wait for it.
func (p *pipeline) canTakeReply(lent *upstream) bool {
	if !p.quota.IsAtLimit() && !p.memory.IsExhausted() {
		return true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := new(time.Now())
	if p.output.HasUnsent() {
		p.throttledAt.Store(now)
		return false
	}
	if len(p.operations) == 0 || p.operations[0].shard == lent.shard {
		return true
	}
	// The gateway delays this shard, which is therefore not silent.
	p.shards[lent.shard].repliedAt.Store(now)
	p.upstreams.getLender(lent.shard, lent.identity).answeredAt.Store(now)
	if first := p.operations[0]; first.state.awaitsLoan.Load() { // Its lender's borrowers may wait for this client's loan in turn.
		p.upstreams.lendBeyondLimit(p.upstreams.getLender(first.shard, first.identity), p)
	}
	return false
}
