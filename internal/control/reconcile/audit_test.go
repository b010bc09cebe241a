package reconcile

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"example.com/cascade/internal/model/channel"
)

// history is a channel's entries. Entry n moves 1<<n, so an amount names its entries.
type history struct {
	// rejected and renamed list the numbers of the entries that are rejected, and that have another key.
	rejected, renamed []uint64
}

const (
	entryCount = 7
	batchSize  = 3
)

// build returns the journal of the first count entries, and their outcomes.
func (h history) build(count uint64) (batches []channel.Batch, total outcomes) {
	for number := uint64(1); number <= count; number++ {
		if number%batchSize == 1 {
			batches = append(batches, channel.Batch{Previous: total.position})
		}
		entry := channel.Entry{Kind: channel.KindCredit, Amount: 1 << number, Key: fmt.Append(nil, number, slices.Contains(h.renamed, number))}
		batch, encoded := &batches[len(batches)-1], entry.Append(nil)
		batch.Entries, total.position = append(batch.Entries, encoded...), total.position.Advance(&entry, encoded)
		if rejection := (channel.Rejection{Number: number, Reason: 3}); slices.Contains(h.rejected, number) {
			batch.Rejected = append(batch.Rejected, rejection)
			total.rejectedTotal, total.rejectionHash = total.rejectedTotal+1<<number, rejection.ExtendHash(total.rejectionHash)
		}
	}
	return batches, total
}

// sumAccepted returns the amount of the entries after first, up to last, that are not rejected.
func (h history) sumAccepted(after, last uint64) (amount uint64) {
	for number := after + 1; number <= last; number++ {
		if !slices.Contains(h.rejected, number) {
			amount += 1 << number
		}
	}
	return amount
}

type numbers struct{ earlierSettled, applied, settled, sent uint64 }

// runAudit reads one batch at a time, and also returns the amount of the half payments that the loss lists.
func runAudit(source, destination history, n numbers) (totals Totals, loss *Loss, listedAmount uint64, err error) {
	var cut Cut
	journals := map[bool][]channel.Batch{}
	var applied, settled outcomes
	journals[true], applied = destination.build(n.applied)
	journals[false], settled = source.build(n.settled)
	_, sent := source.build(n.sent)
	cut.Earlier.Settled.Number = n.earlierSettled
	cut.Inbound = channel.Inbound{Applied: applied.position, CreditedTotal: applied.position.Total - applied.rejectedTotal, Rejections: applied.rejectionHash}
	cut.Later = channel.Outbound{Sent: sent.position, Settled: settled.position, RefundedTotal: settled.rejectedTotal, Rejections: settled.rejectionHash}
	read := func(unread Range) []channel.Batch { return journals[unread.IsInbound][unread.After/batchSize:][:1] }
	audit := NewAudit(channel.ID{Destination: 1}, cut)
	for unread := audit.GetUnread(); !unread.IsEmpty(); unread = audit.GetUnread() {
		if err := audit.AddBatches(read(unread)); err != nil {
			return totals, nil, 0, err
		}
	}
	if totals, loss, err = audit.Finish(); loss == nil {
		return totals, nil, 0, err
	}
	for unread := loss.Range; !unread.IsEmpty(); {
		batches, err := unread.Take(read(unread))
		if err != nil {
			return totals, nil, 0, err
		}
		for _, payment := range loss.ListHalfPayments(batches[0]) {
			listedAmount += uint64(payment.Amount)
		}
	}
	return totals, loss, listedAmount, nil
}

func listNumbers() (all []numbers) {
	for sent := range uint64(entryCount + 1) {
		for settled := range sent + 1 {
			for earlierSettled := range settled + 1 {
				for applied := range uint64(entryCount + 1) {
					all = append(all, numbers{earlierSettled, applied, settled, sent})
				}
			}
		}
	}
	return all
}

func TestAuditFindsExactlyTheLostHalves(t *testing.T) {
	shared := history{rejected: []uint64{2, 6}}
	for _, n := range listNumbers() {
		var lostDebits, lostCredits uint64
		if lostDebits = shared.sumAccepted(n.sent, n.applied); n.earlierSettled > n.applied {
			lostCredits = shared.sumAccepted(n.applied, n.settled)
		}
		totals, loss, listedAmount, err := runAudit(shared, shared, n)
		hasLoss := n.applied > n.sent || n.earlierSettled > n.applied
		if err != nil || (loss != nil) != hasLoss || totals.LostDebits != lostDebits || totals.LostCredits != lostCredits || listedAmount != lostDebits+lostCredits {
			t.Fatalf("%+v: totals=%+v loss=%+v listed_amount=%d error=%v, expected lost_debits=%d lost_credits=%d", n, totals, loss, listedAmount, err, lostDebits, lostCredits)
		}
		if totals.InTransit > totals.Debited || n.applied == n.sent && n.settled == n.sent && totals.InTransit != 0 {
			t.Fatalf("%+v: totals=%+v", n, totals)
		}
	}
}

func TestAuditFindsEachDivergenceInSettledEntries(t *testing.T) {
	const number = 4
	for _, destination := range []history{{rejected: []uint64{number}}, {renamed: []uint64{number}}} {
		for _, n := range listNumbers() {
			isShared := min(n.applied, n.settled) >= number
			_, loss, _, err := runAudit(history{}, destination, n)
			if isShared && destination.rejected != nil {
				if err != nil || loss == nil || loss.Half != HalfCredit || loss.After != 0 || loss.Last != n.settled {
					t.Fatalf("%+v with destination=%+v: loss=%+v error=%v, expected a replay of all settled entries", n, destination, loss, err)
				}
			} else if errors.Is(err, ErrDiverged) != isShared {
				t.Fatalf("%+v with destination=%+v: error=%v, expected a divergence: %t", n, destination, err, isShared)
			}
			if !isShared && destination.renamed != nil && n.applied >= n.sent && n.sent >= number && (loss == nil || loss.After != n.settled || loss.Last != n.applied) {
				t.Fatalf("%+v with destination=%+v: loss=%+v, expected all unsettled entries of the destination", n, destination, loss)
			}
		}
	}
}

func TestTakeRefusesAGapInTheJournal(t *testing.T) {
	batches, _ := history{}.build(entryCount)
	unread := Range{After: 1, Last: entryCount}
	if taken, err := unread.Take(batches[1:]); err == nil {
		t.Fatalf("took %d batches after a gap", len(taken))
	}
	if taken, err := unread.Take([]channel.Batch{batches[0], batches[2]}); err != nil || len(taken) != 1 || unread.After != batchSize {
		t.Fatalf("took %d batches up to number=%d with error=%v, expected only the one before the gap", len(taken), unread.After, err)
	}
}
