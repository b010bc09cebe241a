package reconcile

import (
	"example.com/cascade/internal/model/channel"
)

// If the destination has other entries than the source has settled under the same numbers, the source's count: it has their
// debits, and has told their payers. The destination reverses its own from the first difference on, and then lacks only credits.

// FindReversal returns the entries that the destination must reverse, without their Count and Amount, or nil if it has all that both ends have decided.
func (r Reader) FindReversal(id channel.ID, cut Cut) (*Loss, error) {
	// The ends agree up to the number equal, and differ at different. The search starts from the newest, because old entries expire.
	equal, different := uint64(0), min(cut.Inbound.Applied.Number, cut.Later.Settled.Number)
	if different == 0 {
		return nil, nil
	}
	if isEqual, err := r.compareJournals(id, different); isEqual || err != nil {
		return nil, err
	}
	for distance := uint64(1); different-equal > 1; distance *= 2 {
		number := different - min(distance, (different-equal)/2)
		isEqual, err := r.compareJournals(id, number)
		switch {
		case err != nil:
			return nil, err
		case isEqual:
			equal = number
		default:
			different = number
		}
		distance = min(distance, different)
	}
	return &Loss{Half: HalfDebit, IsReversal: true, Range: Range{ID: id, IsInbound: true, After: equal, Last: cut.Inbound.Applied.Number}}, nil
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
	for applied := cut.Inbound.Applied; err == nil && loss != nil && applied.Number > loss.After; {
		applied, err = rewind(applied, loss.After)
	}
	return err
}
