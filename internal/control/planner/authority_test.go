package planner

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

func setOrigin(shardView Shard, id string, origin shard.Origin) Shard {
	return changeHealth(shardView, id, func(health *Health) {
		durable := &health.Status.Durable
		durable.StoreID, durable.PromisedEpoch, durable.Election = origin.StoreID, origin.Epoch, &shard.ElectionState{Origin: origin}
	})
}

func TestNodeOfAnotherHistoryIsNeverOverwritten(t *testing.T) {
	shardView := setOrigin(newElectingShard(), "v3", shard.Origin{StoreID: "lost", Epoch: 1 << 30})
	if MissedRecovery(shardView, "v3") {
		t.Error("a bootstrapped store would fence a node that holds an earlier history")
	}
	_, rebuildError := PlanRebuild(shardView, "v1")
	_, recoveryError := PlanRecovery(confirmedRequest, shardView, nil)
	if rebuildError == nil || recoveryError == nil {
		t.Errorf("PlanRebuild() = %v and PlanRecovery() = %v; expected refusals to choose a history", rebuildError, recoveryError)
	}
}

func TestReaderOfLaterGenerationContradictsTheStore(t *testing.T) {
	shardView := setOrigin(newElectingShard(), "east-reader0", shard.Origin{StoreID: "forced", Epoch: gtid.Epoch(1).NextGeneration()})
	if warnings := strings.Join(ListWarnings(shardView), ";"); !NeedsRecovery(shardView) || !strings.Contains(warnings, "recover-store") {
		t.Errorf("NeedsRecovery() = %t with warnings=%q; expected a call for a recovery", NeedsRecovery(shardView), warnings)
	}
}

func TestRecoveryWaitsForNodeThatOpensItsData(t *testing.T) {
	shardView := changeHealth(setCondition(newShard(0), Down, voterIDs...), "east-relay1", func(health *Health) {
		health.Status.Status = shard.Status{State: shard.StateStarting, Detail: nodeapi.OpeningDetail}
	})
	if _, err := PlanRecovery(confirmedRequest, shardView, nil); !errors.Is(err, ErrLogUnknown) {
		t.Errorf("PlanRecovery() = %v; expected ErrLogUnknown", err)
	}
}

func TestStoreRecoveryKeepsLoggedRuleAndFormat(t *testing.T) {
	shardView := loseStore(setCondition(newElectingShard(), Down, voterIDs...))
	shardView.Layout.FormatVersion = 0
	for id := range shardView.Health {
		shardView = changeHealth(shardView, id, func(health *Health) { health.Status.LoggedRule = durability.CrossRegion })
	}
	plan, err := PlanRecovery(confirmedRequest, shardView, nil)
	if err != nil || plan.Layout.Rule != durability.CrossRegion || plan.Record.Rule != durability.CrossRegion {
		t.Errorf("PlanRecovery() has rule=%s, %v; expected the rule of the survivors' logs", plan.Layout.Rule, err)
	}
	if text := strings.Join(DescribeRecovery(shardView, plan), ";"); !strings.Contains(text, "hold format_version=2") {
		t.Errorf("text=%q; expected a format hold", text)
	}
	shardView = setCondition(shardView, Down, listIDs(shardView.selectNodes(matchTarget("west")))...)
	plan, err = PlanRecovery(confirmedRequest, shardView, nil)
	if text := strings.Join(DescribeRecovery(shardView, plan), ";"); err != nil || !strings.Contains(text, "cannot meet the shard's rule=cross_region") {
		t.Errorf("with one region left, text=%q, %v; expected a warning about the rule", text, err)
	}
}

