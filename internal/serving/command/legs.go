package command

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/commandspec"
)

// An ATOMIC with a payment that leaves its slot debits all its legs before it credits any, wherever the
// payees are. The first failing debit aborts it, or else the first refusing payee, which uses up every leg's key.
// If it has several legs and some leave the shard, they become a group (group.go).

// MaxCrossSlotLegCount is the number of payments of one ATOMIC that may leave its slot.
const MaxCrossSlotLegCount = 16

// maxGroupSize bounds the arguments of such a request. debitLeg bounds its legs, which have keys that it does not name.
const maxGroupSize = 256 << 10

// checkCrossSlotLegs validates an ATOMIC, and sets hasCrossSlotLegs.
func (c *Call) checkCrossSlotLegs() error {
	commands := c.queued[c.conditionCount:]
	if c.hasCrossSlotLegs = slices.ContainsFunc(commands, (*Call).isCrossSlot); !c.hasCrossSlotLegs {
		return nil
	}
	if c.size > maxGroupSize {
		return newReplyError("ERR request_size=%d exceeds the limit of %d bytes for an ATOMIC with a to_key in another slot", c.size, maxGroupSize)
	}
	crossSlotCount, paymentKeys := 0, map[string]bool{}
	for index, command := range commands {
		if command.isCrossSlot() {
			crossSlotCount++
		}
		switch {
		case crossSlotCount > MaxCrossSlotLegCount:
			return newReplyError("ERR index=%d more than %d payments have a to_key in another slot", index, MaxCrossSlotLegCount)
		case !command.isLeg() && command.flags&commandspec.FlagWrite != 0:
			return newReplyError("ERR index=%d an ATOMIC with a to_key in another slot takes only conditions, reads and TRANSFER or CAPTURE, because a refund could not undo '%s'",
				index, command.spec.Name)
		case !command.isLeg():
		case paymentKeys[string(command.operands[paymentKeyIndex])]:
			return newReplyError("ERR index=%d repeats a payment_key, which an ATOMIC with a to_key in another slot may not", index)
		default:
			paymentKeys[string(command.operands[paymentKeyIndex])] = true
		}
	}
	return nil
}

// legCollector holds the debited legs of the running ATOMIC.
type legCollector struct {
	legs []channel.Entry
	// size is that of the encoded legs, without their group, which depends on the shards of the payees.
	size int
	// route is zero if all legs stay in the shard.
	route paymentRoute
	// amountByPayee sums the legs so far, up to math.MaxInt64.
	amountByPayee map[string]int64
	// payeeTotals holds that sum for the payee of each leg, up to the leg itself.
	payeeTotals []int64
}

// reset keeps the memory of a usual request.
func (c *legCollector) reset() {
	if len(c.legs) > MaxCrossSlotLegCount || c.amountByPayee == nil {
		*c = legCollector{amountByPayee: map[string]int64{}}
	}
	clear(c.legs)
	clear(c.amountByPayee)
	*c = legCollector{legs: c.legs[:0], amountByPayee: c.amountByPayee, payeeTotals: c.payeeTotals[:0]}
}

// checkLegChannels returns the number of the call's payments, and whether one leaves the shard. All their channels must be open.
func (e *execution) checkLegChannels(call *Call) (legCount int, leavesShard bool, err error) {
	for _, command := range call.queued {
		if !command.isLeg() {
			continue
		}
		legCount++
		if destination := e.primary.GetSlotOwner(command.transfer.toSlot); destination != e.primary.Shard && err == nil {
			leavesShard = true
			_, err = e.getOpenChannel(command.transfer.toSlot)
		}
	}
	return legCount, leavesShard, err
}

