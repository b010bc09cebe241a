package command

import (
	"slices"

	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/resp"
)

// NoSlot is the slot of a call without keys.
const NoSlot = -1

// Call is a request together with what Session.Prepare derived from it. The
// zero value is ready to be read into, and a Call can be reused.
type Call struct {
	resp.Request

	// spec and operands describe the innermost command, after FCALL and the wrapper are removed.
	spec     *definition
	operands [][]byte
	// wrapper is WITHGTID, IDEMPOTENT, READAFTER or nil.
	wrapper *definition

	keys                [][]byte
	slot                int
	size, argumentCount int
	flags               commandspec.Flags // For a transaction, the union over the queued calls.
	// isRestricted is set by RestrictToPayments.
	isRestricted bool
	// account is set by SetAccount.
	account uint64

	transfer       transferOperands
	token          gtid.Token       // READAFTER
	idempotency    idempotencyKey   // IDEMPOTENT and ATOMIC
	number         requestNumber    // CASCADE.NUMBERED
	fence          fencingToken     // The connection's last CASCADE.FENCE
	getScanScope   func() ScanScope // SCAN; nil covers every key
	queued         []*Call          // EXEC, and ATOMIC with its conditionCount conditions first
	conditionCount int
	// spareCommands is the queued of an earlier ATOMIC, for reuse.
	spareCommands []*Call
	watches       []*watchedKey // WATCH and EXEC
	// earlierWatches is set for WATCH, and describes the WATCH calls that precede it.
	earlierWatches watchCalls
	// hasCrossSlotLegs is set for an ATOMIC with a to_key in another slot.
	hasCrossSlotLegs bool
	// channelResult is set for the calls of channels. One that mayWriteAnyKey does not list its keys.
	channelResult  *ChannelResult
	mayWriteAnyKey bool
	// readsUnlistedKeys is the result of ReadsUnlistedKeys.
	readsUnlistedKeys bool
}

// Name returns the name of the innermost command, in lower case.
func (c *Call) Name() string { return c.spec.Name }

// Keys returns the keys that the call may read or write, possibly with repetitions.
func (c *Call) Keys() [][]byte { return c.keys }

// ReadsUnlistedKeys reports whether the call may use keys that Keys omits, but reads each of those before it writes it. Such a call is alone in its group.
func (c *Call) ReadsUnlistedKeys() bool { return c.readsUnlistedKeys }

// Slot returns the hash slot that all the call's keys but a to_key share, or NoSlot.
func (c *Call) Slot() int { return c.slot }

// TouchMemory reads each cache line of the call that a TRANSFER's execution reads.
// The result has no meaning, but the caller must keep it alive.
func (c *Call) TouchMemory() int {
	const cacheLineSize = 64
	sum := c.size + len(c.keys) + int(c.flags) + int(c.transfer.amount) + len(c.Arguments[0]) + len(c.Arguments[len(c.Arguments)/2])
	if terms := c.transfer.terms; c.spec == transferSpec {
		for offset := 0; offset < len(terms); offset += cacheLineSize {
			sum += int(terms[offset])
		}
		sum += int(terms[len(terms)-1])
	}
	return sum
}

// IsWrite reports whether the call may write.
func (c *Call) IsWrite() bool { return c.flags&commandspec.FlagWrite != 0 }

// HasPayment reports whether the call is a TRANSFER, HOLD or CAPTURE, or a transaction with one.
func (c *Call) HasPayment() bool { return c.flags&commandspec.FlagPayment != 0 }

// IsPayment reports whether the call is a TRANSFER, HOLD or CAPTURE outside a transaction.
func (c *Call) IsPayment() bool {
	return c.spec.Flags&commandspec.FlagPayment != 0 && c.channelResult == nil
}

// CountLegs returns the number of TRANSFER and CAPTURE commands of an ATOMIC, and that of its arguments outside the other commands and the conditions. Both are 0 if it has none.
func (c *Call) CountLegs() (legCount, argumentCount int) {
	if c.spec != atomicSpec {
		return 0, 0
	}
	argumentCount = c.argumentCount
	for _, command := range c.queued {
		if command.isLeg() {
			legCount++
		} else {
			argumentCount -= command.argumentCount
		}
	}
	if legCount == 0 {
		return 0, 0
	}
	return legCount, argumentCount
}

// ListTransfers returns the commands of an ATOMIC that is not large, if all are TRANSFER, and otherwise nil.
func (c *Call) ListTransfers() []*Call {
	if c.spec != atomicSpec || c.MayBeLarge() || slices.ContainsFunc(c.queued, func(command *Call) bool { return command.spec != transferSpec }) {
		return nil
	}
	return c.queued
}

