package simulator

import (
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

// stringPrefix starts the stored value of a string, as docs/formats.md states.
const stringPrefix = 1

// ledger is the checker's own reading of the committed logs. It reads only the writes of balances: the
// difference between two of them is an amount, which names the leg. No record or total of the product counts.
type ledger struct {
	*cluster
	// movements is indexed like the legs of the payers.
	movements []legMovements
	balances  map[*account][]balance
	// records holds, by shard, the transactions that have written a record, each with its value.
	records [][]record
	// hasLostWrites says, by shard, whether a forced failover has removed a committed transaction.
	hasLostWrites []bool
	// forkSequences holds, by child, the sequence of its fork in the history of its source.
	forkSequences map[int]gtid.Sequence
}

// legMovements holds the transactions that have changed a balance by one leg's amount.
type legMovements struct{ debits, credits, refunds []transaction }

// transaction is a committed one, in frame.
type transaction struct {
	shardIndex  int
	id          gtid.GTID
	frame       builtFrame
	committedAt time.Duration
}

// balance is the value of an account from a transaction on.
type balance struct {
	transaction
	value  int64
	freeze byte
}

type record struct {
	transaction
	key   string
	value []byte
}

// readLedger reads the present history of every shard.
func (c *cluster) readLedger() *ledger {
	l := &ledger{cluster: c, movements: make([]legMovements, len(c.payers.legs)), balances: map[*account][]balance{}, records: make([][]record, len(c.shards))}
	l.forkSequences = map[int]gtid.Sequence{}
	for _, sp := range c.splits {
		l.forkSequences[sp.request.Child] = sp.findForkSequence()
	}
	accounts := map[string]*account{}
	for _, a := range c.payers.accounts {
		accounts[a.key] = a
	}
	isRead := map[gtid.Position]bool{} // A child has frames of its source.
	for shardIndex, s := range c.shards {
		l.hasLostWrites = append(l.hasLostWrites, s.hasSlots() && s.hasLostWrites())
		for _, position := range s.checker.history {
			f := s.clusterShard.frames[position]
			if f.Frame == nil || f.Kind() != frame.KindTransactions || isRead[position] || !s.hasSlots() {
				continue
			}
			isRead[position] = true
			current := transaction{s.findWriter(position).clusterShard.shardIndex, gtid.GTID{Epoch: f.Epoch(), Sequence: f.FirstSequence()}, f, s.findCommitTime(position)}
			for writes := writeset.NewIterator(f.Payload()); writes.Next(); {
				switch written := accounts[string(writes.Key)]; {
				case written != nil && !c.isInOwnersHistory(written, position):
				case written != nil:
					l.readBalance(current, written, writes.Write)
				case writes.Kind == writeset.PutRecord || writes.Kind == writeset.PutTimedRecord:
					l.records[shardIndex] = append(l.records[shardIndex], record{current, string(writes.Key), writes.Value})
				case writes.Kind == writeset.EndTransaction:
					current.id.Sequence++
				}
			}
		}
	}
	for _, p := range c.payers.excludedPayments {
		for _, moved := range p.legs {
			l.movements[moved.amount-firstAmount] = legMovements{}
		}
	}
	return l
}

// findCommitTime returns the first time, since both the old voters and the branch of a recovery may commit a frame.
func (s *simulation) findCommitTime(position gtid.Position) time.Duration {
	first := s.now
	for _, b := range s.checker.branches {
		if b.contains(position) {
			first = min(first, b.commitTimes[position.Sequence])
		}
	}
	return first
}

func (s *simulation) hasLostWrites() bool {
	return slices.ContainsFunc(s.checker.branches, func(b *branch) bool {
		return slices.ContainsFunc(b.history, func(position gtid.Position) bool {
			f := s.clusterShard.frames[position].Frame
			return f != nil && f.Kind() == frame.KindTransactions && !s.checker.contains(position)
		})
	})
}

func (l *ledger) readBalance(current transaction, written *account, write writeset.Write) {
	if write.Kind == writeset.Delete && !l.isOwner(current, written.key) {
		return // A cleanup has deleted the copy that a split left behind.
	}
	value, freeze, ok := decodeBalance(write.Value)
	if !ok || write.Kind != writeset.Put || (write.Value[0] == stringPrefix) != (written.currency == "") {
		l.failf("ledger", "gtid=%s has a write of kind=%s with value=%q for account=%s", current.id, write.Kind, write.Value, written.key)
	}
	if !l.isOwner(current, written.key) {
		l.failf("ownership", "transaction=%s writes account=%s, which its shard does not own", current, written.key)
	}
	earlier := l.balances[written]
	l.balances[written] = append(earlier, balance{current, value, freeze})
	change := value
	switch {
	case len(earlier) > 0 && written.currency != "" && value == earlier[len(earlier)-1].value: // A hold or a freeze.
		return
	case len(earlier) > 0:
		change -= earlier[len(earlier)-1].value
	case value == written.openingBalance:
		return
	case !l.hasOwnerLostWrites(written.key): // Otherwise a repair may open an account again.
		l.failf("conservation", "gtid=%s creates account=%s with balance=%d, expected %d", current.id, written.key, value, written.openingBalance)
	}
	index := max(change, -change) - firstAmount
	if index >= 0 && index < int64(len(l.movements)) {
		switch moved, movements := l.payers.legs[index], &l.movements[index]; {
		case change < 0 && written == moved.from:
			movements.debits = append(movements.debits, current)
			return
		case change > 0 && written == moved.to:
			movements.credits = append(movements.credits, current)
			return
		case change < 0 && written == moved.to && len(movements.credits) == 1 && l.hasLostWrites[current.shardIndex]:
			movements.credits = nil // A repair has taken it back. The leg then needs its refund.
			return
		case change > 0 && written == moved.from:
			movements.refunds = append(movements.refunds, current)
			return
		}
	}
	l.failf("conservation", "gtid=%s changes account=%s by %d, which is the amount of none of its payments", current.id, written.key, change)
}

func (l *ledger) getMovements(moved *leg) legMovements { return l.movements[moved.amount-firstAmount] }

// isAffectedByLoss reports whether a shard of p has lost committed writes.
func (l *ledger) isAffectedByLoss(p *payment) bool {
	return slices.ContainsFunc(p.legs, func(moved *leg) bool {
		return l.hasOwnerLostWrites(moved.from.key) || l.hasOwnerLostWrites(moved.to.key)
	})
}

// findLegInTransit returns a leg that has a debit without a credit or refund, or the reverse, or nil.
// It skips one that the product may still hold, because an account has no room for it.
func (l *ledger) findLegInTransit() *leg {
	for _, p := range l.payers.payments {
		for _, moved := range p.legs {
			m := l.getMovements(moved)
			if len(m.debits) != len(m.credits)+len(m.refunds) && (len(m.debits) == 0 || !l.mayBeBlocked(p, moved, l.now, l.now)) {
				return moved
			}
		}
	}
	return nil
}

// findBlockedPayments returns those that stay pending, because a debited amount has arrived nowhere and has no room.
func (l *ledger) findBlockedPayments() map[*payment]bool {
	blocked := map[*payment]bool{}
	for _, p := range l.payers.payments {
		for _, moved := range p.legs {
			if m := l.getMovements(moved); len(m.debits) > len(m.credits)+len(m.refunds) && l.mayBeBlocked(p, moved, l.now, l.now) {
				blocked[p] = true
			}
		}
	}
	return blocked
}

// mayBeBlocked reports whether the refund of moved, or a credit that cannot be rejected, would have overflowed at some time from start to end.
func (l *ledger) mayBeBlocked(p *payment, moved *leg, start, end time.Duration) bool {
	return l.wouldOverflow(moved.from, moved.amount, start, end) ||
		(len(p.legs) > 1 || l.isAffectedByLoss(p)) && l.wouldOverflow(moved.to, moved.amount, start, end)
}

func (l *ledger) wouldOverflow(a *account, amount int64, start, end time.Duration) bool {
	balances := l.balances[a]
	for index, b := range balances {
		if isReplaced := index+1 < len(balances) && balances[index+1].committedAt < start; !isReplaced && b.committedAt <= end && b.value > math.MaxInt64-amount {
			return true
		}
	}
	return false
}

func (m legMovements) String() string {
	return fmt.Sprintf("debits=%v credits=%v refunds=%v", m.debits, m.credits, m.refunds)
}

func (t transaction) String() string {
	return fmt.Sprintf("%d:%s@%s", t.shardIndex, t.id, t.committedAt)
}