func TestActivationWaitsUntilRestartedNodesKnowTheBackup(t *testing.T) {
	for uptime, expected := range map[time.Duration]shard.FormatVersion{time.Second: shard.FormatVersion2, time.Minute: shard.MaxFormatVersion} {
		shardView, now := newShard(0), time.Now()
		shardView.Layout.FormatVersion = shard.FormatVersion2
		for id := range shardView.Health {
			shardView = changeHealth(shardView, id, func(health *Health) {
				health.Status.Backup, health.Status.Clock.Wall, health.Status.StartedAt = &nodeapi.BackupProgress{CurrentAt: now}, now, now.Add(-uptime)
			})
		}
		if version, delay := PlanFormat(shardView, nil, false); version != expected {
			t.Errorf("with uptime=%v, PlanFormat() = %d, %v; expected %d", uptime, version, delay, expected)
		}
	}
}

func TestRoutesOmitNodesThatMissedForcedFailover(t *testing.T) {
	plan, err := PlanRecovery(confirmedRequest, setCondition(newShard(0), Down, voterIDs...), nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range plan.Layout.ListRoutedNodes() {
		if node.Drained != slices.Contains(voterIDs, node.ID) {
			t.Errorf("the route of node=%s has drained=%t", node.ID, node.Drained)
		}
	}
}

func TestCopyFromBeforeRebuildIsRefused(t *testing.T) {
	for _, test := range []struct {
		recordStoreID, layoutStoreID string
		isRefused                    bool
	}{{"store", "rebuilt.5", true}, {"rebuilt.4", "rebuilt.5", true}, {"rebuilt.5", "rebuilt.5", false}, {"rebuilt.6", "rebuilt.5", false}} {
		shardView := changeHealth(newElectingShard(), "v2", func(health *Health) { health.Status.LayoutStoreID = test.layoutStoreID })
		if shardView.Record.StoreID = test.recordStoreID; shardView.IsStoreRefused() != test.isRefused {
			t.Errorf("IsStoreRefused() = %t for %+v", !test.isRefused, test)
		}
	}
}

func TestRecoveryDropsDrainsAndPauseOfRestoredStore(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		shardView := newElectingShard()
		shardView.Layout = mustExecute(t, newShard(0), newDrain("east-reader1"), newReparent("east-reader2", "east-reader3")).Layout
		shardView.Layout.Paused, shardView.Restored = true, isRestored
		rebuild, rebuildError := PlanRebuild(shardView, "v1")
		recovery, recoveryError := PlanRecovery(confirmedRequest, shardView, nil)
		if err := errors.Join(rebuildError, recoveryError); err != nil {
			t.Fatal(err)
		}
		isKept := []bool{rebuild.Layout.Paused, len(rebuild.Layout.Pins) > 0, rebuild.Layout.Nodes["east-reader1"].Drained, recovery.Layout.Nodes["east-reader1"].Drained}
		if slices.Contains(isKept, isRestored) {
			t.Errorf("with restored=%t, the pause, the pin and the drains are kept=%v", isRestored, isKept)
		}
	}
}

func TestNodeWithOldOriginIsFencedWhateverItsEpoch(t *testing.T) {
	shardView, epoch := newElectingShard(), gtid.Epoch(1).NextGeneration()
	oldOrigin := *shardView.Record.Origin
	shardView.Record.StoreID, shardView.Record.Origin = "forced", &shard.Origin{StoreID: "forced", Epoch: epoch}
	shardView.Record.Epoch, shardView.Record.PrimaryEpoch, shardView.Layout.RecoveryEpoch = epoch, epoch, epoch
	for id := range shardView.Health {
		shardView = changeHealth(setOrigin(shardView, id, *shardView.Record.Origin), id, func(health *Health) { health.Status.PrimaryEpoch = epoch })
	}
	shardView = changeHealth(setOrigin(shardView, "v2", oldOrigin), "v2", func(health *Health) {
		status := &health.Status
		status.State, status.PrimaryEpoch, status.Durable.PromisedEpoch, status.Durable.StoreID = shard.StateLeading, epoch+1, epoch+1, "rebuilt.5"
	})
	if primary, _ := shardView.FindElectedPrimary(); primary != "v1" || !MissedRecovery(shardView, "v2") {
		t.Errorf("primary=%s and MissedRecovery(v2) = %t; expected v1 and true", primary, MissedRecovery(shardView, "v2"))
	}
}

