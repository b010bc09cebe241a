package simulator

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

var standbyRegions = []string{"east", "west"}

// standbyScript is a run with three regions, each with a store. Its operator stops exactly the nodes that a refusal names, and
// confirms no other. The checker fails any reply of a replaced history after an accepted recovery (S5, S6).
type standbyScript struct {
	*scenario
	spares []topology.NodeSpec
	// hasBlockedHistory is true from the loss of a disk until the next recovery.
	hasBlockedHistory bool
}

func TestStandbySeeds(t *testing.T) {
	t.Parallel()
	totals := runSeedRange(t, runStandbyFailovers, (*seedCount+1)/2)
	for _, name := range []string{"standby_recovery", "promoted_spare", "demoted_voter", "readdressed_voter", "conflicting_history"} {
		if totals[name] == 0 && *seedCount >= 300 {
			t.Errorf("no seed reached %s", name)
		}
	}
}

func runStandbyFailovers(seed uint64, trace io.Writer) (Statistics, error) {
	random, config := newRandom(seed), newScenarioConfig()
	config.voterCount, config.relayCount, config.readerCount = drawElement(random, 3, 5), 0, 3*len(standbyRegions)
	config.requestInterval = 250 * time.Millisecond
	s := &standbyScript{scenario: &scenario{simulation: newSimulation(config.addSpareVoters(), random, trace)}}
	for index, n := range s.nodes[:config.readerCount] {
		n.region = standbyRegions[index/3]
		s.store.plan.Peers[index].Region, s.store.plan.Peers[index].Parent = n.region, ""
	}
	s.startControllerWithSpares()
	s.spares = s.controller.markSpares(s.nodes[len(s.nodes)-spareVoterCount:])
	for _, region := range standbyRegions {
		s.startStandby(region)
	}
	return s.statistics, s.run(func() {
		s.expect(s.controller.waitForConvergence(), "the shard starts")
		for round := 0; round < 4 && s.runRound(); round++ {
			s.statistics["standby_recovery"]++
		}
		s.checkReturnOfAll()
	})
}

// runRound takes the shard's quorum from the reach of some controller group, and reports whether that has recovered the shard.
func (s *standbyScript) runRound() bool {
	leader, primary := s.controller, s.findPrimary()
	switch s.random.IntN(6) {
	case 0:
		s.demoteDuringIsolation(primary)
	case 1:
		s.readdressDuringIsolation(primary)
	case 2:
		for _, n := range s.listOtherVoters(primary) {
			n.emptyDisk(0)
		}
		primary.losePower(0)
		s.hasBlockedHistory = true
	default:
		leader = s.loseRegion(primary)
	}
	s.runFor(s.drawDuration(3*time.Second, 6*time.Second))
	return s.forceFailoverTruthfully(leader)
}

// listOtherVoters returns the members of the ack set other than primary.
func (s *standbyScript) listOtherVoters(primary *node) (voters []*node) {
	for _, member := range s.checker.configuration.AckSet {
		if member.ID != primary.id {
			voters = append(voters, s.findNode(member.ID))
		}
	}
	return voters
}

// isolate cuts nodes and stores off from all other endpoints.
func (s *standbyScript) isolate(nodes []*node, stores ...*store) {
	isInside := func(index int) bool {
		return slices.ContainsFunc(nodes, func(n *node) bool { return n.index == index }) || slices.ContainsFunc(stores, func(other *store) bool { return other.endpoint == index })
	}
	for inside := range s.network.cutUntil {
		for outside := range s.network.cutUntil {
			if isInside(inside) && !isInside(outside) {
				s.network.cutBothWays(inside, outside, forever)
			}
		}
	}
}

// demoteDuringIsolation makes readers of two stopped voters, which then return to a primary that cannot read the store.
func (s *standbyScript) demoteDuringIsolation(primary *node) {
	voters := s.listOtherVoters(primary)
	if len(voters) < 4 {
		s.isolate(append(voters, primary))
		return
	}
	demoted := voters[:2]
	for _, n := range demoted {
		n.powerOffIndefinitely()
	}
	s.runFor(5 * time.Second)
	s.isolate(append(voters, primary))
	s.controller.submitRequest(adminapi.Request{Kind: adminapi.KindSetRole, Nodes: []string{demoted[0].id, demoted[1].id}, Role: shard.RoleReader})
	s.runFor(time.Second)
	for _, n := range demoted {
		if n.restorePower(); s.controller.layout.Nodes[n.id].Role == shard.RoleReader {
			s.statistics["demoted_voter"]++
		}
	}
	clear(s.controller.health) // The controllers restart.
}

// readdressDuringIsolation cuts the voters off, and starts all but primary again on new machines with empty disks. The originals run on.
func (s *standbyScript) readdressDuringIsolation(primary *node) {
	voters := s.listOtherVoters(primary)
	for _, original := range voters {
		s.giveAddressToEmptyNode(original, primary)
		s.statistics["readdressed_voter"]++
	}
	s.isolate([]*node{primary})
	s.hasBlockedHistory = true
}

func (s *standbyScript) giveAddressToEmptyNode(original, neighbor *node) {
	successor := newNode(s.simulation, original.index, shard.Peer{ID: original.id, Region: original.region})
	successor.machineID, successor.hasLostData, successor.hasDiskFault = original.machineID+" successor", true, true
	s.nodes[original.index], s.clones = successor, append(s.clones, original)
	original.index, original.isClone = neighbor.index, true
	successor.start()
}

