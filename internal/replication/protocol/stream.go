package protocol

import (
	"fmt"
	"time"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/tree"
)

// This file applies what arrives from a parent to the log, the promise and the commit sequence.

// HandleAppend appends a message's frames (C2) and takes its commit sequence.
func (r *Replica) HandleAppend(id tree.StreamID, message tree.AppendMessage) {
	request, isOpen := r.upstream.FindRequest(id)
	if !isOpen {
		return
	}
	if request.TestedSequence > 0 {
		r.handleForkMatch(id, request)
		return
	}
	view := tree.LogView{Commit: r.commit, OriginEpoch: r.getEarliestStampEpoch(), IsSealed: r.isLogSealed(), LastTick: r.clock.lastTick}
	if r.logTasks.copy != nil {
		view.Chosen = r.logTasks.copy.chosen.History
	}
	wasAwaiting := r.awaitsFork()
	isSharedEnd := r.mayStreamFromRelative() && r.stopAtFork(request.Parent, &message)
	receipt := r.upstream.Receive(r.clock.now, id, &message, view)
	for _, f := range receipt.Frames {
		r.raisePromise(f.Epoch())
		r.appendFrame(f)
	}
	if receipt.IsAccepted {
		r.state.UnsealedFrom = 0 // The parent has these frames too (D6).
	}
	if receipt.IsVerified {
		r.advanceCommit(receipt.Commit)
		r.markVerified(request.Mode == tree.ModeTail)
	}
	if receipt.IsCurrent && (!isSharedEnd || !r.isRelative(request.Parent)) {
		r.markCurrent()
	}
	if receipt.HasParentState {
		r.observeParentState(request, message.ParentState)
	}
	if r.upstream.FinishReceive(r.clock.now, &receipt, &message) {
		r.report(shard.EventReparented, r.state.PromisedEpoch, "parent=%s after %s", request.Parent, request.Start.GTID)
	}
	if isSharedEnd {
		r.leaveRelatives(wasAwaiting, receipt.IsVerified)
	}
	// Only now is a new stream the current one, whose stated timeout applies (F7).
	if receipt.HasParentState && request.Mode == tree.ModeTail {
		r.observeHeartbeat(message.ParentState)
	}
	r.advance()
}

func (r *Replica) observeParentState(request tree.Request, state tree.ParentState) {
	if request.Mode == tree.ModeTail {
		r.followLeader(request.Parent, request.Epoch)
	}
	if state.Marks != nil {
		r.observeWatermarks(*state.Marks)
	}
}

// markCurrent records that the committed log has been complete (D4).
func (r *Replica) markCurrent() {
	r.markVerified(false)
	r.verification.RecordCurrent(r.commit)
}

// markVerified takes the argument of VerificationState.RecordMatch.
func (r *Replica) markVerified(isDirect bool) {
	if !r.verification.IsVerified() {
		r.log.SetVerified(true)
	}
	r.verification.RecordMatch(isDirect)
}

// HandleStreamActivity reports that a large message is still arriving.
func (r *Replica) HandleStreamActivity(id tree.StreamID) {
	if r.upstream.HandleActivity(r.clock.now, id) {
		state, _ := r.upstream.GetLeaderState()
		r.observeHeartbeat(state)
	}
}

// HandleRefusal takes a parent's reason for not shipping frames.
func (r *Replica) HandleRefusal(id tree.StreamID, refusal tree.Refusal) {
	request, isOpen := r.upstream.FindRequest(id)
	if !isOpen {
		return
	}
	if request.TestedSequence > 0 && refusal.Reason == tree.RefusalPurged {
		r.handleForkMatch(id, request) // If the fork point is purged too, the discard is merely too short, and a snapshot follows.
		return
	}
	switch isNeeded := r.upstream.HandleRefusal(r.clock.now, id, refusal.Reason); {
	case !isNeeded || refusal.Reason == tree.RefusalBehind:
	case refusal.Reason == tree.RefusalFarBehind:
		r.upstream.RecordRedirect(refusal.SlowParents)
	case request.Mode == tree.ModeCopy && request.TestedSequence == 0:
		r.abandonCandidacy(fmt.Sprintf("copy the log from source=%s: %s", request.Parent, refusal.Reason))
	case refusal.Reason == tree.RefusalConflict && r.mayStreamFromRelative() && r.isRelative(request.Parent):
		r.handleRelativeConflict(request, refusal)
	case refusal.Reason == tree.RefusalConflict:
		r.handleConflict(request, refusal)
	case refusal.Reason == tree.RefusalDuplicate:
		r.incarnation.DoubtAddress()
	case request.Mode == tree.ModeTail && refusal.Reason != tree.RefusalPurged:
		r.elector.ObserveLeaderLost()
	}
	r.advance()
}

// HandleStreamClosed reports that a stream's connection failed or ended.
func (r *Replica) HandleStreamClosed(id tree.StreamID) {
	if _, isOpen := r.upstream.FindRequest(id); !isOpen {
		return
	}
	if r.upstream.HandleClosed(id) {
		r.elector.ObserveLeaderLost()
	}
	r.advance()
}

// GetTransitTime returns about how long ago a message with state was sent, or 0 if it does not say.
func (r *Replica) GetTransitTime(state tree.ParentState) time.Duration {
	if state.SentAt == 0 {
		return 0
	}
	return r.readClock().Subtract(state.SentAt)
}
