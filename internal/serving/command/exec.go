package command

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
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
	if e.isInMulti = true; !isRecording {
		if areUnmodified, err := e.areUnmodified(exec.watches); !areUnmodified {
			e.reply.WriteNullArray()
			return err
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
		if reply := e.reply.Buffer[offset:]; reply[0] == '-' && (exec.HasPayment() || e.hasOversizedReply) && !isRecording {
			// The retry of an aborted transaction runs on, to report the original cause if that persists.
			if failure = (commandFailure{index, replyError(bytes.TrimSpace(reply[1:]))}); failure.reply != paymentAborted.getReply() {
				break
			}
		}
	}
	if failure.reply == "" {
		e.updateEarlyTokens()
		return nil
	}
	return e.abortTransaction(exec.queued, failure)
}

// paymentLeg is the result of findPayment for the command of a transaction at index.
type paymentLeg struct {
	index   int
	state   paymentKeyState
	refusal replyError
}

func (e *execution) findUnpaidLegs(queued []*Call) (legs []paymentLeg, err error) {
	for index, call := range queued {
		if !call.HasPayment() {
			continue
		}
		state, err := e.findPayment(call)
		refusal, isRefusal := errors.AsType[replyError](err)
		if err != nil && !isRefusal {
			return nil, err
		}
		if !state.isPaid {
			legs = append(legs, paymentLeg{index, state, refusal})
		}
	}
	return legs, nil
}

// abortPayments ensures that some payment of a discarded transaction fails every later attempt,
// and returns the error of EXEC. Only the stored state says which keys may take a decline:
// failure may rest on discarded writes, or have been replayed by IDEMPOTENT.
func (e *execution) abortPayments(queued []*Call, failure commandFailure) error {
	if failure.reply == errPaymentExpired {
		return failure.formatAbort() // Even if the transaction itself deleted the record, each attempt will.
	}
	legs, err := e.findUnpaidLegs(queued)
	if err == nil && len(legs) > 0 {
		err = e.checkPayersAreImported(queued)
	}
	if err != nil {
		return err
	}
	failedIndex := slices.IndexFunc(legs, func(leg paymentLeg) bool { return leg.index == failure.index })
	if failedIndex < 0 {
		return e.abortLegs(queued, legs, failure)
	}
	failed := legs[failedIndex]
	status, isDecline := findDeclineStatus(failure.reply)
	switch {
	case failed.refusal == failure.reply:
		return failure.formatAbort()
	case failed.refusal != "" || !isDecline:
		return e.abortLegs(queued, legs, failure)
	}
	// A later leg's stored decline or digest takes precedence. Otherwise the retry of a
	// declined transaction would store another decline whenever a balance had fallen.
	for _, leg := range legs[failedIndex:] {
		if leg.refusal.isFinal() || leg.refusal == errPaymentExpired {
			return commandFailure{leg.index, leg.refusal}.formatAbort()
		}
	}
	if status.isPayeeRefusal() && failed.state.obstacle == paymentOK {
		if err := e.endRefusedCapture(queued[failed.index]); err != nil {
			return err
		}
	}
	return commandFailure{failed.index, e.declinePayment(queued[failed.index], failed.state, status)}.formatAbort()
}

// abortLegs handles a failure that is no decline. It declines the last of legs, unless one is refused already.
func (e *execution) abortLegs(queued []*Call, legs []paymentLeg, failure commandFailure) error {
	if failure.reply = failure.reply.trimFinalSuffix(); len(legs) == 0 {
		failure.reply = "EXECUTED an earlier attempt has made every payment, and this one did nothing after " + failure.reply
		return failure.formatAbort()
	}
	if errorcode.Parse(string(failure.reply)) == errorcode.Executed {
		failure.reply = "ERR " + failure.reply // As the code of EXECABORT, it would report the payments as made.
	}
	if last := &legs[len(legs)-1]; !slices.ContainsFunc(legs, func(leg paymentLeg) bool { return leg.refusal != "" }) {
		last.refusal = e.declinePayment(queued[last.index], last.state, paymentAborted)
	}
	if declined := slices.IndexFunc(legs, func(leg paymentLeg) bool { return leg.refusal.isFinal() }); declined >= 0 {
		if index := legs[declined].index; index != failure.index && queued[failure.index].HasPayment() {
			failure.reply += replyError(fmt.Sprintf("; another TRANSFER, at index=%d, has the decline", index))
		}
		failure.reply += errorcode.FinalSuffix
	} else if slices.ContainsFunc(legs, func(leg paymentLeg) bool { return leg.refusal == errPaymentExpired }) {
		failure.reply = "EXPIRED an earlier attempt may have made a payment whose record is gone, and this one did nothing after " + failure.reply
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

// GetLastQueued returns the last call that the open transaction has accepted, or nil.
func (s *Session) GetLastQueued() *Call {
	if len(s.queued) == 0 {
		return nil
	}
	return s.queued[len(s.queued)-1]
}
