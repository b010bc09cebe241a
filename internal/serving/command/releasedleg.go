package command

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
)

// A payment is identified by its key. A retry after a forced failover is in another group, or in none, and a second
// forced failover can return to the first request. Its group may have released the leg, and await that undelivered credit.

// adoptReleasedLeg gives the debit of such a leg to entry, which a restore has appended at route, and which its destination has credited.
func (e *execution) adoptReleasedLeg(route paymentRoute, entry *channel.Entry) (isAdopted bool, err error) {
	record, found, err := e.findRecordOfEntry(entry)
	if !found || !record.route.isGroup() {
		return false, err
	}
	released := *entry
	released.Kind, released.Group = channel.KindPromisedCredit, record.route.number
	progress, _, err := e.readGroup(released.Group)
	keyHash := xxh3.Hash(entry.Key)
	index := slices.IndexFunc(progress.credits, func(awaited awaitedEntry) bool { return awaited.keyHash == keyHash })
	if err != nil || index < 0 {
		return false, err
	}
	if isCanceled, err := e.cancelCredit(progress.credits[index].paymentRoute, &released, route.ID); !isCanceled || err != nil {
		return false, err
	}
	// A settlement advances only the group that its entry names, so the former group must stop waiting.
	progress.setCreditToken(entry, gtid.Token{Shard: route.Destination})
	if progress.credits = slices.Delete(progress.credits, index, index+1); len(progress.credits) == 0 && progress.isReleased {
		e.deleteGroup(released.Group, progress)
	} else {
		e.putGroup(released.Group, progress)
	}
	hasGroup, err := e.restoreRelease(route, entry)
	if hasGroup {
		route = newGroupRoute(entry.Group)
	}
	e.putMovedRoute(entry.Key, route)
	return true, err
}

// cancelCredit keeps the entry released, whose route was former, from crediting its payee. An entry
// that is still in the channel restored precedes the restored ones, so its destination has credited it.
func (e *execution) cancelCredit(former paymentRoute, released *channel.Entry, restored channel.ID) (isCanceled bool, err error) {
	displaced, isDisplaced, err := e.findDisplaced(released)
	switch {
	case err != nil || !isDisplaced && former.ID == restored:
		return false, err
	case isDisplaced:
		err = e.deleteDisplaced(displaced)
	default:
		e.putVoid(former)
	}
	return true, cmp.Or(err, e.addHeldTotal(-released.GetMovedAmount()))
}
