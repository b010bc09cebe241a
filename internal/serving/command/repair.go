package command

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

// These calls give one end of a channel the entries that a forced failover or a restore has removed
// from it. Each applies only what continues that end, so it is safe to repeat.

// replayKey holds the GTID of the shard's last replay.
var replayKey = []byte{prefixReplay}

func readLastReplay(reader Reader) (gtid.GTID, error) {
	encoded, found, err := reader.GetElement(replayKey, nil)
	if err != nil || !found {
		return gtid.GTID{}, err
	}
	input := decoder{remaining: encoded}
	return input.readGTID(), input.err
}

// ErrBatchMismatch is the ChannelResult.Err of a batch that does not continue the entries of the end that it should repair.
var ErrBatchMismatch = errors.New("the batch does not continue the channel")

// NewReplayCall returns a call that repeats, on the destination, the outcomes of a batch of the source's
// journal. It also lets any epoch of the source deliver again, for which batch may be empty.
func NewReplayCall(id channel.ID, batch channel.Batch) (*Call, error) {
	call := newChannelCall("cascade.replay", flagsAlwaysAccepted, func(e *execution, result *ChannelResult) error {
		e.skippedSlots = nil
		head, err := readInbound(e.reader, id)
		if err != nil {
			return err
		}
		if rest := batch.SkipTo(head.Applied.Number); len(rest.Entries) > 0 && !rest.Previous.Matches(head.Applied) {
			result.Err = fmt.Errorf("replay after number=%d of channel=%s: %w", head.Applied.Number, id, ErrBatchMismatch)
			return nil
		}
		replay := func(number uint64, entry *channel.Entry) (channel.Reason, error) {
			reason := batch.Rejected.FindReason(number)
			return reason, e.replayOutcome(&head, number, entry, reason)
		}
		if err := cmp.Or(e.overruleOutcomes(&head, batch), e.applyEntries(&head, batch, replay)); err != nil {
			return e.reportMovedAccount(err, result)
		}
		applied, end := batch.CutAfter(head.Applied.Number)
		head.Confirmed, head.ReplayEpoch = max(head.Confirmed, end.Number), e.gtid.Epoch
		if len(batch.Entries) == 0 {
			head.SourceEpoch = 0
		}
		e.putInbound(&head)
		e.putElement(replayKey, appendGTID(nil, e.gtid))
		result.Receipt, err = e.newReceipt(channel.Header{ID: id, Settled: head.Applied.Number}, &head, channel.BlockedVersion{})
		return cmp.Or(err, e.extendHeirRanges(id, applied, e.skippedSlots))
	})
	call.mayWriteAnyKey = true
	return call, batch.Entries.Check()
}

// replayOutcome applies the undecided entry number with the outcome reason.
func (e *execution) replayOutcome(head *channel.Inbound, number uint64, entry *channel.Entry, reason channel.Reason) error {
	if entry.IsTakeover() {
		return e.applyTakeover(head, paymentRoute{head.ID, number}, entry, reason)
	}
	_, isTaken, err := e.readTakeoverMark(head, number)
	isPosted := false
	switch {
	case err != nil || reason != 0 || entry.Kind == channel.KindPromise:
		return err
	case isTaken:
		err = e.addHeldTotal(uint64(entry.Amount))
	default:
		isPosted, err = e.forceCredit(head, number, entry)
	}
	// The feed takes the credits from the journal of this shard's own end, and does not read an heir's.
	switch isOwnEnd := head.Destination == e.primary.Shard; {
	case isOwnEnd && !isPosted:
		return cmp.Or(err, e.putFeedStep(reservedUnposted, entry))
	case !isOwnEnd && isPosted:
		return cmp.Or(err, e.putStep(reservedCredit, paymentRoute{head.ID, number}, entry, paymentOK))
	}
	return err
}

// reverseCredit takes the amount of entry back from its payee.
func (e *execution) reverseCredit(route paymentRoute, entry *channel.Entry, reason channel.Reason) error {
	status := paymentStatus(reason)
	if reason == channel.ReasonMoved {
		status = paymentAborted
	}
	if isPosted, err := e.postCredit(paymentRoute{}, entry, sideReversedCredit, route.Destination != e.primary.Shard); !isPosted || err != nil {
		return err
	}
	return cmp.Or(e.noteIfOverdrawn(entry.To), e.putStep(reservedReversal, route, entry, status))
}

