package simulator

import (
	"slices"
	"testing"

	"example.com/cascade/internal/model/gtid"
)

// The test in this file shows a known issue of the README, and is expected to fail.

// The only logs that are left have the discarded writes in their storage, which cannot undo them.
func TestSecondForcedFailoverRestoresNoDiscardedWrite(t *testing.T) {
	t.Parallel()
	runFailingScenario(t, "restored-write", func(s *scenario) {
		s.startController()
		replicas, voters, oldBranch := removeNodes(s.nodes, s.listVoters()...), s.listVoters(), s.checker.branch
		s.forceFailoverTo(replicas...)
		index := slices.IndexFunc(oldBranch.history, func(position gtid.Position) bool { return position.Epoch != 0 && !s.checker.contains(position) })
		first := oldBranch.history[index]
		for _, n := range replicas {
			n.powerOffIndefinitely()
		}
		s.forceFailoverTo(voters[:2]...)
		if s.checker.contains(first) {
			s.failf("restored-write", "the second failover restores frame=%s, which the first has discarded", first)
		}
	}, useThreeVoters, useDistantZones)
}
