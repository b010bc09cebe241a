package command

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/hashslot"
)

// Positions in the operands of CASCADE.HISTORY, once parseHistory has given them the order of TRANSFER.
const (
	historyTimeIndex = firstOptionIndex + iota
	historyBalanceIndex
	historyMemoIndex
	historyOptionIndex
)

// gapOperandCount is that of the form with GAP.
const gapOperandCount = 4

// parseHistory replaces payment_key by the key of the record that the call writes.
func parseHistory(call *Call) error {
	key, operands := call.operands[0], call.operands[1:]
	if len(call.operands) == gapOperandCount && commandspec.IsKeyword(operands[0], "gap") {
		_, err := parseIntegers(operands[1:]...)
		return err
	}
	if len(operands) != historyOptionIndex && (len(operands) != historyOptionIndex+1 || !commandspec.IsKeyword(operands[historyOptionIndex], "prepare")) {
		return errSyntax
	}
	paymentKey, from, to := operands[paymentKeyIndex], operands[fromKeyIndex], operands[toKeyIndex]
	amount, amountErr := parseAmount(operands[amountIndex])
	_, integerErr := parseIntegers(operands[historyTimeIndex], operands[historyBalanceIndex])
	if err := cmp.Or(amountErr, integerErr, checkKey(paymentKey), checkKey(from), checkKey(to)); err != nil {
		return err
	}
	if bytes.Equal(key, from) == bytes.Equal(key, to) {
		return replyError("ERR key must be either from_key or to_key")
	}
	if bytes.Equal(key, to) {
		operands = slices.Concat([][]byte{newCopyKey(call.slot, paymentKey)}, operands[1:])
	} else if err := call.addSlot(hashslot.Compute(paymentKey)); err != nil {
		return err
	}
	call.operands, call.keys = operands, append(call.keys, operands[paymentKeyIndex])
	call.transfer = transferOperands{amount: amount, from: from, terms: call.transfer.terms[:0], toSlot: call.slot}
	return call.parseTerms(paymentTerms{to: to}, [][]byte{[]byte("memo"), operands[historyMemoIndex]})
}

// runHistoryGap ends the history with a line that stands for payments which the import leaves out.
func runHistoryGap(e *execution, call *Call) error {
	key := call.operands[0]
	integers, _ := parseIntegers(call.operands[2:]...) // parseHistory has accepted them.
	timeMs, balanceAfter := integers[0], integers[1]
	target, err := e.readAccount(key)
	switch {
	case err != nil:
		return err
	case target.flags&flagBlocksCredits == 0 || timeMs <= target.statement.lastTimeMs:
		e.reply.WriteSimpleString("duplicate")
		return nil
	case timeMs > e.transaction.Clock().Latest.UnixMilli():
		return e.checkHistoryTime(target, timeMs)
	}
	balance := target.balance
	target.balance -= target.imported.gap
	e.addLineAt(key, target, lineOpening, balanceAfter-target.balance, nil, timeMs)
	target.balance, target.imported.gap = balance, balance-balanceAfter
	e.putAccount(key, target)
	e.reply.WriteSimpleString("ok")
	return nil
}

// writeImportedDuplicate answers a line whose record exists with the same terms.
func (e *execution) writeImportedDuplicate(recordKey []byte, timeMs int64) error {
	value, err := e.readValue(recordKey)
	if err != nil {
		return err
	}
	record, err := decodePaymentRecord(value)
	if err == nil && record.timeMs != timeMs {
		return newReplyError("CONFLICT the payment is stored with time_ms=%d, and not time_ms=%d", record.timeMs, timeMs)
	}
	e.reply.WriteSimpleString("duplicate")
	return err
}

