package command

import (
	"maps"
	"slices"

	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/resp"
)

// Session is the MULTI, WATCH and CASCADE.FENCE state of one connection. The zero value is a
// new connection, and a Session holds nothing that must be released.
type Session struct {
	isInTransaction bool
	// isAborted is set when a command is refused after MULTI.
	isAborted           bool
	queued              []*Call
	queuedSize          int
	queuedArgumentCount int
	// watches is indexed by the hash of the key.
	watches map[uint64]*watchedKey
	// watchedSlot is that of the first watched key.
	watchedSlot int
	watchCalls  watchCalls
	// hasRefusedWatch makes the next EXEC fail. Its client may have sent it before it saw the refusal.
	hasRefusedWatch bool
	fence           fencingToken
}

// InTransaction reports whether the connection is between MULTI and EXEC.
func (s *Session) InTransaction() bool { return s.isInTransaction }

// IsQueueing reports whether a transaction is open and has accepted all its commands.
func (s *Session) IsQueueing() bool { return s.isInTransaction && !s.isAborted }

// IsWatching reports whether the next EXEC depends on watched keys.
func (s *Session) IsWatching() bool { return len(s.watches) > 0 }

// WatchCount returns the number of distinct watched keys.
func (s *Session) WatchCount() int { return len(s.watches) }

// Size estimates the memory in bytes that the queued calls and watched keys occupy.
func (s *Session) Size() int {
	const sizePerCall, sizePerArgument, sizePerWatch = 512, 48, 80
	return s.queuedSize + sizePerCall*len(s.queued) + sizePerArgument*s.queuedArgumentCount + sizePerWatch*len(s.watches)
}

// Abort makes the next EXEC fail, if a transaction is open. Call it after
// refusing a command that was not passed to Prepare.
func (s *Session) Abort() {
	if s.isInTransaction {
		*s = Session{isInTransaction: true, isAborted: true, fence: s.fence}
	}
}

// Prepare parses and validates call, whose Arguments must not be empty. It
// returns true if the call must be routed and executed. Otherwise it has
// appended the reply. It keeps no reference to call.
func (s *Session) Prepare(call *Call, reply *resp.Writer) (needsExecution bool) {
	call.fence = s.fence
	err := call.parse()
	status := ""
	if err != nil {
		s.Abort()
	} else {
		status, err = s.applyCall(call)
	}
	switch {
	case err != nil:
		reply.WriteError(err.Error())
	case status != "":
		reply.WriteSimpleString(status)
	case call.spec.Flags&commandspec.FlagStateless != 0:
		_ = ExecuteRead(call, 0, nil, reply) // Only a Reader can fail.
	default:
		return true
	}
	return false
}

// applyCall returns the status reply, or "" if the call needs execution.
func (s *Session) applyCall(call *Call) (status string, err error) {
	if s.isInTransaction {
		return s.applyCallInTransaction(call)
	}
	switch call.spec {
	case multiSpec:
		s.isInTransaction = true
		return "OK", nil
	case execSpec:
		return "", replyError("ERR EXEC without MULTI")
	case discardSpec:
		return "", replyError("ERR DISCARD without MULTI")
	case requireSpec:
		return "", replyError("ERR CASCADE.REQUIRE without MULTI")
	case watchSpec:
		return "", s.addWatches(call)
	case unwatchSpec:
		s.unwatch()
		return "OK", nil
	default:
		s.fence = call.fence // CASCADE.FENCE and CASCADE.DEADLINE change it.
		return "", nil
	}
}

func (s *Session) applyCallInTransaction(call *Call) (status string, err error) {
	switch call.spec {
	case execSpec:
		return "", s.finishTransaction(call)
	case discardSpec:
		*s = Session{fence: s.fence}
		return "OK", nil
	case requireSpec:
		status, err = "OK", s.requireWatchToken(call.operands[0])
	default:
		status, err = "QUEUED", s.queueCall(call)
	}
	if err != nil {
		s.Abort()
	}
	return status, err
}

func (s *Session) queueCall(call *Call) error {
	switch {
	case call.isNumbered():
		return newReplyError("ERR Command '%s' not allowed inside a transaction, except around EXEC", numberedSpec.Name)
	case call.spec == multiSpec || call.spec == watchSpec || call.spec == atomicSpec || call.spec.Flags&commandspec.FlagSession != 0:
		return newReplyError("ERR Command '%s' not allowed inside a transaction", call.spec.Name)
	case call.isCrossSlot():
		return errCrossSlotPayment
	case call.wrapper == readAfterSpec:
		return newReplyError("ERR Command '%s' not allowed inside a transaction", call.wrapper.Name)
	case s.isAborted:
		return nil
	}
	s.queuedSize += call.size
	s.queuedArgumentCount += len(call.Arguments)
	if s.queuedSize > resp.MaxRequestSize || s.queuedArgumentCount > resp.MaxArgumentCount {
		return newReplyError("ERR transaction of size=%d and argument_count=%d exceeds the limit of %d bytes or %d arguments",
			s.queuedSize, s.queuedArgumentCount, resp.MaxRequestSize, resp.MaxArgumentCount)
	}
	// The queue takes over the call's memory, and the caller's Call starts afresh.
	queuedCall := *call
	*call = Call{}
	s.queued = append(s.queued, &queuedCall)
	return nil
}

// finishTransaction moves the session's state into the EXEC call.
func (s *Session) finishTransaction(exec *Call) error {
	isAborted, hasRefusedWatch, queued := s.isAborted, s.hasRefusedWatch, s.queued
	exec.watches, exec.size = slices.Collect(maps.Values(s.watches)), s.queuedSize
	exec.argumentCount = s.queuedArgumentCount
	watchedSlot := s.watchedSlot
	*s = Session{fence: s.fence}
	if isAborted {
		return replyError("EXECABORT Transaction discarded because of previous errors.")
	}
	if hasRefusedWatch {
		return ErrWatchRefused
	}
	exec.queued = queued[:0]
	for _, call := range queued {
		if err := exec.addQueued(call); err != nil {
			return err
		}
	}
	if exec.slot == NoSlot && len(exec.watches) > 0 {
		exec.slot = watchedSlot
	}
	return exec.checkCollisions()
}

// addWatches ignores a key that is already watched, whose first WATCH stays in force.
func (s *Session) addWatches(call *Call) error {
	if len(s.watches) == 0 {
		s.watches, s.watchedSlot = make(map[uint64]*watchedKey), call.slot
	}
	for _, key := range call.keys {
		if hash := hashWatchedKey(key); s.watches[hash] == nil {
			s.watches[hash] = &watchedKey{hash: hash}
			call.watches = append(call.watches, s.watches[hash])
		}
	}
	count := len(s.watches)
	if count <= MaxWatchedKeyCount {
		call.earlierWatches = s.watchCalls.add()
		return nil
	}
	for _, watch := range call.watches {
		delete(s.watches, watch.hash)
	}
	return newReplyError("ERR watched_key_count=%d exceeds the limit of %d", count, MaxWatchedKeyCount)
}

func (s *Session) unwatch() {
	s.watches, s.watchCalls, s.hasRefusedWatch = nil, watchCalls{}, false
}

// DropRefusedWatches ends the watch if every WATCH was refused. Call it before a request that the
// client may have sent after it saw those refusals. An EXEC that it sent earlier must still abort.
func (s *Session) DropRefusedWatches() {
	if !s.isInTransaction && s.watchCalls.areAllRefused() {
		s.unwatch()
	}
}
