package command

import (
	"errors"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/resp"
)

// execution is the state of one transaction. It is reused, with its buffers.
type execution struct {
	reader Reader
	reply  *resp.Writer
	shard  int

	// These three are set only on a primary.
	transaction Transaction
	gtid        gtid.GTID
	primary     *primaryState

	// precomputation may be nil. While it records, modifiedKeys lists the writes of a command.
	precomputation *Precomputation
	modifiedKeys   [][]byte

	// earlyTokens locates the tokens in reply.Buffer that precede the transaction's first write.
	earlyTokens []byteRange

	// entries and ticket are the results of Interpreter.GetEntries and GetTicket.
	entries   []channel.Queued
	ticket    Ticket
	hasTicket bool
	// These undo the transaction's changes to the primary's channels.
	savedEnds          []savedEnd
	savedUnflushedSize int
	// lastBlocked is the route of the last amount that forcePayment has blocked.
	lastBlocked paymentRoute
	// skippedSlots has those of the payees whose balances a replay has left to another shard.
	skippedSlots []int
	meter        stepMeter
	// collector is set while an ATOMIC debits legs that it credits later.
	collector     *legCollector
	journalBuffer []byte
	groupBuffers  groupBuffers
	// These hold the memo of readRecordedMemo, and the terms of putStep.
	memoBuffer, termsBuffer []byte
	// startedRoute is that of the legs that the running ATOMIC has debited, or zero.
	startedRoute paymentRoute
	// hasUsedCaches says that a rollback must empty the primary's caches of groups, held amounts and blocked credits.
	hasUsedCaches bool

	// payer and payee are the accounts of the running payment, and capturedHold its hold.
	payer, payee            account
	capturedHold            hold
	tailBuffer, rootsBuffer []byte

	hasWritten   bool
	isInMulti    bool
	isRestricted bool // See Call.RestrictToPayments.
	hasRequestID bool // Of the running command, or of its ATOMIC.
	// hasOversizedReply says that an IDEMPOTENT has rolled back the transaction, because its reply cannot be stored.
	hasOversizedReply   bool
	mayCreateKeys       bool   // Of the running command.
	collectionCount     uint32 // Collections that this transaction has created.
	replyOffset         int    // Where this transaction's reply starts in reply.Buffer.
	reservedSize        int    // Upper bound on the size of the write set.
	visitedCount        int
	remainingMatchSteps int
	readBuffer          [512]byte
	writeBuffer         [512]byte
	elementKeyBuffer    [256]byte
	shortStringBuffer   [64]byte
}

func (e *execution) begin(reader Reader, reply *resp.Writer) {
	e.reader, e.reply, e.earlyTokens = reader, reply, e.earlyTokens[:0]
	e.hasWritten, e.collectionCount, e.reservedSize, e.visitedCount = false, 0, 0, 0
	e.remainingMatchSteps, e.hasOversizedReply, e.isInMulti = maxMatchStepCount, false, false
	e.entries, e.savedEnds, e.hasTicket = e.entries[:0], e.savedEnds[:0], false
	e.startedRoute, e.hasUsedCaches = paymentRoute{}, false
	if e.lastBlocked = (paymentRoute{}); reply != nil {
		e.replyOffset = len(reply.Buffer)
	}
}

// runRequest runs the outermost call of a request.
func (e *execution) runRequest(call *Call) error {
	if call.isNumbered() {
		return e.runHandler(runNumbered, call)
	}
	return e.runHandler(runPermitted, call)
}

func runPermitted(e *execution, call *Call) error {
	if err := e.checkLateIdentity(call); err != nil {
		return err
	}
	return runWrapped(e, call)
}

// runCall runs a command of a transaction.
func (e *execution) runCall(call *Call) error { return e.runHandler(runWrapped, call) }

// runWrapped runs call inside its wrapper, if it has one.
func runWrapped(e *execution, call *Call) error {
	if call.wrapper != nil && call.wrapper.run != nil {
		return call.wrapper.run(e, call)
	}
	if call.spec == atomicSpec {
		return runAtomic(e, call)
	}
	return e.runCommand(call)
}

// runHandler replaces the output of a handler that returns a replyError by that error.
func (e *execution) runHandler(run handler, call *Call) error {
	offset := len(e.reply.Buffer)
	err := run(e, call)
	if err == nil {
		return nil
	}
	message, ok := errors.AsType[replyError](err)
	if !ok {
		return err
	}
	e.reply.Buffer = e.reply.Buffer[:offset]
	e.reply.WriteError(string(message))
	return nil
}

