package planner

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// newShardWithMembership returns a shard whose voters report a membership that names their incarnations.
func newShardWithMembership() Shard {
	shardView := newShardWithOldStore()
	shardView.Restored = false
	for _, member := range shardView.Record.AckSet {
		shardView = changeHealth(shardView, member.ID, func(health *Health) { health.Status.Inherited = []string{member.Incarnation} })
	}
	return shardView
}

func TestRecoveryIsRefusedWhileUnreachableNodesMayCommit(t *testing.T) {
	withoutHome := setCondition(newShardWithMembership(), Down, voterIDs...)
	promotedIDs := []string{"west-reader0", "west-reader9"}
	sharedZoneName := withoutHome
	sharedZoneName.Layout = withoutHome.Layout.Clone()
	reader := sharedZoneName.Layout.Nodes["east-reader0"]
	reader.Zone = "a"
	sharedZoneName.Layout.Nodes[reader.ID] = reader
	removedVoters := withoutHome
	removedVoters.Layout = withoutHome.Layout.Clone()
	for _, id := range voterIDs[:4] {
		delete(removedVoters.Layout.Nodes, id)
	}
	for _, testCase := range []struct {
		name             string
		shardView        Shard
		confirmedTargets []string
		// expectedIDs are the nodes that the refusal names, or nil if the recovery proceeds.
		expectedIDs []string
	}{
		{"no confirmation", withoutHome, nil, voterIDs},
		{"another region", withoutHome, []string{"west", "hom"}, voterIDs},
		{"region", withoutHome, []string{"home"}, nil},
		{"zone, node and host", withoutHome, []string{"a", "v3", "host-v4", "c"}, nil},
		{"two zones remain", withoutHome, []string{"a", "v3"}, []string{"v4", "v5"}},
		{"one zone remains", withoutHome, []string{"b", "c"}, nil},
		{"one zone and a reader remain", setCondition(withoutHome, Down, "east-reader0"), []string{"b", "c"}, []string{"v1", "v2"}},
		{"zone name of two regions", sharedZoneName, []string{"a", "b"}, []string{"v1", "v2", "v5"}},
		{"removed members of the ack set", removedVoters, []string{"c"}, voterIDs[:4]},
		{"the survivors are a quorum", setCondition(newShardWithMembership(), Down, "v1", "v3"), nil, nil},
		{"the survivors are no quorum", setCondition(newShardWithMembership(), Down, "v1", "v3", "v5"), nil, []string{"v1", "v3", "v5"}},
		{"the survivors have the primary, but are no quorum", setCondition(newShardWithMembership(), Down, "v3", "v4", "v5"), nil, []string{"v3", "v4", "v5"}},
		{"readers with a current store", setCondition(withoutHome, Down, promotedIDs...), []string{"home"}, nil},
		{"readers with a lost store", loseStore(setCondition(withoutHome, Down, promotedIDs...)), []string{"home"}, promotedIDs},
		{"a quorum with a restored store", setCondition(newShardWithOldStore(), Down, "v1", "west-reader0"), nil, []string{"v1", "west-reader0"}},
		{"an unfinished recovery", startRecovery(t, withoutHome), nil, voterIDs},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			plan, err := PlanRecovery(adminapi.Request{AcceptDataLoss: true, ConfirmStopped: testCase.confirmedTargets}, testCase.shardView, nil)
			if testCase.expectedIDs == nil && err != nil ||
				testCase.expectedIDs != nil && (!errors.Is(err, ErrNotRevoked) || !slices.Equal(plan.Report.ListUnconfirmed(), testCase.expectedIDs)) {
				t.Errorf("PlanRecovery() = %v; expected a refusal for nodes=%v", err, testCase.expectedIDs)
			}
			preview, err := PlanRecovery(adminapi.Request{DryRun: true, ConfirmStopped: testCase.confirmedTargets}, testCase.shardView, nil)
			text := strings.Join(DescribeRecovery(testCase.shardView, preview), "\n")
			if err != nil || strings.Contains(text, "--confirm-stopped") != (testCase.expectedIDs != nil) {
				t.Errorf("the preview has error=%v and description=%q", err, text)
			}
		})
	}
}

func TestFencedQuorumHoldsOnlyWhileItsLogsAreUnchanged(t *testing.T) {
	request, before := adminapi.Request{AcceptDataLoss: true}, setCondition(newShardWithMembership(), Down, "v1", "v3")
	plan, err := PlanRecovery(request, before, nil)
	if err != nil {
		t.Fatal(err)
	}
	fenced := before
	fenced.AcceptedRecovery = plan.Report
	for _, id := range plan.Report.FencedQuorum {
		fenced = changeHealth(fenced, id, func(health *Health) {
			health.Status.Membership, health.Status.Inherited, health.Status.Durable.Incarnation = durability.Membership{}, nil, "fenced"
		})
	}
	if _, err := PlanRecovery(request, fenced, nil); err != nil {
		t.Errorf("after the fence, PlanRecovery() = %v; expected a plan", err)
	}
	extended := extendLog(fenced, "v2", gtid.GTID{Epoch: 1, Sequence: 101})
	for _, id := range plan.Report.FencedQuorum {
		extended = changeHealth(extended, id, func(health *Health) {
			health.Status.Status = KeepEvidence(health.Status.Status, before.Health[id].Status.Status)
		})
	}
	for name, shardView := range map[string]Shard{"unreachable": setCondition(fenced, Down, "v2"), "extended": extended} {
		if _, err := PlanRecovery(request, shardView, nil); !errors.Is(err, ErrNotRevoked) {
			t.Errorf("with a member that is %s, PlanRecovery() = %v; expected ErrNotRevoked", name, err)
		}
	}
}

func TestRecoveryReplacesRuleThatSurvivorsCannotMeet(t *testing.T) {
	shardView := newShard(0)
	shardView.Layout.Rule = durability.CrossRegion
	for id, node := range shardView.Layout.Nodes {
		if node.Region != "east" {
			shardView = setCondition(shardView, Down, id)
		}
		shardView = changeHealth(shardView, id, func(health *Health) { health.Status.LoggedRule = durability.CrossRegion })
	}
	for name, shardView := range map[string]Shard{"current": shardView, "lost": loseStore(shardView)} {
		request := confirmedRequest
		if _, err := PlanRecovery(request, shardView, nil); err == nil || !strings.Contains(err.Error(), "--rule majority") {
			t.Errorf("with a %s store, PlanRecovery() = %v; expected advice to pass --rule majority", name, err)
		}
		request.Rule = durability.Majority
		plan, err := PlanRecovery(request, shardView, nil)
		if err != nil || plan.Record.Rule != request.Rule || plan.Layout.Rule != request.Rule || plan.Layout.Nodes[plan.Report.Source].Role != shard.RoleVoter {
			t.Errorf("with a %s store and --rule, PlanRecovery() = %+v, %v", name, plan.Record, err)
		}
	}
}
