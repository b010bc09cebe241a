package command

import (
	"strings"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/shard"
)

// paymentStatus is the stored outcome of a TRANSFER. Every failure that depends on
// data is stored as a decline, because a delayed attempt could find other data.
type paymentStatus uint64

// Records hold these values. Those after paymentInsufficient need format version 3.
const (
	paymentOK paymentStatus = iota
	paymentInsufficient
	paymentUnknownFrom
	paymentUnknownTo
	paymentOverflow
	paymentWrongType
	paymentNotInteger
	paymentAborted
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
}

func (s paymentStatus) String() string { return paymentStatuses[s].name }

// getReply returns the reply to a payment whose decline is stored.
func (s paymentStatus) getReply() replyError { return paymentStatuses[s].reply }

func findDeclineStatus(reply replyError) (status paymentStatus, found bool) {
	for status := paymentInsufficient; int(status) < len(paymentStatuses); status++ {
		if status.getReply() == reply {
			return status, true
		}
	}
	return paymentOK, false
}

// declinePayment stores status for the new payment of call, and returns its reply.
func (e *execution) declinePayment(call *Call, status paymentStatus) replyError {
	// A build of format version 2 would read any other status as a success.
	if status != paymentInsufficient && e.transaction.FormatVersion() < shard.FormatVersion3 {
		return replyError(strings.TrimSuffix(string(status.getReply()), errorcode.FinalSuffix))
	}
	e.putPayment(call, status)
	return status.getReply()
}
