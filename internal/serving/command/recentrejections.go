package command

import (
	"slices"

	"example.com/cascade/internal/model/channel"
)

// Each receipt lists the rejections that its source has yet to settle, so a destination would read each one many times.

// recentRejections holds all rejections of a channel after the number after. It is valid only for a head whose hash is hash, so no rollback or repair needs to know of it.
type recentRejections struct {
	after, hash uint64
	list        channel.Rejections
}

// cacheRejection must precede addRejection.
func (e *execution) cacheRejection(head *channel.Inbound, rejection channel.Rejection) {
	recent, found := e.primary.rejections[head.ID]
	if !found || recent.hash != head.Rejections {
		recent = recentRejections{after: head.LastRejection}
	}
	e.primary.rejections[head.ID] = recentRejections{recent.after, rejection.ExtendHash(head.Rejections), append(recent.list, rejection)}
}

// listRejections returns those of head after the number settled. The caller must not change them.
func (e *execution) listRejections(head *channel.Inbound, settled uint64) (list channel.Rejections, err error) {
	recent, found := e.primary.rejections[head.ID]
	if found && recent.hash == head.Rejections && recent.after <= settled {
		list = recent.list.SkipTo(settled)
	} else if list, err = readRejections(e.reader, head.ID, settled, head.LastRejection); err != nil {
		return nil, err
	}
	e.primary.rejections[head.ID] = recentRejections{settled, head.Rejections, list}
	return slices.Clip(list), nil
}
