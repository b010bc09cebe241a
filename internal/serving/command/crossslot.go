package command

import (
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/gtid"
)

// A payment to another slot of this shard is one transaction, like any other. One to
// another shard is debited here, and its entry in the outbox takes it from there.

const errCrossSlotPayment replyError = "CROSSSLOT to_key may be in another slot only in a TRANSFER or CAPTURE of its own or in ATOMIC, not in MULTI, WITHGTID or IDEMPOTENT"

// GetPayeeSlot returns the slot of to_key if the call is a TRANSFER that leaves its slot.
func (c *Call) GetPayeeSlot() (slot int, isCrossSlot bool) {
	return c.transfer.toSlot, c.isCrossSlot()
}

// isCrossSlot reports whether the call is a TRANSFER that leaves its slot.
func (c *Call) isCrossSlot() bool {
	return c.spec.Flags&commandspec.FlagPayment != 0 && c.channelResult == nil && c.transfer.toSlot != c.slot
}

// VisitPayeeSlots visits the slot of each to_key of the call that is not in its own slot.
func (c *Call) VisitPayeeSlots(visit func(slot int)) {
	if c.isCrossSlot() {
		visit(c.transfer.toSlot)
	}
	for _, command := range c.queued {
		command.VisitPayeeSlots(visit)
	}
}

// isLeg reports whether the call is a TRANSFER or a CAPTURE.
func (c *Call) isLeg() bool { return c.spec == transferSpec || c.spec == captureSpec }

// newEntry returns an entry whose Currency is valid as long as payer is.
func (c *Call) newEntry(kind channel.Kind, payer balance) channel.Entry {
	entry := channel.Entry{
		Kind: kind, Amount: c.transfer.amount, Memo: c.transfer.memo, Currency: payer.getCurrency(),
		Key: c.operands[paymentKeyIndex], From: c.transfer.from, To: c.operands[toKeyIndex],
	}
	if c.spec == captureSpec {
		entry.Hold = c.operands[holdKeyIndex]
	}
	return entry
}

// sendPayment debits a new payment whose to_key is on another shard.
func (e *execution) sendPayment(call *Call, key paymentKeyState) error {
	head, err := e.getOpenChannel(call.transfer.toSlot)
	if err != nil {
		return err
	}
	payer, status := balance{}, key.obstacle
	if status == paymentOK {
		if payer, status, err = e.checkDebit(call); err != nil {
			return err
		}
	}
	if status != paymentOK {
		return e.declinePayment(call, key, status)
	}
	entry := call.newEntry(channel.KindCredit, payer)
	if err := e.postDebit(call, payer, &entry); err != nil {
		return err
	}
	key.route = e.appendEntry(head, &entry)
	e.putPayment(call, key, paymentSent)
	e.writeTicket(e.newTicket(key.route, e.gtid))
	return nil
}

// writeDuplicate answers a TRANSFER whose payment_key has been debited, and not refunded.
func (e *execution) writeDuplicate(call *Call, key paymentKeyState) (err error) {
	if !key.isPending && !call.isCrossSlot() {
		if key.route.number != 0 {
			key.paidAt = e.getLatestGTID() // A leg of a group is credited after its debit.
		}
		e.writePaymentReply("duplicate", key.paidAt)
		return nil
	}
	if key.isPending && (e.isInMulti || call.wrapper != nil) {
		return &ChannelError{IsPending: true}
	}
	ticket := e.newTicket(key.route, key.paidAt)
	if ticket.isDuplicate, ticket.IsDecided = true, !key.isPending; key.route.number == 0 && !key.isImported {
		ticket.Outcome.CreditToken = gtid.Token{Shard: e.primary.findWriter(key.paidAt), GTID: ticket.token.GTID}
	} else if ticket.IsDecided {
		ticket.Outcome.CreditToken, err = e.findCreditToken(key, call.transfer.toSlot)
	}
	// The outcome of a group has the reply of its ATOMIC, and not that of one leg.
	e.writeTicket(ticket)
	e.hasTicket = e.hasTicket && ticket.Group == 0 && call.isCrossSlot()
	return err
}
