// Package outbox drives a primary's payments to other shards: it delivers the committed
// entries of each channel, has their receipts settled, and tells waiting clients the outcomes.
//
// A Dispatcher has no I/O, clock or goroutine, so the simulator runs it. It decides what to send
// and when to answer. What moves money is decided by the calls of package command, from stored state.
package outbox

import (
	"cmp"
	"time"

	"example.com/cascade/internal/base/tracepoint"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/serving/command"
)

const (
	// TickInterval is how often Tick should be called.
	TickInterval = 10 * time.Millisecond
	// surveyInterval is how soon the dispatcher finds entries that HandleEntries has not brought.
	surveyInterval = time.Second
	// minReportedDelay keeps the ordinary wait for a settlement out of the report.
	minReportedDelay = time.Second
	// DefaultMemoryBudget is the default of Options.MemoryBudget.
	DefaultMemoryBudget = 32 << 20
)

// Effects is what a Dispatcher can do. Neither method may block, or call the Dispatcher before it returns.
type Effects interface {
	// Execute runs call on this node's executor, and reports whether it is known to have committed.
	Execute(call *command.Call, done func(isCommitted bool))
	// Send passes delivery to the primary of its destination. It may lose, repeat or reorder deliveries.
	Send(delivery channel.Delivery)
}

// Options configures a Dispatcher.
type Options struct {
	Shard int
	// Epoch is the one that this node leads.
	Epoch gtid.Epoch
	// GetSlots returns the owners of the slots in the routes. A new result causes a survey.
	GetSlots func() *hashslot.Map
	// GetPublishedEpoch may be nil.
	GetPublishedEpoch channel.PublishedEpochs
	Effects           Effects
	// MemoryBudget is the size in bytes that the queues of all channels share. Each may have its even part of as much again. It defaults to DefaultMemoryBudget.
	MemoryBudget int
}

// Dispatcher serves one epoch of a primary. It is not safe for concurrent use. It may outlast the
// epoch: its entries stay committed, so it can still deliver them, and answer its waiters.
type Dispatcher struct {
	options Options
	now     time.Duration
	// channels is indexed by destination. It has no sender for the shard itself.
	channels   []*sender
	lastSerial uint64
	// queueSize is the sum of those of channels.
	queueSize int
	pacer     pacer

	isSurveying, isClosed bool
	isRetrying            [command.RetryKindCount]bool
	surveyAt              time.Duration
	// needsSurvey asks for one that starts after it was set. slots is the last result of GetSlots.
	needsSurvey bool
	slots       *hashslot.Map
	// cededSlots is the largest that a call has returned.
	cededSlots          hashslot.Ranges
	hasAgreedEverywhere bool
	heirRanges          map[int]channel.HeirRanges

	// blockedCount is that of the last survey.
	blockedCount int64

	waiters    []*Waiter
	groupWaits map[uint64][]wait

	// deliveredAt holds when each source shard last delivered on a channel that it held to be open.
	deliveredAt map[int]time.Duration
}

// NewDispatcher returns a Dispatcher that does nothing before its first Tick.
func NewDispatcher(options Options) *Dispatcher {
	options.MemoryBudget = cmp.Or(options.MemoryBudget, DefaultMemoryBudget)
	return &Dispatcher{options: options, groupWaits: map[uint64][]wait{}, deliveredAt: map[int]time.Duration{}}
}

// Tick advances the dispatcher's clock to now, which is from any fixed origin.
func (d *Dispatcher) Tick(now time.Duration) {
	d.now = now
	d.expireWaiters()
	if slots := d.options.GetSlots(); slots != d.slots || d.needsSurvey || !d.isSurveying && now >= d.surveyAt {
		d.slots = slots
		d.survey()
	}
	d.pacer.handleTick()
	for _, s := range d.channels {
		if s != nil {
			s.advance()
		}
	}
}

// HandleEntries takes the committed entries of a frame, and keeps them.
func (d *Dispatcher) HandleEntries(entries []channel.Queued) {
	for _, entry := range entries {
		tracepoint.RecordEntries(tracepoint.EntryCommitted, d.options.Shard, entry.Destination, entry.Position.Number-1, entry.Position.Number)
		d.getSender(entry.Destination).enqueue(entry)
	}
	if len(entries) > 0 {
		d.pacer.handleFrame()
	}
	for _, entry := range entries {
		if s := d.channels[entry.Destination]; s.last == entry.Position.Number && s.hasHead {
			s.advance()
		} else if s.last == entry.Position.Number {
			d.survey()
		}
	}
}

