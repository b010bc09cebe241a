package reconcile

import (
	"cmp"
	"errors"
	"fmt"

	"example.com/cascade/internal/model/channel"
)

// If the destination has other entries than the source has settled under the same numbers, the source's count: it has their
// debits, and has told their payers. The destination reverses its own from the first difference on, and then lacks only credits.

// FindReversal returns the entries that the destination must reverse, without their Count and Amount, or nil if it has all that both ends have decided.
func (r Reader) FindReversal(id channel.ID, cut Cut) (*Loss, error) {
	different := min(cut.Inbound.Applied.Number, cut.Later.Settled.Number)
	if different == 0 {
		return nil, nil
	}
	if isEqual, err := r.compareJournals(id, different); isEqual || err != nil {
		return nil, err
	}
	equal, err := findLastMatch(different, func(number uint64) (bool, error) { return r.compareJournals(id, number) })
	if err != nil {
		return nil, err
	}
	return &Loss{Half: HalfDebit, IsReversal: true, Range: Range{ID: id, IsInbound: true, After: equal, Last: cut.Inbound.Applied.Number}}, nil
}

// findLastMatch returns the last number below upper for which isMatch holds, or 0. isMatch must hold
// for a prefix of the numbers. The search starts from the newest, because old entries expire.
func findLastMatch(upper uint64, isMatch func(number uint64) (bool, error)) (lower uint64, err error) {
	for distance := uint64(1); upper-lower > 1; distance *= 2 {
		number := upper - min(distance, (upper-lower)/2)
		switch matches, err := isMatch(number); {
		case err != nil:
			return 0, err
		case matches:
			lower = number
		default:
			upper = number
		}
		distance = min(distance, upper)
	}
	return lower, nil
}

// checkReplayIsPossible fails unless the source's journal has all that a rewind towards the number kept removes.
// That includes the entries before kept in the same batch of the destination, whose credits are valid.
func (r Reader) checkReplayIsPossible(id channel.ID, kept uint64) error {
	batchStart, err := findLastMatch(kept+1, func(number uint64) (isInEarlierBatch bool, err error) {
		batches, err := r.ReadJournal(Range{ID: id, IsInbound: true, After: number - 1, Last: number})
		switch {
		case errors.Is(err, channel.ErrJournalExpired): // FindReversal has read the batch of the entry kept+1.
			return true, nil
		case err != nil || len(batches) == 0:
			return false, cmp.Or(err, fmt.Errorf("the journal of shard=%d %w number=%d", id.Destination, ErrEntryMissing, number))
		}
		return batches[0].GetEnd().Number <= kept, nil
	})
	if err == nil {
		_, err = r.takeBatches(&Range{ID: id, After: batchStart, Last: batchStart + 1})
	}
	return err
}

// compareJournals reports whether both ends have the same entries up to number.
func (r Reader) compareJournals(id channel.ID, number uint64) (bool, error) {
	var positions [2]channel.Position
	for index := range positions {
		batches, err := r.takeBatches(&Range{ID: id, IsInbound: index == 0, After: number - 1, Last: number})
		if err != nil {
			return false, err
		}
		positions[index] = batches[0].GetEnd()
	}
	return positions[0].Matches(positions[1]), nil
}

// takeBatches reads the start of unread, and removes it from that range.
func (r Reader) takeBatches(unread *Range) ([]channel.Batch, error) {
	batches, err := r.ReadJournal(*unread)
	if err != nil {
		return nil, err
	}
	return unread.Take(batches)
}

// auditReversal is FindReversal with the Count and Amount. It returns divergence if there is nothing to reverse.
func (r Reader) auditReversal(id channel.ID, cut Cut, divergence error) (*Loss, error) {
	loss, err := r.FindReversal(id, cut)
	if err != nil {
		return nil, err
	} else if loss == nil {
		return nil, divergence
	}
	for unread := loss.Range; !unread.IsEmpty(); {
		batches, err := r.takeBatches(&unread)
		if err != nil {
			return nil, err
		}
		for _, batch := range batches {
			for _, payment := range loss.ListHalfPayments(batch) {
				loss.Count, loss.Amount = loss.Count+1, loss.Amount+uint64(payment.Amount)
			}
		}
	}
	return loss, nil
}

// Reverse compares the ends of the channel id, and calls rewind until the destination has none of the entries that differ.
// rewind executes a command.NewRewindCall, and returns its position.
func (r Reader) Reverse(id channel.ID, rewind func(applied channel.Position, kept uint64) (channel.Position, error)) error {
	cut, _, err := r.ReadCut(id)
	if err != nil {
		return err
	}
	loss, err := r.FindReversal(id, cut)
	if loss != nil {
		err = r.checkReplayIsPossible(id, loss.After)
	}
	for applied := cut.Inbound.Applied; err == nil && loss != nil && applied.Number > loss.After; {
		applied, err = rewind(applied, loss.After)
	}
	return err
}
