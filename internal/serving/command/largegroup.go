package command

import (
	"example.com/cascade/internal/model/channel"
)

// Release 0.5.0 has paid groups whose restore exceeds a frame. Their legs are debited in steps, before the entry that lists
// them is appended. Meanwhile the group awaits one promise with a zero channel, whose number counts its legs so far.
// That keeps its payments pending, and prevents its release.

// restoreLargeGroup debits some legs of such a group, and reports whether entry has to wait for a later call.
func (e *execution) restoreLargeGroup(entry *channel.Entry, reason channel.Reason) (isWaiting bool, err error) {
	legs, err := entry.UnpackLegs()
	if err != nil || len(legs) <= e.primary.getStepBudget() || reason == channel.ReasonMoved || e.primary.isForeign(entry.From) {
		return false, err
	}
	progress, found, err := e.readGroup(entry.Group)
	if err != nil || found && (len(progress.promises) != 1 || progress.promises[0].ID != channel.ID{}) {
		return false, err
	}
	if entry.IsTakeover() && !found { // The group may be finished, as restoreEntry finds out.
		return false, nil
	}
	if !found {
		progress = groupProgress{debitedAt: uint64(e.gtid.Sequence), promises: make([]awaitedEntry, 1)}
		e.putElement(e.getGroupAgeKey(entry.Group, progress.debitedAt), nil)
	}
	count, index := &progress.promises[0].number, uint64(0)
	for leg := range legs.List() {
		if index++; index <= *count {
			continue
		}
		if isWaiting && e.isBudgetSpent() {
			break
		}
		if err := e.restoreLeg(entry.Group, int(*count), leg); err != nil {
			return false, err
		}
		*count, isWaiting = index, true
	}
	e.putGroup(entry.Group, progress)
	return isWaiting, nil
}
