package executor

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/cascade/internal/base/bulk"
	"example.com/cascade/internal/base/tracepoint"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/serving/command"
)

// executeQueued executes some queued groups, and reports whether more could follow at once.
func (p *pipeline) executeQueued() bool {
	if p.overlay == nil || p.queued.isEmpty() {
		return false
	}
	floor := p.engine.AppliedSequence()
	for _, queue := range []groupQueue{p.queued.channels, p.queued.requests} {
		if len(queue) > 0 {
			floor = min(floor, queue[0].prefetchedAt)
		}
	}
	if len(p.deferred.groups) > 0 && !p.deferred.groups[0].mayBeLarge {
		floor = min(floor, p.deferred.groups[0].prefetchedAt)
	}
	p.overlay.trim(p.background.limitFloor(floor))
	p.deferred.scanCount++
	hasMore := p.executeQueue(&p.queued.channels, maxStepChannelCost)
	return p.executeQueue(&p.queued.requests, maxStepRequests) || hasMore
}

func (p *pipeline) executeQueue(queue *groupQueue, maxCost int) (hasMore bool) {
	for index, cost := 0, 0; p.overlay != nil && index < len(*queue); {
		// A group that waits for the disk holds back only the later ones of its stream.
		if next := (*queue)[index]; next.Stream.lastScan == p.deferred.scanCount || !next.collectDiskReads() {
			next.Stream.lastScan, index = p.deferred.scanCount, index+1
			continue
		}
		if cost >= maxCost || p.transaction.Size() >= p.limits.frameSize {
			return true
		}
		if !p.hasCapacity(p.limits.overlaySize) {
			return false
		}
		group := queue.remove(index)
		cost += group.getStepCost()
		switch {
		case group.Stream.IsSuspended(), group.FollowsRefusal():
			p.returnOrRefuse(group, ReasonFollowsRefusal)
		case p.shouldDefer(group):
			if group.OnDelay != nil && p.waitsForLargeRequests(group) {
				group.OnDelay()
			}
			p.deferred.addLast(group)
		default:
			if group.hasPayment {
				p.deferred.lastPaymentAt = p.now
			}
			if !p.executeGroup(group) {
				p.deferred.addLast(group)
			}
		}
	}
	return false
}

// hasCapacity reports whether replication and storage are close enough behind.
func (p *pipeline) hasCapacity(maxOverlaySize int) bool {
	return p.overlay.shrink(p.engine.AppliedSequence(), maxOverlaySize) && p.uncommittedSize < p.limits.uncommittedSize && !p.progress.WithholdsReplies
}

// executeGroup adds group to the open batch. It returns false, and has no effect,
// if the one request of a group that mayBeLarge must first be precomputed, or if its one call has met a locked key.
func (p *pipeline) executeGroup(group *Group) bool {
	if len(p.open.groups) == 0 {
		p.open.first = p.last + 1
	}
	if !p.open.hasRequest && !group.isChannelCall() {
		p.open.hasRequest = true
		p.metrics.queueDuration.Observe(p.now.Sub(group.submittedAt).Seconds())
	}
	p.open.groups = append(p.open.groups, group)
	if p.hasValidCommittedRead(group) {
		return true
	}
	// The prefetched values predict the replies. Growing to that size in steps would leave four times as much garbage.
	const replyOverhead = 16
	predictedSize := min(group.valueSize, maxGroupSize) + replyOverhead*group.Len()
	group.Replies.Buffer, group.Failures, group.readEpoch = slices.Grow(group.Replies.Buffer[:0], predictedSize), nil, 0
	group.Tickets = group.Tickets[:0]
	p.transaction.clock, p.transaction.formatVersion = p.shardTime, p.progress.FormatVersion
	p.overlay.warmCache(group)
	previous := p.last
	for index := range group.requests {
		if p.transaction.Size() > maxPayloadBeforeTransaction && !p.sealWithin(group, index) {
			return true
		}
		if !group.requests[index].isUncertain && group.precedesProposedWrite(index) {
			group.addUnexecuted(group.requests[index].call, ReasonPrecedesWrite)
		} else if !p.executeRequest(group, &group.requests[index]) {
			p.open.groups = slices.Delete(p.open.groups, len(p.open.groups)-1, len(p.open.groups))
			return false
		}
	}
	group.Stream.lastSeen = gtid.GTID{Epoch: p.epoch, Sequence: p.controlFrames.trim(p.last)}
	tracepoint.RecordNow(tracepoint.Executed, previous, p.last)
	tracepoint.RecordRange(tracepoint.Submitted, previous, p.last, group.submittedAt, "")
	return true
}