// overruleOutcome changes the balance for the entry at route, whose outcome is settled instead of decided.
func (e *execution) overruleOutcome(head *channel.Inbound, route paymentRoute, entry *channel.Entry, decided, settled channel.Reason) error {
	if entry.IsTakeover() {
		return e.applyTakeover(head, route, entry, settled)
	}
	_, isTaken, err := e.readTakeoverMark(head, route.number)
	if err != nil || entry.Kind == channel.KindPromise || decided != 0 && settled != 0 {
		return err
	}
	change := uint64(entry.Amount)
	if decided == 0 {
		change = -change
	}
	switch head.CreditedTotal += change; {
	case isTaken:
		return e.addHeldTotal(change)
	case settled != 0:
		return e.reverseCredit(route, entry, settled)
	}
	if isPosted, err := e.forceCredit(head, route.number, entry); !isPosted || err != nil {
		return err
	}
	return e.putStep(reservedCredit, route, entry, paymentOK)
}

// overruleOutcomes gives the decided entries of batch the outcomes that the source has settled. A forced failover
// may have kept a deposed primary's decisions, which never left the shard, in place of its successor's.
func (e *execution) overruleOutcomes(head *channel.Inbound, batch channel.Batch) error {
	batch, end := batch.SkipTo(head.Confirmed).CutAfter(head.Applied.Number)
	own, err := readRejections(e.reader, head.ID, batch.Previous.Number, end.Number)
	route, hasChanged := paymentRoute{head.ID, batch.Previous.Number}, false
	for entry := range batch.Entries.List() {
		route.number++
		decided, settled := own.FindReason(route.number), batch.Rejected.FindReason(route.number)
		if err != nil || decided == settled {
			continue
		}
		if hasChanged = true; settled == 0 {
			e.transaction.DeleteElement(appendNumberedKey(nil, prefixRejection, head.ID, route.number))
		} else {
			e.putRejection(head.ID, channel.Rejection{Number: route.number, Reason: settled})
		}
		err = e.overruleOutcome(head, route, entry, decided, settled)
	}
	if err != nil || !hasChanged {
		return err
	}
	return e.rehashRejections(head, batch.Previous.Number)
}

// NewRestoreCall returns a call that debits, on the source, the payments of a batch of the destination's
// journal again, whatever the balances. Their next settlement refunds the rejected ones. If the source has other
// entries under their numbers, it displaces those first. It reports NeedsMoreSteps until it has done all that.
func NewRestoreCall(id channel.ID, batch channel.Batch) (*Call, error) {
	call := newChannelCall("cascade.restore", flagsAlwaysAccepted, func(e *execution, result *ChannelResult) error {
		head, err := e.getOutbound(id.Destination)
		if err != nil {
			return err
		}
		// Without a head, ReadChannels would not list the entries.
		defer func() { e.putOutbound(&head.Outbound) }()
		if result.NeedsMoreSteps = len(head.unflushed.Entries) > 0; result.NeedsMoreSteps {
			return nil // Its comparisons need chunks.
		}
		isDiverged, err := e.hasOtherEntries(head, batch)
		if err == nil && isDiverged && head.Stop.NeedsRepair() {
			err = e.displaceEntries(head, batch.Previous.Number)
			isDiverged, result.NeedsMoreSteps = false, head.Sent.Number > batch.Previous.Number
		}
		if err != nil || result.NeedsMoreSteps {
			return err
		}
		rest := batch.SkipTo(head.Sent.Number)
		if isDiverged || len(rest.Entries) > 0 && !rest.Previous.Matches(head.Sent) {
			result.Err = fmt.Errorf("restore after number=%d of channel=%s: %w", head.Sent.Number, id, ErrBatchMismatch)
			return nil
		}
		for entry := range rest.Entries.List() {
			if result.NeedsMoreSteps = !e.startStep(); !result.NeedsMoreSteps {
				if result.NeedsMoreSteps, err = e.restoreLargeGroup(entry, rest.Rejected.FindReason(head.Sent.Number+1)); err != nil {
					return err
				}
			}
			if result.NeedsMoreSteps {
				rest, _ = rest.CutAfter(head.Sent.Number)
				break
			}
			route := e.appendEntry(head, entry)
			isVoid, err := e.restoreEntry(route, entry, rest.Rejected.FindReason(route.number))
			if isVoid {
				e.putVoid(route)
				err = cmp.Or(err, e.addHeldTotal(-entry.GetMovedAmount()))
			}
			if err != nil {
				return e.reportMovedAccount(err, result)
			}
		}
		result.Heads = []channel.Outbound{head.Outbound}
		return e.extendHeirRanges(id, rest, listDebitedSlots(rest))
	})
	call.mayWriteAnyKey = true
	return call, batch.Entries.Check()
}

