package gateway

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/frontend"
	"example.com/cascade/internal/serving/routing"
)

const (
	// A connection stops reading at either limit on its unfinished operations.
	maxUnfinishedCount = 8192
	maxUnfinishedSize  = 8 << 20
	// Requests that arrive within burstDuration were probably written together, and time out together.
	burstDuration = 250 * time.Millisecond
	// backlogRefusalDuration suffices to read and refuse a pipeline of a million requests.
	backlogRefusalDuration = 2 * time.Second
	// A keyless command among the first maxHandshakeLength requests tries another shard after each keylessRedirectDelay.
	maxHandshakeLength   = 16
	keylessRedirectDelay = 400 * time.Millisecond
)

// pipeline submits one client's operations to upstreams, and passes their replies to the
// output. It never blocks, and is safe for concurrent use.
type pipeline struct {
	upstreams      *upstreamPool
	memory         *frontend.Memory
	quota          *frontend.Quota
	output         *frontend.Output
	requestTimeout time.Duration
	// progressed is notified when an operation finishes while isAwaited is set.
	progressed wakeup.Signal
	// hasPausedInput is set if back-pressure has left requests unread since operations was last empty.
	hasPausedInput atomic.Bool
	hasClosedInput atomic.Bool

	mutex     sync.Mutex
	isAwaited bool
	// operations starts with the oldest unfinished one.
	operations []*operation
	// addedCount counts all operations so far.
	addedCount int
	// waitingShards lists the shards that have unsent operations.
	waitingShards []int
	// These describe the unfinished operations.
	unfinishedCount, unfinishedSize int
	classCounts                     [classCount]int

	// slots routes the operations. It lags behind a split for as long as isFollowingSplit is set.
	slots            *hashslot.Map
	isFollowingSplit bool
	// shards has the shards that the client has used.
	shards map[int]*shardState
	// hasSlowReads is set once a read has delayed a shared upstream.
	hasSlowReads bool
	// throttledAt is when a reply last waited for the client to read earlier ones.
	throttledAt atomic.Pointer[time.Time]
}

// add queues an operation for the next dispatch.
func (p *pipeline) add(added *operation) {
	added.OnComplete = func() { p.handleReply(added) }
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.updateSlotsLocked(); added.slot != command.NoSlot {
		added.shard = p.slots.GetOwner(added.slot)
	}
	added.state = p.getShardLocked(added.shard)
	if p.addedCount++; len(p.operations) == 0 {
		p.hasPausedInput.Store(false)
	}
	if added.startsWatch != nil {
		added.startsWatch.unansweredCount++
	}
	if added.IsWrite {
		added.GetDeadline = func() time.Time { return p.computeDeadline(added) }
		for _, earlier := range slices.Backward(added.state.unsent) {
			if !added.RecordReplyOf(&earlier.Request) {
				break
			}
		}
	}
	p.operations = append(p.operations, added)
	p.queueLocked(added, math.MaxInt)
	p.chargeLocked(added, operationOverhead+added.Size())
	p.countLocked(added, 1)
	p.output.AddEntry(&added.entry, added, added.size)
	state := added.state
	if !added.isKeyless {
		state.batch.add(added)
	}
	if p.refuseExcessLocked(added) {
		p.advanceLocked()
	} else if added.receivedAt.Before(state.backlogRefusedUntil) || added.IsSkipped() {
		state.batch.skipRest()
		p.cancelLocked(added, "an earlier request of the pipeline has timed out")
		p.advanceLocked()
	}
}

// updateSlotsLocked adopts a split once no unfinished operation has a moved slot. Until then the later ones
// follow those through the source's upstream, which passes them to the child, so that each key keeps its order.
func (p *pipeline) updateSlotsLocked() {
	latest := p.upstreams.cluster.GetSlots()
	if latest == p.slots {
		return
	}
	p.isFollowingSplit = slices.ContainsFunc(p.operations, func(earlier *operation) bool { return !earlier.isFinished && earlier.HasMoved(p.slots, latest) })
	if !p.isFollowingSplit {
		p.slots = latest
	}
}

func (p *pipeline) getShardLocked(shard int) *shardState {
	state := p.shards[shard]
	if state == nil {
		state = new(shardState)
		p.shards[shard] = state
	}
	return state
}

func (p *pipeline) hasOperations() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.operations) > 0
}

