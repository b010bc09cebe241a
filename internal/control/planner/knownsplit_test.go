package planner

import (
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/topology"
)

// The recovery has canceled a split that had forked, and the source has served the slots since. The child's nodes return.
func TestReturningChildOfCanceledSplitTakesNoSlots(t *testing.T) {
	view := newReadySplit(t)
	fork := split.Fork{Split: view.Child.Layout.Split.Split, Last: view.Source.Health[view.Source.Record.Primary].Status.History.Last()}
	source := view.Source
	source.Record.Epoch = source.Record.Epoch.NextGeneration()
	source.Record.PrimaryEpoch = source.Record.Epoch
	child := loseStore(view.Child)
	child.Layout.Split = nil
	for id := range child.Health {
		child = changeHealth(child, id, func(health *Health) { health.Status.Ownership = split.NewOwnership(child.ID, 1, []split.Fork{fork}) })
	}
	forks := NewForkView([]Shard{source, child}, 1).ListForks()
	knownissuetest.ExpectFailure(t, len(forks) == 1, "the next recovery imposes forks=%+v", forks)
}

// The only survivor was down throughout the split. The child's node in its zone answers, but has an empty disk and so no shard.
func TestRecoveryNoticesSplitWhoseSpareNodeWasErased(t *testing.T) {
	view := newReadySplit(t)
	source := loseStore(setCondition(loseRegions(view.Source, "home", "east", "west"), Stable, "east-relay1"))
	source = changeHealth(source, "east-relay1", func(health *Health) { health.Status.RoutedSplits = nil })
	source.UnreachableSpares = view.Child.selectNodes(func(node topology.NodeSpec) bool { return node.Zone != source.Layout.Nodes["east-relay1"].Zone })
	_, err := NewForkView([]Shard{source}, 1).ImposeLostSplits().DescribeSplitsOf(source, confirmedRequest)
	knownissuetest.ExpectFailure(t, err == nil, "the source takes all slots, with error=%v", err)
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
