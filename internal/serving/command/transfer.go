package command

import (
	"bytes"
	"math"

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
	errInsufficient    replyError = "INSUFFICIENT the balance of from_key is below amount; the decline is final for this payment_key"
	errPaymentConflict replyError = "CONFLICT payment_key was already used with other parameters"
	errUnknownFrom     replyError = "NOACCOUNT from_key does not exist"
	errUnknownTo       replyError = "NOACCOUNT to_key does not exist"
	errBalanceOverflow replyError = "OVERFLOW the balance of to_key would exceed 9223372036854775807"
)

// transferOperands is the part of TRANSFER that is computed ahead of execution.
type transferOperands struct {
	amount int64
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
	var memo []byte
	if options := operands[firstOptionIndex:]; len(options) > 0 {
		if len(options) != 2 || !isKeyword(options[0], "memo") {
			return errSyntax
		}
		memo = options[1]
	}
	if len(memo) > MaxMemoSize {
		return newReplyError("ERR memo_size=%d exceeds the limit of %d bytes", len(memo), MaxMemoSize)
	}
	terms := paymentTerms{amount: amount, from: operands[fromKeyIndex], to: operands[toKeyIndex], memo: memo}
	call.transfer = transferOperands{amount: amount, terms: terms.append(call.transfer.terms[:0], operands[paymentKeyIndex])}
	return nil
}

// runTransfer is the hot path of the executor goroutine. It does not allocate.
func runTransfer(e *execution, call *Call) error {
	paymentKey, fromKey, toKey := call.operands[paymentKeyIndex], call.operands[fromKeyIndex], call.operands[toKeyIndex]
	existing, err := e.getValue(paymentKey)
	if err != nil {
		return err
	}
	if existing.kind != kindAbsent {
		return e.replayPayment(existing, call.transfer.terms)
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
	if fromBalance < amount {
		e.putPayment(paymentKey, paymentInsufficient, call.transfer.terms)
		return errInsufficient
	}
	if toBalance > math.MaxInt64-amount {
		return errBalanceOverflow
	}
	e.putPayment(paymentKey, paymentOK, call.transfer.terms)
	e.putInteger(fromKey, fromBalance-amount)
	e.putInteger(toKey, toBalance+amount)
	e.reply.WriteArray(2)
	e.reply.WriteBulkString("ok")
	e.writeToken(e.gtid)
	return nil
}

// replayPayment answers a TRANSFER whose payment_key already exists.
func (e *execution) replayPayment(existing storedValue, terms []byte) error {
	if existing.kind != kindPayment {
		return errWrongType
	}
	record, err := decodePaymentRecord(existing.payload)
	switch {
	case err != nil:
		return err
	case !bytes.Equal(record.terms, terms):
		return errPaymentConflict
	case record.status == paymentInsufficient:
		return errInsufficient
	}
	e.reply.WriteArray(2)
	e.reply.WriteBulkString("duplicate")
	e.writeToken(record.gtid)
	return nil
}

func (e *execution) getBalance(key []byte, errUnknownAccount error) (int64, error) {
	balance, found, err := e.getInteger(key)
	if err == nil && !found {
		err = errUnknownAccount
	}
	return balance, err
}

func (e *execution) putPayment(key []byte, status paymentStatus, terms []byte) {
	record := paymentRecord{status: status, gtid: e.gtid, terms: terms}
	e.markModified(key)
	e.transaction.PutRecord(key, record.append(e.startValue(kindPayment)))
}
