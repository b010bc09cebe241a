package planner

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// expectUnconfirmed fails the test unless a forced failover is refused for exactly expectedIDs, and proceeds once those are confirmed too.
func expectUnconfirmed(t *testing.T, shardView Shard, confirmedTargets []string, expectedIDs ...string) {
	t.Helper()
	request := adminapi.Request{AcceptDataLoss: true, ConfirmStopped: confirmedTargets}
	if plan, err := PlanRecovery(request, shardView, nil); len(expectedIDs) > 0 && (!errors.Is(err, ErrNotRevoked) || !slices.Equal(plan.Report.ListUnconfirmed(), expectedIDs)) {
		t.Errorf("PlanRecovery() = %v; expected a refusal for nodes=%v", err, expectedIDs)
	}
	request.ConfirmStopped = slices.Concat(confirmedTargets, expectedIDs)
	if _, err := PlanRecovery(request, shardView, nil); err != nil {
		t.Errorf("with confirm_stopped=%v, PlanRecovery() = %v; expected a plan", request.ConfirmStopped, err)
	}
}

func TestOriginalBehindAnotherProcessMayVote(t *testing.T) {
	location := shard.NewLocation("first machine", "10.0.0.3:7001")
	original := shard.Predecessor{Incarnation: location.NewIncarnation(nil, 1)}
	isolated := setCondition(newShard(0), Down, "v1", "v2", "v4")
	isolated.Record.AckSet = slices.Clone(isolated.Record.AckSet)
	isolated.Record.AckSet[2].Incarnation = original.Incarnation
	restarted := shard.NewIncarnation([]shard.Predecessor{original}, 2)
	for name, testCase := range map[string]struct {
		location       shard.Location
		state          shard.DurableState
		mayRunOriginal bool
	}{
		"empty on another machine":  {shard.NewLocation("second machine", "10.0.0.3:7001"), shard.DurableState{}, true},
		"empty at another address":  {shard.NewLocation("first machine", "10.0.0.3:7002"), shard.DurableState{}, true},
		"empty without a machine":   {shard.NewLocation("", "10.0.0.3:7001"), shard.DurableState{}, true},
		"empty at the same address": {location, shard.DurableState{}, false},
		"copy":                      {"", shard.DurableState{Incarnation: shard.NewIncarnation(nil, 3)}, true},
		"moved disk":                {"", shard.DurableState{Incarnation: restarted, MovedFrom: "first machine"}, true},
		"restarted":                 {"", shard.DurableState{Incarnation: restarted}, false},
	} {
		t.Run(name, func(t *testing.T) {
			shardView := changeHealth(isolated, "v3", func(health *Health) {
				health.Status.Location, health.Status.Durable = testCase.location, testCase.state
			})
			if testCase.mayRunOriginal {
				expectUnconfirmed(t, shardView, []string{"v4"}, "v1", "v2", "v3")
			} else {
				expectUnconfirmed(t, shardView, []string{"v4"})
			}
		})
	}
}

func TestEmptyProcessOfUnknownIncarnationMayHideVoter(t *testing.T) {
	shardView := changeHealth(loseStore(setCondition(newShard(0), Down, "v1", "v2", "v4", "v5")), "v3", func(health *Health) { health.Status.Status = shard.Status{} })
	expectUnconfirmed(t, shardView, []string{"v4", "v5"}, "v1", "v2", "v3")
	if _, err := PlanRecovery(adminapi.Request{AcceptDataLoss: true}, shardView, nil); err == nil || !strings.Contains(err.Error(), "for v3 that means the earlier process") {
		t.Errorf("PlanRecovery() = %v; expected that it names the earlier process of v3", err)
	}
}

// The replacement has copied a replica's log and has restarted, so its own disk looks like any other.
func TestMarksOfReplicasShowThatVoterWasReplaced(t *testing.T) {
	location := shard.NewLocation("first machine", "10.0.0.3:7001")
	shardView := changeHealth(loseStore(setCondition(newShard(0), Down, "v1", "v2", "v4", "v5")), "east-relay1", func(health *Health) {
		health.Status.Durable.Election = &shard.ElectionState{Marks: shard.Marks{{Node: "v3", Incarnation: location.NewIncarnation(nil, 1)}}}
	})
	shardView = changeHealth(shardView, "v3", func(health *Health) {
		health.Status.CurrentAt, health.Status.Durable.Election = time.Time{}, &shard.ElectionState{Predecessors: []shard.Predecessor{{Incarnation: "replacement"}}}
	})
	expectUnconfirmed(t, shardView, []string{"v4", "v5"}, "v1", "v2", "v3")
	expectUnconfirmed(t, changeHealth(shardView, "v3", func(health *Health) { health.Status.Location = location }), []string{"v4", "v5"})
}