// runCrossSlotBody is runAtomicBody for a call that hasCrossSlotLegs. A lone leg needs no promise.
func runCrossSlotBody(e *execution, call *Call) error {
	legCount, leavesShard, err := e.checkLegChannels(call)
	if err != nil {
		return err
	}
	if legCount == 1 {
		if err = runAtomicBody(e, call); len(e.entries) > 0 {
			e.startedRoute = paymentRoute{channel.ID{Source: e.primary.Shard, Destination: e.entries[0].Destination}, e.entries[0].Position.Number}
		}
		return err
	}
	collector := &e.groupBuffers.collector
	collector.reset()
	if leavesShard {
		collector.route = newGroupRoute(computeGroupID(e.gtid))
	}
	e.collector = collector
	err = runAtomicBody(e, call)
	if e.collector = nil; err != nil {
		return err
	}
	refusal, err := e.checkLocalPayees(collector)
	isRemote := func(leg channel.Entry) bool { return e.primary.GetKeyOwner(leg.To) != e.primary.Shard }
	switch {
	case err != nil || e.precomputation.isRecording():
		return err
	case refusal.status != paymentOK && !slices.ContainsFunc(collector.legs[:refusal.index], isRemote):
		return e.declineLegs(call.queued[call.conditionCount:], refusal)
	case leavesShard:
		return e.startGroup(collector, refusal)
	}
	for _, leg := range collector.legs {
		if err := e.forceAmount(&leg, sideCredit); err != nil {
			return err
		}
	}
	return nil
}

// legRefusal is a payee's refusal of the leg at index among a request's payments. It is zero if there is none.
type legRefusal struct {
	index  int
	status paymentStatus
}

// checkLocalPayees returns the first refusal in this shard.
func (e *execution) checkLocalPayees(collector *legCollector) (legRefusal, error) {
	for index := range collector.legs {
		if leg := &collector.legs[index]; e.primary.GetKeyOwner(leg.To) == e.primary.Shard {
			if _, status, err := e.checkCredit(leg.To, leg.Currency, collector.payeeTotals[index]); status != paymentOK || err != nil {
				return legRefusal{index, status}, err
			}
		}
	}
	return legRefusal{}, nil
}

// declineLegs undoes the debits, and stores the outcomes that the refund of a group would.
func (e *execution) declineLegs(commands []*Call, refusal legRefusal) (abort error) {
	e.rollBack()
	legIndex := 0
	for index, command := range commands {
		if !command.isLeg() {
			continue
		}
		status := paymentAborted
		if legIndex == refusal.index {
			status, abort = refusal.status, commandFailure{index, refusal.status.getReply()}.formatAbort()
		}
		if err := e.endRefusedCapture(command); err != nil {
			return err
		}
		e.putPayment(command, paymentKeyState{}, status)
		legIndex++
	}
	return abort
}

// debitLeg is runTransfer for a new payment of an ATOMIC that has a collector.
func (e *execution) debitLeg(call *Call, key paymentKeyState) (err error) {
	payer, status := balance{}, key.obstacle
	if status == paymentOK {
		payer, status, err = e.checkDebit(call)
	}
	leg, collector := call.newEntry(channel.KindPromisedCredit, payer), e.collector
	if !bytes.Equal(leg.Currency, e.groupBuffers.currency) {
		e.groupBuffers.currency = bytes.Clone(leg.Currency)
	}
	leg.Currency = e.groupBuffers.currency
	earlierAmount := collector.amountByPayee[string(leg.To)]
	if status == paymentOK && earlierAmount > math.MaxInt64-leg.Amount {
		status = paymentOverflow
	}
	if err != nil {
		return err
	}
	if status != paymentOK {
		return e.declinePayment(call, key, status)
	}
	if collector.size += len(leg.Append(e.writeBuffer[:0])); collector.size > e.primary.getMaxLegsSize() {
		return newReplyError("ERR the payments of an ATOMIC with a to_key in another slot exceed the limit of %d bytes; each CAPTURE counts with the key of its account", e.primary.getMaxLegsSize())
	}
	if err := e.postDebit(call, payer, &leg); err != nil {
		return err
	}
	if leg.Group, key.route = collector.route.number, collector.route; leg.Group != 0 {
		status = paymentSent
	}
	collector.legs, collector.amountByPayee[string(leg.To)] = append(collector.legs, leg), earlierAmount+leg.Amount
	collector.payeeTotals = append(collector.payeeTotals, earlierAmount+leg.Amount)
	e.putPayment(call, key, status)
	e.writePaymentReply("ok", e.gtid)
	return nil
}

// findLeg is findPayment for a leg of the running ATOMIC, whose first reply is stored. It reads nothing if that has just debited the leg.
func (e *execution) findLeg(command *Call, stored storedReply) (paymentKeyState, error) {
	if e.startedRoute.number != 0 {
		return paymentKeyState{isPaid: true, isPending: true, paidAt: e.gtid, route: e.startedRoute}, nil
	}
	state, err := e.findPayment(command)
	if stored.hasRoute && errors.Is(err, errPaymentExpired) {
		return e.findLegByRoute(command.operands[paymentKeyIndex], stored)
	}
	return state, err
}

