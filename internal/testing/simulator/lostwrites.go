package simulator

import (
	"slices"
	"time"
)

// runLossScript is runOperationsScript with only the faults after which a forced failover loses acknowledged writes.
func (s *simulation) runLossScript() {
	s.runUntil(resumeTimeout, func() bool { return s.clients.lastWriteSentAt > 0 })
	for range 1 + s.random.IntN(2) {
		s.runFor(s.drawDuration(time.Second, paymentDuration/3))
		if primary := s.findPrimary(); primary != nil {
			primary.loseLeadingVoters()
		}
	}
	s.repairMachines()
	s.controller.checkRecovery()
}

// loseLeadingVoters lets a few nodes fall behind, and forces a failover to them. The
// others have mostly lost power by then, and otherwise keep committing behind a partition.
func (n *node) loseLeadingVoters() {
	lag, outage := n.drawSkewedDuration(3*time.Second), n.drawDuration(5*time.Second, maxFaultDuration)
	members := n.controller.listMembers()
	n.random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	survivors := slices.DeleteFunc(slices.Clone(members), func(member *node) bool { return member == n })
	survivors = survivors[:min(2, len(survivors))]
	if n.drawChance(0.3) {
		survivors[0] = n // Its log then ends with frames that the others' next epoch has discarded.
	}
	lost := slices.DeleteFunc(members, func(member *node) bool { return slices.Contains(survivors, member) })
	keepsRunning := n.drawChance(0.25)
	n.tracef("FAULT", "lose_leading_voters node=%s lag=%s keeps_running=%t", n.id, lag, keepsRunning)
	for _, member := range lost {
		n.network.cutBothWays(member.index, n.network.getStoreIndex(), lag+outage)
		for _, survivor := range survivors {
			n.network.cutBothWays(member.index, survivor.index, lag+outage)
		}
	}
	n.runFor(lag)
	for _, member := range lost {
		if !keepsRunning {
			member.losePower(outage)
		}
	}
	n.runFor(2500 * time.Millisecond) // A forced failover is refused while a survivor has recently streamed commits.
	n.forceFailover()
	n.runFor(outage - 2*time.Second)
}
