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
// entries whose accounts its descendants, the heirs, own. Each batch of such a repair goes to the heirs first, which apply
// what concerns their accounts. An heir pays no other shard until its source reports that all its own channels agree.

// ErrNeedsHeirs is the ChannelResult.Err of a repair that must be repeated with SetHeirsRepaired, once all descendants of the shard have executed it.
var ErrNeedsHeirs = errors.New("the batch has accounts that a split has moved")

// errMovedAccount ends a repair that needs an account of another shard. CheckSplit prevents that, unless a later forced failover reveals the loss.
var errMovedAccount = fmt.Errorf("%w: a split has moved an account of its entries to another shard", ErrBatchMismatch)

// SetHeirsRepaired makes a repair skip the accounts of the shard's descendants.
func (c *Call) SetHeirsRepaired() { c.areHeirsRepaired = true }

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

// hasHeirsAccount reports whether side changes an account of an heir for some entry of batch.
func (p *primaryState) hasHeirsAccount(batch channel.Batch, side postingSide) bool {
	for entry := range batch.Entries.List() {
		if key, _, _ := side.resolve(entry); p.isOfHeir(key) {
			return true
		}
	}
	return false
}

// findUnrepairedFork returns the imposed fork that has created this shard, until its source has repaired its channels.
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

// observeSourceRepair ends findUnrepairedFork if delivery, whose head is given, shows that it may.
func (e *execution) observeSourceRepair(head *channel.Inbound, delivery *channel.Delivery) error {
	fork, err := e.findUnrepairedFork()
	if fork != nil && fork.Source == delivery.Source && delivery.HasAgreedEverywhere && delivery.CededSlots.Contains(fork.Slots[0].First) {
		head.IsSourceRepaired, err = true, cmp.Or(err, e.dropAncestorsBlocked())
	}
	return err
}

// postCredit is forcePayment for a credit or its reversal. In a repair, it holds the amount of an account that another shard owns.
func (e *execution) postCredit(route paymentRoute, entry *channel.Entry, side postingSide, isInherited bool) (isPosted bool, err error) {
	if !e.primary.isForeign(entry.To) {
		return true, e.forcePayment(route, entry, side)
	}
	if !isInherited && !e.primary.isOfHeir(entry.To) {
		return false, errMovedAccount
	}
	_, _, amount := side.resolve(entry)
	return false, e.addHeldTotal(uint64(amount))
}

// inheritCredits replays a batch of the channel id to an ancestor on this shard's copy of that end. Batches without its accounts may have been skipped.
func (e *execution) inheritCredits(id channel.ID, batch channel.Batch) error {
	fork, forkErr := e.findUnrepairedFork()
	head, err := readInbound(e.reader, id)
	if err := cmp.Or(forkErr, err); err != nil || fork == nil || e.primary.getSplits().ownership.FindAncestorFork(id.Destination) == nil {
		return err
	}
	creditedTotal := head.CreditedTotal
	err = e.overruleOutcomes(&head, batch)
	batch = batch.SkipTo(head.Applied.Number)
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
func (e *execution) inheritDebits(id channel.ID, batch channel.Batch, result *ChannelResult) error {
	if fork, err := e.findUnrepairedFork(); err != nil || fork == nil || e.primary.getSplits().ownership.FindAncestorFork(id.Source) == nil {
		return err
	}
	route := paymentRoute{id, batch.Previous.Number}
	for entry := range batch.Entries.List() {
		if route.number++; entry.Kind == channel.KindPromise || batch.Rejected.FindReason(route.number) != 0 || e.primary.isForeign(entry.From) {
			continue
		}
		takeover := *entry
		takeover.Origin = cmp.Or(entry.Origin, channel.Origin{Source: id.Source, Number: route.number})
		isVoid, err := e.restoreEntry(route, &takeover, 0, result)
		if err == nil && !isVoid {
			err = e.putDisplaced(route, &takeover)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
