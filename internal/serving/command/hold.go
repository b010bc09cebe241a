package command

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/writeset"
)

// A hold is a payment record with the status paymentHeld and a deadline, so its key is retried, declined and expired as a
// payment's is. It has ended if it has an end record, or else once the hold horizon has reached its deadline. A CAPTURE
// is a TRANSFER whose payer the hold names, and whose debit writes that record.
//
//	end: reservedPrefix, 'h', a zero route, hold_key -> paymentRecord with the hold's terms, and paymentCaptured or paymentReleased

// MaxHoldTimeout is the largest TIMEOUT of HOLD.
const MaxHoldTimeout = 366 * 24 * time.Hour

// holdKeyIndex is the position of hold_key in the operands of CAPTURE.
const holdKeyIndex = fromKeyIndex

// hold is a copy of a hold's record.
type hold struct {
	key        []byte
	terms      paymentTerms
	deadlineMs int64
	isTimed    bool
	// status is paymentHeld, paymentCaptured, paymentReleased, paymentTimedOut, or paymentNoHold.
	status paymentStatus
}

func newHoldEndKey(holdKey []byte) []byte {
	return newReservedKey(reservedHoldEnd, paymentRoute{}, holdKey)
}

func parseHold(call *Call) error {
	const holdAmountIndex, keywordIndex, timeoutIndex = 2, 3, 4
	operands := call.operands
	amount, err := parseAmount(operands[holdAmountIndex])
	if err != nil {
		return err
	}
	if !commandspec.IsKeyword(operands[keywordIndex], "timeout") {
		return errSyntax
	}
	timeoutMs, ok := resp.ParseInteger(operands[timeoutIndex])
	if !ok || timeoutMs < 1 || timeoutMs > MaxHoldTimeout.Milliseconds() {
		return newReplyError("ERR TIMEOUT '%s' is not a number of milliseconds from 1 to %d", truncateForError(operands[timeoutIndex]), MaxHoldTimeout.Milliseconds())
	}
	call.transfer = transferOperands{amount: amount, from: operands[fromKeyIndex], timeoutMs: timeoutMs, terms: call.transfer.terms[:0], toSlot: call.slot}
	return cmp.Or(checkHoldKey(operands[paymentKeyIndex]), call.parseTerms(paymentTerms{timeoutMs: timeoutMs}, operands[timeoutIndex+1:]))
}

func checkHoldKey(key []byte) error {
	if len(key) == 0 {
		return replyError("ERR hold_key must not be empty")
	}
	return nil
}

// ErrClockUnsynchronized refuses a new hold before format version 6. Its deadline would come from the primary's wall clock alone,
// which is ahead of the shard's time by the duration of any stop of the voters.
var ErrClockUnsynchronized = errors.New("the primary has not read the clocks of a majority of the voters since it started, which HOLD needs; check that it reaches their admin ports")

// HasHold reports whether the call is a HOLD, or a transaction with one.
func (c *Call) HasHold() bool {
	return c.spec == holdSpec || slices.ContainsFunc(c.queued, (*Call).HasHold)
}

func runHold(e *execution, call *Call) error {
	key, err := e.findPayment(call)
	if err != nil {
		return err
	}
	if key.isPaid {
		return e.writeDuplicate(call, key)
	}
	holdKey, operands := call.operands[paymentKeyIndex], &call.transfer
	if err := e.checkHoldRetention(operands); err != nil {
		return err
	}
	// A repair ends the hold of a capture that it restores, even if the forced failover has lost that hold too.
	end, err := e.readValue(newHoldEndKey(holdKey))
	hasEnded, status := end.kind == kindPayment, key.obstacle
	if err == nil && status == paymentOK && !hasEnded {
		status, key.deadlineMs, err = e.reserveAmount(call)
	}
	switch {
	case err != nil:
		return err
	case status != paymentOK:
		return e.declinePayment(call, key, status)
	case hasEnded:
		e.writePaymentReply("duplicate", e.gtid)
	default:
		e.writePaymentReply("ok", e.gtid)
	}
	e.putPayment(call, key, paymentHeld)
	return nil
}

// checkHoldRetention refuses a hold whose record would expire before it. A later attempt is refused all the more.
func (e *execution) checkHoldRetention(operands *transferOperands) error {
	retention, ageMs := e.primary.PaymentRetention, int64(0)
	if e.primary.RequiresTimedKeys && operands.hasKeyTime {
		ageMs = max(e.transaction.Clock().Latest.UnixMilli()-int64(operands.keyTime), 0)
	}
	if retention > 0 && ageMs+operands.timeoutMs > retention.Milliseconds() {
		return newReplyError("ERR timeout_ms=%d and the age_ms=%d of hold_key exceed payment_retention=%v, after which the hold's record expires", operands.timeoutMs, ageMs, retention)
	}
	return nil
}

