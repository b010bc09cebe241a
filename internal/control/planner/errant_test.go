package planner

import (
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// Release 8207e64 raises the promise to the epoch of the primary that declares the node errant, and saves no errant_epoch.
func TestRecoveryTakesLogThatEarlierReleaseDeclaredErrant(t *testing.T) {
	const errantID = "east-reader0"
	shardView := extendLog(setCondition(newShard(0), Down, voterIDs...), errantID, gtid.GTID{Epoch: 1, Sequence: 120})
	shardView = changeHealth(shardView, errantID, func(health *Health) {
		health.Status.Durable.Errant, health.Status.Durable.PromisedEpoch = true, gtid.Epoch(1).NextGeneration()+1
	})
	oldBuild := changeHealth(shardView, errantID, func(health *Health) { health.Status.MaxFormatVersion = shard.FormatVersion3 })
	for _, testCase := range []struct {
		name                                   string
		shardView                              Shard
		target, expectedSource, expectedReason string
	}{
		{"no target", shardView, "", "", "--to " + errantID},
		{"another target", shardView, "east-reader1", "", "--to " + errantID},
		{"the errant target", shardView, errantID, errantID, ""},
		{"the errant target runs an earlier release", oldBuild, errantID, "", "upgrade it"},
		{"the errant node is stopped", setCondition(shardView, Down, errantID), "", "east-reader1", ""},
		{"another log is later", extendLog(shardView, "west-relay1", gtid.GTID{Epoch: 2, Sequence: 101}), "", "west-relay1", ""},
	} {
		plan, err := PlanRecovery(adminapi.Request{AcceptDataLoss: true, ConfirmStopped: []string{"home"}, To: testCase.target}, testCase.shardView, nil)
		if plan.Report.Source != testCase.expectedSource || (err != nil) != (testCase.expectedReason != "") || err != nil && !strings.Contains(err.Error(), testCase.expectedReason) {
			t.Errorf("%s: PlanRecovery() has source=%q and error=%v; expected source=%q and reason=%q", testCase.name, plan.Report.Source, err, testCase.expectedSource, testCase.expectedReason)
		}
	}
	if _, err := execute(shardView, adminapi.Request{Kind: adminapi.KindRemoveNode, Nodes: []string{errantID}}); err == nil || !strings.Contains(err.Error(), "known to hold") {
		t.Errorf("the removal of node=%s has error=%v; expected a refusal to release its log", errantID, err)
	}
}
