package command

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/split"
)

// After forced failovers of both shards, a destination can have other entries than its source has settled under the same numbers.
// It then rewinds its end: it reverses the credits of whole journal batches, newest first, until the rest is a prefix of the
// source's entries. A replay follows. A payment that only the destination had has then lost both halves.

// NewRewindCall returns a call that rewinds the destination's end of the channel id from the position applied towards the number
// kept, as far as its budget allows. Its Receipt.Applied is the new position. That is zero if the end was not at applied, which it then leaves unchanged.
func NewRewindCall(id channel.ID, applied channel.Position, kept uint64) *Call {
	call := newChannelCall("cascade.rewind", flagsAlwaysAccepted, func(e *execution, result *ChannelResult) error {
		head, err := readInbound(e.reader, id)
		if err != nil || !head.Applied.Matches(applied) || applied.Number <= kept {
			return err
		}
		if result.Err = e.checkRewind(id); result.Err != nil {
			return nil
		}
		for head.Applied.Number > kept && e.startStep() {
			if err := e.rewindBatch(&head); err != nil {
				return e.reportMovedAccount(err, result)
			}
		}
		head.Confirmed, head.RewindCount = min(head.Confirmed, head.Applied.Number), head.RewindCount+1
		err = e.rehashRejections(&head, head.Applied.Number)
		e.putInbound(&head)
		result.Receipt.Applied = head.Applied
		return err
	})
	call.mayWriteAnyKey = true
	return call
}

func (e *execution) checkRewind(id channel.ID) error {
	switch version := e.transaction.FormatVersion(); {
	case !version.GetFeatures().HasInboundRewinds:
		return fmt.Errorf("the repair of channel=%s needs format_version=6, and shard=%d has format_version=%d; finish its upgrade first", id, id.Destination, version)
	case !e.getHistory().HasRecoveryAfter(0):
		return fmt.Errorf("rewind channel=%s: shard=%d has had no recovery, so it has all that its source has settled: %w", id, id.Destination, ErrBatchMismatch)
	case slices.ContainsFunc(e.primary.getSplits().ownership.ListForks(), func(fork split.Fork) bool { return fork.IsImposed && fork.Source == id.Destination }):
		// An heir continues its copy of this end by number, and would skip the replayed entries.
		return fmt.Errorf("rewind channel=%s: %w", id, errMovedAccount)
	}
	return nil
}

// rewindBatch removes the newest batch of the journal from head.
func (e *execution) rewindBatch(head *channel.Inbound) error {
	batch, previousTimeMs, err := readJournalBatch(e.reader, reservedInbound, head.ID, head.Applied.Number, head.Journal)
	if err != nil {
		return err
	}
	rejected, err := readRejections(e.reader, head.ID, batch.Previous.Number, head.Applied.Number)
	number := batch.Previous.Number
	for entry := range batch.Entries.List() {
		if number++; err == nil {
			err = e.reverseEntry(head, number, entry, rejected.FindReason(number))
		}
	}
	head.Applied, head.Journal = batch.Previous, previousTimeMs
	return err
}

// reverseEntry undoes the outcome reason of the entry number.
func (e *execution) reverseEntry(head *channel.Inbound, number uint64, entry *channel.Entry, reason channel.Reason) error {
	_, isTaken, err := e.readTakeoverMark(head, number)
	switch {
	case err != nil:
		return err
	case isTaken || entry.IsTakeover() && reason != channel.ReasonMoved || isCredited(entry, reason) && e.primary.isForeign(entry.To):
		return errMovedAccount // Another channel or shard shares that outcome.
	case reason != 0:
		e.transaction.DeleteElement(appendNumberedKey(nil, prefixRejection, head.ID, number))
		return nil
	case entry.Kind == channel.KindPromise:
		return nil
	}
	if number <= head.LastBlocked {
		e.primary.blockedVersions = blockedVersions{}
		e.transaction.DeleteElement(appendNumberedKey(nil, prefixBlockedCredit, head.ID, number))
	}
	head.CreditedTotal -= entry.GetMovedAmount()
	// A later repair may reverse the same payment under the same number, so the step's key has the sequence instead.
	step := paymentRoute{number: uint64(e.gtid.Sequence)}
	return cmp.Or(e.forceAmount(entry, sideReversedCredit), e.noteIfOverdrawn(entry.To), e.putStep(reservedReversal, step, entry, paymentAborted))
}
