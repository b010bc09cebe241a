package planner

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

var voterIDs = []string{"v1", "v2", "v3", "v4", "v5"}

func extendLog(shard Shard, id string, last gtid.GTID) Shard {
	return changeHealth(shard, id, func(health *Health) { health.Status.History = health.Status.History.Extend(last) })
}

func loseStore(shardView Shard) Shard {
	shardView.Record = shard.Record{}
	return shardView
}

func TestStoreRecoveryOutranksEveryPromise(t *testing.T) {
	shard := extendLog(extendLog(newShardWithOldStore(), "v2", gtid.GTID{Epoch: 1, Sequence: 500}), "v4", gtid.GTID{Epoch: 3, Sequence: 101})
	shard = changeHealth(shard, "v5", func(health *Health) { health.Status.Durable.PromisedEpoch = 7 })
	shard = loseStore(setCondition(shard, Down, "west-reader0"))
	shard.Layout.FormatVersion = 1
	plan, err := PlanRecovery(adminapi.Request{}, shard, nil)
	if record := plan.Record; err != nil || record.Epoch != 8 || record.PrimaryEpoch != 8 || record.RecoverySource.ID != "v4" || record.Primary != "" {
		t.Errorf("PlanRecovery() = %+v, %v; expected epoch 8 and the log of v4, whose last epoch is the highest", record, err)
	}
	if _, err := PlanBootstrap(shard, nil); err == nil {
		t.Error("PlanBootstrap accepted a shard whose nodes have data")
	}
}

func TestRecoveryWithoutEveryVotersLogNeedsConsent(t *testing.T) {
	shard := loseStore(newShard(0))
	for name, damaged := range map[string]Shard{
		"unreachable":             setCondition(shard, Down, "v3"),
		"empty":                   changeHealth(shard, "v3", func(health *Health) { health.Status.History = gtid.Set{} }),
		"errant":                  changeHealth(shard, "v3", func(health *Health) { health.Status.Durable.Errant = true }),
		"not in the cluster file": changeHealth(shard, "v1", func(health *Health) { health.Status.Children = []string{"v2", "v6"} }),
		"primary by promotion": changeHealth(setCondition(shard, Down, "east-reader0"), "v2", func(health *Health) {
			health.Status.Primary = "east-reader0"
		}),
	} {
		if plan, err := PlanRecovery(adminapi.Request{}, damaged, nil); !errors.Is(err, ErrConsentRequired) || len(plan.Report.MissingVoters) != 1 {
			t.Errorf("with a voter that is %s, PlanRecovery() = %+v, %v; expected ErrConsentRequired", name, plan.Report, err)
		}
	}
}

func TestRecoveryClaimsSafetyOnlyWithProof(t *testing.T) {
	for _, testCase := range []struct {
		name          string
		restartedIDs  []string
		marks         shard.Marks
		expectedError error
	}{
		{"the voters of one zone restarted", []string{"v1", "v2"}, nil, nil},
		{"voters of two zones restarted", []string{"v1", "v3"}, nil, ErrConsentRequired},
		{"every voter restarted", voterIDs, nil, ErrConsentRequired},
		{"a removed member acknowledged more", nil, shard.Marks{{Node: "v6", Committed: gtid.GTID{Epoch: 1, Sequence: 101}}}, ErrConsentRequired},
	} {
		shardView := loseStore(newShard(0))
		shardView.Layout.FormatVersion = shard.FormatVersion1
		for _, id := range testCase.restartedIDs {
			// It has at most copied a node that was itself out of date.
			shardView = changeHealth(shardView, id, func(health *Health) { health.Status.ReplicaStartedAt = health.Status.CurrentAt.Add(time.Second) })
		}
		if _, err := PlanRecovery(adminapi.Request{}, shardView, testCase.marks); !errors.Is(err, testCase.expectedError) {
			t.Errorf("%s: PlanRecovery() = %v; expected %v", testCase.name, err, testCase.expectedError)
		}
		plan, err := PlanRecovery(adminapi.Request{DryRun: true}, shardView, testCase.marks)
		lines, isSafe := DescribeRecovery(shardView, plan), testCase.expectedError == nil
		if err != nil || slices.Contains(lines, "no acknowledged write is lost") != isSafe || (plan.Record.Epoch < unfencedEpochMargin) != isSafe {
			t.Errorf("%s: the preview has epoch=%d, error=%v and lines=%q", testCase.name, plan.Record.Epoch, err, lines)
		}
	}
}

