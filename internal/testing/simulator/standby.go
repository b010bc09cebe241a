package simulator

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// This file adds standby controller groups. Each has a live store of its own, so two recoveries can miss each other.

// startStandby starts the controllers of region, with an empty store and the first group's cluster file.
func (s *simulation) startStandby(region string) {
	home, standby := s.controller, new(newStore(s, s.store.plan))
	standby.group, standby.endpoint, standby.record, standby.isRecordAbsent = region, s.store.endpoint+1+len(s.standbyStores), shard.Record{}, true
	standby.owner = &controller{
		simulation: s, store: standby, layout: home.layout.Clone(), specs: home.specs, hasAccessControl: home.hasAccessControl,
		health: map[string]planner.Health{}, trends: map[string]planner.Trend{},
	}
	standby.owner.layout.Revision, standby.owner.layout.StoreID = 0, ""
	s.standbyStores = append(s.standbyStores, standby)
	s.network.heal()
	s.schedule(monitorInterval, standby.owner.monitorShard)
}

// allocateStoreID returns the identity that the recovery of request gives to the store.
func (c *controller) allocateStoreID(request adminapi.Request) string {
	if len(c.standbyStores) == 0 {
		return request.ID
	}
	return fmt.Sprintf("%x-%s", c.store.endpoint, shard.AddControllerGroup(fmt.Sprintf("%x", startTime.Add(c.now).UnixNano()), c.store.group))
}

// addOtherStores tells view of the standby groups, and of the spare nodes that they may not know as members.
func (c *controller) addOtherStores(view *planner.Shard) {
	if view.HasStandbyStores = len(c.standbyStores) > 0; !view.HasStandbyStores {
		return
	}
	var spares planner.SpareView
	for index, spec := range c.specs {
		if spec.IsSpare {
			spec.Role, spec.Promotable = "", false
			spares.Spares = append(spares.Spares, planner.Spare{Node: spec, Reachable: c.canReach(c.nodes[index])})
		}
	}
	view.UnreachableSpares = spares.ListUnreachableSpares()
}

// selectParentBranch precedes recordRecovery. Among several stores, the recovery of leader need not continue the latest branch.
func (c *checker) selectParentBranch(leader *controller, plan planner.RecoveryPlan) {
	if len(c.standbyStores) > 0 {
		c.controller, c.branch = leader, c.findBranch(plan.Report.History.Last().Epoch)
	}
}

// recordDescent follows recordRecovery, for an operator whose confirmations are all true: no other branch may answer again (S5).
// It takes the branches that the recovery knew from the survivors of view themselves.
func (c *checker) recordDescent(view planner.Shard) {
	if len(c.standbyStores) == 0 {
		return
	}
	others := slices.DeleteFunc(slices.Clone(c.branches), func(b *branch) bool { return b == c.branch })
	knownEpochs := []gtid.Epoch{c.controller.store.record.Epoch}
	for _, n := range c.nodes {
		if p := n.getRunningProcess(); p != nil && view.Health[n.id].Reachable {
			knownEpochs = append(knownEpochs, p.log.Last().Epoch, p.directory.State().GetOriginEpoch(), p.evidence.Proof.GetHistory().OriginEpoch)
		}
	}
	slices.SortFunc(c.branches, func(a, b *branch) int { return cmp.Compare(a.firstEpoch, b.firstEpoch) })
	for _, epoch := range knownEpochs {
		c.replaced = append(c.replaced, c.findBranch(epoch))
	}
	for _, other := range others {
		other.revokedAt = cmp.Or(other.revokedAt, c.now)
	}
}

// listConflictingBranches returns those that have committed, and that no recovery has replaced, except the latest.
func (c *checker) listConflictingBranches() []*branch {
	return slices.DeleteFunc(slices.Clone(c.branches), func(b *branch) bool {
		return b == c.branch || b.commitEpoch == 0 || slices.ContainsFunc(c.branches, func(other *branch) bool { return slices.Contains(other.replaced, b) })
	})
}

// markSpares makes nodes spare nodes of the cluster file.
func (c *controller) markSpares(nodes []*node) (specs []topology.NodeSpec) {
	for _, n := range nodes {
		c.specs[n.index].IsSpare = true
		specs = append(specs, c.specs[n.index])
	}
	return specs
}
