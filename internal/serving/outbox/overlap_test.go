package outbox

import (
	"testing"

	"example.com/cascade/internal/model/channel"
)

// An earlier settlement that executed last would otherwise open the channel that the later one has stopped.
func TestSettlementOverlapsOnlyThoseOfTheSameHistory(t *testing.T) {
	for name, test := range map[string]struct {
		change        func(*channel.Receipt)
		expectedCount int
	}{
		"same history": {func(*channel.Receipt) {}, 2},
		"fenced":       {func(r *channel.Receipt) { r.IsFenced = true }, 1},
		"later epoch":  {func(r *channel.Receipt) { r.CreditedAt.Epoch++ }, 1},
	} {
		p := newPacedPrimary(1)
		s := p.getSender(1)
		s.lastLeg = 2 // Legs are settled at once.
		p.commitFrame()
		p.addEntries()
		test.change(&p.receipts[0])
		if p.answerDeliveries(); s.settlementCount != test.expectedCount {
			t.Errorf("%s: settlement_count=%d, expected %d", name, s.settlementCount, test.expectedCount)
		}
	}
}

func TestEntriesAfterAGapAreDroppedOnceTheyAreDisplaced(t *testing.T) {
	p := newPacedPrimary(1)
	p.frameCount = 1
	p.addEntries()
	s := p.getSender(1)
	s.updateHead(channel.Outbound{Sent: channel.Position{Number: 1}, Settled: channel.Position{Number: 1}, DisplacementCount: 1})
	if s.advance(); s.sentCount != 0 || p.queueSize != 0 {
		t.Errorf("sent_count=%d and queue_size=%d, expected 0", s.sentCount, p.queueSize)
	}
}
