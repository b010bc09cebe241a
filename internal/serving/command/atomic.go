package command

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/resp"
)

// ATOMIC is a transaction in one command, which carries its own identity and conditions:
//
//	ATOMIC key issued_at_ms request_id [condition ...] DO argument_count command args... [DO ...]
//
// Its conditions and commands become the queued calls of its Call, so they are prefetched,
// restricted and precomputed as those of EXEC are. Its outcome is stored as that of IDEMPOTENT is.

// parseAtomic fills call.queued with the conditions, and then the commands.
func parseAtomic(call *Call) (err error) {
	call.keys = call.keys[:0] // The first operand only routes.
	if call.idempotency, err = parseIdempotencyKey(call.operands[1], call.operands[2], call.spec, call.operands); err != nil {
		return err
	}
	call.queued, call.spareCommands = call.spareCommands[:0], nil
	remaining := call.operands[3:]
	for len(remaining) > 0 && !commandspec.IsKeyword(remaining[0], "do") {
		if remaining, err = call.addCondition(remaining); err != nil {
			return addIndex(err, call.conditionCount, errorcode.ConditionSubject)
		}
		call.conditionCount++
	}
	for index := 0; index == 0 || len(remaining) > 0; index++ {
		if remaining, err = call.addCommand(remaining); err != nil {
			return addIndex(err, index, "")
		}
	}
	return cmp.Or(call.checkCrossSlotLegs(), call.checkCollisions())
}

// addIndex inserts index and subject after the code of the error reply err.
func addIndex(err error, index int, subject string) error {
	code, text, _ := strings.Cut(err.Error(), " ")
	return newReplyError("%s index=%d %s%s", code, index, subject, text)
}

// addCommand queues the "DO argument_count command args..." that starts arguments, and returns the rest.
func (c *Call) addCommand(arguments [][]byte) (remaining [][]byte, err error) {
	if len(arguments) < 2 || !commandspec.IsKeyword(arguments[0], "do") {
		return nil, replyError("ERR expected DO argument_count command args...; argument_count includes the command's name")
	}
	count, ok := resp.ParseInteger(arguments[1])
	if arguments = arguments[1:]; !ok || count < 1 || count >= int64(len(arguments)) {
		return nil, newReplyError("ERR argument_count '%s' is not an integer from 1 to %d, the number of arguments that follow it",
			truncateForError(arguments[0]), len(arguments)-1)
	}
	command := c.newCommand(arguments[1 : 1+count])
	if err := command.resolve(); err != nil {
		return nil, err
	}
	if spec := command.spec; command.wrapper != nil || command.UsesSession() || spec == atomicSpec || spec.Flags&(commandspec.FlagWrite|commandspec.FlagReadOnly|commandspec.FlagStateless) == 0 {
		return nil, newReplyError("ERR ATOMIC takes only plain data commands, got '%s'", truncateForError(command.Arguments[0]))
	}
	if err := command.parseOperands(); err != nil {
		return nil, err
	}
	return arguments[1+count:], c.addQueued(command)
}

// newCommand returns the call that addQueued is about to append. It reuses the memory of an earlier ATOMIC's call at that index.
func (c *Call) newCommand(arguments [][]byte) *Call {
	var command *Call
	if count := len(c.queued); count < cap(c.queued) {
		command = c.queued[:count+1][count]
	}
	if command == nil {
		command = new(Call)
	}
	*command = Call{Request: resp.Request{Arguments: arguments}, keys: command.keys[:0], transfer: transferOperands{terms: command.transfer.terms[:0]}}
	return command
}

