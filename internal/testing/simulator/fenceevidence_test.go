package simulator

import (
	"errors"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/shard"
)

var recoveryWithoutConsent = adminapi.Request{Kind: adminapi.KindRecoverStore}

// fenceAndAbort fences nodes for a recovery that ends before it stores a record.
func (s *scenario) fenceAndAbort(storeID string, nodes ...*node) {
	for _, n := range nodes {
		s.controller.requestAdoption(n, nodeapi.AdoptStoreRequest{StoreID: storeID})
	}
	for _, n := range nodes {
		s.waitUntil("node="+n.id+" is fenced", func() bool { return n.getRunningProcess() != nil && n.getStatus().Durable.StoreID == storeID })
	}
}

// abortStoreRecovery restores the store, and leaves every node fenced.
func (s *scenario) abortStoreRecovery() {
	s.startController()
	s.store.restore(s.store.takeBackup())
	s.fenceAndAbort("aborted", s.nodes...)
}

func (s *scenario) expectRecoveryNeedsConsent() {
	_, err := s.controller.planRecovery(recoveryWithoutConsent, s.controller.observeShard(), "")
	s.expect(errors.Is(err, planner.ErrConsentRequired), "the recovery needs consent")
}

func TestRepeatedRecoveryOfFencedVotersNeedsNoConsent(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.abortStoreRecovery()
		s.fenceAndAbort("aborted-again", s.nodes...)
		s.controller.startRecovery(recoveryWithoutConsent)
		s.waitUntil("a recovery keeps every write", func() bool { return s.statistics["lossless_recovery"] == 1 })
		s.expectWrites()
		for _, n := range s.nodes {
			s.waitUntilBooted(n)
			s.expect(n.getStatus().FenceEvidence == nil, "a node that has booted reports no evidence")
		}
	})
}

func TestFenceEvidenceEndsWithItsProcess(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.abortStoreRecovery()
		for _, voter := range []*node{s.primary, s.findVoterInOtherZone(s.primary)} {
			voter.kill()
			voter.start()
			s.waitUntil("the voter runs", func() bool { return voter.getRunningProcess() != nil })
		}
		s.expectRecoveryNeedsConsent()
	})
}

// The fence of a forced failover reaches the old voters late. The store and the new voters are then lost.
func TestFenceEvidenceHidesNoRecoveryOntoOtherNodes(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.startController()
		c, backup, layout := s.controller, s.store.takeBackup(), s.controller.layout
		replicas, voters := removeNodes(s.nodes, s.listVoters()...), s.listVoters()
		s.forceFailoverTo(replicas...)
		s.fenceAndAbort(s.store.record.StoreID, voters...)
		for _, n := range replicas {
			n.powerOffIndefinitely()
		}
		s.store.restore(backup)
		clear(c.health) // A new controller has never heard the new voters.
		c.layout, s.store.plan, c.operations = layout, layout.BuildPlan(), nil
		s.runFor(time.Second)
		s.network.heal()
		for _, voter := range voters {
			s.expect(voter.getStatus().State == shard.StateStarting && voter.getStatus().FenceEvidence != nil, "each old voter has its evidence")
		}
		s.expectRecoveryNeedsConsent()
	}, useThreeVoters, useDistantZones)
}
