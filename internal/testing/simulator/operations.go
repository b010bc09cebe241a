package simulator

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// machineFaults are the faults that need no operator, apart from forged frames and jumps of a clock, which a recovery's report takes at face value.
var machineFaults = slices.DeleteFunc(slices.Clone(faults), func(f fault) bool {
	return slices.Contains([]string{"store_restore", "reparent", "change_rule", "change_peer", "errant_frames", "unsealed_frames", "clock_jump"}, f.name)
})

var memberChanges = []fault{
	{"add_node", func(n *node, _ time.Duration) {
		n.controller.submitRequest(adminapi.Request{Kind: adminapi.KindAddNode, Node: n.controller.startSpare()})
	}},
	{"remove_node", func(n *node, _ time.Duration) {
		n.controller.submitRequest(adminapi.Request{Kind: adminapi.KindRemoveNode, Nodes: []string{n.id}})
	}},
	{"replace_node", func(n *node, _ time.Duration) {
		n.controller.submitRequest(adminapi.Request{Kind: adminapi.KindReplaceNode, Nodes: []string{n.id}, Node: n.controller.startSpare()})
	}},
	{"set_role", func(n *node, _ time.Duration) {
		role := shard.RoleVoter
		if n.controller.layout.Nodes[n.id].Role == role {
			role = drawElement(n.random, shard.RoleRelay, shard.RoleReader)
		}
		n.controller.submitRequest(adminapi.Request{Kind: adminapi.KindSetRole, Nodes: []string{n.id}, Role: role})
	}},
	{"set_rule", func(n *node, _ time.Duration) {
		n.controller.submitRequest(adminapi.Request{Kind: adminapi.KindSetRule, Shard: new(0), Rule: drawElement(n.random, n.config.listRules()...)})
	}},
	{"move_region", func(n *node, _ time.Duration) {
		n.controller.submitRequest(adminapi.Request{Kind: adminapi.KindMoveRegion, Region: drawElement(n.random, n.region, "distant")})
	}},
	{"drain", func(n *node, duration time.Duration) {
		n.controller.submitRequest(adminapi.Request{Kind: adminapi.KindDrain, Target: n.id})
		n.schedule(duration, func() { n.controller.submitRequest(adminapi.Request{Kind: adminapi.KindUndrain, Target: n.id}) })
	}},
}

var recoveryFaults = []fault{
	{"force_failover", func(n *node, _ time.Duration) { n.forceFailover() }},
	{"forge_reports", (*node).forgeReports},
	{"lose_voters", (*node).loseVoters},
	{"lose_disk", func(n *node, duration time.Duration) { n.emptyDisk(duration) }},
	{"store_restore", (*node).restoreStoreAndLayout},
}

// RunOperations is Run for a shard whose operator changes its members and forces failovers, through a controller.
func RunOperations(seed uint64, trace io.Writer) (Statistics, error) {
	random := newRandom(seed)
	s := newSimulation(drawConfig(random).addSpareVoters(), random, trace)
	s.startControllerWithSpares()
	return s.statistics, s.run(s.runOperationsScript)
}

const spareVoterCount = 2

func (c config) addSpareVoters() config {
	c.voterCount, c.hasDistantZones, c.formatVersion = c.voterCount+spareVoterCount, true, shard.MaxFormatVersion
	return c
}

func (s *simulation) startControllerWithSpares() {
	s.startController(s.nodes[len(s.nodes)-spareVoterCount:]...)
}

func (s *simulation) runOperationsScript() {
	s.runUntil(resumeTimeout, func() bool { return s.clients.lastWriteSentAt > 0 })
	s.runFaults(slices.Concat(s.drawFaults(machineFaults), s.drawFaults(memberChanges), s.drawFaults(memberChanges), s.drawFaults(recoveryFaults)), 20*time.Second)
	s.repairMachines()
	s.controller.checkRecovery()
}

// startSpare starts a node outside the shard, if there is one, and returns it as a new member. A removed one keeps its disk.
func (c *controller) startSpare() *topology.NodeSpec {
	spares := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return c.isMember(n.id) })
	if len(spares) == 0 {
		spares = c.nodes
	}
	n := drawElement(c.random, spares...)
	n.restorePower()
	return new(c.specs[n.index])
}

