package checker

import (
	"cmp"
	"math"
	"slices"

	"example.com/cascade/internal/model/gtid"
)

const (
	// creationSequence stands for the transaction that created the accounts.
	// It is at or before the real one, and so before every payment.
	creationSequence gtid.Sequence = 1
	maxSequence      gtid.Sequence = math.MaxUint64
)

// sequenceRange is a set of prefixes of the history, named by their last sequences, both inclusive.
type sequenceRange struct{ first, last gtid.Sequence }

func (p *Payment) isCommitted() bool {
	return p.Outcome == OutcomeOK || p.Outcome == OutcomeInsufficient || p.Outcome == OutcomeDeclined
}

func fillBalances(balance int64) (balances Balances) {
	for account := range balances {
		balances[account] = balance
	}
	return balances
}

// replayPayments executes the committed payments in the order of their GTIDs, and fills c.prefixes.
func (c *checker) replayPayments() {
	var committed []*Payment
	for index := range c.record.Payments {
		if payment := &c.record.Payments[index]; payment.isCommitted() {
			committed = append(committed, payment)
		} else if payment.Outcome != OutcomeAbsent {
			c.addViolation(PromiseLedger, "the record of payment=%d does not have terms=%+v", index, payment.Terms)
		}
	}
	slices.SortFunc(committed, func(a, b *Payment) int { return cmp.Compare(a.GTID.Sequence, b.GTID.Sequence) })
	c.CommittedCount = len(committed)
	c.prefixes = map[Balances][]sequenceRange{fillBalances(absentBalance): {{0, 0}}}
	balances, first := fillBalances(initialBalance), creationSequence
	for _, payment := range committed {
		if isCovered := balances[payment.From] >= payment.Amount; payment.Outcome != OutcomeDeclined && isCovered != (payment.Outcome == OutcomeOK) {
			c.addViolation(PromiseLedger, "the payment at gtid=%s has outcome=%s, but a replay gives balance=%d for amount=%d",
				payment.GTID, payment.Outcome, balances[payment.From], payment.Amount)
		}
		if payment.Outcome == OutcomeOK {
			c.prefixes[balances] = append(c.prefixes[balances], sequenceRange{first, payment.GTID.Sequence - 1})
			balances[payment.From] -= payment.Amount
			balances[payment.To] += payment.Amount
			first = payment.GTID.Sequence
		}
	}
	c.prefixes[balances] = append(c.prefixes[balances], sequenceRange{first, maxSequence})
	if balances != c.record.FinalBalances {
		c.addViolation(PromiseLedger, "the final balances are %v, but a replay of the payments gives %v", c.record.FinalBalances, balances)
	}
}

// checkPaymentReplies compares every reply about a payment with its final record, and fills c.executions.
func (c *checker) checkPaymentReplies() {
	payments := c.record.Payments
	c.executions, c.attemptCounts = make([]*Operation, len(payments)), make([]int, len(payments))
	isSettled := make([]bool, len(payments))
	for _, operation := range c.operations {
		if operation.Kind != KindTransfer && operation.Kind != KindReadPayment {
			continue
		}
		if operation.isAnswered() && operation.Outcome != OutcomeAbsent {
			c.checkPaymentSurvived(operation)
			isSettled[operation.Payment] = true
		}
		// On any other route, a payment may be called a duplicate of itself.
		if operation.Kind != KindTransfer || operation.Outcome == OutcomeRefused || operation.Outcome == OutcomeDuplicate && operation.Route == RouteDirect {
			continue
		}
		c.attemptCounts[operation.Payment]++
		execution := &c.executions[operation.Payment]
		if *execution != nil && (*execution).IsAcknowledgement() && operation.IsAcknowledgement() {
			c.addViolation(PromiseLedger, "payment=%d executed twice: %s, and %s", operation.Payment, *execution, operation)
		}
		if *execution == nil || operation.IsAcknowledgement() {
			*execution = operation
		}
	}
	for index, payment := range payments {
		switch isUnknown := c.executions[index] != nil && !isSettled[index]; {
		case payment.isCommitted() && c.executions[index] == nil:
			c.addViolation(PromiseRefusal, "payment=%d is in the history at gtid=%s, but every attempt was refused or called a duplicate", index, payment.GTID)
		case isUnknown && payment.isCommitted():
			c.UnknownCommittedCount++
		case isUnknown:
			c.UnknownDiscardedCount++
		}
	}
}

func (c *checker) checkPaymentSurvived(operation *Operation) {
	payment := &c.record.Payments[operation.Payment]
	expected := operation.Outcome
	if expected == OutcomeDuplicate {
		expected = OutcomeOK
	}
	hasSameGTID := operation.GTID == payment.GTID || expected != OutcomeOK && operation.Kind == KindTransfer // A decline has no token.
	if payment.Outcome != expected || !hasSameGTID {
		c.addViolation(PromiseDurability, "payment=%d finally has outcome=%s gtid=%s, after %s", operation.Payment, payment.Outcome, payment.GTID, operation)
	}
}

// checkEpochs checks that one node acknowledges in each epoch, that all GTIDs
// form one history, and that each payment in it was sent to its epoch's primary (P2).
func (c *checker) checkEpochs() {
	var ids []gtid.GTID
	for _, increment := range c.increments {
		ids = append(ids, increment.GTID)
	}
	for _, operation := range c.operations {
		if !operation.IsAcknowledgement() {
			continue
		}
		if operation.Kind == KindSetRegister {
			ids = append(ids, operation.GTID)
		}
		if operation.Route != RouteDirect {
			continue
		}
		if primary, isKnown := c.Primaries[operation.GTID.Epoch]; !isKnown {
			c.Primaries[operation.GTID.Epoch] = operation.Node
		} else if primary != operation.Node {
			c.addViolation(PromiseOnePrimary, "node=%s acknowledged writes in the same epoch as %s", primary, operation)
		}
	}
	wasSentToPrimary := make([]bool, len(c.record.Payments))
	for _, operation := range c.operations {
		if operation.Kind == KindTransfer && operation.Outcome != OutcomeRefused &&
			(operation.Route != RouteDirect || operation.Node == c.Primaries[c.record.Payments[operation.Payment].GTID.Epoch]) {
			wasSentToPrimary[operation.Payment] = true
		}
	}
	for index, payment := range c.record.Payments {
		if !payment.isCommitted() {
			continue
		}
		ids = append(ids, payment.GTID)
		if primary, isKnown := c.Primaries[payment.GTID.Epoch]; isKnown && !wasSentToPrimary[index] && c.executions[index] != nil {
			c.addViolation(PromiseOnePrimary, "payment=%d was merged: it has gtid=%s, but that epoch's primary=%s never accepted it", index, payment.GTID, primary)
		}
	}
	slices.SortFunc(ids, gtid.GTID.Compare)
	for index := 1; index < len(ids); index++ {
		if ids[index].Sequence <= ids[index-1].Sequence {
			c.addViolation(PromiseOnePrimary, "two writes have gtid=%s and gtid=%s, which no one history holds", ids[index-1], ids[index])
		}
	}
}
