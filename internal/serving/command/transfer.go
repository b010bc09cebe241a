package command

import (
	"bytes"
	"cmp"
	"math"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/writeset"
)

// Positions in the operands of TRANSFER.
const (
	paymentKeyIndex = iota
	fromKeyIndex
	toKeyIndex
	amountIndex
	firstOptionIndex
)

const (
	errPaymentConflict replyError = "CONFLICT payment_key was already used with other parameters"
	errPaymentExpired  replyError = "EXPIRED payment_key is older than payment_retention, or its record was deleted; this attempt did nothing"
)

// transferOperands is the part of TRANSFER that is computed ahead of execution.
type transferOperands struct {
	amount, minBalance int64
	keyTime            writeset.KeyTime
	hasKeyTime         bool
	// terms is the encoding of the parameters in a paymentRecord.
	terms, memo []byte
	toSlot      int
}

func parseTransfer(call *Call) error {
	operands := call.operands
	amount, ok := resp.ParseInteger(operands[amountIndex])
	if !ok || amount <= 0 {
		return replyError("ERR amount must be an integer from 1 to 9223372036854775807")
	}
	if bytes.Equal(operands[fromKeyIndex], operands[toKeyIndex]) {
		return replyError("ERR from_key and to_key must differ")
	}
	if err := checkKey(operands[toKeyIndex]); err != nil {
		return err
	}
	call.keys = append(call.keys, operands[toKeyIndex])
	call.transfer = transferOperands{amount: amount, terms: call.transfer.terms[:0], toSlot: hashslot.Compute(operands[toKeyIndex])}
	if call.transfer.toSlot != call.slot && call.wrapper != nil {
		return errCrossSlotPayment
	}
	call.transfer.keyTime, call.transfer.hasKeyTime = writeset.ParseKeyTime(operands[paymentKeyIndex])
	memo, err := call.transfer.parseOptions(operands[firstOptionIndex:])
	if err != nil {
		return err
	}
	if len(memo) > MaxMemoSize {
		return newReplyError("ERR memo_size=%d exceeds the limit of %d bytes", len(memo), MaxMemoSize)
	}
	terms := paymentTerms{amount: amount, from: operands[fromKeyIndex], to: operands[toKeyIndex], memo: memo}
	call.transfer.terms, call.transfer.memo = terms.append(call.transfer.terms, operands[paymentKeyIndex]), memo
	return nil
}

// parseOptions accepts MEMO and MINBALANCE, each at most once, in any order.
func (o *transferOperands) parseOptions(options [][]byte) (memo []byte, err error) {
	for hasMemo, hasMinBalance := false, false; len(options) > 0; options = options[2:] {
		switch {
		case len(options) < 2:
			return nil, errSyntax
		case commandspec.IsKeyword(options[0], "memo") && !hasMemo:
			memo, hasMemo = options[1], true
		case commandspec.IsKeyword(options[0], "minbalance") && !hasMinBalance:
			if o.minBalance, hasMinBalance = resp.ParseInteger(options[1]); !hasMinBalance {
				return nil, newReplyError("ERR MINBALANCE '%s' is not a 64-bit integer", truncateForError(options[1]))
			}
		default:
			return nil, errSyntax
		}
	}
	return memo, nil
}

// runTransfer is the hot path of the executor goroutine. It does not allocate.
func runTransfer(e *execution, call *Call) error {
	key, err := e.findPayment(call)
	if err != nil {
		return err
	}
	switch {
	case key.isPaid:
		return e.writeDuplicate(call, key)
	case e.collector != nil:
		return e.debitLeg(call, key)
	case !call.isCrossSlot():
	case !e.transaction.FormatVersion().GetFeatures().HasChannels:
		// A plain error would look final, although a delayed attempt can pay after the upgrade.
		return &ChannelError{ID: channel.ID{Source: e.primary.Shard, Destination: e.primary.GetSlotOwner(call.transfer.toSlot)}, Stop: channel.StopUnconfirmed}
	default:
		if destination := e.primary.GetSlotOwner(call.transfer.toSlot); destination != e.primary.Shard {
			return e.sendPayment(call, key, destination)
		}
	}
	status := key.obstacle
	if status == paymentOK {
		if status, err = e.moveAmount(call); err != nil {
			return err
		}
	}
	if status != paymentOK {
		return e.declinePayment(call, key, status)
	}
	if e.putPayment(call, key, paymentOK); call.isCrossSlot() {
		writeCreditedReply(e.reply, "ok", e.newToken(e.gtid), e.newToken(e.gtid))
	} else {
		e.writePaymentReply("ok", e.gtid)
	}
	return nil
}

