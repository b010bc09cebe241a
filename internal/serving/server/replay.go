package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/replayguard"
)

// This file keeps a library that has lost a connection to this node from repeating a write or omitting
// a WATCH on its next one. Package replayguard has the rules. A connection has a history only from
// its first plain write or transaction on, and only if its library is known to re-send.

const (
	// minResendDelay is below the shortest timeout after which a library re-sends a request.
	minResendDelay = forwardTimeout
	// historyInterval is the resolution of a history's times.
	historyInterval = 100 * time.Millisecond
)

// replayTracker holds what the connections share. It is safe for concurrent use.
type replayTracker struct {
	guard *replayguard.Guard
	// connections has a key for each *connection with a history.
	connections sync.Map
	// poolingAccounts has a key for each user who is known to have sent a WATCH on a pooled connection.
	poolingAccounts sync.Map
	// unmarkedEpochs maps a user to the last applied epoch in which storage had no marker of such a WATCH.
	unmarkedEpochs sync.Map
	retryPeriod    retryPeriod
	primaries      primaryTracker
	// previousTickAt lags advanceHistories by one tick, so that it shows a pause for historyInterval after its end.
	previousTickAt atomic.Pointer[time.Time]
}

// isCatchingUp reports whether input that is read at now may have waited through a pause of this process.
func (t *replayTracker) isCatchingUp(now time.Time) bool {
	tickAt := t.previousTickAt.Load()
	return tickAt != nil && now.Sub(*tickAt) >= minResendDelay
}

func (t *replayTracker) advanceHistories(ctx context.Context) {
	for tickAt := new(time.Now()); wakeup.Sleep(ctx, historyInterval); {
		t.previousTickAt.Store(tickAt)
		tickAt = new(time.Now())
		t.guard.AdvanceClock(historyInterval)
		t.primaries.checkRecentChange()
		for key := range t.connections.Range {
			c := key.(*connection)
			c.advanceHistory()
			c.history.Load().CheckReadProgress(time.Now(), c.socket.GetReadProgress)
		}
	}
}

// getHistory starts the history if the connection has none.
func (c *connection) getHistory() *replayguard.History {
	if c.history.Load() == nil {
		history := c.server.replays.guard.NewHistory(minResendDelay)
		if history.HasUnreadOutput = c.socket.HasUnreadOutput; c.session.IsMultiplexing {
			history.ExpectMultiplexing()
		}
		if c.session.DetachesWatch {
			history.ExpectDetachedWatch()
		} else if c.session.PoolsWatch {
			history.ExpectPooledWatch()
		}
		c.mayDiscardReplies.Store(c.session.PoolsWatch && c.server.tlsConfig != nil)
		history.EndRead(c.lastInput, c.receivedAt)
		c.history.Store(history)
		c.server.replays.connections.Store(c, nil)
		if c.socket.InputContext().Err() != nil {
			c.handleHangUp()
		}
	}
	return c.history.Load()
}

// beginHistoryRead must follow a flush.
func (c *connection) beginHistoryRead() {
	if history := c.history.Load(); history != nil {
		history.BeginRead(c.pipeline.flushedCount.Load(), c.isBetweenRequests)
	}
}

func (c *connection) endHistoryRead(input replayguard.Input, startsRequest bool) {
	input.FollowsPause = c.server.replays.isCatchingUp(c.receivedAt)
	if startsRequest && input.StartsBurst && !input.FollowsPause {
		c.isInputSuspect, c.hasRefusedSuspect = false, false
	}
	c.isInputSuspect = c.isInputSuspect || input.MayDelayHangUp()
	input.FollowsPause = input.FollowsPause && c.session.PoolsWatch // No other library discards a reply without a reset.
	if c.lastInput = input; input.Size > 0 && c.history.Load() != nil {
		c.advanceHistory()
		c.history.Load().EndRead(input, c.receivedAt)
	}
}

// advanceHistory may be called on any goroutine.
func (c *connection) advanceHistory() {
	if answeredCount, isKnown := c.output.countAnswered(c.pipeline.flushedCount.Load()); isKnown && c.ctx.Err() == nil {
		c.history.Load().Advance(answeredCount, time.Now())
	}
}

