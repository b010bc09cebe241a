package executor

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/serving/command"
)

// Stream is the executor's view of one client connection.
//
// Requests of a stream take effect in the order of submission. To keep that
// order across a retry, a refusal extends to every later request that the
// client is known to have sent before it could see the refusal.
type Stream struct {
	// FindAddress returns the client address of another node of the shard, or "".
	FindAddress func(nodeID string) string
	// GetOwnAddress, if set, returns the client address of this node.
	GetOwnAddress func() string

	burst, firstAcceptedBurst, firstWritableBurst atomic.Uint64
	forwardedCount                                atomic.Int32
	// isResumable is set by Resume.
	isResumable atomic.Bool
	// hasRefusedWrite is set by RecordRefusedWrite.
	hasRefusedWrite atomic.Bool
	// isRefusalPartial is what mayHaveUnreadInput was at the last RefuseBurst.
	mayHaveUnreadInput, isRefusalPartial atomic.Bool
	// outageCount counts the bursts that were refused for lack of a primary.
	outageCount atomic.Uint64
	// refusedDeposition is Executor.depositionCount at the last RecordRefusal, or 0.
	refusedDeposition atomic.Uint64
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

// RecordRefusedWrite must precede the reply to a write that the client may send again, to any node.
func (s *Stream) RecordRefusedWrite() { s.hasRefusedWrite.Store(true) }

// RecordRefusedCall must precede a reply that says that call was not executed.
func (s *Stream) RecordRefusedCall(call *command.Call) {
	if call.RecordRefusal(); call.IsWrite() {
		s.RecordRefusedWrite()
	}
}

// HasRefusedWrite reports whether RecordRefusedWrite was ever called. A replica's data may then lack a write that precedes the stream's reads.
func (s *Stream) HasRefusedWrite() bool { return s.hasRefusedWrite.Load() }

// SetAwaitingInput records whether the connection has submitted all that it has received, and waits for more.
func (s *Stream) SetAwaitingInput(isAwaiting bool) { s.mayHaveUnreadInput.Store(!isAwaiting) }

// IsResumable reports whether the client has sent CASCADE.RESUME, and so repeats only the requests that were refused.
func (s *Stream) IsResumable() bool { return s.isResumable.Load() }

// RecordRejection keeps the rest of a resumable stream's burst from writing, after a request has failed
// for a transient cause. If that reply is lost, the client's retry must still precede the later requests.
func (s *Stream) RecordRejection() {
	if s.isResumable.Load() {
		s.RefuseWrites()
	}
}

// RefuseWrites keeps the rest of the burst from writing, and from being forwarded.
func (s *Stream) RefuseWrites() { raiseTo(&s.firstWritableBurst, s.burst.Load()+1) }

// IsRefusing reports whether the next request will be refused because an earlier one was.
func (s *Stream) IsRefusing() bool { return s.burst.Load() < s.firstAcceptedBurst.Load() }

// shouldRedirectToSelf is true for every second burst that is refused for lack of a primary.
func (s *Stream) shouldRedirectToSelf() bool {
	count := s.outageCount.Load()
	return count > 0 && count%2 == 0 && s.GetOwnAddress != nil
}

// raiseTo never lowers target, which both the connection and the executor's goroutine raise.
func raiseTo(target *atomic.Uint64, value uint64) {
	for current := target.Load(); current < value && !target.CompareAndSwap(current, value); {
		current = target.Load()
	}
}