func (s *simulation) forceFailover() {
	target := drawElement(s.random, "", "", drawElement(s.random, s.nodes...).id)
	request := adminapi.Request{Kind: adminapi.KindForceFailover, Shard: new(0), To: target, AcceptDataLoss: true}
	if target != "" && s.findNode(target).index%2 == 1 {
		request = adminapi.Request{Kind: adminapi.KindFailoverRegion, Region: s.findNode(target).region, AcceptDataLoss: true}
	}
	s.controller.submitWithOptionalConfirmation(request)
}

// submitWithOptionalConfirmation submits a recovery without a confirmation, and mostly repeats a refused one with an unchecked confirmation.
func (c *controller) submitWithOptionalConfirmation(request adminapi.Request) {
	if _, err := c.planRecovery(request, c.observeShard(), ""); errors.Is(err, planner.ErrNotRevoked) {
		if c.statistics["unrevoked_recovery"]++; c.drawChance(0.9) {
			request = c.confirmAllRegions(request)
		}
	}
	c.startRecovery(request)
}

// loseVoters switches off the region of n or a random half of the nodes, or separates them from the others and the store. It then forces a failover.
func (n *node) loseVoters(duration time.Duration) {
	delay, side, isRegion := n.drawSkewedDuration(2*time.Second)+drawElement(n.random, 0, 2*time.Second), n.random.Uint64()|1<<n.index, n.drawChance(0.3)
	isLost := func(index int) bool {
		return index < len(n.nodes) && (isRegion && n.nodes[index].region == n.region || !isRegion && side>>index&1 == 1)
	}
	isPartition := n.drawChance(0.6)
	for index, lost := range n.nodes {
		if isLost(index) && !isPartition {
			lost.losePower(delay + n.drawDuration(0, duration))
		}
		for other := range len(n.nodes) + 1 {
			if isLost(index) && !isLost(other) && isPartition {
				n.network.cutBothWays(index, other, delay+n.drawDuration(duration/4, duration))
			}
		}
	}
	n.schedule(delay, n.forceFailover)
}

// restoreStoreAndLayout replaces the store with a backup of its present contents after duration, and then recovers it.
func (n *node) restoreStoreAndLayout(duration time.Duration) {
	c := n.controller
	backup, layout := c.store.takeBackup(), c.layout
	c.schedule(duration, func() {
		if c.observeEvent == nil || c.store.isRestored {
			return
		}
		c.store.restore(backup)
		c.layout, c.store.plan, c.operations = layout, layout.BuildPlan(), nil
		c.schedule(duration/2, func() {
			c.submitWithOptionalConfirmation(adminapi.Request{Kind: adminapi.KindRecoverStore, AcceptDataLoss: c.drawChance(0.3)})
		})
	})
}

// checkRecovery follows the runbook once the faults have stopped. It accepts no reason for a shard that stays blocked,
// and none but a disk fault or a restored store for one that needs a forced failover.
func (c *controller) checkRecovery() {
	c.runFor(maxMessageDelay) // Requests of the faulty part are still on their way.
	for range 3 {
		if c.store.isRestored {
			c.generation = 0 // Every node answers, so a generation that none of them knows is unused.
			c.listAllNodesInClusterFile()
			request := c.confirmAllRegions(adminapi.Request{Kind: adminapi.KindRecoverStore, AcceptDataLoss: true})
			c.submitLastRecovery(request)
			if c.runUntil(adoptTimeout, func() bool { return !c.store.isRestored }) {
				continue
			}
			if _, err := c.planRecovery(request, c.observeShard(), ""); err != nil && strings.Contains(err.Error(), "cannot meet rule") {
				c.startAllNodes()
			}
		}
	}
	if !c.runUntil(adoptTimeout, func() bool { return c.observeShard().IsWritable() }) {
		c.enlistAllNodes()
	}
	if !c.waitForConvergence() {
		if !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.hasDiskFault }) && !planner.NeedsRecovery(c.observeShard()) {
			c.failf("P4", "no disk has lost anything, but %s%s", c.findDeviation(), c.describeShard())
		}
		c.checkForcedFailover()
	}
	for _, replaced := range c.checker.branches[:len(c.checker.branches)-1] {
		replaced.revokedAt = c.now
	}
	c.runFor(2 * maintenanceInterval)
	if !c.waitForConvergence() {
		c.failf("convergence", "%s%s", c.findDeviation(), c.describeShard())
	}
	c.checker.checkExcludedFrames(c.listMembers())
}

