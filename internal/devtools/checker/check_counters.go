package checker

import (
	"cmp"
	"slices"
	"sort"
)

// checkCounters checks that each increment executed at most once and kept its
// reply, and that no refused one executed. It fills c.increments and c.firstIncrementAttempts.
func (c *checker) checkCounters() {
	firstAttempts, answers := map[int]*Operation{}, map[int]*Operation{}
	var highestValue int64
	for _, operation := range c.operations {
		if operation.isCounterTransaction() && operation.isAnswered() {
			highestValue = max(highestValue, operation.Value)
		}
		if !operation.isIncrement() || operation.Outcome == OutcomeRefused || operation.Outcome == OutcomeAborted {
			continue
		}
		firstAttempts[operation.Increment] = cmp.Or(firstAttempts[operation.Increment], operation)
		switch answer := answers[operation.Increment]; {
		case !operation.isAnswered():
		case answer == nil:
			answers[operation.Increment] = operation
			c.increments = append(c.increments, operation)
		case answer.Value != operation.Value || answer.GTID != operation.GTID:
			c.addViolation(PromiseIdempotence, "increment=%d returned value=%d in %s, and value=%d in %s", operation.Increment, answer.Value, answer, operation.Value, operation)
		}
	}
	for _, operation := range c.operations {
		if answer := answers[operation.Increment]; answer != nil && operation.isIncrement() && operation.Outcome == OutcomeAborted {
			c.addViolation(PromiseIdempotence, "increment=%d executed in %s, but was aborted in %s", operation.Increment, answer, operation)
		}
	}
	if highestValue > int64(len(firstAttempts)) {
		c.addViolation(PromiseIdempotence, "the counters reached value=%d, but only increment_count=%d can have executed", highestValue, len(firstAttempts))
	}
	c.firstIncrementAttempts = map[*Operation]*Operation{}
	for increment, answer := range answers {
		c.firstIncrementAttempts[firstAttempts[increment]] = answer
	}
	slices.SortFunc(c.increments, func(a, b *Operation) int { return a.GTID.Compare(b.GTID) })
	for index := 1; index < len(c.increments); index++ {
		if earlier, later := c.increments[index-1], c.increments[index]; later.Value <= earlier.Value {
			c.addViolation(PromiseDurability, "the counters had value=%d after %s, and value=%d after %s", earlier.Value, earlier, later.Value, later)
		}
	}
}

// findCounterPrefixes returns the prefixes in which the counters can have value, given the answered increments.
func (c *checker) findCounterPrefixes(value int64) sequenceRange {
	prefixes := sequenceRange{0, maxSequence}
	next := sort.Search(len(c.increments), func(index int) bool { return c.increments[index].Value > value })
	if next > 0 {
		prefixes.first = c.increments[next-1].GTID.Sequence
	}
	if next < len(c.increments) {
		prefixes.last = c.increments[next].GTID.Sequence - 1
	}
	return prefixes
}
