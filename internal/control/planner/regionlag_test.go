package planner

import (
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

func setRegionLag(s Shard) Shard {
	return changeHealth(s, s.Record.Primary, func(health *Health) { health.Status.MaxRegionLag = 500 * time.Millisecond })
}

func editRegionStatuses(s Shard, region string, edit func(*nodeapi.NodeStatus)) Shard {
	for _, node := range s.selectNodes(func(node topology.NodeSpec) bool { return node.Region == region }) {
		s = changeHealth(s, node.ID, func(health *Health) { edit(&health.Status) })
	}
	return s
}

// planRunner checks request on s, and returns the runner of its step.
func planRunner(t *testing.T, s Shard, request adminapi.Request) *StageRunner {
	t.Helper()
	steps, err := PlanSteps(request, []Shard{s}, repeatShard(s))
	if err != nil {
		t.Fatal(err)
	}
	return NewStageRunner(request, &steps[0], BuildStages(request, steps[0]))
}

func TestSecondOfTwoConcurrentRegionDrainsIsRefused(t *testing.T) {
	before := setRegionLag(newShard(0))
	runner := planRunner(t, before, newDrain("west"))
	if _, err := runner.Advance(setRegionLag(mustExecute(t, before, newDrain("east")))); err == nil || !strings.Contains(err.Error(), "writes would stop") {
		t.Errorf("Advance() = %v, expected a refusal", err)
	}
}

func TestDrainCountsOnlyRegionsThatAreCurrent(t *testing.T) {
	for name, edit := range map[string]func(*nodeapi.NodeStatus){
		"rebuilding": func(status *nodeapi.NodeStatus) { status.State = shard.StateRebuilding },
		"no stream":  func(status *nodeapi.NodeStatus) { status.State = shard.StateConnecting },
		"behind":     func(status *nodeapi.NodeStatus) { status.State, status.LagMs = shard.StateCatchingUp, 3000 },
		"stalled":    func(status *nodeapi.NodeStatus) { status.IsSyncStalled = true },
	} {
		before := setRegionLag(newShard(0))
		if _, err := execute(editRegionStatuses(before, "west", edit), newDrain("east")); err == nil || !strings.Contains(err.Error(), "writes would stop") {
			t.Errorf("%s: error=%v, expected a refusal", name, err)
		}
		drained := setRegionLag(mustExecute(t, before, newDrain("east")))
		node := drained.Layout.Nodes["east-reader0"]
		if pending := drained.DescribePendingDrain(node); pending != "" {
			t.Errorf("%s: pending=%q while west is current", name, pending)
		}
		if pending := editRegionStatuses(drained, "west", edit).DescribePendingDrain(node); !strings.Contains(pending, "max_region_lag needs") {
			t.Errorf("%s: pending=%q, expected the drain to wait for west", name, pending)
		}
	}
}

func TestRegionLossIgnoresReplicasOfUnknownAge(t *testing.T) {
	s := editRegionStatuses(newShard(0), "east", func(status *nodeapi.NodeStatus) { status.LagMs, status.IsLagUnknown = 3000, true })
	s = editRegionStatuses(s, "west", func(status *nodeapi.NodeStatus) { status.LagMs = 44_000 })
	s = changeHealth(s, "v1", func(health *Health) {
		health.Status.Membership.Current, health.Status.Membership.Epoch = s.Record.Configuration, 1
	})
	if loss := s.AssessRegionLoss(time.Now()); loss.LossMs != 44_000 {
		t.Errorf("loss=%+v, expected the lag of west", loss)
	}
}

func TestSecondOfTwoConcurrentDemotionsKeepsRegionRule(t *testing.T) {
	setRole := func(role shard.Role, ids ...string) adminapi.Request {
		return adminapi.Request{Kind: adminapi.KindSetRole, Nodes: ids, Role: role}
	}
	// Home, east and west have two voters each, so the shard can spare any one of them, and not two.
	before := mustExecute(t, newSpreadShard(0, "home"), newRegionRule(), setRole(shard.RoleVoter, "west-reader0"))
	runner := planRunner(t, before, setRole(shard.RoleReader, "v5"))
	runner.CompletePhase() // The first stage only moves a primary.
	runner.CompletePhase()
	if _, err := runner.Advance(mustExecute(t, before, setRole(shard.RoleReader, "v3"))); err == nil || !strings.Contains(err.Error(), "2 of the 4 voters") {
		t.Errorf("Advance() = %v, expected a refusal", err)
	}
}