// queueLocked inserts queued at index among the unsent operations of its shard.
func (p *pipeline) queueLocked(queued *operation, index int) {
	state := queued.state
	if len(state.unsent) == 0 {
		p.waitingShards = append(p.waitingShards, queued.shard)
	}
	state.unsent = slices.Insert(state.unsent, min(index, len(state.unsent)), queued)
}

// computeDeadline needs no mutex. Behind the large writes of other clients, one must keep its place in the node's queue.
func (p *pipeline) computeDeadline(write *operation) time.Time {
	if write.isLargeWrite && (write.GetRenewalTime() != nil ||
		p.upstreams.getShard(write.shard).largeWrites.unfinishedCount.Load() > write.state.largeWriteCount.Load()) {
		return time.Now().Add(routing.MaxWriteLease)
	}
	return p.getWaitingSince(write).Add(p.requestTimeout)
}

// getWaitingSince returns when the timeout of an operation began. It needs no mutex.
func (p *pipeline) getWaitingSince(waiting *operation) time.Time {
	since := waiting.receivedAt
	for _, renewedAt := range []*time.Time{p.throttledAt.Load(), waiting.state.repliedAt.Load(), waiting.GetRenewalTime()} {
		if renewedAt != nil && renewedAt.After(since) {
			since = *renewedAt
		}
	}
	if waiting.state.awaitsLoan.Load() && !p.hasClosedInput.Load() {
		if answeredAt := p.upstreams.getLender(waiting.shard, waiting.identity).answeredAt.Load(); answeredAt != nil && answeredAt.After(since) {
			since = *answeredAt
		}
	}
	// A node executes large writes one at a time, so the answer to another client's is progress too.
	if waiting.state.largeWriteCount.Load() > 0 && !p.hasClosedInput.Load() {
		if answeredAt := p.upstreams.getShard(waiting.shard).largeWrites.answeredAt.Load(); answeredAt != nil && answeredAt.After(since) {
			since = *answeredAt
		}
	}
	confirmedAt := p.upstreams.getShard(waiting.shard).largeWrites.confirmedAt.Load()
	if confirmedAt != nil && confirmedAt.After(since) && confirmedAt.Sub(since) < routing.MaxWriteLease && !p.hasClosedInput.Load() {
		since = *confirmedAt
	}
	return since
}

// confirmBusyShardsLocked tells a primary that delays operations for large writes, or for their keys, from a silent one.
func (p *pipeline) confirmBusyShardsLocked(now time.Time) {
	for _, shard := range p.listSilentShardsLocked(now.Add(-p.requestTimeout / 3)) {
		oldest := p.operations[0]
		hasLargeWrite := p.upstreams.getShard(shard).largeWrites.wasActiveSince(oldest.receivedAt, p.shards[shard].largeWriteCount.Load())
		p.upstreams.confirmPrimary(upstreamKey{oldest.identity, shard, classDedicated}, hasLargeWrite)
	}
}

func (p *pipeline) chargeLocked(charged *operation, size int) {
	p.quota.Account.Add(size)
	charged.size += size
}

func (p *pipeline) countLocked(unfinished *operation, sign int) {
	p.unfinishedCount += sign
	p.unfinishedSize += sign * unfinished.size
	if p.classCounts[unfinished.class] += sign; unfinished.isLargeWrite {
		unfinished.state.largeWriteCount.Add(int32(sign))
		p.upstreams.getShard(unfinished.shard).largeWrites.unfinishedCount.Add(int32(sign))
	}
}

// dispatch submits the added operations, and reports whether there is room for more.
func (p *pipeline) dispatch() (hasCapacity bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.advanceLocked(); p.isFollowingSplit { // An endless pipeline would otherwise never leave the source.
		p.updateSlotsLocked()
	}
	p.isAwaited = p.isFollowingSplit || p.unfinishedCount >= maxUnfinishedCount || p.unfinishedSize >= maxUnfinishedSize
	return !p.isAwaited
}

// advanceLocked submits the operations of each shard until one has to wait, and forgets the leading finished ones.
func (p *pipeline) advanceLocked() {
	p.waitingShards = slices.DeleteFunc(p.waitingShards, func(shard int) bool {
		state := p.shards[shard]
		for len(state.unsent) > 0 && p.trySubmitLocked(state.unsent[0]) {
			state.unsent[0], state.unsent = nil, state.unsent[1:]
		}
		return len(state.unsent) == 0
	})
	for len(p.operations) > 0 && p.operations[0].isFinished {
		p.operations[0], p.operations = nil, p.operations[1:]
	}
}

