package planner

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// regionFailoverOperation recovers all shards at once, and then gives each the primary that its recovery has chosen.
var regionFailoverOperation = Operation{
	Procedure: ProcedureRecovery, StartsAllSteps: true, addIntents: recoveryOperation.addIntents,
	buildStages: func(in stageInput) []Stage { return buildRecoveryStages(in.step.Successor, in.getCost) },
}

// CheckRegionFailover refuses a request for a region's failover that contradicts what the shard's nodes show.
func (s Shard) CheckRegionFailover(request adminapi.Request) error {
	known := s.listKnownNodes()
	if !slices.ContainsFunc(s.Layout.ListNodes(), func(node topology.NodeSpec) bool { return node.Region == request.Region }) {
		return fmt.Errorf("the shard has no node in region=%s", request.Region)
	}
	if !request.DryRun && (!request.AcceptDataLoss || len(request.ConfirmStopped) == 0) {
		return fmt.Errorf("acknowledged writes may be lost, which --dry-run previews; stop the old region, and name it with --confirm-stopped: %w", ErrConsentRequired)
	}
	primary, isElected := s.FindElectedPrimary()
	if isElected && slices.ContainsFunc(request.ConfirmStopped, func(target string) bool { return namesNode(target, known[primary], known) }) {
		return fmt.Errorf("primary=%s is working, although --confirm-stopped names it; use `cascade move-region`, which loses nothing", primary)
	}
	return nil
}

// chooseRecoveryTarget returns the node that a recovery makes the primary, or "" for its source.
// In a region's failover that is the most advanced node of the region, which first catches up with the source.
func (s Shard) chooseRecoveryTarget(request adminapi.Request, source topology.NodeSpec) (string, error) {
	if request.Kind != adminapi.KindFailoverRegion {
		return request.To, nil
	}
	candidates := s.selectNodes(func(node topology.NodeSpec) bool {
		return node.Region == request.Region && s.hasUsableLog(node.ID) && !node.NeverPrimary && !node.Drained
	})
	if slices.Contains(listIDs(candidates), source.ID) {
		return source.ID, nil
	}
	if len(candidates) == 0 {
		return "", fmt.Errorf("region=%s has no reachable node with a usable log that may be the primary", request.Region)
	}
	return slices.MaxFunc(candidates, func(a, b topology.NodeSpec) int {
		return s.Health[a.ID].Status.History.Last().Compare(s.Health[b.ID].Status.History.Last())
	}).ID, nil
}

// followsOtherGroup reports whether node has adopted a store of another controller group, after the one of the record.
func (s Shard) followsOtherGroup(node topology.NodeSpec) bool {
	storeID := s.Health[node.ID].Status.Durable.StoreID
	return s.Health[node.ID].Reachable && s.Health[node.ID].Status.Durable.HasStore() && !MissedRecovery(s, node.ID) &&
		shard.GetControllerGroup(storeID) != shard.GetControllerGroup(s.Record.StoreID)
}

// NeedsStoreAddress reports whether node id has an empty disk, and so does not look for the store of a standby group.
func (s Shard) NeedsStoreAddress(id string) bool {
	return s.Health[id].Reachable && s.Health[id].Status.Durable.StoreID == "" && shard.GetControllerGroup(s.Record.StoreID) != ""
}

// FindGroupInCharge returns the controller group whose store most shards have adopted last. isKnown is false if no node has adopted one.
// It only directs operators' requests: the nodes decide for themselves which store they obey (S3).
func FindGroupInCharge(shards []Shard) (group string, isKnown bool) {
	shardCounts := make(map[string]int)
	for _, view := range shards {
		if storeID := view.findLatestStoreID(); storeID != "" {
			shardCounts[shard.GetControllerGroup(storeID)]++
		}
	}
	if len(shardCounts) == 0 {
		return "", false
	}
	return slices.MaxFunc(slices.Sorted(maps.Keys(shardCounts)), func(a, b string) int { return cmp.Compare(shardCounts[a], shardCounts[b]) }), true
}

// findLatestStoreID returns the store of the working primary, or else the one that a node has adopted last, or "".
func (s Shard) findLatestStoreID() string {
	if primary, isElected := s.FindElectedPrimary(); isElected {
		return s.Health[primary].Status.Durable.StoreID
	}
	var states []shard.DurableState
	current := s.selectCurrentHealth()
	for _, node := range s.Layout.ListNodes() {
		// A node that has fenced itself knows of a later recovery, but not of its store.
		state := current[node.ID].Status.Durable
		if current[node.ID].Reachable && state.HasStore() && !state.IsSuperseded() {
			states = append(states, state)
		}
	}
	if len(states) == 0 {
		return ""
	}
	return slices.MaxFunc(states, func(a, b shard.DurableState) int {
		return cmp.Or(cmp.Compare(a.PromisedEpoch.Generation(), b.PromisedEpoch.Generation()), cmp.Compare(getRebuildNumber(a.StoreID), getRebuildNumber(b.StoreID)))
	}).StoreID
}