// checkForcedFailover checks that a forced failover ends the outage of a blocked shard.
func (c *controller) checkForcedFailover() {
	// A primary can go on committing although too few members are left to change its ack set.
	if id, isElected := c.observeShard().FindElectedPrimary(); isElected {
		c.findNode(id).losePower(0)
		c.runFor(refusalTimeout)
	}
	request := adminapi.Request{Kind: adminapi.KindForceFailover, Shard: new(0), AcceptDataLoss: true}
	_, err := c.listGroup(c.confirmAllRegions(request))
	request.AllowUnshared = errors.Is(err, planner.ErrUnsharedEnds) // Every node runs, so no other log will appear.
	c.submitLastRecovery(request)
	c.schedule(adoptTimeout, func() {
		// The fence has found damage in the source's log, and the command asks for consent to the greater loss.
		if slices.ContainsFunc(c.operations, func(o *operation) bool { return o.hasShortfall && c.findNode(o.step.Recovery.Source).hasDiskFault }) {
			c.submitLastRecovery(request)
		}
	})
	if !c.waitForConvergence() {
		c.failf("P4", "after a forced failover, %s%s", c.findDeviation(), c.describeShard())
	}
	c.statistics["unblocking_failover"]++
}

func (c *controller) startAllNodes() {
	for _, n := range c.nodes {
		n.restorePower()
	}
	c.runFor(refusalTimeout)
}

// enlistAllNodes adds and undrains every node, so that a forced failover finds enough voters.
func (c *controller) enlistAllNodes() {
	c.operations = slices.DeleteFunc(c.operations, func(o *operation) bool { return o.storeID == "" })
	for _, n := range c.nodes {
		if n.restorePower(); c.isMember(n.id) {
			c.submitRequest(adminapi.Request{Kind: adminapi.KindUndrain, Target: n.id})
		} else {
			c.submitRequest(adminapi.Request{Kind: adminapi.KindAddNode, Node: &c.specs[n.index]})
		}
	}
}

// listAllNodesInClusterFile adds the nodes that have joined since the store's backup, as a refused recovery asks.
func (c *controller) listAllNodesInClusterFile() {
	c.layout = c.layout.Clone()
	for _, n := range c.nodes {
		if !n.isDead && !c.isMember(n.id) {
			c.layout.Nodes[n.id] = c.specs[n.index]
		}
	}
}

// waitForConvergence reports whether a new write is acknowledged, and the shard then follows its layout.
func (c *controller) waitForConvergence() bool {
	c.convergenceStartedAt, c.convergenceTarget = c.now, 0
	return c.runUntil(resumeTimeout, func() bool { return c.findDeviation() == "" })
}

func (c *controller) findDeviation() string {
	if c.clients.lastWriteSentAt <= c.convergenceStartedAt || c.checker.commitEpoch == 0 || c.store.isRestored {
		c.convergenceTarget = 0
		return "no write is acknowledged, or the store is not recovered"
	}
	if c.convergenceTarget == 0 {
		c.convergenceTarget = c.checker.getLastCommitted().Sequence
	}
	for _, n := range c.listMembers() {
		p, spec := n.getRunningProcess(), c.layout.Nodes[n.id]
		if p == nil || !p.progress.Readable || p.storage.getApplied() < c.convergenceTarget || !c.checker.contains(p.storage.applied.Position()) {
			return fmt.Sprintf("node=%s does not serve the history", n.id)
		}
		if !spec.Drained && !c.isRouted(n.id) {
			return fmt.Sprintf("node=%s is not in the routes", n.id)
		}
		if member, _ := c.checker.configuration.FindMember(n.id); spec.Role == shard.RoleVoter && !spec.Drained && member.Incarnation != n.incarnation && !c.checker.isSurplusVoter(n) {
			return fmt.Sprintf("voter=%s is not in the ack set", n.id)
		}
	}
	return ""
}