// reserveAmount adds the hold of call to its account, or returns the reason to decline it.
func (e *execution) reserveAmount(call *Call) (status paymentStatus, deadlineMs int64, err error) {
	if err := e.checkHoldClock(); err != nil {
		return 0, 0, err
	}
	operands := &call.transfer
	payer, status, err := e.checkDebit(call)
	switch {
	case err == nil && payer.account == nil && status != paymentUnknownFrom:
		return paymentNotAccount, 0, nil
	case err != nil || status != paymentOK:
		return status, 0, err
	}
	sweptCount, err := e.sweepHolds(operands.from, payer.account, func(count int) bool {
		return count < maxSweptPerHold || !canHold(payer.account, operands.amount)
	})
	if err != nil || !canHold(payer.account, operands.amount) {
		if sweptCount > 0 {
			e.putAccount(operands.from, payer.account)
		}
		return paymentInsufficient, 0, err
	}
	deadlineMs = e.computeDeadline(operands.timeoutMs)
	limits := computeExpiryLimits(call.operands[paymentKeyIndex], e.gtid.Sequence, e.primary.RequiresTimedKeys && operands.hasKeyTime)
	e.primary.ledgerClock.recordPlacedHold(limits)
	err = e.addToBucket(operands.from, payer.account, deadlineMs, operands.amount, limits)
	e.putAccount(operands.from, payer.account)
	return paymentOK, deadlineMs, err
}

// readHold returns the present state of the hold at key.
func (e *execution) readHold(key []byte) (hold, error) {
	found := hold{key: key, status: paymentNoHold}
	value, err := e.readValue(key)
	if err != nil || value.kind != kindPayment {
		return found, err
	}
	record, terms, err := decodePayment(key, value)
	if err != nil || record.status != paymentHeld {
		return found, err
	}
	terms.memo = bytes.Clone(terms.memo)
	found.terms, found.deadlineMs, found.isTimed = terms, record.deadlineMs, value.encoding == kindTimedPayment
	if value, err = e.readValue(newHoldEndKey(key)); err != nil {
		return found, err
	}
	if value.kind == kindPayment {
		record, err = decodePaymentRecord(value)
		found.status = record.status
		return found, err
	}
	horizonMs, err := e.getHoldHorizon()
	if found.status = paymentHeld; found.deadlineMs <= horizonMs || value.isDigest {
		found.status = paymentTimedOut
	}
	return found, err
}

// endHold ends source, which has the status paymentHeld. The caller writes payer, which is its account.
func (e *execution) endHold(source *hold, payer *account, status paymentStatus) error {
	err := e.addToBucket(source.terms.from, payer, source.deadlineMs, -source.terms.amount, NoExpiryLimits)
	e.putHoldEnd(source, status)
	return err
}

func (e *execution) putHoldEnd(source *hold, status paymentStatus) {
	e.markModified(source.key)
	e.putRecord(newHoldEndKey(source.key), e.newPaymentRecord(source.terms.append(nil, source.key), status), source.isTimed)
}

// endHoldAlone is endHold without a debit.
func (e *execution) endHoldAlone(source *hold, status paymentStatus) error {
	payer, err := e.readAccount(source.terms.from)
	if err == nil {
		err = e.endHold(source, payer, status)
		e.putAccount(source.terms.from, payer)
	}
	return err
}

func parseRelease(call *Call) error {
	call.mayWriteAnyKey = true
	return checkHoldKey(call.operands[0])
}

func runRelease(e *execution, call *Call) error {
	source, err := e.readHold(call.operands[0])
	switch {
	case err != nil:
		return err
	case source.status == paymentNoHold:
		return replyError("NOHOLD hold_key names no hold that was accepted and is retained; nothing was changed")
	case source.status == paymentReleased:
		e.writePaymentReply("duplicate", e.getLatestGTID())
		return nil
	case source.status != paymentHeld:
		return newReplyError("HOLDENDED the hold has ended with status=%s", source.status)
	}
	e.writePaymentReply("ok", e.gtid)
	return e.endHoldAlone(&source, paymentReleased)
}

func parseCapture(call *Call) error {
	if err := cmp.Or(checkHoldKey(call.operands[holdKeyIndex]), call.parsePayee()); err != nil {
		return err
	}
	call.mayWriteAnyKey = true // Only the hold names the payer.
	return call.parseTerms(paymentTerms{to: call.operands[toKeyIndex], holdKey: call.operands[holdKeyIndex]}, call.operands[firstOptionIndex:])
}

