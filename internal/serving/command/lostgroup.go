package command

import (
	"cmp"

	"example.com/cascade/internal/model/channel"
)

// A client may repeat single legs of a group that a forced failover has lost, and those that need no stopped channel then execute.
// The restored group therefore debits only the legs that are unpaid. It is not released while such a payment may still be refunded.

// findRecordOfEntry returns the record under the key of entry with its present route and status, if it has the amount and accounts of entry.
func (e *execution) findRecordOfEntry(entry *channel.Entry) (record paymentRecord, found bool, err error) {
	value, err := e.readValue(entry.Key)
	if err != nil || value.kind != kindPayment {
		return record, false, err
	}
	record, err = decodePaymentRecord(value)
	terms, termsErr := record.decodeTermsForEntry(entry)
	if err := cmp.Or(err, termsErr); err != nil || !hasSameTerms(&channel.Entry{Key: entry.Key, From: terms.from, To: terms.to, Amount: terms.amount}, entry) {
		return record, false, err
	}
	if record.terms = nil; record.status != paymentOK {
		err = e.updateRecord(entry.Key, &record)
	}
	return record, err == nil, err
}

// restoreGroup restores the legs of the group of entry, if that is lost. Each was promised. Those that
// no destination turns out to have are released again once all their channels are open.
func (e *execution) restoreGroup(entry *channel.Entry) error {
	if _, found, err := e.readGroup(entry.Group); found || err != nil || len(entry.Legs) == 0 {
		return err
	}
	legs, err := entry.UnpackLegs()
	if err != nil {
		return err
	}
	index := 0
	for leg := range legs.List() {
		if err := e.restoreLeg(entry.Group, index, leg); err != nil {
			return err
		}
		index++
	}
	e.putElement(newGroupKey(prefixWaitingGroup, entry.Group), nil)
	return e.holdLegs(entry.Group, nil, groupProgress{restoredLegs: legs})
}

// restoreLeg debits leg and holds it at index in group, unless another request has, or may have, debited it without a refund.
func (e *execution) restoreLeg(group uint64, index int, leg *channel.Entry) error {
	isAdopted, err := e.adoptDebit(newGroupRoute(group), leg)
	if err == nil && !isAdopted {
		record, found, findErr := e.findRecordOfEntry(leg)
		if findErr != nil || found && !record.status.isDecline() {
			return findErr
		}
		// A digest may stand for a retry's payment or for its decline. Either was final, and only paying again could contradict both.
		if value, readErr := e.readValue(leg.Key); readErr != nil || value.isDigest {
			e.putRepairNote(noteSkipped, leg.Key)
			return readErr
		}
		err = e.forceDebit(newGroupRoute(group), leg)
	}
	return cmp.Or(err, e.putLegs(group, index, []channel.Entry{*leg}))
}

// restoreRefundedLegs restores the legs that restoreLeg has left to other requests, and that were refunded since. isWaiting says that one may still be.
func (e *execution) restoreRefundedLegs(group uint64, progress groupProgress) (isWaiting bool, err error) {
	index := -1
	for leg := range progress.restoredLegs.List() {
		index++
		switch record, found, err := e.findRecordOfEntry(leg); {
		case err != nil:
			return false, err
		case !found || record.route.number == 0 || record.route.isGroup() || e.primary.isForeign(leg.From):
		case record.status == paymentSent:
			isWaiting = true
		case record.status.isDecline():
			if err := e.restoreLeg(group, index, leg); err != nil {
				return false, err
			}
		}
	}
	return isWaiting, nil
}

// hasOneOutcome reports whether the payments of one ATOMIC that are pending at routes will all be credited: each is released, or a restored group completes them.
func (e *execution) hasOneOutcome(routes []paymentRoute) (bool, error) {
	areReleased := true
	for _, route := range routes {
		if !route.isGroup() {
			areReleased = false
			continue
		}
		progress, _, err := e.readGroup(route.number)
		if err != nil || len(progress.restoredLegs) > 0 {
			return err == nil, err
		}
		areReleased = areReleased && progress.isReleased
	}
	return areReleased, nil
}
