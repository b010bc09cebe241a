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

// admission refuses the requests of one connection that exceed its account's share. It belongs to the socket's task.
//
// A refusal extends to all later requests until the client can have seen it, because they must not overtake
// a retry. The earlier ones are not affected. Credits and refunds arrive on the peer port, and never pass here.
type admission struct {
	connection *connection
	// refusal is nil unless requests are being refused.
	refusal *activeRefusal
}

type activeRefusal struct {
	startedAt time.Duration
	counter   prometheus.Counter
	// Both are encoded once, because a refusal must cost much less than a request.
	reply, uncertainReply []byte
}

// recordRead follows each read of the socket, at uptime now. beginsBurst says that all earlier requests were complete and read.
func (a *admission) recordRead(now time.Duration, beginsBurst bool) {
	c := a.connection
	if c.Backlog.RecordRead(now); now-c.Backlog.GetArrivalTime() >= fairshare.MaxSharedDelay {
		c.pipeline.permit.hasQueued = true // It has waited for the event loop.
	}
	// A client that writes its whole pipeline before it reads has not seen replies that are still unsent.
	if a.refusal != nil && beginsBurst && !c.pipeline.stream.IsResumable() && now-a.refusal.startedAt >= fairshare.RefusalDuration &&
		!c.Output.HasPending() && !c.Output.IsBlocked() {
		a.refusal = nil
	}
}

// admit reports whether call may run, and otherwise replies. The connection must hold its permit.
func (a *admission) admit(call *command.Call) bool {
	c := a.connection
	// The commands with which a gateway keeps a stream's order have no keys.
	if permit, share := &c.pipeline.permit, c.pipeline.permit.share; call.Slot() != command.NoSlot || call.IsKeyScan() {
		if permit.requestCount++; permit.requestCount == 1 {
			share.activity.Record(c.server.memory.ConvertToUptime(c.receivedAt), share.scheduler.activities)
		}
		switch {
		case a.refusal != nil:
		case permit.takeQueued() && a.shouldShed(share, permit.class):
			a.beginRefusal(errorcode.FormatOverload(share.activity.DescribeRefusal("node")), share.metrics.lateRefusals)
		case share.limiter != nil && !share.limiter.Allow():
			a.beginRefusal(errorcode.FormatOverload(fmt.Sprintf("the account exceeds its rate_limit=%d", share.limiter.Burst())), share.metrics.limitRefusals)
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

// shouldShed follows the connection's wait for the event loop, or in the queue of class.
func (a *admission) shouldShed(share *share, class *trafficClass) bool {
	c := a.connection
	now, arrivedAt, maxDelay := c.server.memory.GetUptime(), c.Backlog.GetArrivalTime(), share.activity.GetMaxDelay()
	if now-arrivedAt < fairshare.MaxSharedDelay {
		return false
	}
	// A connection that has waited for something else, such as a token or a large write, has not exceeded the share.
	queuedCount := class.pool.CountQueued()
	isLoopBehind, jobCount := c.Socket.IsLoopBehind()
	if queuedCount == 0 && !isLoopBehind && !class.wasPausedSince(arrivedAt) {
		return false
	}
	progress := share.scheduler.window.MeasureProgress(now)
	if progress > now-arrivedAt { // Otherwise the backlog may be that of a failover, after which the next must be as quick.
		share.scheduler.hasBulkInput.Store(true)
	}
	if now-arrivedAt < maxDelay {
		return false
	}
	return share.shedder.ShouldRefuse(now, fairshare.LateRequest{
		ConnectionID: c.session.ID, HasLaterInput: c.Backlog.HasLaterInput(), MaxDelay: maxDelay, Progress: progress,
		ConnectionCount: 1 + queuedCount + jobCount,
	})
}

func (a *admission) beginRefusal(message string, counter prometheus.Counter) {
	var reply, uncertainReply resp.Writer
	reply.WriteError(message)
	uncertainReply.WriteError(errorcode.QualifyForResend(message))
	a.refusal = &activeRefusal{a.connection.server.memory.GetUptime(), counter, reply.Buffer, uncertainReply.Buffer}
}
