package executor

import (
	"math"
	"slices"
)

// refuseQueued returns the queues if another node is the primary, and otherwise
// refuses the groups that have been held for too long.
func (p *pipeline) refuseQueued() {
	p.refuseQueue(&p.queued.channels)
	p.refuseQueue(&p.queued.requests)
}

func (p *pipeline) refuseQueue(queue *groupQueue) {
	reason := ReasonNoPrimary
	if p.overlay != nil && !p.progress.WithholdsReplies {
		reason = ReasonOverload
	}
	hasOtherPrimary := p.epoch == 0 && !p.progress.PrimaryLost
	for len(*queue) > 0 && len(p.unresolved) == 0 {
		group := (*queue)[0]
		switch {
		case hasOtherPrimary && group.Stream.KnowsPeer(p.progress.Primary):
			p.returnOrRefuse(queue.remove(0), reason)
		case p.overlay != nil && group.diskReads != nil:
			return // It waits for its own reads, which a retry would repeat.
		case p.now.Sub(group.submittedAt) >= p.limits.holdTimeout && (reason != ReasonOverload || !group.isChannelCall()):
			p.refuseInOrder(queue.remove(0), reason)
		case group.FollowsRefusal():
			p.refuseInOrder(queue.remove(0), ReasonFollowsRefusal)
		default:
			return
		}
	}
}

// returnOrRefuse gives group, which this node cannot execute now, back to its owner if any other node could.
func (p *pipeline) returnOrRefuse(group *Group, reason Reason) {
	if group.followsRejection() {
		group.completeUnexecuted(ReasonFollowsRejection)
		return
	}
	if group.FollowsRefusal() || group.precedesProposedWrite(0) || group.burst < group.Stream.firstWritableBurst.Load() ||
		slices.ContainsFunc(group.requests, func(r request) bool { return r.isUncertain || r.call.UsesSession() }) {
		p.refuseInOrder(group, reason)
		return
	}
	group.Stream.suspensionCount.Add(1)
	group.completeUnexecuted(ReasonOtherPrimary)
}

// refuseInOrder refuses group, and later the rest of its stream's current burst.
func (p *pipeline) refuseInOrder(group *Group, reason Reason) {
	if !group.FollowsRefusal() {
		group.Stream.RefuseBurst()
	}
	group.completeUnexecuted(reason)
}

// expireSealed gives up on the batches that have waited for commitTimeout.
func (p *pipeline) expireSealed() {
	count := 0
	for count < len(p.sealed) && p.now.Sub(p.sealed[count].sealedAt) >= p.limits.commitTimeout {
		count++
	}
	if count > 0 {
		p.dropOverlay()
		for _, pending := range p.sealed[count:] {
			for _, group := range pending.groups {
				group.recordProposedWrites(group.Len())
			}
		}
		for _, group := range p.abandonSealed(count) {
			p.refuseInOrder(group, ReasonNoPrimary)
		}
	}
}

// abandonSealed removes the oldest count sealed batches and returns their unanswered groups.
func (p *pipeline) abandonSealed(count int) (groups []*Group) {
	p.removeSealed(count, func(sealed *batch) {
		sealed.refuseChecksum()
		if sealed.first <= p.proposed {
			groups = append(groups, p.answerUncertain(sealed.groups)...)
		} else {
			groups = append(groups, sealed.groups...)
		}
	})
	return groups
}

func (b *batch) refuseChecksum() {
	if b.checksumResults != nil {
		b.checksumResults <- checksumResult{err: errChecksumRefused}
	}
}

// answerUncertain marks the writes of groups, completes the groups that have no read, and returns the others.
func (p *pipeline) answerUncertain(groups []*Group) (unanswered []*Group) {
	for _, group := range groups {
		group.markUncertain(group.Len())
		if slices.ContainsFunc(group.requests, func(r request) bool { return !r.isUncertain }) {
			unanswered = append(unanswered, group)
		} else {
			group.completeUnexecuted(ReasonNoPrimary)
		}
	}
	return unanswered
}

// markUncertain marks the write commands among the first count requests, which are in or
// before a proposed frame. That includes those that wrote nothing: executed again, they
// could take effect after a later write of their stream.
func (g *Group) markUncertain(count int) {
	g.recordProposedWrites(count)
	for index := range count {
		g.requests[index].isUncertain = g.requests[index].call.IsWrite()
	}
}

// recordProposedWrites records that the writes among the first count requests may commit.
func (g *Group) recordProposedWrites(count int) {
	for index, request := range g.requests[:count] {
		if request.call.IsWrite() {
			g.Stream.lastProposedIndex.Store(max(g.Stream.lastProposedIndex.Load(), g.firstIndex+int64(index)))
		}
	}
}

// precedesProposedWrite reports whether a new attempt of the request at index could see a later write of its
// stream. The client of a resumable stream prevents that itself, by numbering the request or waiting for its reply.
func (g *Group) precedesProposedWrite(index int) bool {
	return g.firstIndex+int64(index) < g.Stream.lastProposedIndex.Load() && !g.Stream.IsResumable()
}

// followsRejection reports whether a stream that is not resumable had received the group at its last RecordRejection.
func (g *Group) followsRejection() bool { return g.burst < g.Stream.firstBurstAfterRejection.Load() }

// stop completes every group, and makes Submit refuse from now on.
func (p *pipeline) stop() {
	p.inboxMutex.Lock()
	p.isStopped = true
	p.inboxMutex.Unlock()
	p.receive()
	p.abandonEpoch()
	p.abandonUnresolved(math.MaxUint64)
	for _, group := range p.queued.listAll() {
		group.completeUnexecuted(ReasonNoPrimary)
	}
}
