package command

import (
	"bytes"
	"slices"

	"example.com/cascade/internal/base/tracepoint"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/resp"
)

// Ticket stands for a reply of "pending", which the outcome replaces if that is known in time.
type Ticket struct {
	// The payment is the entry Number of the channel to Destination, or else the legs of Group.
	Destination   int
	Number, Group uint64
	// Slot is that of the payer.
	Slot int
	// ReplyStart and ReplyEnd delimit the reply in the buffer to which Execute has appended it.
	ReplyStart, ReplyEnd int
	// DeferralID, unless 0, is the id of the provisional and the final reply.
	DeferralID int64
	// IsDecided says that Outcome is committed.
	IsDecided bool
	Outcome   Outcome

	token gtid.Token
	// isDuplicate says that an earlier request has made the debit.
	isDuplicate bool
	// atomic is nil for a lone TRANSFER.
	atomic *atomicReply
}

// Outcome is what became of a payment, or of all legs of a group.
type Outcome struct {
	// Reason is 0 unless the amounts are refunded. RejectedKey is then the payment_key of the group's rejected leg.
	Reason      channel.Reason
	RejectedKey []byte
	// CreditToken follows a lone payment's credit, and CreditTokens a group's, with one for each payee's slot.
	CreditToken  gtid.Token
	CreditTokens []SlotToken
}

// SlotToken follows the credits to the payees of Slot.
type SlotToken struct {
	Slot  int
	Token gtid.Token
}

// addSlotToken keeps one token for each slot: the later one of its latest owner.
func addSlotToken(tokens []SlotToken, added SlotToken) []SlotToken {
	index := slices.IndexFunc(tokens, func(other SlotToken) bool { return other.Slot == added.Slot })
	if index < 0 {
		return append(tokens, added)
	}
	if tokens[index].Token.Shard <= added.Token.Shard {
		tokens[index] = added
	}
	return tokens
}

// atomicReply is the reply of an ATOMIC with legs that leave its slot. It does not refer to the call.
type atomicReply struct {
	// stored is the array of the commands' replies, in which those legs are pending. It is empty if all commands are legs.
	stored []byte
	legs   []atomicLeg
}

type atomicLeg struct {
	index, slot, destination int
	key                      []byte
	isCrossSlot              bool
}

func writeToken(reply *resp.Writer, token gtid.Token) {
	var buffer [64]byte
	reply.WriteBulk(token.Append(buffer[:0]))
}

func writeShortReply(reply *resp.Writer, status string, token gtid.Token) {
	reply.WriteArray(2)
	reply.WriteBulkString(status)
	writeToken(reply, token)
}

func writeCreditedReply(reply *resp.Writer, status string, token, creditToken gtid.Token) {
	reply.WriteArray(3)
	reply.WriteBulkString(status)
	writeToken(reply, token)
	writeToken(reply, creditToken)
}

// HasDestination reports whether matches is true for the shard of some payee.
func (t *Ticket) HasDestination(matches func(shard int) bool) bool {
	if t.atomic == nil {
		return matches(t.Destination)
	}
	return slices.ContainsFunc(t.atomic.legs, func(leg atomicLeg) bool { return matches(leg.destination) })
}

// WriteReply appends the reply for the ticket's present state.
func (t *Ticket) WriteReply(reply *resp.Writer) {
	if t.IsDecided && !t.isDuplicate {
		tracepoint.RecordNow(tracepoint.Decided, t.token.Sequence-1, t.token.Sequence)
	}
	status := "ok"
	if t.isDuplicate {
		status = "duplicate"
	}
	switch {
	case t.IsDecided && t.Outcome.Reason != 0:
		reply.WriteError(t.formatDecline().Error())
	case t.atomic != nil:
		t.writeAtomicReply(reply, status)
	case t.IsDecided:
		writeCreditedReply(reply, status, t.token, t.Outcome.CreditToken)
	default:
		writeShortReply(reply, "pending", t.token)
	}
}

func (t *Ticket) formatDecline() error {
	decline := paymentStatus(t.Outcome.Reason).getReply()
	if t.atomic == nil {
		return decline
	}
	index := slices.IndexFunc(t.atomic.legs, func(leg atomicLeg) bool { return bytes.Equal(leg.key, t.Outcome.RejectedKey) })
	return commandFailure{t.atomic.legs[max(index, 0)].index, decline}.formatAbort()
}

func (t *Ticket) findCreditToken(slot int) gtid.Token {
	if index := slices.IndexFunc(t.Outcome.CreditTokens, func(token SlotToken) bool { return token.Slot == slot }); index >= 0 {
		return t.Outcome.CreditTokens[index].Token
	}
	return t.Outcome.CreditToken
}

func (t *Ticket) writeAtomicReply(reply *resp.Writer, status string) {
	if !t.IsDecided {
		status = "pending"
	}
	reply.WriteArray(3)
	reply.WriteBulkString(status)
	if writeToken(reply, t.token); !t.IsDecided || t.isDuplicate {
		reply.WriteArray(0)
		return
	}
	var elements [][]byte
	if len(t.atomic.stored) > 0 {
		elements = resp.SplitArray(t.atomic.stored)
	}
	legs := t.atomic.legs
	count := max(len(elements), len(legs))
	reply.WriteArray(count)
	for index := range count {
		if len(legs) == 0 || legs[0].index != index {
			reply.Buffer = append(reply.Buffer, elements[index]...)
			continue
		}
		if creditToken := t.findCreditToken(legs[0].slot); legs[0].isCrossSlot {
			writeCreditedReply(reply, "ok", t.token, creditToken)
		} else { // Its one token must cover its credit too.
			writeShortReply(reply, "ok", creditToken)
		}
		legs = legs[1:]
	}
}

// writeTicket replies with the state of ticket, which it offers to the caller of Execute unless that is decided.
func (e *execution) writeTicket(ticket Ticket) {
	ticket.WriteReply(e.reply)
	e.ticket, e.hasTicket = ticket, !ticket.IsDecided
}

func (e *execution) newTicket(route paymentRoute, debitedAt gtid.GTID) Ticket {
	ticket := Ticket{Destination: route.Destination, Number: route.number, token: e.newToken(debitedAt)}
	if route.isGroup() {
		ticket.Number, ticket.Group = 0, route.number
	} else if route.Source != e.primary.Shard {
		ticket.Number = 0 // Its takeover has no number yet.
	}
	return ticket
}