// hasValidCommittedRead reports whether the replies that AddCommittedRead has put into group may be sent. They are
// outdated in another epoch, and if an earlier read of the stream has been executed again on a later state.
func (p *pipeline) hasValidCommittedRead(group *Group) bool {
	return group.readEpoch == p.epoch && !p.hasMovedCall(group) && group.Stream.lastSeen.Compare(gtid.GTID{Epoch: p.epoch, Sequence: group.readSequence}) <= 0
}

// sealWithin cuts a frame after the first executedCount requests of group, which
// moves on to the next batch. It reports whether execution can continue.
func (p *pipeline) sealWithin(group *Group, executedCount int) bool {
	sealed := p.open
	if p.seal(); p.overlay == nil {
		return false
	}
	// These writes must not run again if the rest of the group has to.
	group.markUncertain(executedCount)
	sealed.groups = slices.Delete(sealed.groups, len(sealed.groups)-1, len(sealed.groups))
	p.open.first, p.open.groups = p.last+1, append(p.open.groups, group)
	return true
}

// executeRequest gives request its outcome, or returns false if it must be precomputed, or wait for a locked key.
func (p *pipeline) executeRequest(group *Group, request *request) bool {
	if request.isUncertain {
		group.addFailure(Failure{Call: request.call, Outcome: Uncertain})
		return true
	}
	if group.Stream.isResumable.Load() && group.FollowsRefusal() {
		group.addUnexecuted(request.call, ReasonFollowsRefusal)
		return true
	}
	if p.progress.Ownership.Excludes(request.call.Slot()) {
		group.addUnexecuted(request.call, ReasonMoved)
		return true
	}
	if request.call.IsWrite() && !p.admitWrite(group, request.call) {
		group.Stream.RefuseWrites()
		group.addUnexecuted(request.call, ReasonOvertaken)
		return true
	}
	replyStart := len(group.Replies.Buffer)
	err := p.executeTransaction(group, request)
	if refusal := p.interpreter.GetStoredRefusal(); err == nil && refusal != nil {
		group.Replies.Buffer = group.Replies.Buffer[:replyStart]
		group.addFailure(NewFailure(request.call, refusal))
		return true
	}
	if err == nil {
		if ticket, hasTicket := p.interpreter.GetTicket(&group.Replies); hasTicket {
			group.Tickets = append(group.Tickets, ticket)
		}
		// The sender repeats the request in a new session, and the later ones must still follow it.
		if group.Stream.IsResumable() && bytes.HasPrefix(group.Replies.Buffer[replyStart:], []byte("-"+errorcode.NoSession)) {
			group.Stream.RefuseBurst()
		}
		return true
	}
	group.Replies.Buffer = group.Replies.Buffer[:replyStart]
	switch {
	case errors.Is(err, errKeyLocked):
		group.checkedGeneration, group.hasConflict = p.background.generation, true
		return false
	case errors.Is(err, errNeedsPrecomputation), errors.Is(err, command.ErrStalePrecomputation):
		return false
	case errors.Is(err, command.ErrFenced):
		group.Stream.RefuseBurst()
		group.addUnexecuted(request.call, ReasonFenced)
	case errors.Is(err, errFollowsRejection) && group.followsRejection():
		group.addUnexecuted(request.call, ReasonFollowsRejection)
	case errors.Is(err, errFollowsRejection):
		group.Stream.RefuseBurst()
		group.addUnexecuted(request.call, ReasonFollowsRefusal)
	case command.IsPaymentRefusal(err):
		if group.Stream.numbersAfterRefusal.Load() {
			group.Stream.RefuseWrites()
		}
		group.addFailure(NewFailure(request.call, err))
	default:
		group.Stream.RecordRejection()
		group.addFailure(NewFailure(request.call, err))
	}
	return true
}

