package rebuild

import (
	"testing"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

func TestUnverifiedDonorReplacesLogOnlyWithItsOwnFrames(t *testing.T) {
	for _, test := range []struct {
		receiverEpoch gtid.Epoch
		state         shard.DurableState
		expected      bool
	}{
		{1, shard.DurableState{}, true},
		{1, shard.DurableState{UnsealedFrom: 11}, true},
		{1, shard.DurableState{UnsealedFrom: 10}, false},
		{1, shard.DurableState{HasUnverifiedBase: true}, false},
		{2, shard.DurableState{UnsealedFrom: 10}, true},
		{2, shard.DurableState{Errant: true}, false},
	} {
		donor := Donor{State: test.state, Applied: gtid.GTID{Epoch: 2, Sequence: 10}}
		if actual := donor.MayServe(&KeptLog{Last: gtid.GTID{Epoch: test.receiverEpoch, Sequence: 20}}); actual != test.expected || donor.MayServe(nil) {
			t.Errorf("MayServe() = %t for %+v, or true without a kept log", actual, test)
		}
	}
}
