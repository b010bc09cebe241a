package command

import (
	"cmp"
	"errors"

	"example.com/cascade/internal/model/channel"
)

// A takeover reaches the destination of its origin from the payer's new owner, before or after the origin itself. The first
// of them decides the payment. From the first takeover on, a mark holds the outcome, and the origin's channel changes no balance for it.
//
//	mark: prefixTaken, origin's channel, number (8 bytes) -> reason, the highest shard that has taken it over (uvarints)

// errAwaitsRepair leaves an entry, and all after it, for a later delivery.
var errAwaitsRepair = errors.New("the channel of the takeover's origin has not agreed since the recovery")

// takeoverMark is the outcome of an origin.
type takeoverMark struct {
	reason channel.Reason
	taker  int
}

func (e *execution) readTakeoverMark(origin *channel.Inbound, number uint64) (mark takeoverMark, found bool, err error) {
	if number > origin.LastTaken {
		return mark, false, nil
	}
	encoded, found, err := e.reader.GetElement(appendNumberedKey(nil, prefixTaken, origin.ID, number), nil)
	if err != nil || !found {
		return mark, false, err
	}
	input := decoder{remaining: encoded}
	return takeoverMark{channel.Reason(input.readUvarint()), int(input.readUvarint())}, true, input.err
}

// readOrigin returns the head of the channel of the takeover's origin to destination, and its outcome. That is channel.ReasonMoved if it has none.
func (e *execution) readOrigin(destination int, entry *channel.Entry) (origin channel.Inbound, mark takeoverMark, err error) {
	number := entry.Origin.Number
	if origin, err = readInbound(e.reader, channel.ID{Source: entry.Origin.Source, Destination: destination}); err != nil {
		return origin, mark, err
	}
	mark, found, err := e.readTakeoverMark(&origin, number)
	if found || err != nil {
		return origin, mark, err
	}
	if number > origin.Applied.Number {
		return origin, takeoverMark{reason: channel.ReasonMoved}, nil
	}
	rejections, err := readRejections(e.reader, origin.ID, number-1, number)
	return origin, takeoverMark{reason: rejections.FindReason(number)}, err
}

// decideTakeover returns the outcome that the origin of entry has, or else the one that it gets now.
func (e *execution) decideTakeover(entry *channel.Entry) (channel.Reason, error) {
	origin, mark, err := e.readOrigin(e.primary.Shard, entry)
	if err != nil || mark.reason != channel.ReasonMoved {
		return mark.reason, err
	}
	// The origin may have been credited before an imposed fork. Its replay would then credit the heir again.
	if e.primary.isOfHeir(entry.To) && e.getHistory().HasRecoveryAfter(origin.AgreedEpoch) {
		return 0, errAwaitsRepair
	}
	if e.primary.isForeign(entry.To) {
		return channel.ReasonMoved, nil
	}
	if entry.Kind == channel.KindPromisedCredit {
		return 0, nil
	}
	_, reason, err := e.checkPayee(entry)
	return reason, err
}

// applyTakeover gives the origin of the takeover at route the outcome reason. Only a replay can change an outcome.
func (e *execution) applyTakeover(head *channel.Inbound, route paymentRoute, entry *channel.Entry, reason channel.Reason) error {
	origin, mark, err := e.readOrigin(head.Destination, entry)
	// A higher shard has got the payer from this source, and its outcome counts.
	if err != nil || reason == channel.ReasonMoved || mark.taker > route.Source {
		return err
	}
	originRoute := paymentRoute{origin.ID, entry.Origin.Number}
	e.putElement(appendNumberedKey(nil, prefixTaken, origin.ID, originRoute.number), appendUvarints(nil, uint64(reason), uint64(route.Source)))
	origin.LastTaken = max(origin.LastTaken, originRoute.number)
	e.putInbound(&origin)
	switch {
	case reason == 0 && mark.reason != 0:
		var isPosted bool
		if isPosted, err = e.postCredit(originRoute, entry, sideCredit, head.Destination != e.primary.Shard); isPosted {
			err = cmp.Or(err, e.putStep(reservedCredit, route, entry, paymentOK))
		}
		err = cmp.Or(err, e.addHeldTotal(-uint64(entry.Amount)))
	case reason != 0 && mark.reason == 0:
		err = cmp.Or(e.reverseCredit(route, entry, reason), e.addHeldTotal(uint64(entry.Amount)))
	}
	if count, countErr := e.countBlocked(originRoute); count == 0 || cmp.Or(err, countErr) != nil {
		return cmp.Or(err, countErr)
	}
	e.putBlockedCredit(head, route.number, originRoute, entry.Group)
	return nil
}
