package reconcile

import (
	"strings"
	"testing"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
)

func TestCheckAgreement(t *testing.T) {
	type cluster struct {
		source, destination channel.State
		epochs              map[int]gtid.Epoch
	}
	id, recovered := channel.ID{Source: 0, Destination: 1}, gtid.Epoch(1).NextGeneration()
	heirRange := channel.HeirRange{Child: 1, ID: channel.ID{Source: 0, Destination: 5}, Last: 3}
	for name, testCase := range map[string]struct {
		change        func(*cluster)
		expectedError string
	}{
		"entries in transit": {func(*cluster) {}, ""},
		"lost debits":        {func(c *cluster) { c.destination.Inbound[0].Applied.Number = 10 }, "lacks the debits of entry_count=1"},
		"lost source's end":  {func(c *cluster) { c.source.Outbound = nil }, "lacks the debits of entry_count=7"},
		"lost credits":       {func(c *cluster) { c.destination.Inbound[0].Applied.Number = 3 }, "lacks the credits of entry_count=2"},
		"diverged":           {func(c *cluster) { c.source.Outbound[0].Stop = channel.StopDiverged }, "stop=diverged"},
		"missing peer": {func(c *cluster) {
			c.destination.Inbound = append(c.destination.Inbound, channel.Inbound{ID: channel.ID{Source: 2, Destination: 1}})
		}, "no shard=2"},
		"recovered source": {func(c *cluster) { c.epochs[0] = recovered }, ErrUnconfirmed.Error()},
		"confirmed source": {func(c *cluster) { c.epochs[0], c.source.Outbound[0].AgreedEpoch = recovered, recovered }, ""},
		"recovered payee":  {func(c *cluster) { c.epochs[1] = recovered }, ErrUnconfirmed.Error()},
		"confirmed payee":  {func(c *cluster) { c.epochs[1], c.destination.Inbound[0].AgreedEpoch = recovered, recovered }, ""},
		"unrepaired heir":  {func(c *cluster) { c.source.HeirRanges = channel.HeirRanges{heirRange} }, "shard=1 lacks the repair"},
		"repaired heir": {func(c *cluster) {
			c.source.HeirRanges, c.destination.HeirRanges = channel.HeirRanges{heirRange}, channel.HeirRanges{heirRange}
		}, ""},
	} {
		c := cluster{
			channel.State{Outbound: []channel.Outbound{{ID: id, Sent: channel.Position{Number: 9}, Settled: channel.Position{Number: 5}, AgreedEpoch: 1}}},
			channel.State{Inbound: []channel.Inbound{{ID: id, Applied: channel.Position{Number: 7}}}},
			map[int]gtid.Epoch{0: 2, 1: 2},
		}
		testCase.change(&c)
		states := map[int]channel.State{0: c.source, 1: c.destination}
		err := CheckAgreement([3]map[int]channel.State{states, states, states}, c.epochs)
		if (err != nil) != (testCase.expectedError != "") || err != nil && !strings.Contains(err.Error(), testCase.expectedError) {
			t.Errorf("%s: error=%v, expected %q", name, err, testCase.expectedError)
		}
	}
}
