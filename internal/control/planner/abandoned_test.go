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

func TestFailoverThatReplacesUnusedOneNeedsNoFurtherConsent(t *testing.T) {
	second := gtid.Epoch(1).NextGeneration() + 7
	peer := extendLog(newShard(1), "east-relay1", gtid.GTID{Epoch: second, Sequence: 500})
	for name, test := range map[string]struct {
		epoch                gtid.Epoch
		hasOrigin, isRefused bool
	}{
		"no origin":            {epoch: second},
		"an origin":            {epoch: second, hasOrigin: true, isRefused: true},
		"a skipped generation": {epoch: second.NextGeneration(), isRefused: true},
	} {
		own := newShard(0)
		if own.Record.Epoch, own.Record.PrimaryEpoch, own.Record.Origin = test.epoch, test.epoch, nil; test.hasOrigin {
			own.Record = own.Record.SetOrigin(own.Record.Configuration)
		}
		report := adminapi.Recovery{Source: "v1", History: buildHistory(1, 10), LostEpoch: test.epoch}
		if _, err := NewForkView([]Shard{own, peer}, 2).CheckAbandonedHistory(0, report, nil, confirmedRequest); errors.Is(err, ErrMayDiverge) != test.isRefused {
			t.Errorf("%s: error=%v, expected is_refused=%t", name, err, test.isRefused)
		}
	}
}
