package simulator

import (
	"fmt"
	"time"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/timeouts"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/executor"
	"example.com/cascade/internal/serving/outbox"
)

// term runs the production dispatcher of one epoch, as package delivery does, and implements outbox.Effects.
// Its messages use no stream, so they may arrive in any order, at any node of the other shard.
type term struct {
	*server
	epoch      gtid.Epoch
	dispatcher *outbox.Dispatcher
	// ledAt is when the node last led epoch.
	ledAt   time.Duration
	cleaner cleaner
}

// getTerm returns the term of epoch, which it starts if that is new, or nil.
func (s *server) getTerm(epoch gtid.Epoch) *term {
	if s.term != nil && s.term.epoch == epoch {
		return s.term
	}
	if epoch == 0 || s.term != nil && s.term.epoch > epoch {
		return nil
	}
	s.endTerm()
	t := &term{server: s, epoch: epoch, ledAt: s.now}
	t.dispatcher = outbox.NewDispatcher(outbox.Options{
		Shard: s.clusterShard.shardIndex, Epoch: epoch, GetSlots: s.getSlots, Effects: t,
		GetPublishedEpoch: s.getPublishedEpoch, MemoryBudget: s.clusterShard.cluster.queueSize,
	})
	s.term = t
	s.schedule(0, t.tick)
	return t
}

func (s *server) endTerm() {
	if s.term != nil {
		s.term.dispatcher.Close()
		s.term = nil
	}
}

func (t *term) isCurrent() bool { return t.term == t }

func (t *term) tick() {
	if t.progress.LeaderEpoch == t.epoch {
		t.ledAt = t.now
	}
	switch {
	case !t.isCurrent():
	case t.now-t.ledAt > timeouts.Default.CreditTimeout:
		t.endTerm()
	default:
		t.dispatcher.Tick(t.now)
		t.advanceCleanup()
		t.schedule(outbox.TickInterval, t.tick)
	}
}

func (s *server) handleEntries(epoch gtid.Epoch, entries []channel.Queued) {
	if t := s.getTerm(epoch); t != nil {
		t.dispatcher.HandleEntries(entries)
	}
}

// awaitTickets calls onDone once the replies of group have the outcomes that arrive in time.
func (s *server) awaitTickets(group *executor.Group, onDone func()) {
	if len(group.Tickets) == 0 || s.term == nil {
		onDone()
		return
	}
	s.term.dispatcher.Await(&outbox.Waiter{Tickets: group.Tickets, Timeout: timeouts.Default.CreditTimeout, OnDone: func() {
		group.ApplyTickets()
		onDone()
	}})
}

// Execute implements outbox.Effects. Each call has a goroutine of its own, so calls and their results may overtake each other.
func (t *term) Execute(call *command.Call, done func(isCommitted bool)) {
	t.schedule(t.drawGoroutineDelay(), func() {
		t.executor.SubmitCall(executor.NewOwnStream(), call, func(err error) {
			t.checkOwnCall(call, err)
			t.schedule(t.drawGoroutineDelay(), func() {
				if result := call.GetChannelResult(); t.trace != nil && result != nil {
					t.tracef(t.id, "  %s: error=%v%s", call.Name(), err, formatHeads(result.Heads))
				}
				if t.isCurrent() {
					done(err == nil)
				}
			})
		})
	})
}

func (t *term) drawGoroutineDelay() time.Duration {
	if t.drawChance(t.clusterShard.cluster.links.delayProbability / 4) {
		return t.drawSkewedDuration(500 * time.Millisecond)
	}
	return t.drawDuration(0, maxWakeLatency)
}

// Send implements outbox.Effects.
func (t *term) Send(delivery channel.Delivery) {
	links := &t.clusterShard.cluster.links
	delivery.Time = t.shardClock.ReadHybrid().UnixNano()
	links.transmitToShard(delivery.Source, delivery.Destination, func(destination *server) {
		destination.receiveDelivery(delivery, func(receipt channel.Receipt) {
			links.transmit(delivery.Destination, delivery.Source, func() { t.step(func() { t.receiveReceipt(receipt) }) })
		})
	})
}

func (s *server) receiveDelivery(delivery channel.Delivery, answer func(channel.Receipt)) {
	if s.trace != nil {
		s.tracef(s.id, "  delivery %s epoch=%d serial=%d previous=%d size=%d", delivery.ID, delivery.SourceEpoch, delivery.Serial, delivery.Previous.Number, len(delivery.Entries))
	}
	call, err := command.NewDeliveryCall(delivery)
	if err != nil {
		panic(err)
	}
	s.shardClock.ObserveHybrid(time.Unix(0, delivery.Time))
	if s.recordMessage(delivery.Source, delivery.SourceEpoch); s.term != nil {
		s.term.dispatcher.ObserveDelivery(&delivery)
	}
	s.executor.SubmitCall(executor.NewOwnStream(), call, func(err error) {
		s.checkOwnCall(call, err)
		receipt := call.GetReceipt(delivery.Header, err)
		receipt.Time = s.shardClock.ReadHybrid().UnixNano()
		answer(receipt)
	})
}

func (t *term) receiveReceipt(receipt channel.Receipt) {
	if t.trace != nil {
		t.tracef(t.id, "  receipt %s epoch=%d serial=%d applied=%d rejected=%v is_fenced=%t refusal=%q",
			receipt.ID, receipt.SourceEpoch, receipt.Serial, receipt.Applied.Number, receipt.Rejected, receipt.IsFenced, receipt.Refusal)
	}
	if t.shardClock.ObserveHybrid(time.Unix(0, receipt.Time)); !t.isCurrent() {
		return
	}
	if receipt.Refusal == "" {
		t.recordMessage(receipt.Destination, receipt.CreditedAt.Epoch)
		t.recordReceipt(receipt)
	}
	// A stream that breaks and opens again has the same effect.
	if t.dispatcher.HandleReceipt(receipt); t.drawChance(t.clusterShard.cluster.links.lossProbability) {
		t.dispatcher.HandleReconnect(receipt.Destination)
	}
}

func formatHeads(heads []channel.Outbound) (text string) {
	for _, head := range heads {
		text += fmt.Sprintf("; %s sent=%d settled=%d stop=%q", head.ID, head.Sent.Number, head.Settled.Number, head.Stop)
	}
	return text
}

func (t *term) recordReceipt(receipt channel.Receipt) {
	c, heard := t.clusterShard.cluster, listener{receipt.Source, receipt.Destination, receipt.CreditedAt.Epoch}
	if c.links.isHealed && t.progress.LeaderEpoch == t.epoch && c.firstReceiptAt[heard] == 0 {
		c.firstReceiptAt[heard] = t.now
	}
}
