package gateway

import (
	"context"
	"encoding/binary"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/serving/replayguard"
	"example.com/cascade/internal/serving/routing"
)

// This file keeps a library's own retries from repeating a write or omitting a WATCH. Package replayguard has the rules.

// digestAccount separates the requests of different accounts and clusters.
func (s *session) digestAccount() replayguard.Digest {
	return replayguard.Digest(0).Add([]byte(s.gateway.Cluster.GetID())).Add([]byte(s.identity.Value().User))
}

// digestWatch identifies a WATCH, or a transaction that may have lost one, by its library and shard.
func (s *session) digestWatch(shard int) replayguard.Digest {
	return s.digestAccount().Add([]byte(s.LibraryName)).Add(binary.BigEndian.AppendUint16(nil, uint16(shard)))
}

// admitOperation records the prepared write or transaction. If it must not execute, admitOperation sets the reply of added and returns false.
func (s *session) admitOperation(added *operation) bool {
	if s.shardCount == 0 { // A digest needs the cluster_id.
		if !added.IsIdempotent && s.gateway.ReplayGuard.HasOrphans() {
			added.refuseAsReplay("the previous gateway may have received it, and this one has reached no node")
		}
		return added.Reply == nil
	}
	if added.RequiresWatch != nil {
		s.checkWatchedTransaction()
	}
	isUnwatched, receivedAt := added == s.transaction && s.watch == nil, s.receivedAt
	hasLostWatch := isUnwatched && s.mayLackWatch()
	verdict := replayguard.VerdictNew
	// A later payment could be finally declined for the lack of a refused write.
	if s.isInputSuspect && (!added.IsIdempotent || added.IsWrite && s.hasRefusedInput) {
		s.hasRefusedInput = true
		added.refuseAsReplay("the gateway was paused for so long that the client may have sent it twice")
		return false
	}
	if !added.IsIdempotent {
		if added.record, verdict = s.recordWrite(added); added.RequiresWatch != nil {
			s.pipeline.history.RecordWatchCommand()
		}
	} else if added == s.transaction && added.IsWrite { // It is harmless to repeat, unless its first attempt had a WATCH.
		var number replayguard.RecordNumber
		if number, verdict = s.recordWrite(added); verdict == replayguard.VerdictNew {
			s.pipeline.history.Withdraw(number)
		}
	}
	if hasWaited := s.receivedAt.After(receivedAt); hasWaited && isUnwatched && !hasLostWatch {
		hasLostWatch = s.mayLackWatch()
	}
	switch {
	case verdict == replayguard.VerdictReplay:
		added.refuseAsReplay("a connection that sent an identical one ended before it had read the reply")
	case hasLostWatch && added.IsWrite && added.IsIdempotent: // An earlier attempt has left no record.
		added.refuseAsReplay("its library may have sent it, or its WATCH, on a connection that has ended")
	case hasLostWatch:
		added.Abandon(errorcode.Unavailable, "a connection has ended while it watched a key of this transaction's shard; start again at WATCH")
	}
	return added.Reply == nil
}

// admitPooledWatch is admitOperation for a WATCH of redis-py. That takes a lost reply to EXEC for an abort.
func (s *session) admitPooledWatch(added *operation) bool {
	var verdict replayguard.Verdict
	if added.record, verdict = s.recordWrite(added); verdict == replayguard.VerdictReplay {
		added.IsWrite = true
		added.refuseAsReplay("a connection that sent an identical WATCH was lost, and its transaction may have been committed")
		return false
	}
	s.pipeline.history.Withdraw(added.record)
	s.pipeline.history.SetWatchCommand(s.digestAccount().AddCommands(s.call.VisitCommands))
	return true
}

// recordWrite waits for the outcome of an identical write of a connection that is ending.
func (s *session) recordWrite(added *operation) (number replayguard.RecordNumber, verdict replayguard.Verdict) {
	digest, maxLease := s.digestAccount().AddCommands(s.call.VisitCommands), s.gateway.RequestTimeout
	if added.isLargeWrite {
		maxLease = routing.MaxWriteLease
	}
	if number, verdict = s.pipeline.history.RecordWrite(digest, maxLease, true); verdict == replayguard.VerdictUnsettled {
		s.pipeline.dispatch()
		s.socket.Detach()
		number, verdict = s.pipeline.history.WaitAndRecordWrite(digest, maxLease, s.receivedAt.Add(maxLease))
		s.receivedAt = time.Now()
	}
	return number, verdict
}

// advanceHistory reports whether the kernel has taken every reply. Any goroutine may call it.
func (c *connection) advanceHistory(now time.Time) (isIdle bool) {
	answeredCount := c.pipeline.answeredCount.Load()
	if !c.output.isDelivering() {
		c.pipeline.history.Advance(answeredCount, now)
		return answeredCount == c.pipeline.requestCount.Load()
	}
	return false
}

// checkDelivery takes the writes of an idle connection for orphans if the network has lost their replies. The client's
// hang-up would be delayed too, and so follow the re-sent request. Only the gateway's timeout checks call it.
func (c *connection) checkDelivery(now time.Time) {
	answeredCount := c.pipeline.answeredCount.Load()
	if answeredCount != c.delivery.answeredCount || answeredCount != c.pipeline.requestCount.Load() {
		c.delivery = deliveryCheck{answeredCount: answeredCount, dueAt: now.Add(c.gateway.RequestTimeout)}
	} else if !c.delivery.dueAt.IsZero() && !now.Before(c.delivery.dueAt) {
		if c.delivery.dueAt = (time.Time{}); c.pipeline.history.HasRecords() && c.socket.IsRetransmitting() {
			c.pipeline.history.SettleUndelivered()
		}
	}
}

// deliveryCheck is the next check of the first answeredCount replies. dueAt is zero once it has run.
type deliveryCheck struct {
	answeredCount uint64
	dueAt         time.Time
}

// handleHangUp runs before the loop reads any request that the client has sent again on another connection.
func (c *connection) handleHangUp() {
	c.advanceHistory(time.Now())
	c.pipeline.history.Suspend(replayguard.ClassifyHangUp(c.socket))
}

// verifyHalfClose waits until a client that has hung up acknowledges its replies, which shows that it
// is still reading. Otherwise it aborts the connection, because the client may re-send the unread input.
// redis-py never half-closes. With asyncio and TLS it acknowledges and discards the replies that follow its close.
// Its timeout can also precede a reply that is sent before the gateway sees the close.
func (c *connection) verifyHalfClose(hasSentCloseNotify bool) {
	if c.handleHangUp(); !c.pipeline.history.HasRecords() {
		return
	}
	hasStoppedReading := c.session.PoolsWatch && c.pipeline.answeredCount.Load() != c.pipeline.requestCount.Load()
	c.socket.Detach()
	c.pipeline.dispatch()
	wakeup.PollUntil(c.ctx, func() bool { return c.socket.IsReset() || c.advanceHistory(time.Now()) })
	ctx, cancel := context.WithTimeout(c.ctx, stallTimeout)
	defer cancel()
	wakeup.PollUntil(ctx, func() bool { return c.socket.IsReset() || c.socket.IsOutputAcknowledged() })
	hasStoppedReading = hasStoppedReading || c.pipeline.history.MayHaveDiscardedReply(c.gateway.TLS != nil, hasSentCloseNotify)
	if c.isHalfClosed = !hasStoppedReading && c.ctx.Err() == nil && c.socket.IsOutputAcknowledged(); c.isHalfClosed {
		c.pipeline.history.Settle(true)
	} else {
		c.abortForClient()
	}
}