func runAtomic(e *execution, call *Call) error {
	stored, err := e.findRequest(call.idempotency)
	if err != nil && stored.reply == nil && stored.gtid.Sequence != 0 && call.hasCrossSlotLegs {
		return e.writeUnreadableLegsReply(call, stored, err)
	}
	if err != nil {
		return err
	}
	if stored.reply != nil && (!stored.isError() || !call.hasCrossSlotLegs) {
		return e.writeAtomicReply(call, stored, false)
	}
	stored.reply = slices.Clone(stored.reply)
	payments, err := e.checkPayments(call.queued[call.conditionCount:])
	if err != nil {
		return err
	}
	// A forced failover may have kept a deposed primary's error, and lost the payments that its successor made for this request.
	isOverruled := payments.isDuplicate && (payments.isRestored || payments.paidAt.Epoch.Generation() > stored.gtid.Epoch.Generation())
	hasStoredError := stored.reply != nil && !isOverruled
	if hasStoredError || payments.refusal != nil { // A repair may yet restore its legs, or the rest of them.
		if err := e.checkDeclineIsFinal(call); err != nil {
			return err
		}
	}
	if hasStoredError {
		return e.writeAtomicReply(call, stored, false)
	}
	if call.hasCrossSlotLegs && !payments.isDuplicate && payments.refusal == nil {
		if payments.refusal = e.findDeclinedLeg(call.queued[call.conditionCount:], storedReply{}); payments.refusal != nil && !errors.As(payments.refusal, new(replyError)) {
			return payments.refusal
		}
	}
	if payments.isDuplicate && payments.isPending {
		return e.writeLegsReply(call, storedReply{gtid: payments.paidAt}, true)
	}
	if payments.isDuplicate {
		return e.writeAtomicReply(call, storedReply{reply: []byte("*0\r\n"), gtid: payments.paidAt}, true)
	}
	// Before version 5 a retry could reach a primary that calls ATOMIC an unknown command. Voters
	// learn the version one by one, so the checks above must answer a retry at any version.
	run := handler(runAtomicBody)
	if version := e.transaction.FormatVersion(); !version.GetFeatures().HasAtomic {
		run = newFailingHandler(newReplyError("%s, and this shard has format_version=%d; use MULTI or IDEMPOTENT until its upgrade is finished",
			errorcode.AtomicUnsupportedText, version))
	} else if payments.refusal != nil {
		run = newFailingHandler(payments.refusal)
	} else if call.hasCrossSlotLegs {
		run = runCrossSlotBody
	}
	if stored, err = e.runAndStore(call, run); err != nil {
		return err
	}
	return e.writeAtomicReply(call, stored, false)
}

// writeUnreadableLegsReply answers a retry whose stored reply is in another protocol version. That
// reply was provisional, so executed, the error for it, is true only once every leg is credited.
func (e *execution) writeUnreadableLegsReply(call *Call, stored storedReply, executed error) error {
	payments, err := e.checkPayments(call.queued[call.conditionCount:])
	if err != nil || payments.isDuplicate && !payments.isPending {
		return cmp.Or(err, executed)
	}
	return e.writeLegsReply(call, stored, true)
}

func (e *execution) writeAtomicReply(call *Call, stored storedReply, isDuplicate bool) error {
	if e.hasTicket = false; !stored.isError() && call.hasCrossSlotLegs && !e.precomputation.isRecording() {
		return e.writeLegsReply(call, stored, isDuplicate)
	}
	status := "ok"
	if isDuplicate {
		status = "duplicate"
	}
	if !stored.isError() {
		e.reply.WriteArray(3)
		e.reply.WriteBulkString(status)
		e.writeToken(stored.gtid)
	}
	e.reply.Buffer = append(e.reply.Buffer, stored.reply...)
	return nil
}

// paymentCheck is what the stored payment records say about a request before it runs.
type paymentCheck struct {
	// isDuplicate says that the request has payments, and that all were paid by paidAt.
	isDuplicate bool
	paidAt      gtid.GTID
	// isPending says that some may still be refunded, and isRestored that a repair has overridden the decline of one.
	isPending, isRestored bool
	// refusal is set if some payments are paid or may have been, so that the request can never run.
	refusal error
}

