package simulator

import (
	"slices"
	"testing"

	"example.com/cascade/internal/model/gtid"
)

// The test in this file shows a bug of docs/known-issues.md, and is expected to fail.

// Other shards have gone on without the discarded writes, so their channels to this one diverge when those return.
func TestSecondForcedFailoverRestoresNoDiscardedWrite(t *testing.T) {
	t.Parallel()
	runFailingScenario(t, "scenario", func(s *scenario) {
		s.startController()
		replicas, voters, oldBranch := removeNodes(s.nodes, s.listVoters()...), s.listVoters(), s.checker.branch
		s.forceFailoverTo(replicas...)
		index := slices.IndexFunc(oldBranch.history, func(position gtid.Position) bool { return position.Epoch != 0 && !s.checker.contains(position) })
		first := oldBranch.history[index]
		for _, n := range replicas {
			n.powerOffIndefinitely()
		}
		s.forceFailoverTo(voters[:2]...)
		s.expect(!s.checker.contains(first), "the second failover restores no write that the first has discarded")
	}, useThreeVoters, useDistantZones)
}
