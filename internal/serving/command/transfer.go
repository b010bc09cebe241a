package command

import (
	"bytes"
	"errors"
	"math"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/resp"
)

// Positions in the operands of TRANSFER.
const (
	paymentKeyIndex = iota
	fromKeyIndex
	toKeyIndex
	amountIndex
	firstOptionIndex
)

// The texts are constants, so that a declined payment does not allocate either.
const (
	errInsufficient       replyError = "INSUFFICIENT the balance of from_key is too low for amount; the decline is final for this payment_key"
	errPaymentConflict    replyError = "CONFLICT payment_key was already used with other parameters"
	errPaymentExpired     replyError = "EXPIRED payment_key was used before, and its record was deleted or has expired; this attempt did nothing"
	errMinBalanceInactive replyError = "ERR MINBALANCE needs format_version=2; finish the upgrade of this shard"
	errUnknownFrom        replyError = "NOACCOUNT from_key does not exist"
	errUnknownTo          replyError = "NOACCOUNT to_key does not exist"
	errBalanceOverflow    replyError = "OVERFLOW the balance of to_key would exceed 9223372036854775807"
)

// transferOperands is the part of TRANSFER that is computed ahead of execution.
type transferOperands struct {
	amount, minBalance int64
	hasMinBalance      bool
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
	for hasMemo := false; len(options) > 0; options = options[2:] {
		switch {
		case len(options) < 2:
			return nil, errSyntax
		case isKeyword(options[0], "memo") && !hasMemo:
			memo, hasMemo = options[1], true
		case isKeyword(options[0], "minbalance") && !o.hasMinBalance:
			if o.minBalance, o.hasMinBalance = resp.ParseInteger(options[1]); !o.hasMinBalance {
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
	paymentKey, fromKey, toKey := call.operands[paymentKeyIndex], call.operands[fromKeyIndex], call.operands[toKeyIndex]
	if call.transfer.hasMinBalance && !e.usesFormatVersion2() {
		return errMinBalanceInactive
	}
	original, isDuplicate, err := e.findPayment(call)
	if err != nil {
		return err
	}
	if isDuplicate {
		e.writePaymentReply("duplicate", original)
		return nil
	}
	fromBalance, err := e.getBalance(fromKey, errUnknownFrom)
	if err != nil {
		return err
	}
	toBalance, err := e.getBalance(toKey, errUnknownTo)
	if err != nil {
		return err
	}
	amount := call.transfer.amount
	if fromBalance < math.MinInt64+amount || fromBalance-amount < call.transfer.minBalance {
		e.putPayment(paymentKey, paymentInsufficient, call.transfer.terms)
		return errInsufficient
	}
	if toBalance > math.MaxInt64-amount {
		return errBalanceOverflow
	}
	e.putPayment(paymentKey, paymentOK, call.transfer.terms)
	e.putInteger(fromKey, fromBalance-amount)
	e.putInteger(toKey, toBalance+amount)
	e.writePaymentReply("ok", e.gtid)
	return nil
}

func (e *execution) writePaymentReply(status string, id gtid.GTID) {
	e.reply.WriteArray(2)
	e.reply.WriteBulkString(status)
	e.writeToken(id)
}

// findPayment returns the GTID at which the TRANSFER of call has succeeded
// before. Any other earlier use of its payment_key is a replyError.
func (e *execution) findPayment(call *Call) (original gtid.GTID, found bool, err error) {
	existing, err := e.getValue(call.operands[paymentKeyIndex])
	switch {
	case errors.Is(err, errExpiredKey):
		return original, false, errPaymentExpired
	case err != nil || existing.kind == kindAbsent:
		return original, false, err
	case existing.kind != kindPayment:
		return original, false, errWrongType
	}
	record, err := decodePaymentRecord(existing)
	switch {
	case err != nil:
		return original, false, err
	case !bytes.Equal(record.terms, call.transfer.terms):
		return original, false, errPaymentConflict
	case record.status == paymentInsufficient:
		return original, false, errInsufficient
	}
	return record.gtid, true, nil
}

func (e *execution) getBalance(key []byte, errUnknownAccount error) (int64, error) {
	balance, found, err := e.getInteger(key)
	if err == nil && !found {
		err = errUnknownAccount
	}
	return balance, err
}

func (e *execution) putPayment(key []byte, status paymentStatus, terms []byte) {
	record := paymentRecord{status: status, gtid: e.gtid, hasTime: e.usesFormatVersion2(), timeMs: e.transaction.Time().UnixMilli(), terms: terms}
	e.markModified(key)
	e.transaction.PutRecord(key, record.appendValue(e.writeBuffer[:0]))
}
