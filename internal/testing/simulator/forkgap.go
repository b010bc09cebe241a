package simulator

import (
	"bytes"
	"slices"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

// A gap is a transaction from before a fork that only one side has. Only --allow-unshared may cause one (H8),
// and it may affect only the payments of which such a transaction is a step.

// listUnsharedFrames returns the frames of the split's gap.
func (sp *splitter) listUnsharedFrames() (unshared []frame.Frame) {
	if !sp.oracle.hasMovedSlots() {
		return nil
	}
	for _, position := range slices.Concat(sp.source.checker.history[:sp.findForkSequence()], slices.DeleteFunc(slices.Clone(sp.child.checker.history), func(position gtid.Position) bool {
		return !sp.child.isInherited(position)
	})) {
		f := sp.source.clusterShard.frames[position].Frame
		if f != nil && f.Kind() == frame.KindTransactions && (!sp.source.checker.contains(position) || !sp.child.checker.contains(position)) {
			unshared = append(unshared, f)
		}
	}
	return unshared
}

// checkGap accepts a gap only after the operator's consent, and the warning that docs/guarantees.md promises.
func (sp *splitter) checkGap() {
	if len(sp.listUnsharedFrames()) > 0 && !sp.isGapAllowed() {
		sp.child.failf("H8", "the sides of split=%s have different transactions before its fork, without --allow-unshared and its warning", sp.request.ID)
	}
}

func (sp *splitter) isGapAllowed() bool {
	return sp.source.clusterShard.hasGapWarning || sp.child.clusterShard.hasGapWarning
}

// excludeUnsharedPayments ends the checks of the payments whose keys occur in a gap, and reports whether there is a gap.
func (c *cluster) excludeUnsharedPayments() (hasGap bool) {
	var unshared []frame.Frame
	for _, sp := range c.splits {
		sp.checkGap()
		unshared = append(unshared, sp.listUnsharedFrames()...)
	}
	c.payers.payments = slices.DeleteFunc(c.payers.payments, func(p *payment) bool {
		isUnshared := slices.ContainsFunc(p.legs, func(moved *leg) bool {
			return slices.ContainsFunc(unshared, func(f frame.Frame) bool { return bytes.Contains(f.Payload(), []byte(moved.key)) })
		})
		if isUnshared {
			c.payers.excludedPayments = append(c.payers.excludedPayments, p)
		}
		return isUnshared
	})
	if len(unshared) > 0 {
		c.statistics["allowed_gap"]++
		c.statistics["unshared_payment"] += len(c.payers.excludedPayments)
		c.statistics["checked_payment_beside_gap"] += len(c.payers.payments)
	}
	return len(unshared) > 0
}

// findWriter returns the shard that has built the frame at position of this shard's history.
func (s *simulation) findWriter(position gtid.Position) *simulation {
	for s.isInherited(position) {
		s = s.clusterShard.creation.source
	}
	return s
}

// isInOwnersHistory is false if the frame at position is in a gap, and the present owner of a is on its other side.
func (c *cluster) isInOwnersHistory(a *account, position gtid.Position) bool {
	owner := c.shards[c.slots.GetKeyOwner(a.key)]
	return owner.checker.contains(position) || !slices.ContainsFunc(c.splits, func(sp *splitter) bool {
		return sp.isGapAllowed() && slices.ContainsFunc(sp.listUnsharedFrames(), func(f frame.Frame) bool { return f.Position() == position })
	})
}
