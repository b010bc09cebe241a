package command

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/split"
)

// If forced failovers take both sides of a fork back to before it, the fork is imposed there. The source's channels then lack
// entries whose accounts its descendants, the heirs, own. The source's repair skips those accounts, and each heir then applies the same
// entries (heirrange.go). An heir pays no other shard until all channels of its source agree, and it has applied all that they require.

// errMovedAccount ends a repair that needs an account of another shard. CheckSplit prevents that, unless a later forced failover reveals the loss.
var errMovedAccount = fmt.Errorf("%w: a split has moved an account of its entries to another shard", ErrBatchMismatch)

// NewHeirRepairCall returns a call that applies batch, a part of required from the destination's journal, to the accounts of an heir.
// The batch must start required, or continue what the heir has applied of it.
func NewHeirRepairCall(required channel.HeirRange, batch channel.Batch) (*Call, error) {
	call := newChannelCall("cascade.inherit", flagsAlwaysAccepted, func(e *execution, result *ChannelResult) error {
		ranges, err := readHeirRanges(e.reader)
		missing, found := ranges.FindMissing(required)
		if err != nil || !found {
			return err
		}
		fork := e.primary.getSplits().ownership.FindAncestorFork(required.GetShard())
		if fork == nil || fork.Child != required.Child || batch.Previous.Number > missing.After {
			result.Err = fmt.Errorf("repair the heir shard=%d after number=%d of channel=%s: %w", e.primary.Shard, missing.After, required.ID, ErrBatchMismatch)
			return nil
		}
		rest, end := batch.SkipTo(missing.After).CutAfter(required.Last)
		e.putHeirRange(channel.HeirRange{Child: required.Child, ID: required.ID, IsCredit: required.IsCredit, After: required.After, Last: max(end.Number, missing.After)})
		switch {
		case !fork.IsImposed: // This log has lost nothing before its fork.
			return nil
		case required.IsCredit:
			return e.inheritCredits(required.ID, rest)
		}
		return e.inheritDebits(required.ID, rest)
	})
	call.mayWriteAnyKey = true
	return call, batch.Entries.Check()
}

// reportMovedAccount returns err, unless that is errMovedAccount, which becomes the result of a call without writes.
func (e *execution) reportMovedAccount(err error, result *ChannelResult) error {
	if !errors.Is(err, errMovedAccount) {
		return err
	}
	e.rollBack()
	*result = ChannelResult{Err: err}
	return nil
}

// isOfHeir reports whether an imposed fork of this shard has given key away.
func (p *primaryState) isOfHeir(key []byte) bool {
	return slices.ContainsFunc(p.getSplits().ownership.ListForks(), func(fork split.Fork) bool {
		return fork.IsImposed && fork.Source == p.Shard && fork.Slots.Contains(hashslot.Compute(key))
	})
}

// findUnrepairedFork returns the imposed fork that has created this shard, until its source has repaired its channels, and this shard its part of them.
func (e *execution) findUnrepairedFork() (*split.Fork, error) {
	splits := e.primary.getSplits()
	if splits.isRepaired {
		return nil, nil
	}
	fork := splits.ownership.FindFork(e.primary.Shard)
	if fork != nil && fork.IsImposed {
		if head, err := readInbound(e.reader, channel.ID{Source: fork.Source, Destination: e.primary.Shard}); err != nil || !head.IsSourceRepaired {
			return fork, err
		}
	}
	splits.isRepaired = true
	return nil, nil
}

// observeSourceRepair ends findUnrepairedFork if delivery, whose head is given, shows that it may. Otherwise isAwaited says that a later one could.
func (e *execution) observeSourceRepair(head *channel.Inbound, delivery *channel.Delivery) (isAwaited bool, err error) {
	fork, err := e.findUnrepairedFork()
	if err != nil || fork == nil || fork.Source != delivery.Source {
		return false, err
	}
	applied, err := readHeirRanges(e.reader)
	isMissing := func(required channel.HeirRange) bool {
		_, found := applied.FindMissing(required)
		return found
	}
	if err != nil || !delivery.HasAgreedEverywhere || !delivery.CededSlots.Contains(fork.Slots[0].First) || slices.ContainsFunc(delivery.HeirRanges, isMissing) {
		return true, err
	}
	head.IsSourceRepaired = true
	return false, e.dropAncestorsBlocked()
}

// postCredit is forcePayment for a credit or its reversal. In a repair, it holds the amount of an account that another shard owns.
func (e *execution) postCredit(route paymentRoute, entry *channel.Entry, side postingSide, isInherited bool) (isPosted bool, err error) {
	if !e.primary.isForeign(entry.To) {
		return true, e.forcePayment(route, entry, side)
	}
	if !isInherited && !e.primary.isOfHeir(entry.To) {
		return false, errMovedAccount
	}
	e.skippedSlots = append(e.skippedSlots, hashslot.Compute(entry.To))
	_, _, amount := side.resolve(entry)
	return false, e.addHeldTotal(uint64(amount))
}

// inheritCredits replays a batch of the channel id to an ancestor on this shard's copy of that end.
func (e *execution) inheritCredits(id channel.ID, batch channel.Batch) error {
	head, err := readInbound(e.reader, id)
	if err != nil {
		return err
	}
	creditedTotal := head.CreditedTotal
	err = e.overruleOutcomes(&head, batch)
	if batch = batch.SkipTo(head.Applied.Number); len(batch.Entries) > 0 {
		head.Journal = e.putJournal(reservedInherited, id, batch, batch.GetEnd().Number, head.Journal, 0)
	}
	for entry, encoded := range batch.Entries.List() {
		batch.Previous = batch.Previous.Advance(entry, encoded)
		head.Applied = batch.Previous
		rejection := channel.Rejection{Number: head.Applied.Number, Reason: batch.Rejected.FindReason(head.Applied.Number)}
		if err = cmp.Or(err, e.replayOutcome(&head, rejection.Number, entry, rejection.Reason)); rejection.Reason == 0 {
			head.CreditedTotal += entry.GetMovedAmount()
		} else {
			e.putRejection(id, rejection)
		}
	}
	e.putInbound(&head)
	e.putElement(replayKey, appendGTID(nil, e.gtid))
	return cmp.Or(err, e.addHeldTotal(creditedTotal-head.CreditedTotal)) // No total of an inherited end counts.
}

// inheritDebits restores this shard's debits among the credited entries of a batch of an ancestor's channel id. A takeover then completes each.
func (e *execution) inheritDebits(id channel.ID, batch channel.Batch) error {
	route := paymentRoute{id, batch.Previous.Number}
	for entry := range batch.Entries.List() {
		if route.number++; !isCredited(entry, batch.Rejected.FindReason(route.number)) || e.primary.isForeign(entry.From) {
			continue
		}
		takeover := *entry
		takeover.Origin = cmp.Or(entry.Origin, channel.Origin{Source: id.Source, Number: route.number})
		isVoid, err := e.restoreEntry(route, &takeover, 0)
		if err == nil && !isVoid {
			err = e.putDisplaced(route, &takeover)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
