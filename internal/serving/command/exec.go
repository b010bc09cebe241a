package command

import (
	"bytes"
	"cmp"
	"errors"
	"strings"

	"example.com/cascade/internal/model/errorcode"
)

// commandFailure is the error reply of a transaction's command at index.
type commandFailure struct {
	index int
	reply replyError
}

// runExec applies a transaction with a TRANSFER entirely or not at all. In any
// other, a command's error undoes nothing, as in Valkey.
func runExec(e *execution, exec *Call) error {
	isRecording := e.precomputation.isRecording()
	for _, watch := range exec.watches {
		if !isRecording && !e.primary.watches.isUnmodified(watch) {
			e.reply.WriteNullArray()
			return nil
		}
	}
	var failure commandFailure
	e.reply.WriteArray(len(exec.queued))
	for index, call := range exec.queued {
		offset := len(e.reply.Buffer)
		if err := e.runCall(call); err != nil {
			return err
		}
		// The reply decides, because IDEMPOTENT may have replayed a stored error.
		if reply := e.reply.Buffer[offset:]; reply[0] == '-' && exec.HasPayment() && !isRecording {
			// The retry of an aborted transaction runs on, to report the original cause if that persists.
			if failure = (commandFailure{index, replyError(bytes.TrimSpace(reply[1:]))}); failure.reply != paymentAborted.getReply() {
				break
			}
		}
	}
	if failure.reply == "" {
		return nil
	}
	e.rollBack()
	if exec.queued[failure.index].HasPayment() {
		return e.abortAtPayment(exec.queued, failure)
	}
	return e.abortAtOtherCommand(exec.queued, failure)
}

// abortAtPayment stores the decline of the TRANSFER that has failed, and returns the error of EXEC.
func (e *execution) abortAtPayment(queued []*Call, failure commandFailure) error {
	status, isDecline := findDeclineStatus(failure.reply)
	if !isDecline {
		return failure.formatAbort()
	}
	declined := queued[failure.index]
	if _, found, err := e.reader.Get(declined.operands[paymentKeyIndex], e.readBuffer[:0]); found || err != nil {
		return cmp.Or(err, failure.formatAbort())
	}
	// A later leg's stored decline or digest takes precedence. Otherwise the retry of a
	// declined transaction would store another decline whenever a balance had fallen.
	for index := failure.index; index < len(queued); index++ {
		if !queued[index].HasPayment() {
			continue
		}
		_, _, err := e.findPayment(queued[index])
		stored, isReply := errors.AsType[replyError](err)
		if _, isDecline := findDeclineStatus(stored); isDecline || stored == errPaymentExpired {
			return commandFailure{index, stored}.formatAbort()
		}
		if err != nil && !isReply {
			return err
		}
	}
	return commandFailure{failure.index, e.declinePayment(declined, status)}.formatAbort()
}

// abortAtOtherCommand declines the last new payment, so that no delayed attempt of the
// transaction can succeed, and returns the error of EXEC.
func (e *execution) abortAtOtherCommand(queued []*Call, failure commandFailure) error {
	var lastNew *Call
	for _, call := range queued {
		if !call.HasPayment() {
			continue
		}
		switch _, isDuplicate, err := e.findPayment(call); {
		case errors.As(err, new(replyError)): // That payment fails every attempt already.
			return failure.formatAbort()
		case err != nil:
			return err
		case !isDuplicate:
			lastNew = call
		}
	}
	if lastNew == nil {
		failure.reply = "EXECUTED an earlier attempt has made every payment, and this one did nothing after " + failure.reply
	} else if e.declinePayment(lastNew, paymentAborted) == paymentAborted.getReply() {
		failure.reply += errorcode.FinalSuffix
	}
	return failure.formatAbort()
}

func (f commandFailure) formatAbort() error {
	code, text, _ := strings.Cut(string(f.reply), " ")
	abort := errorcode.Abort{Index: f.index, Code: errorcode.Code(code)}
	return replyError(abort.FormatMessage("Transaction discarded because a command failed: " + text))
}

// runQueuedUnwatch has nothing to do: EXEC has already checked and dropped the watches.
func runQueuedUnwatch(e *execution, _ *Call) error {
	e.writeOK()
	return nil
}
