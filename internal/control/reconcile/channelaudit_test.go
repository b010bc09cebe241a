package reconcile

import (
	"errors"
	"testing"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
)

// The source is a deposed primary's log with 7 unsettled entries. The destination has decided 3 others.
func TestAuditApprovesNoEntriesThatNoReceiptHasCompared(t *testing.T) {
	id, recovered := channel.ID{Source: 0, Destination: 1}, gtid.Epoch(1).NextGeneration()
	_, sent := history{}.build(7)
	journal, applied := history{renamed: []uint64{1, 2, 3}}.build(3)
	source := channel.Outbound{ID: id, Sent: sent.position, AgreedEpoch: 1}
	reader := Reader{
		ReadState: func(int) (channel.State, error) {
			return channel.State{Outbound: []channel.Outbound{source}, Inbound: []channel.Inbound{{ID: id, Applied: applied.position, CreditedTotal: applied.position.Total}}}, nil
		},
		ReadJournal: func(Range) ([]channel.Batch, error) { return journal, nil },
	}
	if result, err := reader.AuditChannel(id, recovered); !errors.Is(err, ErrUnconfirmed) {
		t.Errorf("before a receipt: result=%+v error=%v, expected ErrUnconfirmed", result, err)
	}
	source.Stop = channel.StopDiverged
	if result, err := reader.AuditChannel(id, recovered); err != nil || result.Loss == nil || result.Loss.Count != 3 {
		t.Errorf("after a receipt: loss=%+v error=%v, expected 3 lost debits", result.Loss, err)
	}
}

func TestOnlyLostRangesMayBeListed(t *testing.T) {
	id := channel.ID{Source: 0, Destination: 1}
	for name, testCase := range map[string]struct {
		change func(cut *Cut, epochs map[int]gtid.Epoch)
		// expected holds the widest range of each journal.
		expected []Range
	}{
		"agreeing ends": {func(*Cut, map[int]gtid.Epoch) {}, nil},
		"lost debits":   {func(cut *Cut, _ map[int]gtid.Epoch) { cut.Inbound.Applied.Number = 11 }, []Range{{IsInbound: true, After: 9, Last: 11}}},
		"lost credits":  {func(cut *Cut, _ map[int]gtid.Epoch) { cut.Inbound.Applied.Number = 3 }, []Range{{After: 3, Last: 5}}},
		"diverged":      {func(cut *Cut, _ map[int]gtid.Epoch) { cut.Later.Stop = channel.StopDiverged }, []Range{{After: 2, Last: 5}, {IsInbound: true, After: 5, Last: 7}}},
		"recovered":     {func(_ *Cut, epochs map[int]gtid.Epoch) { epochs[1] = epochs[1].NextGeneration() }, []Range{{After: 2, Last: 5}, {IsInbound: true, After: 5, Last: 7}}},
		"heir":          {func(cut *Cut, _ map[int]gtid.Epoch) { cut.HeirRanges = channel.HeirRanges{{After: 1, Last: 3}} }, []Range{{IsInbound: true, After: 1, Last: 3}}},
	} {
		source := channel.Outbound{Sent: channel.Position{Number: 9}, Settled: channel.Position{Number: 5}}
		cut, epochs := Cut{Earlier: source, Later: source, Inbound: channel.Inbound{Applied: channel.Position{Number: 7}, Confirmed: 2}}, map[int]gtid.Epoch{0: 1, 1: 1}
		testCase.change(&cut, epochs)
		for index := range uint64(2 * 12 * 12) {
			entries, expected := Range{ID: id, IsInbound: index%2 == 1, After: index / 2 % 12, Last: index / 24}, false
			for _, widest := range testCase.expected {
				expected = expected || widest.IsInbound == entries.IsInbound && widest.After <= entries.After && entries.Last <= widest.Last
			}
			if !entries.IsEmpty() && cut.MayHaveLost(entries, func(shard int) gtid.Epoch { return epochs[shard] }) != expected {
				t.Errorf("%s: range=%+v, expected may_have_lost=%t", name, entries, expected)
			}
		}
	}
}
