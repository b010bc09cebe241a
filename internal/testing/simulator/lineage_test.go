package simulator

import (
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
)

// Each seed draws how the voters that a forced failover has replaced come back. Each restarted one reaches a single
// survivor once it has a network. The checker fails any reply in their history (G2, G4).
func TestReturningVoterSeeds(t *testing.T) {
	t.Parallel()
	for seed := range 4 * *scenarioSeedCount {
		edits := []func(*config){useOnlyVoters}
		if seed%2 == 0 {
			edits = []func(*config){useDistantZones}
		}
		if err := runScenarioSeed(seed, func(s *scenario) { s.returnReplacedVoters(seed%4 < 2) }, edits...); err != nil {
			t.Fatalf("seed=%d: %v", seed, err)
		}
	}
}

// With isWorstCase every optional condition holds, and only the timing is random.
func (s *scenario) returnReplacedVoters(isWorstCase bool) {
	drawCondition := func() bool { return isWorstCase || s.drawChance(0.6) }
	s.startController()
	c := s.controller
	survivors, running := s.chooseSurvivors(drawCondition())
	replaced := removeNodes(s.nodes, survivors...)
	stopped := removeNodes(replaced, running...)
	s.runFor(2 * maintenanceInterval)
	s.waitUntilIdle(s.primary)
	oldContents, oldLayout, oldBranch := s.store.takeBackup(), c.layout, s.checker.branch
	for _, n := range stopped {
		n.powerOffIndefinitely()
	}
	s.forceFailoverTo(survivors...)
	oldBranch.revokedAt = s.now
	if drawCondition() { // The survivors then answer only the old voters' queries for routes.
		for _, n := range replaced {
			c.submitRequest(adminapi.Request{Kind: adminapi.KindRemoveNode, Nodes: []string{n.id}})
			s.waitUntil("node="+n.id+" is removed", func() bool { return !c.isMember(n.id) })
		}
		s.runFor(time.Second)
	}
	hasOldStore := drawCondition()
	if hasOldStore {
		s.separateFromStore(survivors...)
		s.store.storeContents, s.store.plan, c.layout, c.operations = oldContents, oldLayout.BuildPlan(), oldLayout, nil
	}

	witness, networkDelay := drawElement(s.random, survivors...), drawElement(s.random, 0, s.drawDuration(0, 6*time.Second))
	if drawCondition() { // This outlasts the wait for the mark stores.
		networkDelay = s.drawDuration(6*time.Second, 10*time.Second)
	}
	// The links within a zone, and to the old store, may work before the others.
	hasEarlyLinks := drawCondition()
	setLink := func(a, b int, isLocal bool) {
		cutUntil := s.now + networkDelay
		if isLocal && hasEarlyLinks {
			cutUntil = 0
		}
		s.network.cutUntil[a][b], s.network.cutUntil[b][a] = cutUntil, cutUntil
	}
	for _, n := range stopped {
		setLink(n.index, witness.index, false)
		for _, other := range removeNodes(replaced, n) {
			setLink(n.index, other.index, c.specs[n.index].Zone == c.specs[other.index].Zone)
		}
		if hasOldStore {
			setLink(n.index, s.network.getStoreIndex(), true)
		}
		s.schedule(s.drawSkewedDuration(time.Second), n.restorePower)
	}
	s.waitUntil("every replaced voter is fenced", func() bool {
		return !slices.ContainsFunc(replaced, func(n *node) bool {
			if p := n.getRunningProcess(); p != nil && p.progress.LeaderEpoch != 0 {
				s.clients.sendWrite(p)
			}
			return n.getRunningProcess() == nil || n.getStatus().Durable.Election != nil && n.getStatus().Durable.Election.Origin.Epoch.Generation() == 0 && n.process.progress.IsVoter
		})
	})
}

// chooseSurvivors returns the distant replicas, or else two voters outside the primary's zone. That zone may keep running, as no rule commits in it.
func (s *scenario) chooseSurvivors(keepsRunning bool) (survivors, running []*node) {
	if survivors = removeNodes(s.nodes, s.listVoters()...); len(survivors) > 0 {
		return survivors, nil
	}
	getZone := func(n *node) string { return s.controller.specs[n.index].Zone }
	for _, n := range s.nodes {
		switch {
		case getZone(n) == getZone(s.primary) && keepsRunning:
			running = append(running, n)
		case getZone(n) != getZone(s.primary) && !slices.ContainsFunc(survivors, func(other *node) bool { return getZone(other) == getZone(n) }):
			survivors = append(survivors, n)
		}
	}
	return survivors, running
}
