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
	paymentOtherCurrency
	paymentFrozenTo
	paymentFrozenFrom
	paymentNotAccount
	paymentNoHold
	paymentHoldEnded
	paymentExceedsHold
	paymentSameAccount
	// These are the states of a hold, and no declines. No record has paymentTimedOut.
	paymentHeld
	paymentCaptured
	paymentReleased
	paymentTimedOut
	// paymentImported is decoded as paymentOK, with isImported.
	paymentImported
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

	paymentOtherCurrency: {"currency", "CURRENCY the payer and to_key have different currencies, or only one of them is an account" + errorcode.FinalSuffix},
	paymentFrozenTo:      {"frozen", "FROZEN to_key is frozen for credits" + errorcode.FinalSuffix},
	paymentFrozenFrom:    {"frozen", "FROZEN from_key is frozen for debits" + errorcode.FinalSuffix},
	paymentNotAccount:    {"wrongtype", "WRONGTYPE from_key is no account, and only an account takes holds" + errorcode.FinalSuffix},
	paymentNoHold:        {"nohold", "NOHOLD hold_key names no hold that was accepted and is retained" + errorcode.FinalSuffix},
	paymentHoldEnded:     {"holdended", "HOLDENDED the hold was captured or released, or has timed out" + errorcode.FinalSuffix},
	paymentExceedsHold:   {"exceedshold", "EXCEEDSHOLD amount exceeds the held amount" + errorcode.FinalSuffix},
	paymentSameAccount:   {"sameaccount", "ERR to_key is the account of the hold; use RELEASE" + errorcode.FinalSuffix},
	paymentHeld:          {name: "held"},
	paymentCaptured:      {name: "captured"},
	paymentReleased:      {name: "released"},
	paymentTimedOut:      {name: "expired"},
	paymentImported:      {name: "imported"},
}

func (s paymentStatus) isDecline() bool { return s != paymentOK && s != paymentSent && s < paymentHeld }

// isPayeeRefusal reports whether checkCredit can return s.
func (s paymentStatus) isPayeeRefusal() bool {
	return s >= paymentUnknownTo && s <= paymentNotInteger || s == paymentOtherCurrency || s == paymentFrozenTo
}

func (s paymentStatus) String() string { return paymentStatuses[s].name }

// getReply returns the reply to a payment whose decline is stored.
func (s paymentStatus) getReply() replyError { return paymentStatuses[s].reply }

func findDeclineStatus(reply replyError) (status paymentStatus, found bool) {
	for status := paymentInsufficient; status < paymentHeld; status++ {
		if status.isDecline() && status.getReply().trimFinalSuffix() == reply.trimFinalSuffix() {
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
