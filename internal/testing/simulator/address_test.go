package simulator

import (
	"slices"
	"testing"
	"time"
)

// Both processes have had the address, and reach the primary.
func TestProcessThatLosesItsAddressStopsCounting(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		original := s.others[0]
		s.captureImage(original)
		s.runFor(markTimeout)
		successor := original.startClone(original)
		s.nodes[original.index], s.clones[0], successor.isClone, original.isClone = successor, original, false, true
		isSuccessorMember := func() bool { return slices.Contains(s.store.record.AckSet, successor.getMember()) }
		s.waitUntilBooted(successor)
		s.waitUntil("the process at the address is a member", isSuccessorMember)
		s.expectThroughout(5*time.Second, "it stays a member", isSuccessorMember)
		s.expect(original.showsUnconfirmedAddress(), "the other process shows why it does not count")
		s.primary.powerOffIndefinitely()
		s.expectWriteWithin(time.Second)
	}, useThreeVoters, useOnlyVoters)
}