func runHistory(e *execution, call *Call) error {
	if len(call.operands) == gapOperandCount {
		return runHistoryGap(e, call)
	}
	key, recordKey, operands := call.keys[0], call.operands[paymentKeyIndex], &call.transfer
	kind, paymentKey, amount := lineReference, recordKey, -operands.amount
	if IsReservedKey(recordKey) {
		kind, paymentKey, amount = lineReference|lineCopyFlag, recordKey[reservedKeySize:], operands.amount
	}
	integers, _ := parseIntegers(call.operands[historyTimeIndex], call.operands[historyBalanceIndex]) // parseHistory has accepted them.
	timeMs, balanceAfter := integers[0], integers[1]
	state, err := e.findPayment(call)
	switch refusal, isRefusal := err.(replyError); { //nolint:errorlint // It is never wrapped.
	case isRefusal:
		return replyError(strings.Replace(string(refusal.trimFinalSuffix()), string(recordKey[:len(recordKey)-len(paymentKey)]), "", 1))
	case err != nil:
		return err
	case state.isPaid:
		return e.writeImportedDuplicate(recordKey, timeMs)
	case state.obstacle != paymentOK:
		return state.obstacle.getReply().trimFinalSuffix()
	}
	target, err := e.readAccount(key)
	if err = cmp.Or(err, e.checkHistoryTime(target, timeMs)); len(call.operands) > historyOptionIndex {
		return e.prepareHistoryLine(recordKey, timeMs, err)
	}
	if err != nil {
		return err
	}
	balance := target.balance
	if target.balance -= target.imported.gap; target.balance != balanceAfter-amount {
		e.addLineAt(key, target, lineOpening, balanceAfter-amount-target.balance, nil, timeMs)
	}
	e.addLineAt(key, target, kind, amount, paymentKey, timeMs)
	target.balance, target.imported.gap = balance, balance-balanceAfter
	target.imported.lineCount++
	e.putAccount(key, target)
	record := paymentRecord{status: paymentImported, gtid: e.gtid, timeMs: timeMs, terms: operands.terms}
	e.putRecord(recordKey, record, e.primary.RequiresTimedKeys)
	e.reply.WriteSimpleString("ok")
	return nil
}

// prepareHistoryLine returns refusal, which may be nil, or refuses a payment that is older than payment_retention. Without timed
// keys no horizon refuses the retry of an expired one, so it stores the digest that the payment's record would have left.
// Only the payer's side can store it, so the payee's side, which is checked at another time, never refuses a payment for its age.
func (e *execution) prepareHistoryLine(recordKey []byte, timeMs int64, refusal error) error {
	retention := e.primary.PaymentRetention
	if refusal == nil && !e.primary.RequiresTimedKeys && retention > 0 && timeMs < e.transaction.Clock().Latest.Add(-retention).UnixMilli() {
		refusal = newReplyError("EXPIRED time_ms=%d is older than payment_retention=%v", timeMs, retention)
	}
	needsDigest := refusal != nil && errorcode.Parse(refusal.Error()) == errorcode.Expired && !e.primary.RequiresTimedKeys
	if refusal == nil || needsDigest && IsReservedKey(recordKey) {
		e.reply.WriteSimpleString("ok")
		return nil
	}
	if needsDigest {
		e.markModified(recordKey)
		e.transaction.ExpireRecord(recordKey)
	}
	return refusal
}

// checkHistoryTime refuses a line that cannot follow those of target, which is nil if it could not be read.
func (e *execution) checkHistoryTime(target *account, timeMs int64) error {
	switch nowMs, horizonMs := e.transaction.Clock().Latest.UnixMilli(), int64(e.transaction.Horizons().Time); {
	case target == nil:
		return nil
	case target.hasLivePayments():
		return errHasLivePayments
	case target.flags&flagImported == 0:
		return replyError("CONFLICT the account was not imported")
	case timeMs <= 0 || timeMs > nowMs:
		return newReplyError("ERR time_ms=%d is not between 1970 and the shard's time_ms=%d", timeMs, nowMs)
	case timeMs < horizonMs:
		return newReplyError("EXPIRED time_ms=%d is before horizon_ms=%d, which payment_retention has reached", timeMs, horizonMs)
	case timeMs < target.statement.lastTimeMs:
		return newReplyError("CONFLICT time_ms=%d is before last_time_ms=%d of the account's imported payments", timeMs, target.statement.lastTimeMs)
	case target.flags&flagBlocksCredits == 0 && e.transaction.FormatVersion().GetFeatures().HasImportBlocks:
		return replyError("CONFLICT " + ClosedHistoryText)
	default:
		return nil
	}
}