// restoreEntry makes route carry the payment of entry, which its destination has decided with reason, unless isVoid.
func (e *execution) restoreEntry(route paymentRoute, entry *channel.Entry, reason channel.Reason) (isVoid bool, err error) {
	if displaced, found, err := e.findDisplaced(entry); found || err != nil {
		return false, cmp.Or(err, e.placeDisplaced(displaced, route, entry))
	}
	switch {
	case entry.Kind == channel.KindPromise:
		return false, nil
	case reason == channel.ReasonMoved || e.primary.isOfHeir(entry.From):
		return true, nil
	case e.primary.isForeign(entry.From):
		return false, errMovedAccount
	}
	if isSuperseded, err := e.supersedeEntry(route, entry); isSuperseded || err != nil {
		return false, err
	}
	if entry.IsTakeover() { // Only an imposed fork can lack its debit.
		if isSent, err := e.isSent(entry); isSent || err != nil {
			return isSent, err
		}
		if err := e.addHeldTotal(uint64(entry.Amount)); err != nil {
			return false, err
		}
	}
	if entry.Kind == channel.KindPromisedCredit {
		if err := e.restoreGroup(entry); err != nil {
			return false, err
		}
		if isHeld, err := e.takeHeldLeg(route, entry); isHeld || err != nil {
			return false, err
		}
	}
	if reason == 0 { // A released leg cannot be refunded.
		if isAdopted, err := e.adoptReleasedLeg(route, entry); isAdopted || err != nil {
			return false, err
		}
	}
	return false, e.restoreDebit(route, entry)
}

// isSent reports whether the payment of entry is debited, and not a leg that its group still holds. A deleted record counts as that.
func (e *execution) isSent(entry *channel.Entry) (bool, error) {
	legs, err := e.listLegs(entry.Group)
	if err != nil || slices.ContainsFunc(legs, func(leg heldLeg) bool { return hasSameTerms(&leg.Entry, entry) }) {
		return false, err
	}
	value, err := e.readValue(entry.Key)
	if err != nil || value.kind != kindPayment {
		return value.isDigest, err
	}
	record, recordErr := decodePaymentRecord(value)
	route, err := e.findRoute(entry.Key, record.route)
	return route != paymentRoute{}, cmp.Or(recordErr, err)
}

func (e *execution) restoreDebit(route paymentRoute, entry *channel.Entry) error {
	if isAdopted, err := e.adoptDebit(route, entry); isAdopted || err != nil {
		return err
	}
	return e.forceDebit(route, entry)
}

// forceDebit debits entry whatever the balance, and makes its key lead to route if it can.
func (e *execution) forceDebit(route paymentRoute, entry *channel.Entry) error {
	if err := cmp.Or(e.restoreCapture(entry), e.forceAmount(entry, sideRestoredDebit), e.noteIfOverdrawn(entry.From)); err != nil {
		return err
	}
	if isOverridden, err := e.overrideRefusal(route, entry); isOverridden || err != nil {
		return cmp.Or(err, e.putFeedStep(reservedDebit, entry))
	}
	existing, err := e.readValue(entry.Key)
	keyTime, hasKeyTime := writeset.ParseKeyTime(entry.Key)
	if err != nil || existing.kind != kindAbsent || existing.isDigest || hasKeyTime && keyTime < e.transaction.Horizons().Time {
		e.putRepairNote(noteUnrecorded, entry.Key)
		if existing.isDigest { // The destination has credited a leg that restoreLeg has skipped.
			e.transaction.DeleteElement(e.newRepairNoteKey(noteSkipped, entry.Key))
		}
		return cmp.Or(err, e.putFeedStep(reservedDebit, entry))
	}
	record := e.newPaymentRecord(newEntryTerms(entry).append(nil, entry.Key), paymentSent)
	record.route = route
	e.putRecord(entry.Key, record, e.primary.RequiresTimedKeys && hasKeyTime)
	return nil
}
