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
	for seed := range 3 * *scenarioSeedCount {
		edits := []func(*config){useOnlyVoters}
		if seed%3 == 0 {
			edits = []func(*config){useThreeVoters, useDistantZones}
		}
		if err := runScenarioSeed(seed, returnReplacedVoters, edits...); err != nil {
			t.Fatalf("seed=%d: %v", seed, err)
		}
	}
}

func returnReplacedVoters(s *scenario) {
	s.startController()
	c := s.controller
	survivors, running := s.drawSurvivors()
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
	if s.drawChance(0.8) { // The survivors then answer only the old voters' queries for routes.
		for _, n := range replaced {
			c.submitRequest(adminapi.Request{Kind: adminapi.KindRemoveNode, Nodes: []string{n.id}})
			s.waitUntil("node="+n.id+" is removed", func() bool { return !c.isMember(n.id) })
		}
		s.runFor(time.Second)
	}
	hasOldStore := s.drawChance(0.7)
	if hasOldStore {
		s.separateFromStore(survivors...)
		s.store.storeContents, s.store.plan, c.layout, c.operations = oldContents, oldLayout.BuildPlan(), oldLayout, nil
	}

	witness, networkDelay := drawElement(s.random, survivors...), drawElement(s.random, 0, s.drawDuration(0, 10*time.Second))
	setLink := func(a, b int) {
		s.network.cutUntil[a][b], s.network.cutUntil[b][a] = s.now+networkDelay, s.now+networkDelay
	}
	for _, n := range stopped {
		for _, other := range append(removeNodes(replaced, n), witness) {
			setLink(n.index, other.index)
		}
		if hasOldStore {
			setLink(n.index, s.network.getStoreIndex())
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

// drawSurvivors returns the distant replicas, or else two voters outside the primary's zone. That zone may keep running, as no rule commits in it.
func (s *scenario) drawSurvivors() (survivors, running []*node) {
	if survivors = removeNodes(s.nodes, s.listVoters()...); len(survivors) > 0 {
		return survivors, nil
	}
	getZone := func(n *node) string { return s.controller.specs[n.index].Zone }
	keepsRunning := s.drawChance(0.5)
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
