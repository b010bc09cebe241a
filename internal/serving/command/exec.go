package command

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"

	"example.com/cascade/internal/model/errorcode"
)

func runExec(e *execution, exec *Call) error {
	for _, watch := range exec.watches {
		if !e.precomputation.isRecording() && !e.primary.watches.isUnmodified(watch) {
			e.reply.WriteNullArray()
			return nil
		}
	}
	// The previous release discards a transaction with MINBALANCE, as a syntax error.
	isAtomic := exec.IsWrite() && !e.precomputation.isRecording() && (e.usesFormatVersion2() ||
		slices.ContainsFunc(exec.queued, func(call *Call) bool { return call.HasPayment() && call.transfer.hasMinBalance }))
	e.reply.WriteArray(len(exec.queued))
	for index, call := range exec.queued {
		offset := len(e.reply.Buffer)
		if err := e.runCall(call); err != nil {
			return err
		}
		// The reply decides, because IDEMPOTENT may have replayed a stored error.
		if reply := e.reply.Buffer[offset:]; isAtomic && call.HasPayment() && reply[0] == '-' {
			return e.abortTransaction(exec.queued, index, replyError(bytes.TrimSpace(reply[1:])))
		}
	}
	return nil
}

// abortTransaction discards the transaction whose TRANSFER at index has failed
// with failure, stores only a decline, and returns the error of EXEC.
func (e *execution) abortTransaction(queued []*Call, index int, failure replyError) error {
	e.rollBack()
	if errorcode.Parse(string(failure)) != errorcode.Insufficient {
		return formatAbort(index, failure)
	}
	key := queued[index].operands[paymentKeyIndex]
	if _, found, err := e.reader.Get(key, e.readBuffer[:0]); found || err != nil {
		return cmp.Or(err, formatAbort(index, failure))
	}
	// A later leg's stored decline or digest takes precedence. Otherwise the retry of a
	// declined transaction would store another decline whenever a balance had fallen.
	for offset, call := range queued[index:] {
		if !call.HasPayment() {
			continue
		}
		_, _, err := e.findPayment(call)
		switch stored, isReply := errors.AsType[replyError](err); {
		case stored == errInsufficient || stored == errPaymentExpired:
			return formatAbort(index+offset, stored)
		case err != nil && !isReply:
			return err
		}
	}
	e.putPayment(key, paymentInsufficient, queued[index].transfer.terms)
	return formatAbort(index, failure)
}

func formatAbort(index int, failure replyError) error {
	code, text, _ := strings.Cut(string(failure), " ")
	abort := errorcode.Abort{Index: index, Code: errorcode.Code(code)}
	return replyError(abort.FormatMessage("Transaction discarded because a TRANSFER failed: " + text))
}

// runQueuedUnwatch has nothing to do: EXEC has already checked and dropped the watches.
func runQueuedUnwatch(e *execution, _ *Call) error {
	e.writeOK()
	return nil
}
