package outbox

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/serving/command"
)

// pacedPrimary has open channels, whose destinations answer between two frames. Its calls never complete.
type pacedPrimary struct {
	*Dispatcher
	receipts                  []channel.Receipt
	frameCount, deliveryCount int
}

func newPacedPrimary(destinationCount int) *pacedPrimary {
	p := new(pacedPrimary)
	p.Dispatcher = NewDispatcher(Options{Epoch: 1, Effects: p, GetSlots: func() *hashslot.Map { return nil }})
	for destination := 1; destination <= destinationCount; destination++ {
		p.getSender(destination).updateHead(channel.Outbound{})
	}
	return p
}

func (*pacedPrimary) Execute(*command.Call, func(bool)) {}

func (p *pacedPrimary) Send(delivery channel.Delivery) {
	p.deliveryCount++
	applied := channel.Position{Number: delivery.Previous.Number + uint64(len(delivery.Entries))}
	p.receipts = append(p.receipts, channel.Receipt{Header: delivery.Header, Applied: applied})
}

// addEntries commits a frame with one entry of one byte for each channel.
func (p *pacedPrimary) addEntries() {
	var entries []channel.Queued
	p.frameCount++
	for destination := 1; destination < len(p.channels); destination++ {
		entries = append(entries, channel.Queued{Destination: destination, Position: channel.Position{Number: uint64(p.frameCount)}, Encoded: []byte{byte(channel.KindCredit)}})
	}
	p.HandleEntries(entries)
}

// commitFrame returns the most entries that a channel has not delivered afterwards.
func (p *pacedPrimary) commitFrame() (backlogCount uint64) {
	if p.addEntries(); p.frameCount%3 == 0 {
		p.Tick(time.Duration(p.frameCount/3) * TickInterval)
	}
	return p.answerDeliveries()
}

func (p *pacedPrimary) answerDeliveries() (backlogCount uint64) {
	for ; len(p.receipts) > 0; p.receipts = p.receipts[1:] {
		p.HandleReceipt(p.receipts[0])
	}
	for _, s := range p.channels[1:] {
		backlogCount = max(backlogCount, s.last-s.delivered.Number)
	}
	return backlogCount
}

func TestOnlyManyBusyChannelsTakeTurns(t *testing.T) {
	const frameCount = 300
	for _, test := range []struct {
		destinationCount, maxDeliveriesPerFrame int
		maxBacklogCount                         uint64
	}{{1, 1, 0}, {frameDeliveryCount, frameDeliveryCount, 0}, {63, frameDeliveryCount + 1, turnFrameCount}, {255, 86, turnFrameCount + 1}} {
		p := newPacedPrimary(test.destinationCount)
		if backlogCount := p.commitFrame(); backlogCount > 0 {
			t.Errorf("%+v: the first frame has waited", test)
		}
		for range frameCount {
			if backlogCount := p.commitFrame(); backlogCount > test.maxBacklogCount {
				t.Fatalf("%+v: backlog_count=%d after frame_count=%d", test, backlogCount, p.frameCount)
			}
		}
		if p.deliveryCount > test.maxDeliveriesPerFrame*p.frameCount {
			t.Errorf("%+v: delivery_count=%d for frame_count=%d", test, p.deliveryCount, p.frameCount)
		}
		p.Tick(p.now + TickInterval)
		if p.Tick(p.now + TickInterval); p.answerDeliveries() > 0 {
			t.Errorf("%+v: entries still wait two ticks after the last frame", test)
		}
	}
}
