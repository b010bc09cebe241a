package command

import (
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
			return e.abortTransaction(index, call, strings.TrimSpace(string(reply[1:])))
		}
	}
	return nil
}

// abortTransaction discards the transaction whose TRANSFER at index has failed
// with message, stores only a decline, and returns the error of EXEC.
func (e *execution) abortTransaction(index int, transfer *Call, message string) error {
	e.rollBack()
	code, text, _ := strings.Cut(message, " ")
	abort := errorcode.Abort{Index: index, Code: errorcode.Code(code)}
	if abort.Code == errorcode.Insufficient {
		key := transfer.operands[paymentKeyIndex]
		_, found, err := e.reader.Get(key, e.readBuffer[:0])
		if err != nil {
			return err
		}
		if !found {
			e.putPayment(key, paymentInsufficient, transfer.transfer.terms)
		}
	}
	return replyError(abort.FormatMessage("Transaction discarded because a TRANSFER failed: " + text))
}

// runQueuedUnwatch has nothing to do: EXEC has already checked and dropped the watches.
func runQueuedUnwatch(e *execution, _ *Call) error {
	e.writeOK()
	return nil
}
