package command

import (
	"bytes"
	"cmp"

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

// transferOperands is the part of TRANSFER, HOLD and CAPTURE that is computed ahead of execution.
type transferOperands struct {
	// timeoutMs is that of HOLD.
	amount, minBalance, timeoutMs int64
	keyTime                       writeset.KeyTime
	hasKeyTime, hasMinBalance     bool
	// terms is the encoding of the parameters in a paymentRecord. findPayment sets it, and from, for CAPTURE.
	terms, memo, from []byte
	toSlot            int
}

func parseTransfer(call *Call) error {
	from, to := call.operands[fromKeyIndex], call.operands[toKeyIndex]
	if err := call.parsePayee(); err != nil {
		return err
	}
	if call.transfer.from = from; bytes.Equal(from, to) {
		return replyError("ERR from_key and to_key must differ")
	}
	return call.parseTerms(paymentTerms{to: to}, call.operands[firstOptionIndex:])
}

func parseAmount(text []byte) (int64, error) {
	amount, ok := resp.ParseInteger(text)
	if !ok || amount <= 0 {
		return 0, replyError("ERR amount must be an integer from 1 to 9223372036854775807")
	}
	return amount, nil
}

// parsePayee starts c.transfer with to_key and amount.
func (c *Call) parsePayee() error {
	toKey := c.operands[toKeyIndex]
	amount, err := parseAmount(c.operands[amountIndex])
	if err != nil {
		return err
	}
	if err := checkKey(toKey); err != nil {
		return err
	}
	c.keys = append(c.keys, toKey)
	c.transfer = transferOperands{amount: amount, terms: c.transfer.terms[:0], toSlot: hashslot.Compute(toKey)}
	if c.transfer.toSlot != c.slot && c.wrapper != nil {
		return errCrossSlotPayment
	}
	return nil
}

// parseTerms completes c.transfer with options, and with terms as far as only the command knows them.
func (c *Call) parseTerms(terms paymentTerms, options [][]byte) (err error) {
	operands, key := &c.transfer, c.operands[paymentKeyIndex]
	operands.keyTime, operands.hasKeyTime = writeset.ParseKeyTime(key)
	if operands.memo, err = operands.parseOptions(options); err != nil {
		return err
	}
	if len(operands.memo) > MaxMemoSize {
		return newReplyError("ERR memo_size=%d exceeds the limit of %d bytes", len(operands.memo), MaxMemoSize)
	}
	if operands.hasMinBalance && c.spec == captureSpec {
		return replyError("ERR CAPTURE takes no MINBALANCE; give it to HOLD")
	}
	terms.amount, terms.from, terms.memo = operands.amount, operands.from, operands.memo
	operands.terms = terms.append(operands.terms, key)
	return nil
}

// parseOptions accepts MEMO and MINBALANCE, each at most once, in any order.
func (o *transferOperands) parseOptions(options [][]byte) (memo []byte, err error) {
	for hasMemo := false; len(options) > 0; options = options[2:] {
		switch {
		case len(options) < 2:
			return nil, errSyntax
		case commandspec.IsKeyword(options[0], "memo") && !hasMemo:
			memo, hasMemo = options[1], true
		case commandspec.IsKeyword(options[0], "minbalance") && !o.hasMinBalance:
			if o.minBalance, o.hasMinBalance = resp.ParseInteger(options[1]); !o.hasMinBalance {
				return nil, newReplyError("ERR MINBALANCE '%s' is not a 64-bit integer", truncateForError(options[1]))
			}
		default:
			return nil, errSyntax
		}
	}
	return memo, nil
}

// runTransfer runs CAPTURE too. It is the hot path of the executor goroutine, and does not allocate.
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
		if e.primary.GetSlotOwner(call.transfer.toSlot) != e.primary.Shard {
			return e.sendPayment(call, key)
		}
	}
	status := key.obstacle
	if status == paymentOK {
		if status, err = e.moveAmount(call); err == nil && status.isPayeeRefusal() {
			err = e.endRefusedCapture(call)
		}
		if err != nil {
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
	toKey, amount := call.operands[toKeyIndex], call.transfer.amount
	payer, debitStatus, err := e.checkDebit(call)
	// Within a slot, a missing payee precedes a low balance. Another shard's payee is never asked then.
	if err != nil || debitStatus != paymentOK && (debitStatus != paymentInsufficient || call.isCrossSlot()) {
		return debitStatus, err
	}
	payee, status, err := e.checkCredit(toKey, payer.getCurrency(), amount)
	switch {
	case err != nil || status != paymentOK && status != paymentOverflow:
		return status, err
	case debitStatus != paymentOK || status != paymentOK:
		return cmp.Or(debitStatus, status), nil
	case payer.account == nil:
		e.putInteger(call.transfer.from, payer.amount-amount)
		e.putInteger(toKey, payee.amount+amount)
		return paymentOK, nil
	}
	entry, side := call.newEntry(channel.KindCredit, payer), sideSlotCredit
	if call.isCrossSlot() {
		side = sideCredit
	}
	if err := e.postDebit(call, payer, &entry); err != nil {
		return paymentOK, err
	}
	return paymentOK, e.postAmount(payee, &entry, side)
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
	// isImported says that no shard has credited it.
	isImported bool
	// route is zero unless the payment has left the shard, or is in a group.
	route paymentRoute
	// obstacle is paymentWrongType or paymentFutureID if the key itself causes a decline.
	obstacle paymentStatus
	// deadlineMs is that of a new hold.
	deadlineMs int64
}

// findPayment returns a replyError if the payment_key of call fails every attempt, now and later.
func (e *execution) findPayment(call *Call) (state paymentKeyState, err error) {
	if call.spec == captureSpec {
		if err := e.resolveCapture(call); err != nil {
			return state, err
		}
	}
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
	case record.status == paymentHeld:
		return paymentKeyState{isPaid: true, paidAt: record.gtid}, nil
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
	return paymentKeyState{isPaid: true, isImported: record.isImported, isPending: record.status == paymentSent, isRestored: state.isRestored, paidAt: record.gtid, route: record.route}, nil
}

func (e *execution) newPaymentRecord(terms []byte, status paymentStatus) paymentRecord {
	return paymentRecord{status: status, gtid: e.gtid, timeMs: e.transaction.Clock().Latest.UnixMilli(), terms: terms}
}

// putPayment takes the state that findPayment has returned. A timed record of the future would pin its file until then.
func (e *execution) putPayment(call *Call, state paymentKeyState, status paymentStatus) {
	record := e.newPaymentRecord(call.transfer.terms, status)
	record.route, record.deadlineMs = state.route, state.deadlineMs
	e.putRecord(call.operands[paymentKeyIndex], record, e.primary.RequiresTimedKeys && call.transfer.hasKeyTime && state.obstacle != paymentFutureID)
}

func (e *execution) putRecord(key []byte, record paymentRecord, isTimed bool) {
	if e.markModified(key); isTimed {
		e.transaction.PutTimedRecord(key, record.append(e.startValue(kindTimedPayment)))
	} else {
		e.transaction.PutRecord(key, record.append(e.startValue(kindPayment)))
	}
}
