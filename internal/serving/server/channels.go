package server

import (
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/serving/command"
)

// Channels is what a server needs of delivery.Service.
type Channels interface {
	Schedule(job func())
	Await(tickets []command.Ticket, onDone func())
	MayOpenSoon(shard int) bool
}

// waitForChannels holds call while a channel that it needs is being opened, as on a new shard or after a recovery.
func (r *router) waitForChannels(call *command.Call) {
	const pollInterval = 2 * time.Millisecond
	if channels := r.server.options.Channels; channels != nil && call.HasPayment() {
		call.VisitPayeeSlots(func(slot int) {
			for owner := r.getRoutes().Slots.GetOwner(slot); channels.MayOpenSoon(owner); {
				if r.pipeline.detach(); !wakeup.Sleep(r.ctx, pollInterval) {
					return
				}
			}
		})
	}
}

// awaitTickets replaces the replies of "pending" by the outcomes that arrive in time, and then finishes x.
func (x *exchange) awaitTickets(channels Channels) {
	x.releaseClass() // A slow destination must not keep other payments out of the executor.
	channels.Await(x.Tickets, func() {
		x.ApplyTickets()
		x.handleOutcomes()
	})
}
