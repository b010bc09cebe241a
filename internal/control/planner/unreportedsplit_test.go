package planner

import (
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/topology"
)

// The source's survivors were down from before the split, and all nodes of the child are down now. The store is lost.
func TestRecoveryNoticesSplitOfWhichNoSurvivorHasHeard(t *testing.T) {
	view := newReadySplit(t).withPhase(topology.SplitForking)
	view.Source = changeHealth(setCondition(view.Source, Down, "east-relay1"), "east-relay1", func(health *Health) { health.Status.RoutedSplits = nil })
	if !view.Advance().IsFork {
		t.Fatal("the split does not fork without east-relay1")
	}
	spares := view.Child.Layout.ListNodes()
	for name, test := range map[string]struct {
		survivorIDs       []string
		unreachableSpares []topology.NodeSpec
		hasStore          bool
		isRefused         bool
	}{
		"one survivor":              {survivorIDs: []string{"east-relay1"}, unreachableSpares: spares, isRefused: true},
		"one in each region":        {survivorIDs: []string{"east-relay1", "west-relay1"}, unreachableSpares: spares, isRefused: true},
		"two in the primary region": {survivorIDs: []string{"v2", "v3"}, unreachableSpares: spares, isRefused: true},
		"two in another region":     {survivorIDs: []string{"east-relay1", "east-relay2"}, unreachableSpares: spares},
		"the zone's spares answer":  {survivorIDs: []string{"east-relay1"}, unreachableSpares: view.Child.selectInRegion("home", isVoter)},
		"a current store":           {survivorIDs: []string{"east-relay1"}, unreachableSpares: spares, hasStore: true},
	} {
		source := setCondition(loseRegions(view.Source, "home", "east", "west"), Stable, test.survivorIDs...)
		for _, id := range test.survivorIDs {
			source = changeHealth(source, id, func(health *Health) { health.Status.RoutedSplits = nil })
		}
		if source.UnreachableSpares = test.unreachableSpares; !test.hasStore {
			source = loseStore(source)
		}
		forks := NewForkView([]Shard{source}, 1).ImposeLostSplits()
		if _, err := forks.DescribeSplitsOf(source, confirmedRequest); (err != nil) != test.isRefused || err != nil && !strings.Contains(err.Error(), "may have missed a split") {
			t.Errorf("%s: error=%v, expected is_refused=%t", name, err, test.isRefused)
		}
		if lines, err := forks.DescribeSplitsOf(source, adminapi.Request{AllowUnshared: true}); err != nil || (len(lines) > 0) != test.isRefused {
			t.Errorf("%s: allow_unshared has lines=%q and error=%v, expected has_warning=%t", name, lines, err, test.isRefused)
		}
	}
}