// moveAmount updates both balances, or returns the reason to decline the payment.
func (e *execution) moveAmount(call *Call) (paymentStatus, error) {
	fromKey, toKey, amount := call.operands[fromKeyIndex], call.operands[toKeyIndex], call.transfer.amount
	fromBalance, debitStatus, err := e.checkDebit(call)
	// Within a slot, a missing payee precedes a low balance. Another shard's payee is never asked then.
	if err != nil || debitStatus != paymentOK && (debitStatus != paymentInsufficient || call.isCrossSlot()) {
		return debitStatus, err
	}
	toBalance, status, err := e.checkCredit(toKey, amount)
	switch {
	case err != nil || status != paymentOK && status != paymentOverflow:
		return status, err
	case debitStatus != paymentOK || status != paymentOK:
		return cmp.Or(debitStatus, status), nil
	}
	e.putInteger(fromKey, fromBalance-amount)
	e.putInteger(toKey, toBalance+amount)
	return paymentOK, nil
}

// checkDebit returns the balance of from_key, and the reason for which it cannot pay.
func (e *execution) checkDebit(call *Call) (int64, paymentStatus, error) {
	balance, status, err := e.getBalance(call.operands[fromKeyIndex], paymentUnknownFrom)
	if amount := call.transfer.amount; status == paymentOK && (balance < math.MinInt64+amount || balance-amount < call.transfer.minBalance) {
		status = paymentInsufficient
	}
	return balance, status, err
}

// checkCredit returns the balance of account, and the reason for which it cannot take amount.
func (e *execution) checkCredit(account []byte, amount int64) (int64, paymentStatus, error) {
	balance, status, err := e.getBalance(account, paymentUnknownTo)
	if status == paymentOK && balance > math.MaxInt64-amount {
		status = paymentOverflow
	}
	return balance, status, err
}

func (e *execution) writePaymentReply(status string, id gtid.GTID) {
	e.reply.WriteArray(2)
	e.reply.WriteBulkString(status)
	e.writeToken(id)
}

// paymentKeyState describes a payment key that has paid, or whose outcome is not stored yet.
type paymentKeyState struct {
	// isPaid says that the amount was debited at paidAt, and has not been refunded. It may still be if isPending.
	isPaid, isPending bool
	paidAt            gtid.GTID
	// isRestored says that a repair has paid a payment whose record is a decline.
	isRestored bool
	// route is zero unless the payment has left the shard, or is in a group.
	route paymentRoute
	// obstacle is paymentWrongType or paymentFutureID if the key itself causes a decline.
	obstacle paymentStatus
}

// findPayment returns a replyError if the payment_key of call fails every attempt, now and later.
func (e *execution) findPayment(call *Call) (state paymentKeyState, err error) {
	existing, err := e.readValue(call.operands[paymentKeyIndex])
	switch {
	case existing.isDigest:
		return state, errPaymentExpired
	case err != nil:
		return state, err
	case existing.kind != kindPayment:
		state.obstacle, err = e.checkNewPaymentKey(call, existing.kind != kindAbsent)
		return state, err
	}
	record, err := decodePaymentRecord(existing)
	switch {
	case err != nil:
		return state, err
	case !bytes.Equal(record.terms, call.transfer.terms):
		return state, errPaymentConflict
	case record.status != paymentOK:
		wasDeclined := record.status != paymentSent
		if err := e.updateRecord(call.operands[paymentKeyIndex], &record); err != nil {
			return state, err
		}
		if wasDeclined && record.route.number == 0 {
			return state, cmp.Or(e.checkDeclineIsFinal(call), error(record.status.getReply()))
		}
		if state.isRestored = wasDeclined; wasDeclined {
			record.gtid = e.getLatestGTID() // The debit is later than the record.
		}
	}
	if record.status != paymentOK && record.status != paymentSent {
		return state, record.status.getReply()
	}
	return paymentKeyState{isPaid: true, isPending: record.status == paymentSent, isRestored: state.isRestored, paidAt: record.gtid, route: record.route}, nil
}

func (e *execution) getBalance(key []byte, statusIfAbsent paymentStatus) (int64, paymentStatus, error) {
	value, err := e.readValue(key)
	switch {
	case err != nil || value.kind == kindAbsent:
		return 0, statusIfAbsent, err
	case value.kind != kindString:
		return 0, paymentWrongType, nil
	}
	if balance, ok := resp.ParseInteger(value.payload); ok {
		return balance, paymentOK, nil
	}
	return 0, paymentNotInteger, nil
}

func (e *execution) newPaymentRecord(terms []byte, status paymentStatus) paymentRecord {
	return paymentRecord{status: status, gtid: e.gtid, timeMs: e.transaction.Clock().Latest.UnixMilli(), terms: terms}
}

// putPayment takes the state that findPayment has returned. A timed record of the future would pin its file until then.
func (e *execution) putPayment(call *Call, state paymentKeyState, status paymentStatus) {
	record := e.newPaymentRecord(call.transfer.terms, status)
	record.route = state.route
	e.putRecord(call.operands[paymentKeyIndex], record, e.primary.RequiresTimedKeys && call.transfer.hasKeyTime && state.obstacle != paymentFutureID)
}

func (e *execution) putRecord(key []byte, record paymentRecord, isTimed bool) {
	if e.markModified(key); isTimed {
		e.transaction.PutTimedRecord(key, record.append(e.startValue(kindTimedPayment)))
	} else {
		e.transaction.PutRecord(key, record.append(e.startValue(kindPayment)))
	}
}
