package command

import (
	"cmp"
	"errors"
)

// Only the debit of a payment may be refused (X17). The calls of a channel, which do all later work, therefore divide it into
// steps: one entry, one leg's answer, or one blocked amount. A call always takes its first step, and no further one
// once it has read or written the budget. The largest step is that of a group, whose size is checked before its debit.

// DefaultStepBudget is the default of Settings.StepBudget.
const DefaultStepBudget = 1 << 20

// ErrNoSpaceForRemovals is a result of Settings.CheckSpace that refuses removals too. They take space before they free any.
var ErrNoSpaceForRemovals = errors.New("the disk of the primary or of several voters has no room even for deletions; wait for earlier ones to free space, or add space")

func (s *Settings) getStepBudget() int { return cmp.Or(s.StepBudget, DefaultStepBudget) }

// getMaxLegsSize bounds the encoded legs of a new group. Its release writes them once for each leg that leaves the shard.
func (s *Settings) getMaxLegsSize() int { return s.getStepBudget() / 2 }

func (s *Settings) checkSpace() error {
	if s.CheckSpace == nil {
		return nil
	}
	return s.CheckSpace()
}

// isDiskExhausted reports whether even the work for debited payments must wait for space, unless it is a refund.
func (s *Settings) isDiskExhausted() bool { return errors.Is(s.checkSpace(), ErrNoSpaceForRemovals) }

// stepMeter is the Reader of a channel's call, and is zero during any other. readSize counts from the start of the first step.
type stepMeter struct {
	Reader
	readSize   int
	hasStarted bool
}

// Get implements Reader.
func (m *stepMeter) Get(key, buffer []byte) ([]byte, bool, error) {
	value, found, err := m.Reader.Get(key, buffer)
	m.readSize += len(value)
	return value, found, err
}

// GetElement implements Reader.
func (m *stepMeter) GetElement(key, buffer []byte) ([]byte, bool, error) {
	value, found, err := m.Reader.GetElement(key, buffer)
	m.readSize += len(value)
	return value, found, err
}

// IterateElements implements Reader.
func (m *stepMeter) IterateElements(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	return m.Reader.IterateElements(lower, upper, reverse, func(key, value []byte) bool {
		m.readSize += len(value)
		return visit(key, value)
	})
}

// runMetered runs the handler of a channel's call that may write.
func (e *execution) runMetered(run func(*execution, *ChannelResult) error, result *ChannelResult) error {
	e.meter.Reader, e.reader = e.reader, &e.meter
	err := run(e, result)
	e.reader, e.meter = e.meter.Reader, stepMeter{}
	return err
}

// startStep reports whether the call may take another step.
func (e *execution) startStep() bool {
	if !e.meter.hasStarted {
		e.meter.hasStarted, e.meter.readSize = true, 0
		return true
	}
	return !e.isBudgetSpent()
}

func (e *execution) isBudgetSpent() bool {
	writeSize := len(e.transaction.Pending()) + e.primary.unflushedSize - e.savedUnflushedSize
	return e.meter.hasStarted && max(e.meter.readSize, writeSize) >= e.primary.getStepBudget()
}

// mayReadBalance is false once one step has read far more than the budget, because large values have replaced the accounts of its legs.
func (e *execution) mayReadBalance() bool {
	const maxBudgetMultiple = 64
	return e.meter.readSize < maxBudgetMultiple*e.primary.getStepBudget()
}