func (e *execution) runCommand(call *Call) error {
	if e.precomputation != nil {
		return e.precomputation.runCommand(e, call)
	}
	return e.computeCommand(call)
}

func (e *execution) computeCommand(call *Call) error {
	if err := e.checkReplySize(); err != nil {
		return err
	}
	if e.mayCreateKeys = call.MayAddData(); call.spec.Flags&commandspec.FlagWrite == 0 {
		return call.spec.run(e, call)
	}
	// ZADD has the largest write set per byte of input: it writes each member three times.
	const copyCount, overheadPerArgument = 3, 64
	unwrittenSize := e.reservedSize - len(e.transaction.Pending())
	if err := e.reserveWriteSize(copyCount*call.size + overheadPerArgument*len(call.Arguments) + call.computeRepeatedKeySize()); err != nil {
		return err
	}
	err := call.spec.run(e, call)
	// A command may copy stored data that it does not name, such as the memo of a hold. The later ones have that much less.
	e.reservedSize = max(e.reservedSize, unwrittenSize+len(e.transaction.Pending()))
	return err
}

// reserveWriteSize must precede writes whose size does not follow from the request's size.
func (e *execution) reserveWriteSize(size int) error {
	if e.reservedSize+size > MaxWriteSetSize {
		return newReplyError("ERR the transaction would write more than the limit of %d bytes; a long key counts for each of its members", MaxWriteSetSize)
	}
	e.reservedSize += size
	return nil
}

func (e *execution) checkReplySize() error {
	if len(e.reply.Buffer)-e.replyOffset > MaxReplySize {
		return errReplyTooLarge
	}
	return nil
}

var errReplyTooLarge = newReplyError("ERR the reply exceeds the limit of %d bytes; request less data", MaxReplySize)

// markModified must accompany every change to key or its elements.
func (e *execution) markModified(key []byte) {
	e.hasWritten = true
	e.primary.watches.markModified(key)
	if e.precomputation.isRecording() {
		e.modifiedKeys = append(e.modifiedKeys, key)
	}
}

// rollBack discards the writes of the transaction so far.
func (e *execution) rollBack() {
	e.transaction.Rollback()
	e.hasWritten = false
	e.primary.idempotencyHorizon = 0 // The discarded writes may have advanced it.
	e.primary.ledgerClock.isLoaded = false
	e.primary.watches.discardModified()
	e.discardChannelChanges()
	if e.startedRoute = (paymentRoute{}); e.hasUsedCaches {
		e.primary.groups, e.primary.hasHeld, e.primary.blockedVersions = nil, false, blockedVersions{}
	}
	e.precomputation.resetUse()
}

// getLatestGTID returns a GTID that covers everything that the transaction has read or written so far.
func (e *execution) getLatestGTID() gtid.GTID {
	if e.hasWritten {
		return e.gtid
	}
	return gtid.GTID{Epoch: e.gtid.Epoch, Sequence: e.transaction.StateEnd()}
}

func (e *execution) writeToken(id gtid.GTID) {
	e.reply.WriteBulk(e.newToken(id).Append(e.shortStringBuffer[:0]))
}

// newToken replaces the id of an old transaction by a later one if it would be refused as ambiguous.
func (e *execution) newToken(id gtid.GTID) gtid.Token {
	if id.Epoch.IsShared() && !e.gtid.Epoch.IsShared() && e.primary.GetHistory != nil {
		var isFound bool
		if id, isFound = e.primary.GetHistory().FindOwnSuccessor(id); !isFound {
			id = e.getLatestGTID() // The first frame of this epoch is not applied yet.
		}
	}
	if id.Epoch.Generation() != e.gtid.Epoch.Generation() { // A repeated request gets the token of its first reply, also from a child shard.
		return gtid.Token{Shard: e.primary.findWriter(id), GTID: id}
	}
	return gtid.Token{Shard: e.primary.Shard, GTID: id}
}

func (e *execution) writeOK() { e.reply.WriteSimpleString("OK") }

func (e *execution) writeCount(count int) { e.reply.WriteInteger(int64(count)) }

func (e *execution) writeBoolean(value bool) {
	if value {
		e.reply.WriteInteger(1)
	} else {
		e.reply.WriteInteger(0)
	}
}

func (e *execution) writeOptionalBulk(value []byte, found bool) {
	if found {
		e.reply.WriteBulk(value)
	} else {
		e.reply.WriteNull()
	}
}