// resolveCapture completes the terms of call with the payer that its record names, or else its hold.
func (e *execution) resolveCapture(call *Call) error {
	operands := &call.transfer
	operands.from = nil
	for _, key := range call.operands[:holdKeyIndex+1] {
		value, err := e.readValue(key)
		if err != nil {
			return err
		}
		if value.kind == kindPayment {
			_, terms, err := decodePayment(key, value)
			if operands.from = terms.from; err != nil {
				return err
			}
			break
		}
	}
	terms := paymentTerms{amount: operands.amount, from: operands.from, to: call.operands[toKeyIndex], memo: operands.memo, holdKey: call.operands[holdKeyIndex]}
	operands.terms = terms.append(operands.terms[:0], call.operands[paymentKeyIndex])
	return nil
}

// checkCapture is checkDebit for CAPTURE. It sets e.capturedHold. The hold has passed the floor already.
func (e *execution) checkCapture(call *Call) (payer balance, status paymentStatus, err error) {
	source := &e.capturedHold
	switch *source, err = e.readHold(call.operands[holdKeyIndex]); {
	case err != nil:
		return payer, paymentNoHold, err
	case source.status == paymentNoHold: // The old system may have paid it.
		return payer, paymentNoHold, e.checkSlotIsImported(call.slot)
	case source.status != paymentHeld:
		return payer, paymentHoldEnded, nil
	case call.transfer.amount > source.terms.amount:
		return payer, paymentExceedsHold, nil
	case bytes.Equal(source.terms.from, call.operands[toKeyIndex]):
		return payer, paymentSameAccount, nil
	}
	switch payer.account, err = e.readAccount(source.terms.from); {
	case err != nil:
	case payer.account.flags&flagFrozenDebit != 0:
		status = paymentFrozenFrom
	case !canPay(payer.account.balance, call.transfer.amount, math.MinInt64):
		status = paymentInsufficient
	default:
		payer.amount = payer.account.balance
	}
	return payer, status, err
}

// endRefusedCapture ends the hold of call, if that is a CAPTURE which a payee has refused. A payee on
// another shard refuses only after the debit has ended the hold, and one on this shard must have the same effect.
func (e *execution) endRefusedCapture(call *Call) error {
	if call.spec != captureSpec {
		return nil
	}
	source, err := e.readHold(call.operands[holdKeyIndex])
	if err != nil || source.status != paymentHeld {
		return err
	}
	return e.endHoldAlone(&source, paymentCaptured)
}

// restoreCapture ends the hold of entry, whose debit a repair restores, if it is a capture.
func (e *execution) restoreCapture(entry *channel.Entry) error {
	if len(entry.Hold) == 0 {
		return nil
	}
	source, err := e.readHold(entry.Hold)
	if err != nil {
		return err
	}
	if source.status == paymentHeld {
		return e.endHoldAlone(&source, paymentCaptured)
	}
	end, err := e.readValue(newHoldEndKey(entry.Hold))
	keyTime, hasKeyTime := writeset.ParseKeyTime(entry.Hold)
	if err != nil || end.kind != kindAbsent || end.isDigest || hasKeyTime && keyTime < e.transaction.Horizons().Time {
		return err
	}
	if source.status == paymentNoHold {
		source.terms, source.isTimed = paymentTerms{amount: entry.Amount, from: entry.From, timeoutMs: 1}, e.primary.RequiresTimedKeys && hasKeyTime
	}
	e.putHoldEnd(&source, paymentCaptured)
	return nil
}

// ListDerivedKeys predicts the keys that the call will read although it does not name them. getValue is as for ListElementKeys.
func (c *Call) ListDerivedKeys(getValue func(keyIndex int) []byte) (keys [][]byte) {
	if c.flags&commandspec.FlagLedger == 0 {
		return nil
	}
	commands, keyIndex := c.queued, 0
	if !c.isTransaction() {
		commands = []*Call{c}
	}
	for _, command := range commands {
		index := 0
		if command.spec == captureSpec {
			index = holdKeyIndex
		}
		if command.spec == holdSpec || command.spec == captureSpec || command.spec == releaseSpec {
			keys = append(keys, newHoldEndKey(command.operands[index]))
			if value, err := decodeValue(getValue(keyIndex + index)); err == nil && value.kind == kindPayment {
				_, terms, _ := decodePayment(command.operands[index], value) // Execution reports a malformed one.
				keys = append(keys, terms.from)
			}
		}
		keyIndex += len(command.keys)
	}
	return keys
}
