package planner

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

const testRebalanceDelay = 30 * time.Second

// newFleet returns bootstrapped shards. Each groupSize consecutive ones share five hosts.
func newFleet(shardCount, groupSize int) []Shard {
	shards, configured := make([]Shard, shardCount), make(map[int]topology.Shard)
	for id := range shards {
		s := newShard(0)
		s.ID, s.Layout.FormatVersion = id, shard.FormatVersion5
		for name, node := range s.Layout.Nodes {
			node.Host = fmt.Sprintf("%s-%d", name, id/groupSize)
			s.Layout.Nodes[name] = node
		}
		shards[id], configured[id] = s, s.Shard
	}
	for id := range shards {
		shards[id] = setPrimary(shards[id], chooseFirstPrimary(shards[id], configured))
	}
	return shards
}

func setPrimary(s Shard, id string) Shard {
	s.Record.Primary = id
	return repair(settle(s))
}

func listCounts(counts map[string]int) []int { return slices.Sorted(maps.Values(counts)) }

func TestOperationsSpreadPrimariesOverHostsAndThenZones(t *testing.T) {
	rebalance, undrain := adminapi.Request{Kind: adminapi.KindRebalance}, adminapi.Request{Kind: adminapi.KindUndrain, Target: "a"}
	type step struct {
		request                 adminapi.Request
		expectedSwitchoverCount int
		expectedCounts          []int
	}
	for name, testCase := range map[string]struct {
		groupSize int
		getCounts func(primaryLoad) map[string]int
		steps     []step
	}{
		"own hosts": {1, func(load primaryLoad) map[string]int { return load.byZone }, []step{
			{rebalance, 0, []int{21, 21, 22}},
			{newDrain("a"), 22, []int{32, 32}},
			{undrain, 0, []int{32, 32}},
			{rebalance, 21, []int{21, 21, 22}},
			{rebalance, 0, []int{21, 21, 22}},
		}},
		"five hosts": {64, func(load primaryLoad) map[string]int { return load.byHost }, []step{
			{rebalance, 0, []int{12, 13, 13, 13, 13}},
			{newDrain("a"), 26, []int{21, 21, 22}},
			{undrain, 0, []int{21, 21, 22}},
			{rebalance, 26, []int{12, 13, 13, 13, 13}},
			{rebalance, 0, []int{12, 13, 13, 13, 13}},
		}},
	} {
		shards := newFleet(64, testCase.groupSize)
		for _, step := range testCase.steps {
			switchoverCount := executeOnFleet(t, shards, step.request)
			if counts := listCounts(testCase.getCounts(countShardPrimaries(shards))); switchoverCount != step.expectedSwitchoverCount || !slices.Equal(counts, step.expectedCounts) {
				t.Errorf("%s: %v made switchover_count=%d and left primary_counts=%v; expected %d and %v",
					name, step.request, switchoverCount, counts, step.expectedSwitchoverCount, step.expectedCounts)
			}
		}
	}
}

func executeOnFleet(t *testing.T, shards []Shard, request adminapi.Request) (switchoverCount int) {
	t.Helper()
	fleet := make(map[int]topology.Shard)
	for _, s := range shards {
		fleet[s.ID] = s.Shard
	}
	steps, err := PlanSteps(request, shards, fleet)
	if err != nil {
		t.Fatal(err)
	}
	for id, step := range steps {
		if step.Successor != "" {
			switchoverCount++
		}
		result, _ := simulate(shards[id], BuildStages(request, step))
		shards[id] = settle(result)
	}
	return switchoverCount
}

// storeSuccessors applies plans until one changes nothing, and returns the number of written layouts.
func storeSuccessors(t *testing.T, shards []Shard) (writeCount int) {
	t.Helper()
	for range 5 {
		changes := PlanSuccessors(shards)
		if len(changes) == 0 {
			return writeCount
		}
		for id, successor := range changes {
			shards[id].Layout.Successor = successor
		}
		writeCount += len(changes)
	}
	t.Fatal("the successors still change after 5 rounds")
	return writeCount
}

func TestPlannedSuccessorsSpreadEachHostsPrimaries(t *testing.T) {
	for _, size := range [][2]int{{4, 4}, {32, 32}, {64, 4}, {64, 16}, {256, 256}} {
		shards := newFleet(size[0], size[1])
		expectEvenShares := func() {
			takeovers, load := make(map[[2]string]int), countShardPrimaries(shards)
			for _, s := range shards {
				takeovers[[2]string{s.getPrimary().Host, s.Layout.Nodes[s.Layout.Successor].Host}]++
			}
			for hosts, count := range takeovers {
				if evenShare := (load.byHost[hosts[0]] + 3) / 4; count > evenShare || hosts[1] == "" || hosts[0] == hosts[1] {
					t.Errorf("size=%v: host=%q would take count=%d primaries of host=%s, expected another host and at most %d", size, hosts[1], count, hosts[0], evenShare)
				}
			}
		}
		storeSuccessors(t, shards)
		expectEvenShares()
		shards[0] = setPrimary(shards[0], shards[0].Layout.Successor)
		writeCount := storeSuccessors(t, shards)
		if t.Logf("size=%v: one change of primary rewrites layout_count=%d", size, writeCount); writeCount > 10 {
			t.Errorf("size=%v: one change of primary rewrote layout_count=%d, expected at most 10", size, writeCount)
		}
		expectEvenShares()
	}
}

func TestShardsOnOwnHostsGetNoPlannedSuccessor(t *testing.T) {
	if changes := PlanSuccessors(newFleet(8, 1)); len(changes) > 0 {
		t.Errorf("PlanSuccessors = %v, expected no change", changes)
	}
}

