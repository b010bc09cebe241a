package simulator

import (
	"errors"
	"testing"
	"time"
)

// The tests in this file show the README's known issues, and are expected to fail.

// runFailingScenario skips t if script violates check, and fails t otherwise.
func runFailingScenario(t *testing.T, check string, script func(*scenario), edits ...func(*config)) {
	t.Helper()
	err := runScenarioSeed(0, script, edits...)
	if violation, found := errors.AsType[*ViolationError](err); !found || violation.Check != check {
		t.Fatalf("error=%v, expected a violation of check=%s; if the bug is fixed, use runScenario", err, check)
	}
	t.Skipf("expected failure: %v", err)
}

// The rolled-back machine has restarted too, so the three running voters see exactly what they would if the write had never happened.
func TestRollbackIsNoticedWithoutOtherHolders(t *testing.T) {
	runFailingScenario(t, "durability", func(s *scenario) {
		rolledBack := s.findVoterInOtherZone(s.primary)
		holder := removeNodes(s.others, rolledBack)[0]
		lagging := removeNodes(s.others, rolledBack, holder)
		for _, n := range lagging {
			s.separate(n, s.nodes...)
		}
		s.separateFromStore(s.primary)
		s.captureImage(rolledBack)
		s.expectWrites()
		s.primary.powerOffIndefinitely()
		holder.powerOffIndefinitely()
		rolledBack.replaceDisk(rolledBack.image.root, 0)
		for _, n := range lagging {
			n.losePower(0) // Otherwise the frames in flight would arrive.
		}
		s.network.heal()
		s.expectNoWriteFor(resumeTimeout)
	}, useOnlyVoters)
}

// The dead voter of the third zone stays a member, so the two survivors are a minority.
func TestTwoVotersElectLongAfterLossOfThirdZone(t *testing.T) {
	runFailingScenario(t, "scenario", func(s *scenario) {
		s.findNode("voter3").powerOffIndefinitely()
		s.runFor(10 * time.Second)
		s.findNode("voter1").powerOffIndefinitely()
		s.findNode("voter2").powerOffIndefinitely()
		s.expectWriteWithin(resumeTimeout)
	}, useOnlyVoters)
}