// HandleReceipt takes the answer to a delivery. It ignores one for another dispatcher.
func (d *Dispatcher) HandleReceipt(receipt channel.Receipt) {
	if receipt.SourceEpoch == d.options.Epoch && receipt.Source == d.options.Shard && receipt.Destination != d.options.Shard && receipt.Destination < len(d.channels) {
		if err := d.options.GetPublishedEpoch.CheckPeer(receipt.Source, receipt.SourceEpoch, receipt.Destination, receipt.CreditedAt.Epoch); err != nil && receipt.Refusal == "" {
			receipt = receipt.Refuse(err.Error())
		}
		d.getSender(receipt.Destination).handleReceipt(receipt)
	}
}

// HandleReconnect reports that deliveries to destination were lost, and that new ones can arrive.
func (d *Dispatcher) HandleReconnect(destination int) {
	s := d.getSender(destination)
	s.forgetFlights(0) // Even an idle channel asks, because a forced failover may have lost credits.
	s.advance()
}

// IsUnconfirmed reports whether the channel to destination is known to wait for its first receipt.
func (d *Dispatcher) IsUnconfirmed(destination int) bool {
	return destination != d.options.Shard && d.getSender(destination).head.Stop == channel.StopUnconfirmed
}

// GetReport describes what waits.
func (d *Dispatcher) GetReport() channel.Report {
	report := channel.Report{BlockedCount: d.blockedCount}
	for destination, s := range d.channels {
		if s != nil && s.hasHead && (s.head.Stop != "" || s.last > s.delivered.Number || s.getSettlementDelay() > minReportedDelay || s.isDiskFull) {
			report.Channels = append(report.Channels, channel.Status{
				Destination: destination, Stop: s.head.Stop, BacklogCount: s.last - s.delivered.Number, DelayMs: s.getDelay().Milliseconds(),
				UnsettledCount: s.delivered.Number - s.head.Settled.Number, SettlementDelayMs: s.getSettlementDelay().Milliseconds(), Refusal: s.refusal, IsDiskFull: s.isDiskFull,
				BacklogTimeMs: s.backlogTimeMs,
			})
		}
	}
	return report
}

// Close ends the waiters. The dispatcher has no further effect.
func (d *Dispatcher) Close() {
	d.isClosed = true
	d.expireWaiters()
}

func (d *Dispatcher) getSender(destination int) *sender {
	for len(d.channels) <= destination {
		d.channels = append(d.channels, nil)
	}
	if d.channels[destination] == nil {
		d.channels[destination] = &sender{dispatcher: d, id: channel.ID{Source: d.options.Shard, Destination: destination}, window: newWindow()}
	}
	return d.channels[destination]
}

// execute passes the result of call to done, or nil if it has not committed or has done nothing.
func (d *Dispatcher) execute(call *command.Call, done func(*command.ChannelResult)) {
	if d.isClosed {
		return
	}
	d.options.Effects.Execute(call, func(isCommitted bool) {
		result := call.GetChannelResult()
		if !isCommitted || result.Err != nil {
			done(nil)
			return
		}
		if len(result.CededSlots) > len(d.cededSlots) {
			d.cededSlots = result.CededSlots
		}
		for _, finished := range result.Finished {
			d.finishGroup(finished)
		}
		done(result)
	})
}

func (d *Dispatcher) survey() {
	if d.needsSurvey = d.isSurveying; d.isSurveying {
		return
	}
	d.isSurveying = true
	d.execute(command.NewSurveyCall(), func(result *command.ChannelResult) {
		if d.isSurveying, d.surveyAt = false, d.now+10*TickInterval; result == nil {
			return
		}
		d.surveyAt, d.blockedCount = d.now+surveyInterval, result.Held.BlockedCount
		isNews := result.HasAgreedEverywhere && !d.hasAgreedEverywhere
		d.hasAgreedEverywhere, d.heirRanges = result.HasAgreedEverywhere, result.HeirRanges
		for _, head := range result.Heads {
			s := d.getSender(head.Destination)
			if s.updateHead(head); isNews {
				s.probeAt = d.now
			}
			s.advance()
		}
		for kind, isRetrying := range d.isRetrying {
			if (result.Held.BlockedCount > 0 || result.Held.HeldLegCount > 0 || result.HasInherited || result.HasWaitingGroups) && !isRetrying {
				d.retryHeld(kind)
			}
		}
	})
}

func (d *Dispatcher) retryHeld(kind int) {
	d.isRetrying[kind] = true
	d.execute(command.NewRetryCall(kind), func(result *command.ChannelResult) {
		if d.isRetrying[kind] = false; result != nil && result.NeedsMoreSteps {
			d.retryHeld(kind)
		}
	})
}