func TestReturnToEarlierGenerationPromisesNoTime(t *testing.T) {
	shardView, epoch := setCondition(newElectingShard(), Down, voterIDs...), gtid.Epoch(1).NextGeneration()
	shardView.Record.Epoch, shardView.Record.Origin = epoch, &shard.Origin{StoreID: shardView.Record.StoreID, Epoch: epoch}
	plan, err := PlanRecovery(confirmedRequest, shardView, nil)
	if risk := describeRisk(plan.Report); err != nil || strings.Contains(risk, "is kept") || !strings.Contains(risk, "since that failover") {
		t.Errorf("risk=%q, %v; expected the loss of the whole generation", risk, err)
	}
}

func TestCopyFromBeforeForcedFailoverIsRefused(t *testing.T) {
	shardView := newElectingShard()
	for _, id := range []string{"east-reader0", "east-reader1"} {
		shardView = setOrigin(shardView, id, shard.Origin{StoreID: "forced", Epoch: gtid.Epoch(1).NextGeneration()})
		shardView = changeHealth(shardView, id, func(health *Health) { health.Status.LayoutStoreID = "forced" })
	}
	if !shardView.IsStoreRefused() {
		t.Error("commands would change a store that lacks a forced failover")
	}
}

func TestRecoveryWaitsForVoterThatReplacesItsStorage(t *testing.T) {
	shardView := changeHealth(setCondition(newShard(0), Down, voterIDs[:4]...), "v5", func(health *Health) {
		health.Status.Status, health.Status.IsLogUnopened = shard.Status{State: shard.StateRebuilding}, true
	})
	if _, err := PlanRecovery(confirmedRequest, shardView, nil); !errors.Is(err, ErrLogUnknown) {
		t.Errorf("PlanRecovery() = %v; expected ErrLogUnknown", err)
	}
}

func TestLaggingSurvivorRevealsHiddenPrimary(t *testing.T) {
	for advanceAge, isRefused := range map[time.Duration]bool{time.Second: true, time.Minute: false} {
		shardView := changeHealth(setCondition(newShard(0), Down, voterIDs...), "east-relay1", func(health *Health) {
			now := time.Now()
			health.HeardAt, health.AdvancedAt = now, now.Add(-advanceAge)
			health.Status.Parent, health.Status.Clock.Wall, health.Status.CurrentAt = "v2", now, now.Add(-time.Hour)
		})
		if err := shardView.CheckNoHiddenPrimary(); (err != nil) != isRefused {
			t.Errorf("with advance_age=%v, CheckNoHiddenPrimary() = %v; expected is_refused=%t", advanceAge, err, isRefused)
		}
	}
}

func TestForcedFailoverUsesSurvivorsThatFetchSnapshots(t *testing.T) {
	shardView := setCondition(newShard(0), Down, voterIDs...)
	for _, id := range shardView.BuildProbeRequest().ReachableIDs {
		shardView = changeHealth(shardView, id, func(health *Health) {
			health.Status.State, health.Status.Durable.Incarnation = shard.StateRebuilding, "incarnation"
		})
	}
	if _, err := PlanRecovery(confirmedRequest, shardView, nil); err != nil {
		t.Errorf("PlanRecovery() = %v; expected a plan", err)
	}
}

// unlistNode returns the shard without node id, and that node as the cluster file's. It follows the layout after the shard's.
func unlistNode(shardView Shard, id string) (listed, unlisted Shard) {
	health := shardView.Health[id]
	health.Status.LayoutStoreID, health.Status.LayoutRevision = shardView.Record.StoreID, shardView.Layout.Revision+1
	unlisted.Health, unlisted.Layout.Nodes = map[string]Health{id: health}, map[string]topology.NodeSpec{id: shardView.Layout.Nodes[id]}
	shardView.Layout, shardView.Health = shardView.Layout.Clone(), maps.Clone(shardView.Health)
	delete(shardView.Layout.Nodes, id)
	delete(shardView.Health, id)
	return shardView, unlisted
}