var errFollowsRejection = errors.New("an earlier request of the burst was rejected")

func (p *pipeline) executeTransaction(group *Group, request *request) error {
	var precomputation *command.Precomputation
	if p.background.group == group {
		if precomputation = group.precomputation; p.background.err != nil {
			return p.background.err
		}
	}
	p.transaction.begin(gtid.GTID{Epoch: p.epoch, Sequence: p.last + 1}, p.overlay, group, request)
	p.transaction.stateEnd = p.controlFrames.trim(p.last)
	if err := p.executeBesideLocks(request.call, precomputation, group); err != nil {
		return err
	}
	hasWrites := len(p.transaction.Pending()) > 0 || precomputation.HasUsedWrites()
	err := p.transaction.reserveReplies()
	if spaceErr := cmp.Or(p.ledgerClockErr, p.checkSpace()); hasWrites && isRefusedForSpace(spaceErr, request.call) {
		err = diskFullError{spaceErr}
	} else if (hasWrites || request.call.MayHaveUnstoredResult()) && (group.burst < group.Stream.firstWritableBurst.Load() || group.followsRejection()) {
		err = errFollowsRejection
	} else if size := p.getPayloadSize(precomputation) + p.interpreter.GetUnflushedSize(); size >= p.limits.payloadSize {
		err = limitError{fmt.Errorf("its frame would have size=%d, and may have less than %d bytes", size, p.limits.payloadSize)}
	}
	if err != nil {
		p.interpreter.Discard()
	} else if hasWrites {
		p.commitTransaction(precomputation)
	}
	return err
}

// executeBesideLocks is Interpreter.Execute. It returns errKeyLocked, and has no effect, if call reads a key that the background request has locked.
func (p *pipeline) executeBesideLocks(call *command.Call, precomputation *command.Precomputation, group *Group) error {
	if p.background.isActive() && call.ReadsUnlistedKeys() {
		p.transaction.locks = p.background.precomputation
	}
	err := p.interpreter.Execute(call, precomputation, p.transaction, &group.Replies)
	if p.transaction.locks = nil; p.transaction.hasReadLockedKey {
		p.transaction.hasReadLockedKey = false
		p.interpreter.Discard()
		return errKeyLocked
	}
	return err
}

// getPayloadSize returns the size of the open frame with the open transaction. Commands only estimate theirs.
func (p *pipeline) getPayloadSize(precomputation *command.Precomputation) int {
	if precomputation.HasUsedWrites() {
		return p.transaction.Size() + len(precomputation.Writes())
	}
	return p.transaction.Size()
}

// commitTransaction adds the transaction's own writes to the frame and the overlay, and precomputed ones only to the frame.
func (p *pipeline) commitTransaction(precomputation *command.Precomputation) {
	p.last++
	p.open.entries = append(p.open.entries, p.interpreter.GetEntries()...)
	p.overlay.add(p.last, p.transaction.Pending())
	switch {
	case !precomputation.HasUsedWrites():
	case p.background.stagedSize == 0:
		p.transaction.AddEncoded(precomputation.Writes())
	default: // A large group starts its frame.
		ownWrites := bulk.Append(nil, p.transaction.Pending())
		p.transaction.AbortTransaction()
		p.transaction.ApplyStaged(p.background.firstPart, p.background.stagedSize)
		p.transaction.AddEncoded(ownWrites)
	}
	p.transaction.EndTransaction()
	p.transaction.clearOwnWrites()
}
