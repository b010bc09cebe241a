package outbox

import (
	"slices"
	"sort"
	"time"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/serving/command"
)

// Waiter is replies that wait for the outcomes of their payments. It cannot be reused.
type Waiter struct {
	// Tickets belongs to the dispatcher until OnDone. It gets the outcomes.
	Tickets []command.Ticket
	// Timeout must be the same for all waiters.
	Timeout time.Duration
	// OnDone is called once, when every ticket is decided, at the timeout, or at Close. It must not call the dispatcher.
	OnDone func()

	deadline       time.Duration
	undecidedCount int
	isDone         bool
}

// wait is one undecided ticket.
type wait struct {
	waiter *Waiter
	ticket *command.Ticket
	number uint64
}

func (w wait) isOver() bool { return w.waiter.isDone }

func (w wait) decide(outcome command.Outcome) {
	if w.isOver() {
		return
	}
	w.ticket.IsDecided, w.ticket.Outcome = true, outcome
	w.end()
}

// end leaves the ticket as it is. It must be called once at most.
func (w wait) end() {
	if w.waiter.undecidedCount--; w.waiter.undecidedCount == 0 {
		w.waiter.finish()
	}
}

func (w *Waiter) finish() {
	if !w.isDone {
		w.isDone = true
		w.OnDone()
	}
}

// Await takes tickets whose replies have committed. It does not wait for a channel that has already been
// stuck for the timeout, because its payments would otherwise occupy the connections that others need.
func (d *Dispatcher) Await(waiter *Waiter) {
	waiter.deadline, waiter.undecidedCount = d.now+waiter.Timeout, 1
	isStuck := func(shard int) bool {
		return shard != d.options.Shard && (d.getSender(shard).getDelay() > waiter.Timeout || d.getSender(shard).head.Stop.NeedsRepair())
	}
	for index := range waiter.Tickets {
		added := wait{waiter, &waiter.Tickets[index], waiter.Tickets[index].Number}
		if d.isClosed || added.ticket.HasDestination(isStuck) || added.number == 0 && added.ticket.Group == 0 {
			continue
		}
		if waiter.undecidedCount++; added.ticket.Group != 0 {
			d.groupWaits[added.ticket.Group] = append(d.groupWaits[added.ticket.Group], added)
		} else {
			d.getSender(added.ticket.Destination).addWait(added)
		}
	}
	if waiter.undecidedCount--; waiter.undecidedCount == 0 {
		waiter.finish()
	} else {
		d.waiters = append(d.waiters, waiter)
	}
}

func (d *Dispatcher) expireWaiters() {
	count, hasExpired := 0, false
	for ; count < len(d.waiters) && (d.waiters[count].isDone || d.isClosed || d.now >= d.waiters[count].deadline); count++ {
		if waiter := d.waiters[count]; !waiter.isDone {
			for index := range waiter.Tickets {
				d.dropGroupWaits(waiter.Tickets[index].Group, waiter)
			}
			hasExpired = true
			waiter.finish()
		}
	}
	d.waiters = slices.Delete(d.waiters, 0, count)
	for _, s := range d.channels {
		if hasExpired && s != nil {
			s.waits = slices.DeleteFunc(s.waits, wait.isOver)
		}
	}
}

func (d *Dispatcher) dropGroupWaits(group uint64, waiter *Waiter) {
	if d.groupWaits[group] = slices.DeleteFunc(d.groupWaits[group], func(w wait) bool { return w.waiter == waiter }); len(d.groupWaits[group]) == 0 {
		delete(d.groupWaits, group)
	}
}

func (d *Dispatcher) finishGroup(finished command.FinishedGroup) {
	for _, w := range d.groupWaits[finished.Group] {
		if finished.IsForeign {
			w.end()
		} else {
			w.decide(finished.Outcome)
		}
	}
	delete(d.groupWaits, finished.Group)
}

func (s *sender) addWait(added wait) {
	if !s.resolveWait(added) {
		s.waits = slices.Insert(s.waits, s.countWaitsUpTo(added.number), added)
	}
}

// moveWaits takes the result of a settlement.
func (s *sender) moveWaits(moves []command.Move) {
	for _, move := range moves {
		first, end := s.countWaitsUpTo(move.FromNumber-1), s.countWaitsUpTo(move.FromNumber)
		moved := slices.Clone(s.waits[first:end])
		s.waits = slices.Delete(s.waits, first, end)
		for _, w := range moved {
			if w.number = move.ToNumber; w.number == 0 {
				w.end()
			} else {
				s.dispatcher.getSender(move.ToDestination).addWait(w)
			}
		}
	}
}

func (s *sender) countWaitsUpTo(number uint64) int {
	if count := len(s.waits); count == 0 || s.waits[count-1].number <= number {
		return count
	}
	return sort.Search(len(s.waits), func(index int) bool { return s.waits[index].number > number })
}

func (s *sender) resolveWaits() {
	count := s.countWaitsUpTo(s.verifiedNumber)
	remaining := slices.DeleteFunc(s.waits[:count], s.resolveWait)
	s.waits = s.waits[count-len(remaining):]
	copy(s.waits, remaining)
}

// endWaitsUpTo leaves the tickets up to number undecided, so that their clients ask again.
func (s *sender) endWaitsUpTo(number uint64) {
	count := s.countWaitsUpTo(number)
	for _, w := range s.waits[:count] {
		if !w.isOver() {
			w.end()
		}
	}
	s.waits = slices.Delete(s.waits, 0, count)
}

// resolveWait reports whether w is over. An outcome is told only once the source has stored it, because reads, retries and conditions find it there.
func (s *sender) resolveWait(w wait) bool {
	if w.isOver() {
		return true
	}
	number := w.number
	if number <= s.verified.Settled || number > s.verifiedNumber {
		return false
	}
	if number > s.head.Settled.Number {
		s.settleAt = min(s.settleAt, s.dispatcher.now)
		return false
	}
	reason := s.verified.Rejected.FindReason(number)
	if reason == channel.ReasonMoved || s.verified.IsBlocked(number) || reason != 0 && number <= s.head.LastBlocked {
		return false // It has another entry now, or its amount may be blocked, which only a retry can tell.
	}
	if reason == 0 && s.dispatcher.cededSlots.Contains(w.ticket.Slot) {
		w.end() // The payer's new owner may not have stored the outcome yet.
		return true
	}
	w.decide(command.Outcome{Reason: reason, CreditToken: gtid.Token{Shard: s.id.Destination, GTID: s.verified.CreditedAt}})
	return true
}
