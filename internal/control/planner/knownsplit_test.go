package planner

import (
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// The source's only survivor was down from before the split, and all nodes of the child are down now. The store is lost.
func TestRecoveryNoticesSplitOfWhichNoSurvivorHasHeard(t *testing.T) {
	const survivorID = "east-relay1"
	view := newReadySplit(t).withPhase(topology.SplitForking)
	view.Source = changeHealth(setCondition(view.Source, Down, survivorID), survivorID, func(health *Health) { health.Status.RoutedSplits = nil })
	if !view.Advance().IsFork {
		t.Fatal("the split does not fork without that node; make this a regression test")
	}
	source := setCondition(loseRegions(view.Source, "home", "east", "west"), Stable, survivorID)
	source.Record = shard.Record{}
	forks := NewForkView([]Shard{source}, 1).ImposeLostSplits()
	_, err := forks.DescribeSplitsOf(source, adminapi.Request{ConfirmStopped: []string{"home", "east", "west"}})
	knownissuetest.ExpectFailure(t, err == nil && len(forks.ListForks()) == 0, "the source takes all slots, with error=%v", err)
}

func TestSpareWithFullDiskIsWithdrawn(t *testing.T) {
	view := applyReplacements(advanceTime(newSpareView([]Shard{loseNodes(newShard(0), "v5")}, 1, "c", "c2"), time.Minute))
	view.Shards[0] = changeHealth(setCondition(view.Shards[0], Stable, "c-1"), "c-1", func(health *Health) {
		health.Status.State, health.Status.Disk.Space = shard.StateRebuilding, nodeapi.SpaceFull
	})
	result := applyReplacements(advanceTime(advanceTime(view, time.Minute), time.Hour)).Shards[0]
	isWaiting := slices.Equal(listSpareIDs(result), []string{"c-1"}) && result.Layout.Replacements["c-1"].Phase == topology.ReplacementCopying
	knownissuetest.ExpectFailure(t, isWaiting, "replacements=%v after an hour", result.Layout.Replacements)
}
