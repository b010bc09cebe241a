package command

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/writeset"
)

// These calls give one end of a channel the entries that a forced failover or a restore has removed
// from it. Each applies only what continues that end, so it is safe to repeat.

// ErrBatchMismatch is the ChannelResult.Err of a batch that does not continue the entries of the end that it should repair.
var ErrBatchMismatch = errors.New("the batch does not continue the channel")

// NewReplayCall returns a call that repeats, on the destination, the outcomes of a batch of the source's
// journal. It also lets any epoch of the source deliver again, for which batch may be empty.
func NewReplayCall(id channel.ID, batch channel.Batch) (*Call, error) {
	call := newChannelCall("cascade.replay", flagsAlwaysAccepted, func(e *execution, result *ChannelResult) error {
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
		_, end := batch.CutAfter(head.Applied.Number)
		head.Confirmed, head.ReplayEpoch = max(head.Confirmed, end.Number), e.gtid.Epoch
		if len(batch.Entries) == 0 {
			head.SourceEpoch = 0
		}
		e.putInbound(&head)
		result.Receipt, err = e.newReceipt(channel.Header{ID: id, Settled: head.Applied.Number}, &head)
		return err
	})
	call.mayWriteAnyKey = true
	return call, batch.Entries.Check()
}

// errMovedAccount ends a repair that needs an account of another shard. CheckSplit prevents that, unless a later forced failover reveals the loss.
var errMovedAccount = fmt.Errorf("%w: a split has moved an account of its entries to another shard", ErrBatchMismatch)

// reportMovedAccount returns err, unless that is errMovedAccount, which becomes the result of a call without writes.
func (e *execution) reportMovedAccount(err error, result *ChannelResult) error {
	if !errors.Is(err, errMovedAccount) {
		return err
	}
	e.rollBack()
	*result = ChannelResult{Err: err}
	return nil
}

// replayOutcome applies the undecided entry number with the outcome reason.
func (e *execution) replayOutcome(head *channel.Inbound, number uint64, entry *channel.Entry, reason channel.Reason) error {
	if entry.IsTakeover() {
		return e.applyTakeover(head, paymentRoute{head.ID, number}, entry, reason)
	}
	switch _, isTaken, err := e.readTakeoverMark(head, number); {
	case err != nil || reason != 0 || entry.Kind == channel.KindPromise:
		return err
	case isTaken:
		return e.addHeldTotal(uint64(entry.Amount))
	case e.primary.isForeign(entry.To):
		return errMovedAccount
	}
	return e.forceCredit(head, number, entry)
}

// reverseCredit takes the amount of entry back from its payee.
func (e *execution) reverseCredit(route paymentRoute, entry *channel.Entry, reason channel.Reason) error {
	status := paymentStatus(reason)
	if reason == channel.ReasonMoved {
		status = paymentAborted
	}
	return cmp.Or(e.forceAmount(entry, sideReversedCredit), e.putStep(reservedReversal, route, entry, status))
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
	case e.primary.isForeign(entry.To):
		return errMovedAccount
	case settled == 0:
		return cmp.Or(e.forceCredit(head, route.number, entry), e.putStep(reservedCredit, route, entry, paymentOK))
	}
	return e.reverseCredit(route, entry, settled)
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
	all, err := readRejections(e.reader, head.ID, 0, head.Applied.Number)
	head.Rejections, head.LastRejection = 0, 0
	for _, rejection := range all {
		head.Rejections, head.LastRejection = rejection.ExtendHash(head.Rejections), rejection.Number
	}
	return err
}