// loseRegion isolates the region of primary with its store, and returns the controllers of another. The third may be down too.
func (s *standbyScript) loseRegion(primary *node) *controller {
	stores := slices.DeleteFunc(append([]*store{&s.store}, s.standbyStores...), func(other *store) bool { return other.getRegion() == primary.region })
	s.random.Shuffle(len(stores), func(a, b int) { stores[a], stores[b] = stores[b], stores[a] })
	if stores[0] == &s.store { // Its old voters must stay stopped.
		slices.Reverse(stores)
	}
	target, third := stores[0], stores[1]
	s.network.heal()
	s.isolate(s.listRegion(target.group), target)
	if s.drawChance(0.7) {
		for _, n := range s.listRegion(third.getRegion()) {
			n.powerOffIndefinitely()
		}
	}
	for _, n := range s.listRegion(target.group) {
		if n.isDead && !n.hasBeenVoter() {
			n.restorePower()
		}
	}
	if primary.region == homeRegion && s.drawChance(0.5) {
		s.promoteSpares(primary)
	}
	return target.owner
}

func (s *store) getRegion() string {
	if s.group == "" {
		return homeRegion
	}
	return s.group
}

// hasBeenVoter reports whether a branch has counted n.
func (n *node) hasBeenVoter() bool {
	return slices.ContainsFunc(n.checker.branches, func(b *branch) bool {
		_, isMember := b.configuration.FindMember(n.id)
		return isMember
	})
}

// promoteSpares replaces the voters in the zones of the spare nodes.
func (s *standbyScript) promoteSpares(primary *node) {
	c := s.controller
	for _, spare := range s.spares {
		if s.findNode(spare.ID).isDead && !c.isMember(spare.ID) && c.layout.MinIssueTimes[spare.ID] == 0 {
			s.findNode(spare.ID).restorePower()
			c.submitRequest(adminapi.Request{Kind: adminapi.KindAddNode, Node: &spare})
			if s.runUntil(5*time.Second, s.findNode(spare.ID).hasBeenVoter) {
				s.statistics["promoted_spare"]++
			}
		}
	}
	for _, n := range s.listOtherVoters(primary) {
		if !c.specs[n.index].IsSpare {
			n.powerOffIndefinitely()
			s.runFor(4 * time.Second)
		}
	}
}

// forceFailoverTruthfully stops one node after another, which lets the others shrink their ack set, until leader accepts the failover.
func (s *standbyScript) forceFailoverTruthfully(leader *controller) bool {
	request, branchCount := adminapi.Request{Kind: adminapi.KindForceFailover, Shard: new(0), AcceptDataLoss: true}, len(s.checker.branches)
	for range len(s.nodes) {
		plan, err := leader.planRecovery(request, leader.observeShard(), "")
		if s.tracef("operator", "preview by group=%q: error=%v", leader.store.group, err); !errors.Is(err, planner.ErrNotRevoked) {
			break
		}
		ids := plan.Report.ListUnconfirmed()
		id := drawElement(s.random, ids...)
		request.ConfirmStopped = append(request.ConfirmStopped, id)
		for _, n := range s.listMachines() {
			// A process that the controllers reach is not the one that they ask for.
			if n.id == id && !n.isDead && (n != s.findNode(id) || !leader.canReach(n)) {
				n.powerOffIndefinitely()
				s.runFor(drawElement(s.random, 0, 4*time.Second, 4*time.Second))
			}
		}
	}
	leader.startRecovery(request)
	if !s.runUntil(adoptTimeout, func() bool { return len(s.checker.branches) > branchCount }) {
		leader.operations = nil
		return false
	}
	s.hasBlockedHistory = false
	s.waitUntil("the recovered shard commits", func() bool { return s.checker.acknowledged > 0 })
	s.runFor(s.drawDuration(3*time.Second, 5*time.Second))
	return true
}

// checkReturnOfAll starts every region with working links. The latest recovery must continue, and every conflicting history stay on its disks (G1).
func (s *standbyScript) checkReturnOfAll() {
	for _, original := range s.clones {
		original.powerOffIndefinitely()
	}
	holders := map[*node]*branch{}
	for _, b := range s.checker.listConflictingBranches() {
		s.statistics["conflicting_history"]++
		for _, n := range s.nodes {
			if n.lastBooted != nil && hasSynced(n.lastBooted.log, b.getLastCommitted()) {
				holders[n] = b
			}
		}
	}
	s.network.heal()
	s.controller.startAllNodes()
	s.runFor(10 * time.Second)
	for _, n := range s.nodes {
		if b := holders[n]; b != nil && (n.getRunningProcess() == nil || !hasSynced(n.process.log, b.getLastCommitted())) {
			s.failf("G1", "node=%s has erased frame=%s of a history that no recovery has replaced%s", n.id, b.getLastCommitted(), s.describeShard())
		}
	}
	acknowledged := s.checker.acknowledged
	if !s.hasBlockedHistory && !s.runUntil(resumeTimeout, func() bool { return s.checker.acknowledged > acknowledged }) {
		s.failf("G1", "the latest recovery, of epoch=%d, does not continue%s", s.checker.firstEpoch, s.describeShard())
	}
}