// findLegByRoute is findLeg for the leg at key, whose record is gone. It returns errPaymentExpired if that of its refund is gone too.
func (e *execution) findLegByRoute(key []byte, stored storedReply) (paymentKeyState, error) {
	record := paymentRecord{status: paymentSent, route: stored.route}
	if stored.route.number == 0 {
		return paymentKeyState{isPaid: true, paidAt: stored.gtid}, nil
	}
	if err := e.updateRecord(key, &record); err != nil {
		return paymentKeyState{}, err
	}
	if record.status.isDecline() {
		return paymentKeyState{}, record.status.getReply()
	}
	if record.status == paymentOK {
		if rejections, err := readRejections(e.reader, record.route.ID, record.route.number-1, record.route.number); err != nil || len(rejections) > 0 {
			return paymentKeyState{}, cmp.Or(err, error(errPaymentExpired))
		}
	}
	return paymentKeyState{isPaid: true, isPending: record.status == paymentSent, paidAt: stored.gtid, route: record.route}, nil
}

// findDeclinedLeg returns the error of an ATOMIC of which an earlier request has had a payment declined or refunded, or nil.
func (e *execution) findDeclinedLeg(commands []*Call, stored storedReply) error {
	var abort error
	for index, command := range commands {
		if !command.isLeg() {
			continue
		}
		_, err := e.findLeg(command, stored)
		decline, isDecline := errors.AsType[replyError](err)
		switch {
		case err != nil && !isDecline:
			return err
		case decline.isFinal() && decline != paymentAborted.getReply():
			return commandFailure{index, decline}.formatAbort()
		case decline.isFinal() && abort == nil:
			abort = commandFailure{index, decline}.formatAbort()
		}
	}
	return abort
}

// writeLegsReply answers an ATOMIC whose payments are all debited, with their present state. stored is its first reply.
func (e *execution) writeLegsReply(call *Call, stored storedReply, isDuplicate bool) error {
	commands := call.queued[call.conditionCount:]
	if legCount, _ := call.CountLegs(); legCount == len(commands) {
		stored.reply = nil
	}
	// One allocation holds the stored reply and the legs' keys.
	size := len(stored.reply)
	for _, command := range commands {
		if command.isLeg() {
			size += len(command.operands[paymentKeyIndex])
		}
	}
	copied := append(make([]byte, 0, size), stored.reply...)
	reply := &atomicReply{stored: slices.Clip(copied), legs: make([]atomicLeg, 0, len(commands))}
	if err := e.findDeclinedLeg(commands, stored); err != nil {
		return err
	}
	ticket, pendingRoutes := Ticket{token: e.newToken(stored.gtid), IsDecided: true}, map[paymentRoute]bool{}
	var creditTokens []SlotToken
	for index, command := range commands {
		if !command.isLeg() {
			continue
		}
		state, err := e.findLeg(command, stored)
		if errors.Is(err, errPaymentExpired) {
			return commandFailure{index, errPaymentExpired}.formatAbort() // Its refund may have expired with it.
		} else if err != nil {
			return err
		}
		destination := e.primary.GetSlotOwner(command.transfer.toSlot)
		copied = append(copied[len(copied):], command.operands[paymentKeyIndex]...)
		reply.legs = append(reply.legs, atomicLeg{index, command.transfer.toSlot, destination, slices.Clip(copied), command.isCrossSlot()})
		if state.isPending {
			ticket, pendingRoutes[state.route] = e.newTicket(state.route, stored.gtid), true
		} else if creditToken, err := e.findCreditToken(state, command.transfer.toSlot); err != nil {
			return err
		} else {
			creditTokens = addSlotToken(creditTokens, SlotToken{command.transfer.toSlot, creditToken})
		}
	}
	ticket.atomic, ticket.isDuplicate, ticket.Outcome.CreditTokens = reply, isDuplicate, creditTokens
	e.writeTicket(ticket)
	// Payments that separate requests have made have no common outcome to wait for.
	e.hasTicket = len(pendingRoutes) == 1 && len(creditTokens) == 0 && (len(reply.legs) == 1 || ticket.Group != 0)
	return nil
}