// admitCall records the prepared call. If it must not execute, admitCall replies and returns false.
func (c *connection) admitCall(call *command.Call) bool {
	startsWatch := (c.session.DetachesWatch || c.session.PoolsWatch) && call.Name() == "watch"
	endsWatch := c.hasRecordedWatch && call.Name() == "exec"
	isTransaction := call.IsWrite() && call.Name() == "exec" || call.MayHaveDetachedWatch() || endsWatch
	isSuspect := c.isInputSuspect && !call.IsIdempotent() || c.hasRefusedSuspect && call.IsWrite()
	if !c.session.ResendsWrites || call.UsesSession() || call.IsIdempotent() && !isTransaction && !startsWatch {
		return !c.hasRefusedSuspect || !call.IsWrite() || c.refuseSuspect(call)
	}
	history, account := c.getHistory(), replayguard.Digest(0).Add([]byte(c.session.user))
	digest := account.AddCommands(call.VisitCommands)
	if startsWatch {
		if isRecorded := c.recordWatch(account, call); !isRecorded || !c.session.PoolsWatch {
			return isRecorded
		}
		history.SetWatchCommand(digest)
	} else if call.UsesWatch() {
		if c.checkWatchedTransaction(account, call); call.IsWrite() {
			history.RecordWatchCommand()
		}
	}
	hasLostWatch := call.MayHaveDetachedWatch() && c.mayLackWatch(account, digest, call)
	number, verdict := history.RecordWrite(digest, 0, true)
	if verdict == replayguard.VerdictUnsettled {
		c.pipeline.detach()
		number, verdict = history.WaitAndRecordWrite(digest, 0, c.receivedAt.Add(minResendDelay))
		hasLostWatch = hasLostWatch || call.MayHaveDetachedWatch() && c.mayLackWatch(account, digest, call)
	}
	c.hasRefusedSuspect = c.hasRefusedSuspect || isSuspect
	switch {
	case verdict == replayguard.VerdictReplay:
		call.RecordRefusal()
		c.router.refuse("uncertain", errorcode.Uncertain, "A connection that sent an identical request ended before it had read the reply; its write may have been committed")
		return false
	case isSuspect:
		// A record would refuse the re-send of this write, but not the payments behind it. That of a watched transaction guards its WATCH.
		if !call.UsesWatch() {
			history.Withdraw(number)
		}
		return c.refuseSuspect(call)
	case hasLostWatch:
		history.Withdraw(number)
		c.server.executor.WriteRefusal(&c.replies, "watch", command.NewDetachedWatchError(call.IsWrite()).Error())
		return false
	case call.IsIdempotent(): // It is harmless to repeat, unless its first attempt had a WATCH.
		history.Withdraw(number)
	}
	return true
}

// refuseSuspect replies to call, and returns the result of admitCall.
func (c *connection) refuseSuspect(call *command.Call) (isAdmitted bool) {
	call.RecordRefusal()
	c.router.refuse("uncertain", errorcode.Uncertain, "The node was paused for so long that the client may have sent the request twice; its write may have been committed")
	return false
}

// handleHangUp runs before the loop reads any request that the client has sent again on another connection.
func (c *connection) handleHangUp() {
	c.server.executor.RecordHangUp(&c.pipeline.stream)
	c.recordEndOfInput()
}

func (c *connection) recordEndOfInput() {
	if c.history.Load() == nil {
		return
	}
	c.advanceHistory()
	ending := replayguard.ClassifyHangUp(c.socket)
	if ending == replayguard.EndingClose && c.mayDiscardReplies.Load() {
		if ending = replayguard.EndingReset; !c.output.hasPending() && !c.history.Load().HasClientStalled() {
			c.history.Load().WithdrawRetainedWatch() // The close may be clean, so it must fail only an identical transaction.
		}
	}
	c.suspendHistory(ending)
}

func (c *connection) suspendHistory(ending replayguard.Ending) {
	if history := c.history.Load(); history != nil {
		history.Suspend(ending)
	}
}

// settleHistory follows the last reply. A client that acknowledges it was still reading, unless it hasStoppedReading.
func (c *connection) settleHistory(hasStoppedReading bool) {
	history := c.history.Load()
	if history == nil {
		return
	}
	if history.AbandonWatch(); history.HasRecords() && c.ctx.Err() == nil {
		c.socket.Detach()
		ctx, cancel := context.WithTimeout(c.ctx, closeTimeout)
		defer cancel()
		wakeup.PollUntil(ctx, func() bool { return c.socket.IsReset() || c.socket.IsOutputAcknowledged() })
	}
	c.server.replays.connections.Delete(c)
	hasReadReplies := !hasStoppedReading && c.ctx.Err() == nil && !c.socket.IsReset() && c.socket.IsOutputAcknowledged()
	hasSentCloseNotify := c.mayDiscardReplies.Load() && !c.socket.HasReadEOF()
	switch {
	case history.MayHaveDiscardedReply(c.server.tlsConfig != nil, hasSentCloseNotify):
		history.Settle(false)
	case !hasReadReplies || !hasSentCloseNotify || !history.HasRecords():
		history.Settle(hasReadReplies)
	default:
		go c.server.replays.primaries.settleUnlessRedirected(c.server.forwarder.ctx, history)
	}
}
