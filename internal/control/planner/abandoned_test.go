package planner

import (
	"errors"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/gtid"
)

func TestShardDoesNotReturnToHistoryThatRecoveredPeerHasLeft(t *testing.T) {
	laterEpoch := gtid.Epoch(1).NextGeneration() + 7
	recovered := extendLog(newShard(1), "east-relay1", gtid.GTID{Epoch: laterEpoch, Sequence: 500})
	lost := loseRegions(newShard(1), "home", "east", "west")
	lostAfterRecovery := lost
	lostAfterRecovery.Record.Epoch = laterEpoch
	for name, test := range map[string]struct {
		lostEpoch gtid.Epoch
		peer      Shard
		sourceID  string
		isRefused bool
	}{
		"a first failover":                    {peer: recovered},
		"a child that lacks only its fork":    {lostEpoch: gtid.Epoch(1).ComputeForkEpoch(0), peer: recovered},
		"a peer that has lost nothing":        {lostEpoch: laterEpoch, peer: newShard(1)},
		"a peer that returns too":             {lostEpoch: laterEpoch, peer: recovered, sourceID: "v1"},
		"a peer that keeps its later history": {lostEpoch: laterEpoch, peer: recovered, sourceID: "east-relay1", isRefused: true},
		"a recovered peer":                    {lostEpoch: laterEpoch, peer: recovered, isRefused: true},
		"a recovered peer that is down":       {lostEpoch: laterEpoch, peer: lostAfterRecovery, isRefused: true},
		"an unknown peer":                     {lostEpoch: laterEpoch, peer: loseStore(lost), isRefused: true},
	} {
		view, report := NewForkView([]Shard{newShard(0), test.peer}, 2), adminapi.Recovery{Source: "v1", LostEpoch: test.lostEpoch}
		sources := RecoverySources{0: "v1", 1: test.sourceID}
		if _, err := view.CheckAbandonedHistory(0, report, sources, confirmedRequest); errors.Is(err, ErrMayDiverge) != test.isRefused {
			t.Errorf("%s: error=%v, expected is_refused=%t", name, err, test.isRefused)
		}
		if warnings, err := view.CheckAbandonedHistory(0, report, sources, adminapi.Request{AllowUnshared: true}); err != nil || (len(warnings) > 0) != test.isRefused {
			t.Errorf("%s: allow_unshared has warnings=%q and error=%v, expected has_warning=%t", name, warnings, err, test.isRefused)
		}
	}
}
