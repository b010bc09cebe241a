package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/serving/routing"
)

// This file chooses each operation's upstream, so that no client delays another.

const (
	// Beyond either count a client would delay the others, and takes a dedicated upstream.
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
	// current has all of the client's submittedCount unanswered operations, which keeps
	// them in order. It is nil if there are none.
	current        *upstream
	submittedCount int
	// unrecordedReadCount counts those that a retry would move after any later write.
	unrecordedReadCount, unrecordedPaymentCount int
	// isRepeatingReads is set from a read's move to dedicated until submittedCount is 0.
	isRepeatingReads bool
	// dedicated is nil until it is needed.
	dedicated *upstream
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
	state, key := &p.shards[next.shard], p.selectUpstreamLocked(next)
	switch current := state.current; {
	case next.hasFixedPosition() && state.unrecordedReadCount > 0, state.isRepeatingReads,
		next.IsWrite && !next.isPayment && state.unrecordedPaymentCount > 0:
		return false
	case current == nil && key.class == classDedicated:
		state.current = p.getDedicatedLocked(next).acquire()
	case current == nil:
		state.current = p.upstreams.acquireShared(key)
	case current.class < key.class || current.identity != key.identity || current.isRetired.Load():
		return false
	}
	state.submittedCount++
	if next.mayExecuteAgain() {
		state.unrecordedReadCount++
	}
	if next.isUnrecordedPayment() {
		state.unrecordedPaymentCount++
	}
	next.upstream = state.current
	next.upstream.Submit(next.Request)
	return true
}

// selectUpstreamLocked considers all unfinished operations, because a change of upstream costs a round trip.
func (p *pipeline) selectUpstreamLocked(next *operation) upstreamKey {
	key, readCount := upstreamKey{next.identity, next.shard, next.class}, p.classCounts[classSharedRead]
	switch dedicated := p.shards[next.shard].dedicated; {
	case p.classCounts[classDedicated] > 0, p.unfinishedCount > maxSharedCount, readCount > maxSharedReadCount,
		readCount > 0 && p.hasSlowReads, dedicated != nil && dedicated.hasStandby:
		key.class = classDedicated
	case readCount > 0:
		key.class = classSharedRead
	}
	return key
}

func (p *pipeline) getDedicatedLocked(next *operation) *upstream {
	state, key := &p.shards[next.shard], upstreamKey{next.identity, next.shard, classDedicated}
	if state.dedicated != nil && state.dedicated.upstreamKey != key {
		state.dedicated.release()
		state.dedicated = nil
	}
	if state.dedicated == nil {
		state.dedicated = p.upstreams.openDedicated(key, replyMemory{p, next.shard})
	}
	return state.dedicated
}

// acceptSharedReplyLocked protects the other clients of a shared upstream, which cannot wait
// for memory. It returns false if it has sent the request again on the dedicated one, which can.
func (p *pipeline) acceptSharedReplyLocked(answered *operation) bool {
	// STALE ends a wait of a second for a token.
	if len(answered.Reply) > maxSharedReplySize || routing.ParseErrorCode(answered.Reply) == errorcode.Stale {
		p.hasSlowReads = true
		p.upstreams.retire(answered.upstream)
	}
	state := &p.shards[answered.shard]
	// A reply from before the repetition of an earlier read would be older than that read's.
	isOutdated := state.isRepeatingReads && answered.mayExecuteAgain()
	switch {
	case !isOutdated && (len(answered.Reply) <= answered.size || p.quota.canHold(len(answered.Reply))):
	case answered.IsWrite || answered.RecordsReply:
		answered.Reply = routing.EncodeError(errorcode.Executed.Sprintf(
			"the request was executed, but the gateway has no memory for reply_size=%d", len(answered.Reply)))
	default:
		p.hasSlowReads, state.isRepeatingReads, answered.Request = true, true, answered.CloneRead()
		answered.upstream = p.getDedicatedLocked(answered)
		answered.upstream.Submit(answered.Request)
		return false
	}
	return true
}

// replyMemory is the routing.Memory of a client's dedicated upstream to one shard.
type replyMemory struct {
	pipeline *pipeline
	shard    int
}

func (m replyMemory) Add(size int) { m.pipeline.quota.account.Add(size) }

func (m replyMemory) WaitForCapacity(ctx context.Context) { wakeup.PollUntil(ctx, m.hasCapacity) }

func (m replyMemory) hasCapacity() bool {
	p := m.pipeline
	if !p.quota.isAtLimit() {
		return !p.quota.budget.IsExhausted()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.output.isEmpty() {
		p.throttledAt.Store(new(time.Now()))
		return false
	}
	// Replies of other shards hold the memory, and wait for the first one.
	return len(p.operations) == 0 || p.operations[0].shard == m.shard
}