func TestUnreachableSparesMayVoteWithoutCurrentStore(t *testing.T) {
	newSpare := func(id, zone string, isReachable bool) Spare {
		return Spare{Node: topology.NodeSpec{ID: id, Zone: zone, Region: "home", IsSpare: true}, Reachable: isReachable}
	}
	shardView := setCondition(newShard(0), Down, voterIDs...)
	shardView.UnreachableSpares = SpareView{Spares: []Spare{newSpare("spare-a", "a", false), newSpare("spare-b", "b", false), newSpare("spare-c", "c", true)}}.ListUnreachableSpares()
	expectUnconfirmed(t, shardView, voterIDs)
	expectUnconfirmed(t, loseStore(shardView), voterIDs, "spare-a", "spare-b")
	expectUnconfirmed(t, loseStore(shardView), []string{"home"})
}

func TestDemotedVotersMayVoteUntilAckSetHasReadLayout(t *testing.T) {
	working := settle(setCondition(newShard(0), Down, "v2", "v4"))
	working = mustExecute(t, working, adminapi.Request{Kind: adminapi.KindSetRole, Nodes: []string{"v2", "v4"}, Role: shard.RoleReader})
	working.Layout.Revision = 8
	readLayout := func(revision int64, ids ...string) {
		for _, id := range ids {
			working = changeHealth(working, id, func(health *Health) {
				health.Status.LayoutStoreID, health.Status.LayoutRevision = working.Record.StoreID, revision
				health.Status.Membership = durability.Membership{Current: working.Record.Configuration}
			})
		}
		working.Layout = SettleFormerVoters(working)
	}
	readLayout(7, "v1", "v3", "v5")
	readLayout(8, "v1", "v3")
	expectUnconfirmed(t, setCondition(working, Down, voterIDs...), []string{"v1", "v3", "v5"}, "v2", "v4")
	readLayout(8, "v5")
	expectUnconfirmed(t, setCondition(working, Down, voterIDs...), []string{"v1", "v3", "v5"})
}

func TestStandbyStoreMayHavePromotedUnreachableNodes(t *testing.T) {
	shardView := setCondition(newShardWithMembership(), Down, "v1", "v3", "east-relay1", "east-relay2")
	expectUnconfirmed(t, shardView, nil)
	shardView.HasStandbyStores = true
	expectUnconfirmed(t, shardView, []string{"home"}, "east-relay1", "east-relay2")
}

// The voters have moved to east. Its last primary has restarted on a copy from before that, so no node names the other two.
func TestLosslessRecoveryNeedsMembershipOfLatestLog(t *testing.T) {
	shardView := loseStore(setCondition(newShardWithOldStore(), Down, "east-relay2", "east-reader0"))
	for _, id := range voterIDs[:4] { // v5 has missed the move.
		shardView = changeHealth(extendLog(shardView, id, gtid.GTID{Epoch: 2, Sequence: 500}), id, func(health *Health) {
			health.Status.Role, health.Status.Primary, health.Status.Membership = shard.RoleReader, "east-relay1", durability.Membership{}
		})
	}
	shardView = changeHealth(shardView, "east-relay1", func(health *Health) { health.Status.ReplicaStartedAt = health.Status.CurrentAt.Add(time.Second) })
	if report := expectConsentAndWarning(t, shardView); !slices.Equal(report.MissingVoters, []string{"east-reader0", "east-relay2"}) {
		t.Errorf("report=%+v; expected the unreachable nodes as missing_voters", report)
	}
}

func TestOldVoterIsNotReplacedAutomaticallyAndStaysKnownAfterRemoval(t *testing.T) {
	shardView := loseNodes(newShard(0), "v5")
	shardView.Layout = shardView.Layout.Clone()
	shardView.Layout.MarkUnfenced(shardView.Layout.Nodes["v5"])
	view := advanceTime(newSpareView([]Shard{shardView}, 1, "c"), time.Minute)
	if changes, statuses := view.PlanReplacements(), view.DescribeReplacements(view.Shards[0]); len(changes) > 0 || statuses[0].State != adminapi.ReplacementBlocked {
		t.Errorf("change_count=%d and statuses=%+v; expected a blocked replacement", len(changes), statuses)
	}
	layout := mustExecute(t, shardView, adminapi.Request{Kind: adminapi.KindRemoveNode, Nodes: []string{"v5"}}).Layout
	if delete(layout.Unfenced, "v5"); !slices.Equal(layout.ListRemovedOldVoters(), []string{"v5"}) {
		t.Errorf("removed_old_voters=%v after the fence of v5; expected [v5]", layout.ListRemovedOldVoters())
	}
}

func TestRuleThatVotersCannotMeetIsRefusedInOutage(t *testing.T) {
	shardView := setCondition(newShard(0), Down, voterIDs[:4]...)
	for id := range shardView.Health {
		shardView = changeHealth(shardView, id, func(health *Health) {
			health.IsStopped, health.Status.State, health.Status.Parent = !health.Reachable, shard.StateConnecting, ""
		})
	}
	if _, err := execute(shardView, adminapi.Request{Kind: adminapi.KindSetRule, Shard: new(0), Rule: durability.CrossRegion}); err == nil {
		t.Error("rule=cross_region was accepted with all voters in one region")
	}
	if shardView.Layout.Rule = durability.CrossRegion; !strings.Contains(ListWarnings(shardView)[0], "`cascade set-rule 0 majority`") {
		t.Errorf("warnings=%q under the stored rule; expected that the first names the remedy", ListWarnings(shardView))
	}
}