func (p *pipeline) handleReply(answered *operation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch code := routing.ParseErrorCode(answered.Reply); {
	case answered.IsAbandoned(): // The shard may be silent.
	case code == errorcode.WrongPassword, code == errorcode.NoAuth:
		if p.addedCount > 1 { // These codes answer a login, and would make a library reconnect and repeat the pipeline.
			answered.Reply = routing.EncodeError(errorcode.NoPermission.Sprintf(
				"the primary of shard=%d refused the account: %s", answered.shard, bytes.TrimSpace(answered.Reply[1:])))
		}
	default:
		p.recordProgressLocked(answered)
	}
	isAccepted := answered.upstream.class == classDedicated || p.acceptSharedReplyLocked(answered)
	isOverload := routing.IsOverload(answered.Reply) // The output may reuse the memory of a large reply once it is finished.
	if isAccepted {
		p.finishLocked(answered)
	}
	if isOverload {
		p.refuseUnsentLocked(answered)
	}
	p.advanceLocked()
}

// recordProgressLocked restarts the timeouts of the operations that wait behind answered.
func (p *pipeline) recordProgressLocked(answered *operation) {
	state, now := answered.state, new(time.Now())
	if state.hasReply = state.hasReply || !answered.isDeferred; !resp.IsPending(answered.Reply) { // That may be the provisional reply, which is old.
		p.upstreams.getShard(answered.shard).outage.repliedAt.Store(now)
	}
	if state.repliedAt.Store(now); answered.isLargeWrite {
		p.upstreams.getShard(answered.shard).largeWrites.answeredAt.Store(now)
	}
	if answered.upstream.class == classDedicated && !answered.isDeferred {
		p.upstreams.getLender(answered.shard, answered.identity).answeredAt.Store(now)
		state.window.recordReply(now.Sub(answered.submittedAt))
	}
}

func (p *pipeline) finishLocked(finished *operation) {
	if finished.isFinished = true; finished.startsWatch != nil {
		finished.startsWatch.recordReply(finished)
	}
	finished.QualifyReply()
	p.countLocked(finished, -1)
	p.chargeLocked(finished, len(finished.Reply))
	p.output.CompleteEntry(&finished.entry)
	if p.releaseUpstreamLocked(finished); p.isAwaited {
		p.progressed.Notify()
	}
}

func (p *pipeline) releaseUpstreamLocked(finished *operation) {
	state, used := finished.state, finished.upstream
	if used == nil {
		return
	}
	if finished.isDeferred {
		used.release()
		return
	}
	if used.class == classDedicated && finished.IsAbandoned() {
		used.isRetired.Store(true) // Its reply would delay the next borrower.
	}
	if state.order.Remove(&finished.Request); state.order.Count > 0 {
		return
	}
	if state.current, state.repeatedCount, state.hasReply = nil, 0, false; used.class == classDedicated {
		state.window.restart()
		p.upstreams.endLoan(used)
	} else {
		used.release()
	}
}

// redirectKeylessLocked moves the commands of a handshake from a silent shard to the next, so that its outage fails no client of the others.
func (p *pipeline) redirectKeylessLocked(now time.Time) {
	for _, waiting := range p.operations[:min(len(p.operations), maxHandshakeLength)] {
		isDue := now.Sub(waiting.receivedAt) >= keylessRedirectDelay*time.Duration(waiting.redirectCount+1)
		if !waiting.isKeyless || waiting.isFinished || waiting.upstream == nil || !isDue {
			continue
		}
		shards := p.slots.ListShards()
		if waiting.redirectCount >= len(shards)-1 {
			continue
		}
		if repeated := waiting.CloneRead(); waiting.upstream.Cancel(waiting.Request.Request, errorcode.Unavailable, "another shard answers it") {
			p.releaseUpstreamLocked(waiting)
			waiting.Request.Request, waiting.upstream, waiting.shard = repeated, nil, shards[(slices.Index(shards, waiting.shard)+1)%len(shards)]
			waiting.state = p.getShardLocked(waiting.shard)
			waiting.redirectCount++
			p.upstreams.keylessShard.Store(int32(waiting.shard))
			p.queueLocked(waiting, math.MaxInt)
		}
	}
}