// MayPrefetchInBatch reports whether the call reads only the keys that it names and has a short reply, so that its group can read them together.
func (c *Call) MayPrefetchInBatch() bool {
	return c.spec == transferSpec || c.spec == historySpec || c.channelResult != nil
}

// IsIdempotent reports whether the call can be re-sent after an unknown outcome.
// An EXEC after WATCH cannot: its retry would report an abort even if it had committed.
func (c *Call) IsIdempotent() bool {
	if c.spec == execSpec && c.IsWrite() {
		return len(c.watches) == 0 && !slices.ContainsFunc(c.queued, func(call *Call) bool { return !call.IsIdempotent() })
	}
	return !c.IsWrite() || c.spec.Flags&commandspec.FlagRepeatable != 0 || c.HasRequestID()
}

// MayBeResent reports whether the call is a write whose repetition by a library changes nothing. The
// payments role allows only those, so the refusal of one attempt says nothing about the application's request.
func (c *Call) MayBeResent() bool {
	return c.IsWrite() && (c.IsIdempotent() || c.spec.Flags&commandspec.FlagCreatesString != 0)
}

func (c *Call) isTransaction() bool { return c.spec == execSpec || c.spec == atomicSpec }

// Operands returns the arguments that follow the name of the innermost command.
func (c *Call) Operands() [][]byte { return c.operands }

// IsWrapped reports whether the command is inside WITHGTID, IDEMPOTENT or READAFTER.
func (c *Call) IsWrapped() bool { return c.wrapper != nil }

// MayBeLarge reports whether the call has many or long arguments, or may iterate over elements or keys.
func (c *Call) MayBeLarge() bool {
	const maxSmallArgumentCount, maxSmallSize = 128, 256 << 10
	return c.flags&(commandspec.FlagElementRange|commandspec.FlagKeyScan) != 0 || c.argumentCount > maxSmallArgumentCount || c.size > maxSmallSize
}

// MayReturnValues reports whether the reply can contain stored values, and so can be of any size.
func (c *Call) MayReturnValues() bool {
	switch c.spec.Name {
	case "exec", "atomic":
		return slices.ContainsFunc(c.queued[c.conditionCount:], (*Call).MayReturnValues)
	case "set":
		return slices.ContainsFunc(c.operands[2:], func(option []byte) bool { return commandspec.IsKeyword(option, "get") })
	case "getset", "getdel":
		return true
	default:
		return c.spec.Flags&(commandspec.FlagReadOnly|commandspec.FlagElementRange) != 0
	}
}

// MayRemoveData reports whether the call has a removal of a client's data.
func (c *Call) MayRemoveData() bool {
	return c.spec.Flags&(commandspec.FlagRemoves|commandspec.FlagSession) == commandspec.FlagRemoves || slices.ContainsFunc(c.queued, (*Call).MayRemoveData)
}

// MayAddData reports whether the call has a write other than a removal.
func (c *Call) MayAddData() bool {
	if c.spec == atomicSpec { // Its record counts as data, unless it serves a removal.
		return !c.MayRemoveData() || slices.ContainsFunc(c.queued, (*Call).MayAddData)
	}
	return c.spec.Flags&(commandspec.FlagWrite|commandspec.FlagRemoves) == commandspec.FlagWrite || slices.ContainsFunc(c.queued, (*Call).MayAddData)
}

// ArgumentCount returns the number of arguments; for EXEC, of those queued.
func (c *Call) ArgumentCount() int { return c.argumentCount }

// IsKeyScan reports whether the call uses Reader.ScanKeys.
func (c *Call) IsKeyScan() bool { return c.flags&commandspec.FlagKeyScan != 0 }

// Size returns the total size in bytes of the arguments; for EXEC, of those queued.
func (c *Call) Size() int { return c.size }

// Reset drops the call's references to large buffers. Call it before pooling the Call.
func (c *Call) Reset() {
	const retainedSize, retainedKeyCount, retainedCommandCount = 4 << 10, 64, 4
	if c.size > retainedSize || cap(c.keys) > retainedKeyCount || c.queued != nil && c.spec != atomicSpec {
		*c = Call{}
	}
	if len(c.queued) > 0 && len(c.queued) <= retainedCommandCount {
		c.spareCommands = c.queued
	}
	c.queued = nil
}

// RequiresPrimary reports whether only Interpreter.Execute can run the call.
func (c *Call) RequiresPrimary() bool { return c.IsWrite() || c.UsesWatch() }

// UsesWatch reports whether the call is WATCH, or an EXEC that depends on one.
func (c *Call) UsesWatch() bool { return len(c.watches) > 0 || c.spec == watchSpec }

