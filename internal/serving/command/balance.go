package command

import (
	"bytes"
	"math"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/resp"
)

// Every change of a balance by a payment is checked and written here, for plain balances and accounts alike.

// balance is the state of one side of a payment.
type balance struct {
	amount int64
	// account is nil for a plain balance. It is the execution's payer or payee, and so valid until that side is read again.
	account *account
}

// getCurrency returns nil for a plain balance.
func (b balance) getCurrency() []byte {
	if b.account == nil {
		return nil
	}
	return b.account.currency
}

// postingSide says which account of a payment changes, and in which direction.
type postingSide uint8

const (
	// The payment's record is in the slot of these two accounts, and is written in the same transaction.
	sideDebit postingSide = iota
	sideSlotCredit

	sideCredit
	sideRefund
	sideRestoredDebit
	sideReversedCredit
	// These are sideCredit and sideRefund for a blocked amount that the feed has yet to show.
	sideDelayedCredit
	sideDelayedRefund
)

// resolve returns the account that changes, the other one, and the amount to add.
func (s postingSide) resolve(entry *channel.Entry) (key, counterparty []byte, amount int64) {
	switch s {
	case sideDebit, sideRestoredDebit:
		return entry.From, entry.To, -entry.Amount
	case sideRefund, sideDelayedRefund:
		return entry.From, entry.To, entry.Amount
	case sideReversedCredit:
		return entry.To, entry.From, -entry.Amount
	default:
		return entry.To, entry.From, entry.Amount
	}
}

// getBalance decodes an account into scratch.
func (e *execution) getBalance(key []byte, scratch *account, statusIfAbsent paymentStatus) (balance, paymentStatus, error) {
	value, err := e.readValue(key)
	if err != nil || value.kind == kindAbsent {
		return balance{}, statusIfAbsent, err
	}
	return decodeBalance(value, scratch)
}

func decodeBalance(value storedValue, scratch *account) (balance, paymentStatus, error) {
	switch value.kind {
	case kindString:
		if amount, ok := resp.ParseInteger(value.payload); ok {
			return balance{amount: amount}, paymentOK, nil
		}
		return balance{}, paymentNotInteger, nil
	case kindAccount:
		err := scratch.decode(value.payload)
		return balance{scratch.balance, scratch}, paymentOK, err
	default:
		return balance{}, paymentWrongType, nil
	}
}

// checkDebit returns the payer's balance, and the reason for which it cannot pay.
func (e *execution) checkDebit(call *Call) (balance, paymentStatus, error) {
	if call.spec == captureSpec {
		return e.checkCapture(call)
	}
	operands := &call.transfer
	payer, status, err := e.getBalance(operands.from, &e.payer, paymentUnknownFrom)
	switch {
	case status != paymentOK || err != nil:
	case payer.account != nil:
		status, err = e.checkAccountDebit(operands, payer.account)
	case !canPay(payer.amount, operands.amount, operands.minBalance):
		status = paymentInsufficient
	}
	return payer, status, err
}

func canPay(available, amount, minBalance int64) bool {
	return available >= math.MinInt64+amount && available-amount >= minBalance
}

func (o *transferOperands) isCoveredBy(payer *account) bool {
	minBalance := payer.floor
	if o.hasMinBalance {
		minBalance = max(minBalance, o.minBalance)
	}
	return canPay(subtractSaturating(payer.balance, payer.holds.amount), o.amount, minBalance)
}

func (e *execution) checkAccountDebit(operands *transferOperands, payer *account) (paymentStatus, error) {
	if payer.flags&flagBlocksDebits != 0 {
		return paymentOK, ErrImporting
	}
	if payer.flags&flagFrozenDebit != 0 {
		return paymentFrozenFrom, nil
	}
	if operands.isCoveredBy(payer) {
		return paymentOK, nil
	}
	// A sweep deletes elements, so its account is written even if the payment is declined.
	sweptCount, err := e.sweepHolds(operands.from, payer, func(int) bool { return !operands.isCoveredBy(payer) })
	if sweptCount > 0 {
		e.putAccount(operands.from, payer)
	}
	if operands.isCoveredBy(payer) {
		return paymentOK, err
	}
	return paymentInsufficient, err
}

// checkCredit returns the balance of key, and the reason for which it cannot take amount. currency is empty if the payer is a plain balance.
func (e *execution) checkCredit(key, currency []byte, amount int64) (balance, paymentStatus, error) {
	payee, status, err := e.getBalance(key, &e.payee, paymentUnknownTo)
	switch {
	case status != paymentOK:
	case !bytes.Equal(payee.getCurrency(), currency):
		status = paymentOtherCurrency
	case payee.account != nil && payee.account.flags&flagFrozenCredit != 0:
		status = paymentFrozenTo
	case payee.account != nil && payee.account.flags&flagBlocksCredits != 0: // A credit would close its history, and its channel cannot wait.
		status = paymentFrozenTo
	case payee.amount > math.MaxInt64-amount:
		status = paymentOverflow
	}
	return payee, status, err
}

// postDebit takes the amount of call from payer, which checkDebit has accepted. entry is from call.newEntry.
func (e *execution) postDebit(call *Call, payer balance, entry *channel.Entry) error {
	if call.spec == captureSpec {
		if err := e.endHold(&e.capturedHold, payer.account, paymentCaptured); err != nil {
			return err
		}
	}
	return e.postAmount(payer, entry, sideDebit)
}

// postAmount writes one side of entry to target. The caller has excluded an overflow.
func (e *execution) postAmount(target balance, entry *channel.Entry, side postingSide) (err error) {
	key, counterparty, amount := side.resolve(entry)
	if target.account == nil {
		e.putInteger(key, target.amount+amount)
		return nil
	}
	if err := e.loadLedgerClock(); err != nil {
		return err
	}
	if side == sideDebit || side == sideSlotCredit {
		e.addLine(key, target.account, lineReference, amount, entry.Key)
	} else {
		details := lineDetails{entry.Key, counterparty, entry.Memo}
		if (side == sideRefund || side == sideDelayedRefund) && len(details.memo) == 0 { // The outbox keeps no memos.
			details.memo, _, err = e.readRecordedMemo(entry.Key)
		}
		e.putLineDetails(key, e.addLine(key, target.account, lineDetached, amount, nil), target.account.statement.lastTimeMs, details)
	}
	e.putAccount(key, target.account)
	return err
}

// tryPostAmount is postAmount without the rules of an account. A key that is absent counts as 0, in the currency of entry.
func (e *execution) tryPostAmount(entry *channel.Entry, side postingSide) (isPosted bool, err error) {
	key, _, amount := side.resolve(entry)
	value, err := e.readValue(key)
	target, status := balance{}, paymentOK
	switch {
	case err != nil || value.isDigest:
		return false, err
	case value.kind != kindAbsent:
		target, status, err = decodeBalance(value, &e.payee)
	case len(entry.Currency) > 0:
		e.payee = account{flags: flagRecreated | flagNewSettings, currency: entry.Currency, buffer: e.payee.buffer}
		target.account, err = &e.payee, e.startLedgerClock()
	}
	// Either side may have been converted since the debit, so only two currencies contradict each other.
	isOtherCurrency := target.account != nil && len(entry.Currency) > 0 && !bytes.Equal(target.account.currency, entry.Currency)
	if sum := target.amount + amount; err != nil || status != paymentOK || isOtherCurrency || (sum > target.amount) != (amount > 0) {
		return false, err
	}
	return true, e.postAmount(target, entry, side)
}