// cancelLocked finishes an operation with an error. It returns false if its reply has just arrived.
func (p *pipeline) cancelLocked(canceled *operation, reason string) bool {
	// After CLUSTERDOWN libraries repeat a whole pipeline, or omit a WATCH, and nothing shows that a request is not part of one.
	const code = errorcode.Unavailable
	if canceled.upstream == nil {
		canceled.Abandon(code, reason)
	} else if !canceled.upstream.Cancel(canceled.Request.Request, code, reason) {
		return false
	}
	p.finishLocked(canceled)
	return true
}

// expire cancels the operations that a silent shard has left unanswered for timeout. It returns the reply of the first.
func (p *pipeline) expire(now time.Time, timeout time.Duration) (firstReply []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.redirectKeylessLocked(now)
	p.confirmBusyShardsLocked(now)
	for _, shard := range p.listSilentShardsLocked(now.Add(-timeout)) {
		firstReply = p.expireShardLocked(shard, now, timeout, timeout-burstDuration, firstReply)
	}
	if p.advanceLocked(); p.exceedsOutageLimitLocked(now) {
		oldest := p.operations[0]
		firstReply = p.expireShardLocked(oldest.shard, now, p.requestTimeout, now.Sub(oldest.receivedAt)-burstDuration, firstReply)
		p.advanceLocked()
	}
	return firstReply
}

// expireShardLocked cancels the operations for shard that have minAge. It returns the reply of the first, or else defaultReply.
func (p *pipeline) expireShardLocked(shard int, now time.Time, timeout, minAge time.Duration, defaultReply []byte) []byte {
	if p.hasPausedInput.Load() {
		minAge = math.MinInt64
		p.refuseBacklogLocked(shard, now)
	}
	reply, reason := defaultReply, fmt.Sprintf("no primary of shard=%d answered within timeout=%v", shard, timeout)
	for _, expired := range slices.Backward(p.operations) {
		if expired.shard == shard && !expired.isFinished && now.Sub(expired.receivedAt) >= minAge && p.cancelLocked(expired, reason) {
			reply = expired.Reply
		}
	}
	return reply
}

// expireForClosedInput is expire for a client that has hung up.
func (p *pipeline) expireForClosedInput(now time.Time) {
	p.hasClosedInput.Store(true)
	p.expire(now, closedInputTimeout)
}

// refuseBacklogLocked fails the requests that back-pressure has left unread, until shard answers
// again. They are as old as those that have timed out, so the library would time out if they waited too.
func (p *pipeline) refuseBacklogLocked(shard int, now time.Time) {
	p.shards[shard].backlogRefusedUntil = now.Add(backlogRefusalDuration)
	p.shards[shard].batch.skipRest()
	if state := p.shards[shard]; !state.isProbed {
		state.isProbed = true
		probed := p.upstreams.acquireShared(upstreamKey{p.operations[0].identity, shard, classSharedWrite})
		probed.Probe(func() {
			probed.release()
			p.mutex.Lock()
			defer p.mutex.Unlock()
			state.isProbed, state.backlogRefusedUntil = false, time.Time{}
		})
	}
}

// listSilentShardsLocked returns the shards that have owed the client a reply, and sent none, since threshold.
func (p *pipeline) listSilentShardsLocked(threshold time.Time) (shards []int) {
	for _, waiting := range p.operations {
		if waiting.receivedAt.After(threshold) {
			break
		}
		if !waiting.isFinished && !p.getWaitingSince(waiting).After(threshold) && !slices.Contains(shards, waiting.shard) {
			shards = append(shards, waiting.shard)
		}
	}
	return shards
}

// close waits until every operation is finished, and cancels them once ctx ends.
func (p *pipeline) close(ctx context.Context) {
	for aborted := ctx.Done(); !p.tryClose(ctx.Err() != nil); {
		select {
		case <-p.progressed:
		case <-aborted:
			aborted = nil
		}
	}
}

func (p *pipeline) tryClose(isAborted bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isAwaited = true
	// Canceling the last operation first leaves no gap among those that execute.
	for _, abandoned := range slices.Backward(p.operations) {
		if isAborted && !abandoned.isFinished {
			p.cancelLocked(abandoned, "the client has disconnected")
		}
	}
	p.advanceLocked()
	return len(p.operations) == 0
}
