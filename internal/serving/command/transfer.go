package command

import (
	"bytes"
	"math"

	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/gtid"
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
	terms []byte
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
	call.transfer = transferOperands{amount: amount, terms: call.transfer.terms[:0]}
	call.transfer.keyTime, call.transfer.hasKeyTime = writeset.ParseKeyTime(operands[paymentKeyIndex])
	memo, err := call.transfer.parseOptions(operands[firstOptionIndex:])
	if err != nil {
		return err
	}
	if len(memo) > MaxMemoSize {
		return newReplyError("ERR memo_size=%d exceeds the limit of %d bytes", len(memo), MaxMemoSize)
	}
	terms := paymentTerms{amount: amount, from: operands[fromKeyIndex], to: operands[toKeyIndex], memo: memo}
	call.transfer.terms = terms.append(call.transfer.terms, operands[paymentKeyIndex])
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
	if key.isPaid {
		e.writePaymentReply("duplicate", key.paidAt)
		return nil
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
	e.putPayment(call, key, paymentOK)
	e.writePaymentReply("ok", e.gtid)
	return nil
}

// moveAmount updates both balances, or returns the reason to decline the payment.
func (e *execution) moveAmount(call *Call) (paymentStatus, error) {
	fromKey, toKey, amount := call.operands[fromKeyIndex], call.operands[toKeyIndex], call.transfer.amount
	fromBalance, status, err := e.getBalance(fromKey, paymentUnknownFrom)
	if status != paymentOK || err != nil {
		return status, err
	}
	toBalance, status, err := e.getBalance(toKey, paymentUnknownTo)
	switch {
	case status != paymentOK || err != nil:
		return status, err
	case fromBalance < math.MinInt64+amount || fromBalance-amount < call.transfer.minBalance:
		return paymentInsufficient, nil
	case toBalance > math.MaxInt64-amount:
		return paymentOverflow, nil
	}
	e.putInteger(fromKey, fromBalance-amount)
	e.putInteger(toKey, toBalance+amount)
	return paymentOK, nil
}

func (e *execution) writePaymentReply(status string, id gtid.GTID) {
	e.reply.WriteArray(2)
	e.reply.WriteBulkString(status)
	e.writeToken(id)
}

// paymentKeyState describes a payment key that has paid, or whose outcome is not stored yet.
type paymentKeyState struct {
	isPaid bool
	paidAt gtid.GTID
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
		return state, record.status.getReply()
	}
	return paymentKeyState{isPaid: true, paidAt: record.gtid}, nil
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

func (e *execution) newPaymentRecord(call *Call, status paymentStatus) paymentRecord {
	return paymentRecord{status: status, gtid: e.gtid, timeMs: e.transaction.Clock().Latest.UnixMilli(), terms: call.transfer.terms}
}

// putPayment takes the state that findPayment has returned. A timed record of the future would pin its file until then.
func (e *execution) putPayment(call *Call, state paymentKeyState, status paymentStatus) {
	key := call.operands[paymentKeyIndex]
	record := e.newPaymentRecord(call, status)
	e.markModified(key)
	if e.primary.RequiresTimedKeys && call.transfer.hasKeyTime && state.obstacle != paymentFutureID {
		e.transaction.PutTimedRecord(key, record.append(e.startValue(kindTimedPayment)))
	} else {
		e.transaction.PutRecord(key, record.append(e.startValue(kindPayment)))
	}
}
