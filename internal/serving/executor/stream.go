package executor

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/model/gtid"
)

// Stream is the executor's view of one client connection.
//
// Requests of a stream take effect in the order of submission. To keep that
// order across a retry, a refusal extends to every later request that the
// client is known to have sent before it could see the refusal.
type Stream struct {
	// KnowsPeer reports whether nodeID is another node, to which the owner can forward or redirect requests.
	KnowsPeer func(nodeID string) bool

	burst, firstAcceptedBurst, firstWritableBurst atomic.Uint64
	// firstBurstAfterRejection replaces firstWritableBurst at a rejection, unless the stream is resumable.
	firstBurstAfterRejection atomic.Uint64
	// numbersAfterRefusal is set by ExpectNumbering.
	numbersAfterRefusal atomic.Bool
	// suspensionCount counts the groups between ReasonOtherPrimary and EndSuspension.
	suspensionCount atomic.Int32
	// isResumable is set by Resume.
	isResumable atomic.Bool
	// isRefusalPartial is what mayHaveUnreadInput was at the last RefuseBurst.
	mayHaveUnreadInput, isRefusalPartial atomic.Bool
	// lastProposedIndex is the index of the last write that may have committed although an earlier request is unanswered.
	lastProposedIndex atomic.Int64
	// hungUpAt is nil until Executor.RecordHangUp.
	hungUpAt atomic.Pointer[time.Time]
	hangUp   sync.Once
	// submittedCount belongs to the caller of Submit.
	submittedCount int64
	// The rest belongs to the executor's goroutine.
	deferredCount int
	lastScan      uint64
	// lastSeen ends the state on which the stream's last group was executed.
	lastSeen gtid.GTID
}

// BeginBurst records that the next requests arrived after a pause in the
// stream, so that they may be the client's reaction to an earlier refusal.
func (s *Stream) BeginBurst() {
	if !s.isResumable.Load() {
		s.burst.Add(1)
	}
}

// Resume records that the client has seen every earlier refusal. From then on a pause
// begins no burst, so a refusal or UNCERTAIN extends to every request before the next Resume.
func (s *Stream) Resume() {
	s.isResumable.Store(true)
	s.burst.Add(1)
}

// RefuseBurst extends a refusal to the requests that the stream has received so far.
func (s *Stream) RefuseBurst() {
	s.isRefusalPartial.Store(s.mayHaveUnreadInput.Load())
	raiseTo(&s.firstAcceptedBurst, s.burst.Load()+1)
}

// SetAwaitingInput records whether the connection has submitted all that it has received, and waits for more.
func (s *Stream) SetAwaitingInput(isAwaiting bool) { s.mayHaveUnreadInput.Store(!isAwaiting) }

// IsResumable reports whether the client has sent CASCADE.RESUME, and so repeats only the requests that were refused.
func (s *Stream) IsResumable() bool { return s.isResumable.Load() }

// RecordRejection keeps the rest of the burst from writing, after a request has failed for a lack of resources. The retry of a
// write must precede the later requests, and that of a read must not see them.
func (s *Stream) RecordRejection() {
	if s.isResumable.Load() {
		s.RefuseWrites()
	} else {
		raiseTo(&s.firstBurstAfterRejection, s.burst.Load()+1)
	}
}

// ExpectNumbering records that the client of a resumable stream numbers its writes once one has got a command.IsPaymentRefusal.
// Only the first such refusal is then unstored, so it may hold up the later writes although many clients share the stream.
func (s *Stream) ExpectNumbering() { s.numbersAfterRefusal.Store(true) }

// GetBurst returns the number of the burst that the stream is receiving.
func (s *Stream) GetBurst() uint64 { return s.burst.Load() }

// RefuseWrites keeps the rest of the burst from writing, on any node.
func (s *Stream) RefuseWrites() { raiseTo(&s.firstWritableBurst, s.burst.Load()+1) }

// IsRefusing reports whether the next request will be refused because an earlier one was.
func (s *Stream) IsRefusing() bool { return s.burst.Load() < s.firstAcceptedBurst.Load() }

// IsRefusalPartial reports whether the connection had unread input at the last RefuseBurst. That input may still execute.
func (s *Stream) IsRefusalPartial() bool { return s.isRefusalPartial.Load() }

// IsSuspended reports whether a group with ReasonOtherPrimary is unanswered. Until it is,
// later groups are not executed here, even if the node has become the primary again.
func (s *Stream) IsSuspended() bool { return s.suspensionCount.Load() > 0 }

// EndSuspension follows a group with ReasonOtherPrimary, once another node has answered it or RefuseBurst has been called.
func (s *Stream) EndSuspension() { s.suspensionCount.Add(-1) }

// raiseTo never lowers target, which both the connection and the executor's goroutine raise.
func raiseTo(target *atomic.Uint64, value uint64) {
	for current := target.Load(); current < value && !target.CompareAndSwap(current, value); {
		current = target.Load()
	}
}
