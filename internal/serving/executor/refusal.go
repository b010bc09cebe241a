package executor

import (
	"errors"
	"math"
	"slices"
	"strings"

	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/serving/command"
)

// refusal is an error reply in place of a result.
type refusal struct {
	// reason labels the metric.
	reason string
	code   errorcode.Code
	text   string
}

var (
	refusalNoPrimary     = refusal{"no_primary", errorcode.ClusterDown, "The shard has no primary that can commit; the request was not executed"}
	refusalOverload      = refusal{"overload", errorcode.TryAgain, "The primary is overloaded; the request was not executed"}
	refusalOrder         = refusal{"order", errorcode.TryAgain, "An earlier request of the pipeline was refused; the request was not executed"}
	refusalFenced        = refusal{"order", errorcode.TryAgain, errorcode.FencedText}
	refusalPrecedesWrite = refusal{"order", errorcode.Unavailable, "A later write of the connection may have been committed; the request was not executed"}
	refusalOvertaken     = refusal{"order", errorcode.Unavailable, "The client has closed its connection, and a later write may have changed the same keys; the request was not executed"}
	refusalUncertain     = refusal{"uncertain", errorcode.Uncertain, "The write was sent to replicas and its outcome is unknown; it may have been committed"}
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
		if reason == refusalNoPrimary {
			group.Stream.outageCount.Add(1)
		}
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
		for _, pending := range p.sealed[count:] {
			for _, group := range pending.groups {
				group.recordProposedWrites(group.Len())
			}
		}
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
		group.markUncertain(group.Len())
		if slices.ContainsFunc(group.requests, func(r request) bool { return !r.isUncertain }) {
			unanswered = append(unanswered, group)
		} else {
			p.refuse(group, p.progress, refusalUncertain)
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

// refuse completes group with UNCERTAIN where that applies, and otherwise as writeUnexecuted does.
func (e *Executor) refuse(group *Group, progress shard.Progress, reason refusal) {
	address := ""
	if progress.LeaderEpoch == 0 {
		address = group.Stream.FindAddress(progress.Primary)
	}
	group.Replies.Buffer = group.Replies.Buffer[:0]
	for index, request := range group.requests {
		if request.isUncertain {
			e.writeRefusal(group, refusalUncertain)
		} else {
			e.writeUnexecuted(group, index, reason, address)
		}
	}
	group.OnComplete()
}

// writeUnexecuted answers the request at index, which had no effect, with MOVED if address names
// the primary, and otherwise with reason. A stock library reacts to these replies without telling
// its application, so it gets only one whose reaction is harmless (docs/serving.md, Refusals).
func (e *Executor) writeUnexecuted(group *Group, index int, reason refusal, address string) {
	call, stream := group.requests[index].call, group.Stream
	if call.IsWrite() {
		stream.RecordRefusedWrite()
	}
	switch {
	case stream.IsResumable():
	case call.Name() == "exec" && call.UsesWatch():
		e.metrics.refusals.WithLabelValues("watch").Inc()
		group.Replies.WriteNullArray()
		return
	case group.precedesProposedWrite(index):
		reason, address = refusalPrecedesWrite, ""
	case stream.isRefusalPartial.Load():
		reason.code = errorcode.Unavailable
	case reason == refusalNoPrimary:
		// TRYAGAIN makes no library look for another primary, but any MOVED does.
		if address == "" && stream.shouldRedirectToSelf() && call.Name() != "exec" && !call.UsesWatch() {
			address = stream.GetOwnAddress()
		}
		reason.code = errorcode.TryAgain
	}
	call.RecordRefusal()
	e.RecordRefusal(stream)
	if address != "" && call.Slot() >= 0 {
		e.WriteRedirect(&group.Replies, call.Slot(), address)
	} else {
		e.writeRefusalOfCall(group, call, reason)
	}
}

// writeRefusalOfCall is writeRefusal for a call that a stock library may have sent before, on another connection.
func (e *Executor) writeRefusalOfCall(group *Group, call *command.Call, reason refusal) {
	message := reason.code.Sprintf("%s", reason.text)
	if call.IsWrite() && call.IsIdempotent() && !group.Stream.IsResumable() {
		message = errorcode.QualifyForResend(message)
	}
	e.WriteRefusal(&group.Replies, reason.reason, message)
}

func (e *Executor) writeRefusal(group *Group, reason refusal) {
	group.Stream.RecordRefusedWrite() // Only a write gets here, unless the stream is resumable.
	if stream := group.Stream; reason == refusalUncertain && stream.isResumable.Load() && !group.followsRefusal() {
		raiseTo(&stream.firstAcceptedBurst, group.burst+1)
	}
	e.WriteRefusal(&group.Replies, reason.reason, reason.code.Sprintf("%s", reason.text))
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

// limitError is the error of a request that needs too much work or space.
type limitError struct{ error }

// diskFullError holds an error of Options.CheckSpace.
type diskFullError struct{ error }

// WriteFailure writes the reply of call, which had no effect because of err. That
// is from package memorybudget, from the engine, a limitError or a diskFullError.
func (e *Executor) WriteFailure(replies *resp.Writer, stream *Stream, call *command.Call, err error) {
	reason, message := e.describeFailure(err)
	// The sender of a resumable stream knows its own attempts, and qualifies the reply itself.
	if stream.RecordRefusedCall(call); call.IsWrite() && !stream.IsResumable() {
		message = errorcode.QualifyForWrite(message)
	}
	e.WriteRefusal(replies, reason, message)
}

func (e *Executor) describeFailure(err error) (reason, message string) {
	switch {
	case errors.As(err, new(diskFullError)):
		return "disk_full", errorcode.DiskFull.Sprintf("%v", err)
	case errors.As(err, new(limitError)):
		return "read_size", errorcode.OutOfMemory.Sprintf("This attempt was not executed: %v", err)
	case errors.Is(err, memorybudget.ErrExhausted), errors.Is(err, memorybudget.ErrTooLarge):
		return "memory", errorcode.OutOfMemory.Sprintf("This attempt was not executed: %v", err)
	case errors.Is(err, storage.ErrHashCollisions):
		return "storage", errorcode.IOError.Sprintf("This attempt was not executed: %v", storage.ErrHashCollisions)
	default:
		e.logLimiter.Do(func() { e.logger.Error("storage read failed", "error", err) })
		return "storage", errorcode.IOError.Sprintf("This attempt was not executed: a storage read failed; see the node's log")
	}
}
