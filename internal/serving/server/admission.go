package server

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/fairshare"
)

var lateMessage = errorcode.FormatOverload("the account exceeds its share of the node")

// admission refuses the requests of one connection that exceed its account's share. It belongs to the socket's task.
//
// A refusal extends to all later requests until the client can have seen it, because they must not overtake
// a retry. The earlier ones are not affected. Credits and refunds arrive on the peer port, and never pass here.
type admission struct {
	connection *connection
	// The first markSize bytes of the connection's input had arrived by uptime markedAt.
	markedAt time.Duration
	markSize int64
	// drainedAt is the uptime of the last read that followed an empty socket. hasBacklog says that the last read has left input.
	drainedAt                  time.Duration
	hasBacklog, hasGrownBuffer bool
	// refusal is nil unless requests are being refused.
	refusal *activeRefusal
}

type activeRefusal struct {
	startedAt time.Duration
	share     *share
	counter   prometheus.Counter
	// Both are encoded once, because a refusal must cost much less than a request.
	reply, uncertainReply []byte
}

// recordRead follows each read of the socket, at uptime now. beginsBurst says that all earlier requests were complete and read.
func (a *admission) recordRead(now time.Duration, beginsBurst bool) {
	c := a.connection
	if readSize := c.Socket.GetReadSize(); readSize > a.markSize {
		// A lasting backlog that seems young may continue in the client's kernel.
		if a.hasBacklog && !a.hasGrownBuffer && now-a.drainedAt >= fairshare.MaxSharedDelay && now-a.markedAt < fairshare.MaxSharedDelay {
			a.hasGrownBuffer = true
			c.Socket.GrowReceiveBuffer()
		}
		if a.markedAt, a.markSize = now, readSize; !c.Socket.IsDrained() {
			a.markSize += c.Socket.MeasureUnreadSize()
		}
	}
	if !a.hasBacklog {
		a.drainedAt = now
	}
	a.hasBacklog = !c.Socket.IsDrained()
	// A client that writes its whole pipeline before it reads has not seen replies that are still unsent.
	if a.refusal != nil && beginsBurst && !c.pipeline.stream.IsResumable() && now-a.refusal.startedAt >= fairshare.RefusalDuration && c.Output.IsIdle() {
		a.endRefusal()
	}
}

// admit reports whether call may run, and otherwise replies. The connection must hold its permit.
func (a *admission) admit(call *command.Call) bool {
	c := a.connection
	// The commands with which a gateway keeps a stream's order have no keys.
	if permit, share := &c.pipeline.permit, c.pipeline.permit.share; call.Slot() != command.NoSlot || call.IsKeyScan() {
		if permit.requestCount++; permit.requestCount == 1 {
			share.recordActivity(c.server.memory.ConvertToUptime(c.receivedAt))
		}
		switch {
		case a.refusal != nil:
		case permit.takeQueued() && a.shouldShed(share, permit.class):
			a.beginRefusal(share, lateMessage, share.metrics.lateRefusals)
		case share.limiter != nil && !share.limiter.Allow():
			a.beginRefusal(share, errorcode.FormatOverload(fmt.Sprintf("the account exceeds its rate_limit=%d", share.limiter.Burst())), share.metrics.limitRefusals)
		}
	}
	if a.refusal == nil {
		return true
	}
	reply := a.refusal.reply
	if c.pipeline.refuser.recordRefusal(call); call.IsWrite() && call.MayBeResent() && !c.pipeline.stream.IsResumable() {
		reply = a.refusal.uncertainReply
	}
	c.replies.Buffer = append(c.replies.Buffer, reply...)
	a.refusal.counter.Inc()
	c.server.metrics.overloadRefusals.Inc()
	return false
}

// shouldShed follows the connection's wait in the queue of class.
func (a *admission) shouldShed(share *share, class *trafficClass) bool {
	c := a.connection
	now, maxDelay := c.server.memory.GetUptime(), share.getMaxDelay()
	if now-a.markedAt < fairshare.MaxSharedDelay {
		return false
	}
	// A connection that has waited for something else, such as a token or a large write, has not exceeded the share.
	queuedCount := class.pool.CountQueued()
	isLoopBehind, jobCount := c.Socket.IsLoopBehind()
	if queuedCount == 0 && !isLoopBehind && !class.wasPausedSince(a.markedAt) {
		return false
	}
	progress := share.scheduler.window.MeasureProgress(now)
	if progress > now-a.markedAt { // Otherwise the backlog may be that of a failover, after which the next must be as quick.
		share.scheduler.hasBulkInput.Store(true)
	}
	// A client that waits for its replies before it sends more limits its own backlog.
	if now-a.markedAt < maxDelay || c.Socket.GetReadSize()+c.Socket.MeasureUnreadSize() <= a.markSize {
		return false
	}
	return share.shedder.ShouldRefuse(now, fairshare.LateRequest{
		ConnectionID: c.session.ID, IsShared: c.session.IsShared, MaxDelay: maxDelay, Progress: progress,
		ConnectionCount: 1 + queuedCount + jobCount + int(share.refusingCount.Load()),
	})
}

func (a *admission) beginRefusal(share *share, message string, counter prometheus.Counter) {
	var reply, uncertainReply resp.Writer
	reply.WriteError(message)
	uncertainReply.WriteError(errorcode.QualifyForResend(message))
	a.refusal = &activeRefusal{a.connection.server.memory.GetUptime(), share, counter, reply.Buffer, uncertainReply.Buffer}
	share.refusingCount.Add(1)
}

func (a *admission) endRefusal() {
	if a.refusal != nil {
		a.refusal.share.refusingCount.Add(-1)
		a.refusal = nil
	}
}
