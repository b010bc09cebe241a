package command

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/hashslot"
)

// An import gives an account its balance at once, and then the lines of its history, oldest first, which move no money.
// Each line states its own balance. What the lines do not explain is a gap, before which BALANCE AT knows nothing.
//
//	CASCADE.IMPORT key currency floor freeze balance [REPLACE] -> [status, line count]
//	CASCADE.HISTORY key payment_key from_key to_key amount time_ms balance_after memo -> status
//
// The payer's line stores the payment's record, and the payee's a copy. Those records make both safe to repeat.
//
//	copy: reservedPrefix, 'm', a route whose number is the payee's slot, payment_key -> paymentRecord

const errHasLivePayments replyError = "CONFLICT the account has had payments or holds since it was opened or imported"

// importState is the part of an account that lasts from its import to its first payment.
type importState struct {
	// gap is the balance less that of the last line. It stands for a line of the kind lineOpening at timeMs.
	gap, timeMs, lineCount int64
}

func newCopyKey(slot int, paymentKey []byte) []byte {
	return newReservedKey(reservedCopy, paymentRoute{number: uint64(slot)}, paymentKey)
}

func parseIntegers(operands ...[]byte) (integers [2]int64, err error) {
	for index, operand := range operands {
		if integers[index], err = parseInteger(operand); err != nil {
			break
		}
	}
	return integers, err
}

func runImport(e *execution, call *Call) error {
	const currencyIndex, floorIndex, freezeIndex, balanceIndex, optionIndex = 1, 2, 3, 4, 5
	key, currency, options := call.operands[0], call.operands[currencyIndex], call.operands[optionIndex:]
	integers, integerErr := parseIntegers(call.operands[floorIndex], call.operands[balanceIndex])
	freeze, freezeErr := parseFreeze(call.operands[freezeIndex])
	if err := cmp.Or(checkCurrency(currency), integerErr, freezeErr, e.checkLedgerVersion(call)); err != nil {
		return err
	}
	if len(options) > 1 || len(options) == 1 && !commandspec.IsKeyword(options[0], "replace") {
		return errSyntax
	}
	floor, balance, target, status := integers[0], integers[1], &e.payer, "ok"
	switch value, err := e.getValue(key); {
	case err != nil:
		return err
	case value.kind == kindAbsent:
		*target = account{currency: currency, buffer: target.buffer}
	case value.kind != kindAccount:
		return replyError("CONFLICT the key holds something other than an account")
	default:
		if err := target.decode(value.payload); err != nil {
			return err
		}
	}
	switch isImported := target.flags&flagImported != 0; {
	case !bytes.Equal(target.currency, currency):
		return newReplyError("CONFLICT the account exists with currency=%s", target.currency)
	case target.hasLivePayments():
		return errHasLivePayments
	case isImported && target.balance == balance && target.floor == floor && target.flags&freezeMask == freeze:
		status = "duplicate"
	case isImported && len(options) == 0:
		return newReplyError("CONFLICT the account was imported before, and has balance=%d floor=%d frozen=%s", target.balance, target.floor, freezeNames[target.flags&freezeMask])
	default:
		if err := e.startLedgerClock(); err != nil {
			return err
		}
		target.imported.gap, target.imported.timeMs = target.imported.gap+balance-target.balance, max(e.getLineTime(), target.statement.lastTimeMs)
		target.balance, target.floor, target.flags = balance, floor, freeze|flagImported|flagNewSettings
		e.putAccount(key, target)
	}
	e.reply.WriteArray(2)
	e.reply.WriteBulkString(status)
	e.reply.WriteInteger(target.imported.lineCount)
	return nil
}

func (a *account) hasLivePayments() bool {
	return a.holds.bucketCount > 0 || a.flags&flagImported == 0 && a.statement.lastTimeMs != 0
}

// finishImport precedes the first line of a payment.
func (e *execution) finishImport(key []byte, target *account) {
	if state := target.imported; state.gap != 0 {
		target.balance -= state.gap
		e.addLineAt(key, target, lineOpening, state.gap, nil, max(state.timeMs, target.statement.lastTimeMs))
	}
	target.flags &^= flagImported
}

// Positions in the operands of CASCADE.HISTORY, once parseHistory has given them the order of TRANSFER.
const (
	historyTimeIndex = firstOptionIndex + iota
	historyBalanceIndex
	historyMemoIndex
)

// parseHistory replaces payment_key by the key of the record that the call writes.
func parseHistory(call *Call) error {
	key, operands := call.operands[0], call.operands[1:]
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

func runHistory(e *execution, call *Call) error {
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
		e.reply.WriteSimpleString("duplicate")
		return nil
	case state.obstacle != paymentOK:
		return state.obstacle.getReply().trimFinalSuffix()
	}
	target, err := e.readAccount(key)
	if err := cmp.Or(err, e.checkHistoryTime(target, timeMs)); err != nil {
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
	default:
		return nil
	}
}