func (e *execution) checkPayments(commands []*Call) (check paymentCheck, err error) {
	firstPaidIndex, hasUnpaid, hasSeveralRequests := -1, false, false
	var pendingRoutes []paymentRoute
	for index, command := range commands {
		if !command.HasPayment() {
			continue
		}
		state, err := e.findPayment(command)
		check.isPending, check.isRestored = check.isPending || state.isPending, check.isRestored || state.isRestored
		if state.isPending && !slices.Contains(pendingRoutes, state.route) {
			pendingRoutes = append(pendingRoutes, state.route)
		}
		switch refusal, isRefusal := errors.AsType[replyError](err); {
		case err != nil && !isRefusal:
			return check, err
		case refusal == errPaymentExpired:
			return paymentCheck{refusal: commandFailure{index, refusal}.formatAbort()}, nil
		case !state.isPaid:
			hasUnpaid = true
		case firstPaidIndex < 0:
			firstPaidIndex, check.paidAt = index, state.paidAt
		case state.paidAt != check.paidAt:
			if hasSeveralRequests = true; state.paidAt.Compare(check.paidAt) > 0 {
				check.paidAt = state.paidAt
			}
		}
	}
	// A reply of "pending" would promise one outcome for all.
	if hasSeveralRequests && check.isPending && !check.isRestored && !hasUnpaid {
		if hasOneOutcome, err := e.hasOneOutcome(pendingRoutes); !hasOneOutcome || err != nil {
			check.refusal = newReplyError("CONFLICT index=%d separate requests have made these payments, and some are still pending; nothing was changed", firstPaidIndex)
			return check, err
		}
	}
	if check.isDuplicate = firstPaidIndex >= 0 && !hasUnpaid; firstPaidIndex >= 0 && hasUnpaid {
		check.refusal = newReplyError("CONFLICT index=%d this payment was made by another request, but not all the others were; nothing was changed", firstPaidIndex)
	}
	return check, nil
}

// runAtomicBody replies with the array of the commands' replies, or changes nothing but one decline.
// A precomputation runs every step, because the execution may find other balances.
func runAtomicBody(e *execution, call *Call) error {
	isRecording, commands := e.precomputation.isRecording(), call.queued[call.conditionCount:]
	for index, condition := range call.queued[:call.conditionCount] {
		if err := e.runCommand(condition); err != nil && !errors.Is(err, errConditionFalse) {
			return err
		} else if err != nil && !isRecording {
			e.rollBack()
			return newReplyError("%s index=%d key=%s", errorcode.Condition, index, condition.keys[0])
		}
	}
	start := len(e.reply.Buffer)
	e.reply.WriteArray(len(commands))
	for index, command := range commands {
		offset := len(e.reply.Buffer)
		if err := e.runCall(command); err != nil {
			return err
		}
		switch reply := e.reply.Buffer[offset:]; {
		case isRecording:
		case reply[0] == '-':
			return e.abortTransaction(commands, commandFailure{index, replyError(bytes.TrimSpace(reply[1:]))})
		case len(e.reply.Buffer)-start > maxStoredReplySize:
			e.rollBack()
			return commandFailure{index, newOversizedReplyError(len(e.reply.Buffer) - start)}.formatAbort()
		}
	}
	return nil
}

// abortTransaction discards the writes of commands, and returns the error reply for failure.
func (e *execution) abortTransaction(commands []*Call, failure commandFailure) error {
	if e.rollBack(); !slices.ContainsFunc(commands, (*Call).HasPayment) {
		return failure.formatAbort()
	}
	return e.abortPayments(commands, failure)
}

func newOversizedReplyError(size int) replyError {
	return replyError(fmt.Sprintf("ERR reply_size=%d exceeds the limit of %d bytes for a write, so nothing was changed; "+
		"send fewer commands, or read large values in a request of their own", size, maxStoredReplySize))
}