func TestRecoveryFromOldCopyKeepsLaterMember(t *testing.T) {
	const laterID = "east-reader0"
	oldCopy, unlisted := unlistNode(newShard(0), laterID)
	if extended := oldCopy.ExtendOldCopy(unlisted); extended.Layout.Nodes[laterID].ID == "" || !NeedsRecovery(extended) {
		t.Errorf("a recovery drops node=%s", laterID)
	}
}

// Either commands have raised the revision of an old copy of the store, or a release that recorded no removals has removed the node.
func TestRecoveryIsRefusedBesideCurrentNodeThatStoreDoesNotKnow(t *testing.T) {
	const id = "east-reader0"
	shardView, unlisted := unlistNode(newShard(0), id)
	shardView.Layout.Revision += 2
	if _, err := PlanRecovery(confirmedRequest, shardView.ExtendOldCopy(unlisted), nil); err == nil || !strings.Contains(err.Error(), "add-node "+id) {
		t.Errorf("PlanRecovery() = %v; expected a refusal that names add-node", err)
	}
}

func TestRecoveryAddsNoRemovedOrEmptyNode(t *testing.T) {
	const id = "east-reader0"
	removed, unlistedRemoved := unlistNode(newShard(0), id)
	removed.Layout.MinIssueTimes[id] = topology.AllRevoked
	lacking, unlistedEmpty := unlistNode(changeHealth(newShard(0), id, func(health *Health) { health.Status.History = gtid.Set{} }), id)
	removed.Layout.Revision, lacking.Layout.Revision = removed.Layout.Revision+1, lacking.Layout.Revision+1
	// Release 8207e64 has left no record of this removal, and the shard has gone on.
	unrecorded, unlistedBehind := unlistNode(extendLog(newShard(0), "v1", gtid.GTID{Epoch: 1, Sequence: 500}), id)
	unrecorded.Layout.Revision += 2
	for name, shardView := range map[string]Shard{
		"removed": removed.ExtendOldCopy(unlistedRemoved), "empty": lacking.ExtendOldCopy(unlistedEmpty), "lagging": unrecorded.ExtendOldCopy(unlistedBehind),
	} {
		plan, err := PlanRecovery(confirmedRequest, shardView, nil)
		if _, isMember := plan.Layout.Nodes[id]; err != nil || isMember || NeedsRecovery(shardView) {
			t.Errorf("the %s node has is_member=%t after PlanRecovery() = %v, and NeedsRecovery() = %t", name, isMember, err, NeedsRecovery(shardView))
		}
	}
}

// The old copy has the node's removal, but not its return.
func TestRecoveryIgnoresNoLaterLogOutsideTheLayout(t *testing.T) {
	const id = "east-reader0"
	for expected, change := range map[string]func(*Health){
		"add-node " + id: func(health *Health) {
			health.Status.History = health.Status.History.Extend(gtid.GTID{Epoch: 1, Sequence: 500})
		},
		"is opening": func(health *Health) { health.Status.History, health.Status.Detail = gtid.Set{}, nodeapi.OpeningDetail },
	} {
		oldCopy, unlisted := unlistNode(changeHealth(setCondition(newShard(0), Down, voterIDs...), id, change), id)
		oldCopy.Layout.MinIssueTimes[id] = topology.AllRevoked
		oldCopy.Layout.Revision += 2
		if _, err := PlanRecovery(confirmedRequest, oldCopy.ExtendOldCopy(unlisted), nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("PlanRecovery() = %v; expected a refusal with %q", err, expected)
		}
	}
}