// NewRestoreCall returns a call that debits, on the source, the payments of a batch of the destination's
// journal again, whatever the balances. Their next settlement refunds the rejected ones. If the source has other
// entries under their numbers, it displaces those first, and may then report NeedsMoreSteps instead.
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
		if err == nil && isDiverged && head.ID == id && head.Stop.NeedsRepair() {
			err = e.displaceEntries(head, batch.Previous.Number)
			isDiverged, result.NeedsMoreSteps = false, head.Sent.Number > batch.Previous.Number
		}
		if err != nil || result.NeedsMoreSteps {
			return err
		}
		rest := batch.SkipTo(head.Sent.Number)
		if isDiverged || head.ID != id || len(rest.Entries) > 0 && !rest.Previous.Matches(head.Sent) {
			result.Err = fmt.Errorf("restore after number=%d of channel=%s: %w", head.Sent.Number, id, ErrBatchMismatch)
			return nil
		}
		for entry := range rest.Entries.List() {
			if err := e.restoreEntry(e.appendEntry(head, entry), entry, rest.Rejected.FindReason(head.Sent.Number), result); err != nil {
				return e.reportMovedAccount(err, result)
			}
		}
		result.Heads = []channel.Outbound{head.Outbound}
		return nil
	})
	call.mayWriteAnyKey = true
	return call, batch.Entries.Check()
}

func (e *execution) restoreEntry(route paymentRoute, entry *channel.Entry, reason channel.Reason, result *ChannelResult) error {
	if displaced, found, err := e.findDisplaced(entry); found || err != nil {
		return cmp.Or(err, e.placeDisplaced(displaced, route, entry))
	}
	if entry.Kind == channel.KindPromise {
		return nil
	}
	if reason != channel.ReasonMoved {
		if isSuperseded, err := e.supersedeEntry(route, entry); isSuperseded || err != nil {
			return err
		}
	}
	// A moved entry has credited nothing, and the debit of a takeover precedes the fork.
	if reason == channel.ReasonMoved || entry.IsTakeover() {
		e.putVoid(route)
		return e.addHeldTotal(-entry.GetMovedAmount())
	}
	if e.primary.isForeign(entry.From) {
		return errMovedAccount
	}
	if entry.Kind == channel.KindPromisedCredit {
		if err := e.restoreGroup(entry, result); err != nil {
			return err
		}
		if isHeld, err := e.takeHeldLeg(route, entry); isHeld || err != nil {
			return err
		}
	}
	return e.restoreDebit(route, entry, reason != 0, result)
}

// restoreGroup debits all legs of the group of entry, if that is lost. Each was promised. Those that
// no destination turns out to have are released again once all their channels are open.
func (e *execution) restoreGroup(entry *channel.Entry, result *ChannelResult) error {
	if _, found, err := e.readGroup(entry.Group); found || err != nil || len(entry.Legs) == 0 {
		return err
	}
	var legs []channel.Entry
	for leg := range entry.Legs.List() {
		if err := e.restoreDebit(newGroupRoute(entry.Group), leg, false, result); err != nil {
			return err
		}
		legs = append(legs, *leg)
	}
	e.putElement(newGroupKey(prefixWaitingGroup, entry.Group), nil)
	return e.holdLegs(entry.Group, legs, groupProgress{})
}

func (e *execution) restoreDebit(route paymentRoute, entry *channel.Entry, isRejected bool, result *ChannelResult) error {
	if isAdopted, err := e.adoptDebit(route, entry); isAdopted || err != nil {
		return err
	}
	if err := cmp.Or(e.restoreCapture(entry), e.forceAmount(entry, sideRestoredDebit)); err != nil {
		return err
	}
	payer, _, err := e.getBalance(entry.From, &e.payer, paymentUnknownFrom)
	if payer.isOverdrawn() && !isRejected && !slices.Contains(result.Overdrafts, string(entry.From)) {
		result.Overdrafts = append(result.Overdrafts, string(entry.From))
	}
	if err != nil {
		return err
	}
	existing, err := e.readValue(entry.Key)
	if err == nil && e.overrideDecline(route, entry, existing) {
		return e.putStep(reservedDebit, route, entry, paymentOK)
	}
	keyTime, hasKeyTime := writeset.ParseKeyTime(entry.Key)
	if err != nil || existing.kind != kindAbsent || existing.isDigest || hasKeyTime && keyTime < e.transaction.Horizons().Time {
		result.Unrecorded = append(result.Unrecorded, string(entry.Key))
		return cmp.Or(err, e.putStep(reservedDebit, route, entry, paymentOK))
	}
	record := e.newPaymentRecord(newEntryTerms(entry).append(nil, entry.Key), paymentSent)
	record.route = route
	e.putRecord(entry.Key, record, e.primary.RequiresTimedKeys && hasKeyTime)
	return nil
}
