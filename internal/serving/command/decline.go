package command

import (
	"strings"

	"example.com/cascade/internal/model/errorcode"
)

// paymentStatus is the stored outcome of a TRANSFER. Every failure that depends on
// data is stored as a decline, because a delayed attempt could find other data.
type paymentStatus uint64

// Records hold these values.
const (
	paymentOK paymentStatus = iota
	paymentInsufficient
	paymentUnknownFrom
	paymentUnknownTo
	paymentOverflow
	paymentWrongType
	paymentNotInteger
	paymentAborted
	paymentFutureID
	// paymentSent is no decline: the amount has left the shard, and the record's route leads to the outcome.
	paymentSent
)

var paymentStatuses = [...]struct {
	name  string
	reply replyError
}{
	paymentOK:           {name: "ok"},
	paymentInsufficient: {"insufficient", "INSUFFICIENT the balance of from_key is too low for amount" + errorcode.FinalSuffix},
	paymentUnknownFrom:  {"noaccount", "NOACCOUNT from_key does not exist" + errorcode.FinalSuffix},
	paymentUnknownTo:    {"noaccount", "NOACCOUNT to_key does not exist" + errorcode.FinalSuffix},
	paymentOverflow:     {"overflow", "OVERFLOW the balance of to_key would exceed 9223372036854775807" + errorcode.FinalSuffix},
	paymentWrongType:    {"wrongtype", errWrongType + errorcode.FinalSuffix},
	paymentNotInteger:   {"wrongtype", errNotInteger + errorcode.FinalSuffix},
	paymentAborted:      {"aborted", "ABORTED another command of the payment's transaction failed" + errorcode.FinalSuffix},
	paymentFutureID:     {"futureid", "ERR the UUIDv7 of payment_key is more than 10 minutes in the future of the shard's time" + errorcode.FinalSuffix},
	paymentSent:         {name: "pending"},
}

func (s paymentStatus) String() string { return paymentStatuses[s].name }

// getReply returns the reply to a payment whose decline is stored.
func (s paymentStatus) getReply() replyError { return paymentStatuses[s].reply }

func findDeclineStatus(reply replyError) (status paymentStatus, found bool) {
	for status := paymentInsufficient; status < paymentSent; status++ {
		if status.getReply().trimFinalSuffix() == reply.trimFinalSuffix() {
			return status, true
		}
	}
	return paymentOK, false
}

// declinePayment makes every later attempt of the payment of call fail, and returns the reply
// for status. state is from findPayment, and not paid.
func (e *execution) declinePayment(call *Call, state paymentKeyState, status paymentStatus) replyError {
	if state.obstacle == paymentWrongType {
		e.putOccupiedKey(call.operands[paymentKeyIndex], e.newPaymentRecord(call.transfer.terms, status))
	} else {
		e.putPayment(call, state, status)
	}
	return status.getReply()
}

func (e replyError) isFinal() bool { return strings.HasSuffix(string(e), errorcode.FinalSuffix) }

func (e replyError) trimFinalSuffix() replyError {
	return replyError(strings.TrimSuffix(string(e), errorcode.FinalSuffix))
}