func TestForcedFailoverPromotesDistantRegion(t *testing.T) {
	shardView := extendLog(setCondition(newShard(0), Down, voterIDs...), "east-relay2", gtid.GTID{Epoch: 1, Sequence: 120})
	request := adminapi.Request{Kind: adminapi.KindForceFailover, AcceptDataLoss: true, ConfirmStopped: []string{"home"}, To: "west-relay1"}
	plan, err := PlanRecovery(request, shardView, shard.Marks{{Node: "v2", Committed: gtid.GTID{Epoch: 1, Sequence: 150}}})
	if err != nil {
		t.Fatal(err)
	}
	if report := plan.Report; report.Source != "east-relay2" || report.KnownLostCount != 30 || !slices.Equal(report.MissingVoters, voterIDs) {
		t.Errorf("report=%+v; expected source east-relay2, 30 lost transactions and five missing voters", report)
	}
	if plan.Record.Epoch <= unfencedEpochMargin || plan.Record.Revision != shardView.Record.Revision {
		t.Errorf("record=%+v; expected the old revision, and an epoch that the missing voters cannot have used", plan.Record)
	}
	recovered := Shard{Shard: topology.Shard{Record: plan.Record, Layout: plan.Layout}, Health: shardView.Health, MinAckSetSize: 2}
	recovered.Record.StoreID = "recovered"
	voters := recovered.selectNodes(belongsInAckSet)
	isMisplaced := func(voter topology.NodeSpec) bool { return voter.Region != "west" && voter.ID != "east-relay2" }
	if len(voters) != recoveredVoterCount || !recovered.canMeetRule(voters) || slices.ContainsFunc(voters, isMisplaced) {
		t.Errorf("voters=%v; expected the source and four nodes of region west", listIDs(voters))
	}

	returned := setCondition(recovered, Stable, "v1")
	if !MissedRecovery(returned, "v1") {
		t.Error("the old primary would not be fenced on its return")
	}
	// The lost store's controllers must not take back a node of the recovered shard.
	lost := changeHealth(newShard(0), "west-relay1", func(health *Health) {
		health.Status.Durable = shard.DurableState{StoreID: "recovered", PromisedEpoch: plan.Record.Epoch}
	})
	if lost.Layout.RecoveryEpoch = 1; MissedRecovery(lost, "west-relay1") {
		t.Error("an older store would fence a node of a newer one")
	}
}

func TestRebindSourceRequiresSameLog(t *testing.T) {
	shard := loseStore(newShard(0))
	plan, err := PlanRecovery(adminapi.Request{}, shard, nil)
	if err != nil {
		t.Fatal(err)
	}
	shard.Record, shard.Record.StoreID = plan.Record, "store"
	if _, isChanged := RebindSource(shard, plan.Report.History); isChanged {
		t.Error("RebindSource changed the record of an unchanged source")
	}
	shard = changeHealth(shard, plan.Report.Source, func(health *Health) { health.Status.Durable.Incarnation = "second" })
	if record, isChanged := RebindSource(shard, plan.Report.History); !isChanged || record.RecoverySource.Incarnation != "second" {
		t.Errorf("RebindSource() = %+v, %t; expected the new incarnation", record.RecoverySource, isChanged)
	}
	shard = changeHealth(shard, plan.Report.Source, func(health *Health) { health.Status.History = gtid.Set{} })
	if _, isChanged := RebindSource(shard, plan.Report.History); isChanged {
		t.Error("RebindSource accepted a source that lost its log")
	}
}

func TestRecoveryTakesErrantLogOnlyIfForcedFailoverAbandonedIt(t *testing.T) {
	const errantID = "east-reader0"
	for errantEpoch, isExpected := range map[gtid.Epoch]bool{0: false, 2: false, gtid.Epoch(1).NextGeneration(): true} {
		shardView := extendLog(setCondition(newShard(0), Down, voterIDs...), errantID, gtid.GTID{Epoch: 1, Sequence: 120})
		shardView = changeHealth(shardView, errantID, func(health *Health) {
			health.Status.Durable.Errant, health.Status.Durable.ErrantEpoch = true, errantEpoch
		})
		plan, err := PlanRecovery(confirmedRequest, shardView, nil)
		if err != nil || (plan.Report.Source == errantID) != isExpected {
			t.Errorf("with errant_epoch=%d, PlanRecovery() has source=%s and error=%v", errantEpoch, plan.Report.Source, err)
		}
	}
}

func TestRecoveryWithoutStoreWarnsOfFailoverThatOnlySourceKnows(t *testing.T) {
	const errantID = "east-reader0"
	later := shard.Origin{StoreID: "forced", Epoch: gtid.Epoch(1).NextGeneration()}
	errant := extendLog(setOrigin(loseStore(setCondition(newShard(0), Down, voterIDs...)), errantID, later), errantID, gtid.GTID{Epoch: 1, Sequence: 120})
	errant = changeHealth(errant, errantID, func(health *Health) {
		health.Status.Durable.Errant, health.Status.Durable.ErrantEpoch = true, later.Epoch+1
	})
	fenced := changeHealth(errant, errantID, func(health *Health) {
		health.Status.Durable.RecordSupersession(nil)
		health.Status.Durable.Election = nil
	})
	for name, shardView := range map[string]Shard{"errant": errant, "fenced": fenced} {
		if plan, err := PlanRecovery(confirmedRequest, shardView, nil); err != nil || plan.Report.LostEpoch != later.Epoch {
			t.Errorf("with a source that is %s, PlanRecovery() = %+v, %v; expected lost_epoch=%d", name, plan.Report, err, later.Epoch)
		}
	}
}
