package checker

import (
	"cmp"
	"slices"
	"time"

	"example.com/cascade/internal/model/gtid"
)

// checkOrder finds for each reply the shortest prefix of the history that
// explains it and includes all that it must: on a primary, whatever any client
// had seen before the request; on a replica, its token and whatever is older
// than MaxStaleness; on both, whatever its connection has seen. Choosing the
// shortest constrains later replies least, so one pass decides.
func (c *checker) checkOrder() {
	byEnd := slices.Clone(c.operations)
	slices.SortFunc(byEnd, func(a, b *Operation) int { return cmp.Compare(a.End, b.End) })
	observed := make(map[*Operation]gtid.Sequence, len(c.operations))
	current, stale := timeline{byEnd, observed, creationSequence}, timeline{byEnd, observed, 0}
	byConnection := map[int]gtid.Sequence{}
	for _, operation := range c.operations {
		floor := current.advance(operation.Start)
		if operation.isReplicaRead() {
			if floor = operation.GTID.Sequence; c.limits.MaxStaleness > 0 {
				floor = max(floor, stale.advance(operation.Start-c.limits.MaxStaleness))
			}
		}
		// Without an acknowledgement, another connection's attempt may have executed the write first.
		if !operation.isWrite() || operation.Kind == KindSetRegister || operation.IsAcknowledgement() {
			floor = max(floor, byConnection[operation.Connection])
		}
		if sequence, isExecution := c.findExecutionSequence(operation); isExecution && sequence <= floor {
			c.addViolation(PromiseDurability, "%s wrote sequence=%d, but sequence=%d was visible before it was sent", operation, sequence, floor)
		}
		if operation.isAnswered() {
			observed[operation] = c.findObservedSequence(operation, floor)
			byConnection[operation.Connection] = max(byConnection[operation.Connection], observed[operation])
		}
	}
}

// timeline tracks the highest sequence that clients had seen by some time.
type timeline struct {
	// remaining is sorted by End.
	remaining []*Operation
	observed  map[*Operation]gtid.Sequence
	highest   gtid.Sequence
}

// advance returns the highest sequence in a reply before now, which must not decrease between calls.
func (t *timeline) advance(now time.Duration) gtid.Sequence {
	for ; len(t.remaining) > 0 && t.remaining[0].End < now; t.remaining = t.remaining[1:] {
		t.highest = max(t.highest, t.observed[t.remaining[0]])
	}
	return t.highest
}

// findExecutionSequence returns the sequence of a committed write that did not execute before operation was sent.
func (c *checker) findExecutionSequence(operation *Operation) (sequence gtid.Sequence, isExecution bool) {
	if answer := c.firstIncrementAttempts[operation]; answer != nil {
		return answer.GTID.Sequence, true
	}
	if operation.Kind != KindTransfer {
		return operation.GTID.Sequence, operation.IsAcknowledgement()
	}
	payment := &c.record.Payments[operation.Payment]
	return payment.GTID.Sequence, payment.isCommitted() && c.executions[operation.Payment] == operation
}

// findObservedSequence returns the shortest prefix at or after floor that explains an answered operation.
func (c *checker) findObservedSequence(operation *Operation, floor gtid.Sequence) gtid.Sequence {
	candidates := c.listExplainingPrefixes(operation)
	for _, candidate := range candidates {
		if candidate.last >= floor {
			return max(candidate.first, floor)
		}
	}
	promise := choosePromise(operation, PromiseLinearizability)
	if len(candidates) == 0 {
		c.addViolation(promise, "%s returned balances=%v, which no prefix of the history has", operation, operation.Balances)
	} else {
		c.addViolation(promise, "%s saw at most sequence=%d; expected at least sequence=%d", operation, candidates[len(candidates)-1].last, floor)
	}
	return 0
}

func (c *checker) listExplainingPrefixes(operation *Operation) []sequenceRange {
	switch operation.Kind {
	case KindReadCounters, KindReplicaCounters:
		return []sequenceRange{c.findCounterPrefixes(operation.Value)}
	case KindSetRegister, KindGetRegister, KindPlainWrite, KindIncrement, KindWatchedIncrement, KindRESP3Increment:
		return []sequenceRange{{operation.GTID.Sequence, maxSequence}}
	case KindTransfer, KindReadPayment:
		payment := &c.record.Payments[operation.Payment]
		if operation.Outcome == OutcomeAbsent && operation.End >= c.expiryTimes[operation.Payment] {
			return []sequenceRange{{0, maxSequence}}
		}
		if operation.Outcome == OutcomeAbsent && payment.isCommitted() {
			return []sequenceRange{{0, payment.GTID.Sequence - 1}}
		}
		return []sequenceRange{{payment.GTID.Sequence, maxSequence}}
	}
	if operation.Balances == nil {
		return nil
	}
	return c.prefixes[*operation.Balances]
}
