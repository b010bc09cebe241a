package executor

import (
	"errors"
	"math"
	"slices"
	"strings"

	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/shard"
)

// refusal is an error reply in place of a result. Clients retry CLUSTERDOWN and
// TRYAGAIN by themselves, so these are only for requests that had no effect.
type refusal struct {
	// reason labels the metric.
	reason, message string
}

var (
	refusalNoPrimary = refusal{"no_primary", errorcode.ClusterDown.Sprintf("The shard has no primary that can commit; the request was not executed")}
	refusalOverload  = refusal{"overload", errorcode.TryAgain.Sprintf("The primary is overloaded; the request was not executed")}
	refusalOrder     = refusal{"order", errorcode.TryAgain.Sprintf("An earlier request of the pipeline was refused; the request was not executed")}
	refusalUncertain = refusal{"uncertain", errorcode.Uncertain.Sprintf("The write was sent to replicas and its outcome is unknown; it may have been committed")}
)

// refuseQueued redirects the queue if another node is the primary, and otherwise
// refuses the groups that have been held for too long.
func (p *pipeline) refuseQueued() {
	reason := refusalNoPrimary
	if p.overlay != nil {
		reason = refusalOverload
	}
	hasOtherPrimary := p.epoch == 0 && !p.progress.PrimaryLost
	for len(p.queue) > 0 && len(p.unresolved) == 0 {
		group := p.queue[0]
		switch {
		case hasOtherPrimary && group.Stream.FindAddress(p.progress.Primary) != "":
			p.forwardOrRefuse(p.removeQueued(0), reason)
		case p.overlay != nil && group.diskReads != nil:
			return // It waits for its own reads, which a retry would repeat.
		case p.now.Sub(group.submittedAt) >= p.limits.holdTimeout:
			p.refuseInOrder(p.removeQueued(0), reason)
		case group.followsRefusal():
			p.refuseInOrder(p.removeQueued(0), refusalOrder)
		default:
			return
		}
	}
}

// refuseInOrder refuses group, and later the rest of its stream's current burst.
func (p *pipeline) refuseInOrder(group *Group, reason refusal) {
	if !group.followsRefusal() {
		group.Stream.RefuseBurst()
	}
	p.refuse(group, p.progress, reason)
}

// expireSealed gives up on the batches that have waited for commitTimeout.
func (p *pipeline) expireSealed() {
	count := 0
	for count < len(p.sealed) && p.now.Sub(p.sealed[count].sealedAt) >= p.limits.commitTimeout {
		count++
	}
	if count > 0 {
		p.dropOverlay()
		for _, group := range p.abandonSealed(count) {
			p.refuseInOrder(group, refusalNoPrimary)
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
		markUncertain(group.requests)
		if slices.ContainsFunc(group.requests, func(r request) bool { return !r.isUncertain }) {
			unanswered = append(unanswered, group)
		} else {
			p.refuse(group, p.progress, refusalUncertain)
		}
	}
	return unanswered
}

// markUncertain marks the write commands among requests, which are in or before a
// proposed frame. That includes those that wrote nothing: executed again, they
// could take effect after a later write of their stream.
func markUncertain(requests []request) {
	for index := range requests {
		requests[index].isUncertain = requests[index].call.IsWrite()
	}
}

// stop completes every group, and makes Submit refuse from now on.
func (p *pipeline) stop() {
	p.inboxMutex.Lock()
	p.isStopped = true
	p.inboxMutex.Unlock()
	p.receive()
	p.abandonEpoch()
	p.abandonUnresolved(math.MaxUint64)
	for _, group := range p.queue {
		p.refuse(group, p.progress, refusalNoPrimary)
	}
}

// refuse completes group with an error for each request: UNCERTAIN where that
// applies, else MOVED if progress names another primary, else reason.
func (e *Executor) refuse(group *Group, progress shard.Progress, reason refusal) {
	address := ""
	if progress.LeaderEpoch == 0 {
		address = group.Stream.FindAddress(progress.Primary)
	}
	group.Replies.Buffer = group.Replies.Buffer[:0]
	for _, request := range group.requests {
		switch {
		case request.isUncertain:
			e.writeRefusal(group, refusalUncertain)
		case address != "" && request.call.Slot() >= 0:
			e.WriteRedirect(&group.Replies, request.call.Slot(), address)
		default:
			e.writeRefusal(group, reason)
		}
	}
	group.OnComplete()
}

func (e *Executor) writeRefusal(group *Group, reason refusal) {
	if stream := group.Stream; reason == refusalUncertain && stream.isResumable.Load() && !group.followsRefusal() {
		stream.firstAcceptedBurst.Store(group.burst + 1)
	}
	e.WriteRefusal(&group.Replies, reason.reason, reason.message)
}

// WriteRefusal writes message as an error reply, and counts it under reason.
func (e *Executor) WriteRefusal(replies *resp.Writer, reason, message string) {
	e.metrics.refusals.WithLabelValues(reason).Inc()
	replies.WriteError(message)
}

var bracketRemover = strings.NewReplacer("[", "", "]", "")

// WriteRedirect writes the reply that sends a request for slot to address. The
// protocol has no brackets around an IPv6 host: clients split at the last colon.
func (e *Executor) WriteRedirect(replies *resp.Writer, slot int, address string) {
	e.WriteRefusal(replies, "moved", errorcode.Moved.Sprintf("%d %s", slot, bracketRemover.Replace(address)))
}

// diskFullError holds an error of Options.CheckSpace.
type diskFullError struct{ error }

// WriteFailure writes the reply of a request that had no effect because of err,
// which is from package memorybudget, from the engine, errReadTooLarge or a diskFullError.
func (e *Executor) WriteFailure(replies *resp.Writer, err error) {
	switch {
	case errors.As(err, new(diskFullError)):
		e.WriteRefusal(replies, "disk_full", errorcode.DiskFull.Sprintf("%v", err))
	case errors.Is(err, errReadTooLarge):
		e.WriteRefusal(replies, "read_size", errorcode.OutOfMemory.Sprintf("The request was not executed: %v", err))
	case errors.Is(err, memorybudget.ErrExhausted), errors.Is(err, memorybudget.ErrTooLarge):
		e.WriteRefusal(replies, "memory", errorcode.OutOfMemory.Sprintf("The request was not executed: %v", err))
	default:
		e.logLimiter.Do(func() { e.logger.Error("storage read failed", "error", err) })
		e.WriteRefusal(replies, "storage", errorcode.IOError.Sprintf("The request was not executed: a storage read failed; see the node's log"))
	}
}