// VisitCommands visits the commands that repeat the call on another connection: for EXEC, all from MULTI on.
func (c *Call) VisitCommands(visit func(arguments [][]byte)) {
	if c.spec == execSpec {
		visit([][]byte{[]byte(multiSpec.Name)})
		for _, queued := range c.queued {
			visit(queued.Arguments)
		}
	}
	visit(c.Arguments)
}

// ReadAfter returns the token of a READAFTER call. The caller must not execute
// the call before it has applied that token.
func (c *Call) ReadAfter() (token gtid.Token, ok bool) { return c.token, c.wrapper == readAfterSpec }

// parse derives the unexported fields from Arguments.
func (c *Call) parse() error {
	if err := c.resolve(); err != nil {
		return err
	}
	if err := c.parseOperands(); err != nil || c.spec != atomicSpec {
		return err
	}
	return parseAtomic(c)
}

// resolve finds the innermost command and its operands.
func (c *Call) resolve() error {
	c.wrapper, c.queued, c.conditionCount, c.watches, c.isRestricted, c.getScanScope = nil, nil, 0, nil, false, nil
	c.keys, c.slot = c.keys[:0], NoSlot
	c.number, c.mayWriteAnyKey = requestNumber{}, false
	if err := c.resolveCommand(c.Arguments); err != nil {
		return err
	}
	if c.spec == numberedSpec {
		if err := c.resolveNumbered(); err != nil {
			return err
		}
	}
	if c.spec.Flags&commandspec.FlagCountedKeys != 0 {
		if err := c.resolveFunction(); err != nil {
			return err
		}
	}
	if isWrapper(c.spec) {
		return c.unwrap()
	}
	return nil
}

// parseOperands follows resolve.
func (c *Call) parseOperands() error {
	c.size, c.argumentCount = c.Request.Size(), len(c.Arguments)
	if c.flags = c.spec.Flags; c.isNumbered() {
		c.flags |= commandspec.FlagWrite
	}
	c.keys = c.spec.AppendKeys(c.keys, c.operands)
	for _, key := range c.keys {
		if err := checkKey(key); err != nil {
			return err
		}
		if err := c.addSlot(hashslot.Compute(key)); err != nil {
			return err
		}
	}
	if c.spec.parse != nil {
		return c.spec.parse(c)
	}
	return c.checkCollisions()
}

func checkKey(key []byte) error {
	if IsReservedKey(key) {
		return newReplyError("ERR keys that start with %q are reserved", reservedPrefix)
	}
	if len(key) > MaxKeySize {
		return newReplyError("ERR key_size=%d exceeds the limit of %d bytes", len(key), MaxKeySize)
	}
	return nil
}

func (c *Call) resolveCommand(arguments [][]byte) error {
	c.spec, c.operands = findSpec(arguments[0]), arguments[1:]
	if c.spec == nil {
		return newUnknownCommandError(arguments[0], c.operands)
	}
	return c.checkArity()
}

func (c *Call) checkArity() error {
	if !c.spec.AcceptsArgumentCount(len(c.operands) + 1) {
		return newArityError(c.spec.Name)
	}
	return nil
}

func (c *Call) addSlot(slot int) error {
	switch {
	case c.slot == NoSlot:
		c.slot = slot
	case slot != NoSlot && slot != c.slot:
		return errCrossSlot
	}
	return nil
}

// addQueued appends call to a transaction.
func (c *Call) addQueued(call *Call) error {
	c.queued, c.keys, c.flags = append(c.queued, call), append(c.keys, call.keys...), c.flags|call.flags
	c.mayWriteAnyKey = c.mayWriteAnyKey || call.mayWriteAnyKey
	return c.addSlot(call.slot)
}

// resolveFunction replaces "FCALL name key_count operands..." by "name operands...".
func (c *Call) resolveFunction() error {
	function := findSpec(c.operands[0])
	if function == nil || function != transferSpec && function != atomicSpec && !isWrapper(function) && function.Flags&commandspec.FlagLedger == 0 {
		return replyError("ERR Function not found")
	}
	// A caller may declare to_key too, if it is in the same slot.
	if keyCount, ok := resp.ParseInteger(c.operands[1]); !ok || keyCount != int64(function.LastKey) && (function != transferSpec && function != captureSpec || keyCount != toKeyIndex+1) {
		return newReplyError("ERR function '%s' requires numkeys=%d, got '%s'",
			function.Name, function.LastKey, truncateForError(c.operands[1]))
	}
	if c.spec == fcallReadOnlySpec && function.Flags&commandspec.FlagWrite != 0 {
		return newReplyError("ERR function '%s' writes; call it with FCALL", function.Name)
	}
	c.spec, c.operands = function, c.operands[2:]
	return c.checkArity()
}
