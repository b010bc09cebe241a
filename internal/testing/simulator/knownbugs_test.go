package simulator

import (
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/shard"
)

// The tests in this file show known issues of the README, and are expected to fail.

// runFailingScenario skips t if script violates check, and fails t otherwise.
func runFailingScenario(t *testing.T, check string, script func(*scenario), edits ...func(*config)) {
	t.Helper()
	err := runScenarioSeed(0, script, edits...)
	if violation, found := errors.AsType[*ViolationError](err); !found || violation.Check != check {
		t.Fatalf("error=%v, expected a violation of check=%s; if the bug is fixed, use runScenario", err, check)
	}
	t.Skipf("expected failure: %v", err)
}

// Each writer reaches only one voter, and reports to it while another one leads.
func TestPrimaryIsStableIfNoVoterIsReachableForAllWriters(t *testing.T) {
	t.Parallel()
	newScript := func(writerCount int) func(*scenario) {
		return func(s *scenario) {
			sendReports := func() {
				for end := s.now + 4*time.Second; s.now < end; s.runFor(250 * time.Millisecond) {
					for _, reachable := range s.others[:writerCount] {
						if primary := s.getPrimary(); primary != nil && primary != reachable {
							reachable.process.step(func() { reachable.process.replica.ReportUnreachable(primary.process.log.Last().Epoch, true) })
						}
					}
				}
			}
			sendReports()
			s.expectNoEvent(shard.EventEstablished, sendReports)
		}
	}
	runScenario(t, newScript(1), useOnlyVoters, useSteadyLoad)
	runFailingScenario(t, "scenario", newScript(2), useOnlyVoters, useSteadyLoad)
}

func TestFailureDuringBulkLoadCostsNoLongTimeout(t *testing.T) {
	t.Parallel()
	runFailingScenario(t, "scenario", func(s *scenario) {
		s.primary.service.HasBulkLoad = true
		s.runFor(time.Second)
		s.primary.powerOffIndefinitely()
		s.expectWriteWithin(100 * time.Millisecond)
	}, useOnlyVoters, useSteadyLoad)
}

// The configuration has three voters, of which one is 35 ms away, and fsyncs of 10 ms. The primary asks for a failover in about one timing of
// 1,000, without a fault. The test searches for one, since any change of the simulator's random draws moves it.
func TestPrimaryWithOneNearbyVoterKeepsItsRoleWithoutFault(t *testing.T) {
	t.Parallel()
	config, err := drawConfig(newRandom(3500016232)), error(nil)
	for seed := uint64(531); seed < 20_000 && err == nil; seed++ {
		s := newSimulation(config, newRandom(seed), nil)
		err = s.run(s.checkReparenting)
	}
	violation, isViolation := errors.AsType[*ViolationError](err)
	knownissuetest.ExpectFailure(t, isViolation && strings.Contains(violation.Error(), "re-parenting took the shard from epoch"), "%v", err)
}