// rebalancedFleet runs a Rebalancer once a second.
type rebalancedFleet struct {
	shards     []Shard
	rebalancer *Rebalancer
	now        time.Time
	isReserved func(Shard) bool
}

// newUnbalancedFleet returns ten shards on five hosts, with every primary on the host of v1.
func newUnbalancedFleet() *rebalancedFleet {
	fleet := &rebalancedFleet{newFleet(10, 10), NewRebalancer(testRebalanceDelay), time.Unix(1e9, 0), func(Shard) bool { return false }}
	for id := range fleet.shards {
		fleet.shards[id] = setPrimary(fleet.shards[id], "v1")
	}
	return fleet
}

// runFor returns the number of moves. A move to the voter refusing has no effect.
func (f *rebalancedFleet) runFor(duration time.Duration, refusing string) (moveCount int) {
	for end := f.now.Add(duration); f.now.Before(end); f.now = f.now.Add(time.Second) {
		if move, found := f.rebalancer.ChooseMove(f.shards, f.isReserved, f.now); found {
			if moveCount++; move.Successor.ID != refusing {
				f.shards[move.Shard.ID] = setPrimary(move.Shard, move.Successor.ID)
			}
		}
	}
	return moveCount
}

func TestRebalancerWaitsAndThenMovesOnePrimaryInEachRound(t *testing.T) {
	fleet := newUnbalancedFleet()
	for _, phase := range []struct {
		duration          time.Duration
		expectedMoveCount int
	}{{testRebalanceDelay, 0}, {3 * time.Second, 3}, {time.Minute, 5}} {
		if moveCount := fleet.runFor(phase.duration, ""); moveCount != phase.expectedMoveCount {
			t.Errorf("move_count=%d in the next %v, expected %d", moveCount, phase.duration, phase.expectedMoveCount)
		}
	}
	if counts := listCounts(countShardPrimaries(fleet.shards).byHost); !slices.Equal(counts, []int{2, 2, 2, 2, 2}) {
		t.Errorf("primary_counts=%v, expected 2 on each host", counts)
	}
}

func TestRebalancerWaitsForReturnedVoter(t *testing.T) {
	fleet := newUnbalancedFleet()
	setAll := func(condition Condition) {
		for id := range fleet.shards {
			fleet.shards[id] = settle(setCondition(fleet.shards[id], condition, "v5"))
		}
	}
	setAll(Down)
	fleet.runFor(2*time.Minute, "")
	setAll(Stable)
	if early, late := fleet.runFor(testRebalanceDelay-time.Second, ""), fleet.runFor(time.Minute, ""); early != 0 || late != 2 {
		t.Errorf("move_count=%d before the delay and %d after it, expected 0 and 2", early, late)
	}
}

func TestRebalancerMovesNoPrimaryToStarvedHost(t *testing.T) {
	fleet := newUnbalancedFleet()
	setStolenPercent := func(percent int, ids ...string) {
		for _, s := range fleet.shards {
			for _, id := range ids {
				health := s.Health[id]
				health.Status.StolenPercent = percent
				s.Health[id] = health
			}
		}
	}
	setStolenPercent(100, "v2", "v3", "v4", "v5")
	if moveCount := fleet.runFor(2*time.Minute, ""); moveCount != 0 {
		t.Errorf("move_count=%d, expected no move to a starved host", moveCount)
	}
	setStolenPercent(100, "v1")
	if moveCount := fleet.runFor(time.Second, ""); moveCount != 1 {
		t.Errorf("move_count=%d, expected a move between equally starved hosts", moveCount)
	}
}

func TestRebalancerLeavesPausedAndReservedShards(t *testing.T) {
	fleet := newUnbalancedFleet()
	fleet.isReserved = func(s Shard) bool { return s.ID < 5 }
	for id := 5; id < 9; id++ {
		fleet.shards[id].Layout.Paused = true
	}
	if moveCount := fleet.runFor(2*time.Minute, ""); moveCount != 1 || fleet.shards[9].Record.Primary == "v1" {
		t.Errorf("move_count=%d and shard 9 has primary=%s, expected one move of that shard", moveCount, fleet.shards[9].Record.Primary)
	}
}

func TestRebalancerBacksOffFromHostThatKeepsNoPrimary(t *testing.T) {
	fleet := newUnbalancedFleet()
	fleet.runFor(2*time.Minute, "v5")
	// The delays are then 2, 4, 8, 16 and 32 minutes.
	if moveCount := fleet.runFor(time.Hour, "v5"); moveCount < 3 || moveCount > 6 {
		t.Errorf("move_count=%d in an hour, expected 3 to 6", moveCount)
	}
	if fleet.runFor(33*time.Minute, ""); countShardPrimaries(fleet.shards).byHost["v5-0"] != 2 {
		t.Errorf("primary_counts=%v after the host has recovered, expected 2 on each", countShardPrimaries(fleet.shards).byHost)
	}
}

func TestWithdrawnSpareThatIsPrimaryHandsOver(t *testing.T) {
	for phase, isExpected := range map[topology.ReplacementPhase]bool{topology.ReplacementWithdrawing: true, topology.ReplacementCopying: false} {
		s := newShard(0)
		primary := s.getPrimary()
		primary.Drained = true
		s.Layout.Nodes[primary.ID], s.Layout.Replacements[primary.ID] = primary, topology.Replacement{OldID: "v2", Phase: phase}
		if moves := newSpareView([]Shard{s}, 0).PlanWithdrawalMoves(); (len(moves) == 1 && moves[0].Successor.ID != primary.ID) != isExpected {
			t.Errorf("phase=%s: move_count=%d, expected a move to another voter: %t", phase, len(moves), isExpected)
		}
	}
}
