package simulator

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

const (
	// resumeTimeout is the promise P4.
	resumeTimeout      = 30 * time.Second
	convergenceTimeout = 30 * time.Second
)

// checkRecoveryWithDeadNodes checks P4 while up to two more nodes are lost.
func (s *simulation) checkRecoveryWithDeadNodes() {
	if s.store.isRecovering() || s.drawChance(0.5) {
		return
	}
	for range 1 + s.random.IntN(s.config.voterCount/2) {
		n := s.drawNode()
		s.tracef("FAULT", "node=%s stays down", n.id)
		n.powerOffIndefinitely()
	}
	if s.findBlocker() == "" && s.checkWritesResume() {
		s.statistics["resumed_with_dead_nodes"]++
	}
	s.tracef("FAULT", "all nodes are back")
	for _, n := range s.nodes {
		n.restorePower()
	}
}

// checkRecovery runs without faults until writes resume and every replica
// follows the plan with the whole history. It returns false if P4 does not cover the faults.
func (s *simulation) checkRecovery() bool {
	if s.checkWritesResume() && s.checkConvergence() {
		return true
	}
	if !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.hasLostData || n.hasForgedDisk }) {
		s.failf("P4", "the shard is blocked %s, but no disk has lost anything%s", s.findBlocker(), s.describeShard())
	}
	s.statistics["blocked_"+s.findBlocker()]++
	return false
}

// checkBlockedShard forces a failover, unless an operator would first have to tell forged logs from genuine ones, or to recover the store.
func (s *simulation) checkBlockedShard() {
	if !s.store.isRecovering() && !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.hasForgedDisk }) {
		s.startController()
		s.controller.checkForcedFailover()
	}
}

// checkWritesResume checks P4 from the time that its conditions hold, and
// returns false if they do not.
func (s *simulation) checkWritesResume() bool {
	startedAt, blockedAt := s.now, s.now
	for !s.runUntil(time.Second, func() bool { return s.clients.lastWriteSentAt > startedAt }) {
		if s.findBlocker() != "" {
			if blockedAt = s.now; s.now-startedAt >= resumeTimeout {
				return false
			}
		} else if s.now-blockedAt >= resumeTimeout {
			s.failf("P4", "no write was acknowledged within timeout=%s of the last fault%s", resumeTimeout, s.describeShard())
		}
	}
	s.statistics[fmt.Sprintf("resumed_within_%02ds", 5*(1+int((s.now-blockedAt)/(5*time.Second))))]++
	return true
}

// checkConvergence returns false if a failover has begun that P4 does not cover.
func (s *simulation) checkConvergence() bool {
	committed := s.checker.getLastCommitted()
	findDeviation := func() string {
		for _, n := range s.nodes {
			if p := n.getRunningProcess(); p == nil || !p.progress.Readable || p.storage.getApplied() < committed.Sequence {
				return fmt.Sprintf("node=%s does not serve reads at %s", n.id, committed)
			}
		}
		return s.findPlanDeviation()
	}
	if !s.runUntil(convergenceTimeout, func() bool { return findDeviation() == "" }) {
		// A change of the ack set needs the same quorums as a failover.
		if s.findBlocker() != "" {
			return false
		}
		s.failf("convergence", "after timeout=%s, %s%s", convergenceTimeout, findDeviation(), s.describeShard())
	}
	for _, n := range s.nodes {
		s.checker.checkDiscards(n)
	}
	return true
}

// findPlanDeviation returns how the tree or the shard record differs from the plan, or "".
func (s *simulation) findPlanDeviation() string {
	record := s.store.record
	if record.Epoch != record.PrimaryEpoch || record.Rule != s.store.plan.Rule {
		return "the record has an unpublished epoch or another rule than the plan"
	}
	for index, peer := range s.store.plan.Peers {
		status := s.nodes[index].process.replica.GetStatus()
		member, isMember := record.FindMember(peer.ID)
		expectedState, expectedParent := shard.StateStreaming, cmp.Or(peer.Parent, record.Primary)
		if peer.ID == record.Primary {
			expectedState, expectedParent = shard.StateLeading, ""
		}
		if status.State != expectedState || status.Parent != expectedParent {
			return fmt.Sprintf("node=%s is not %s with parent=%s", peer.ID, expectedState, expectedParent)
		}
		isExpected := peer.ID == record.Primary || peer.Role == shard.RoleVoter && !peer.Drained
		if isExpected != (member.Incarnation == status.Durable.Incarnation) || !isExpected && isMember {
			return fmt.Sprintf("node=%s has ack set membership other than expected=%t", peer.ID, isExpected)
		}
	}
	return ""
}

// findBlocker returns which condition of P4 the faults have broken, or "". The
// shard must then refuse writes until a dead node returns or an operator acts.
func (s *simulation) findBlocker() string {
	switch {
	case !s.canElectWithout():
		return "by_lost_disks"
	case s.store.isRestored && !s.store.hasConsent && slices.ContainsFunc(s.listVoters(), (*node).needsStore):
		return "by_lost_store"
	case !s.hasViableAckSet(),
		// An errant voter cannot hold the first frame, so it is missing from the previous quorums (A5).
		!s.canElectWithout(slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !n.isErrant() })...):
		return "by_errant_voters"
	case slices.ContainsFunc(s.nodes, (*node).isErrant) && slices.ContainsFunc(s.nodes, s.isNeededButInDoubt):
		return "by_ambiguous_conflict"
	case s.isBlockedByTornBatch():
		return "by_torn_batch"
	}
	return ""
}

// needsStore reports whether the node has no origin, and so cannot vote without the store (D1).
func (n *node) needsStore() bool {
	p := n.getRunningProcess()
	return p != nil && p.directory.State().Election == nil
}

func (n *node) isErrant() bool {
	p := n.getRunningProcess()
	return p != nil && n.checker.hasErrantFrame(p.log.Last())
}

// isNeededButInDoubt reports whether revocation needs n, although its log conflicts with another.
func (s *simulation) isNeededButInDoubt(n *node) bool {
	return !s.canElectWithout(n) && s.hasConflictingLog(n)
}

// hasConflictingLog reports whether the log of n has a GTID that another log has under another hash. One is errant, and nobody can tell which.
func (s *simulation) hasConflictingLog(n *node) bool {
	return slices.ContainsFunc(s.nodes, func(other *node) bool {
		if n.getRunningProcess() == nil || other.getRunningProcess() == nil || !n.isErrant() && !other.isErrant() {
			return false
		}
		own, errant := n.process.log, other.process.log
		common := own.History().CommonPrefix(errant.History())
		return s.checker.findAncestor(own.Last(), common) != s.checker.findAncestor(errant.Last(), common)
	})
}

// hasViableAckSet reports whether the live voters without forged frames could
// commit. Only their primary could have the others rebuilt (T4).
func (s *simulation) hasViableAckSet() bool {
	configuration := s.buildConfiguration(func(n *node) bool {
		return !n.isErrant() && !n.isDead && (n.lastBooted == nil || !n.lastBooted.directory.State().Errant)
	})
	return len(configuration.AckSet) >= s.config.minAckSetSize && isRuleMet(configuration, configuration.AckSet)
}

// buildConfiguration applies the planned rule to the selected voters, the last of which leads.
func (s *simulation) buildConfiguration(isSelected func(*node) bool) durability.Configuration {
	configuration := durability.Configuration{Rule: s.store.plan.Rule}
	for _, n := range s.listVoters() {
		if peer := s.store.plan.Peers[n.index]; isSelected(n) {
			configuration.Primary = n.id
			configuration.AckSet = append(configuration.AckSet, durability.Member{ID: n.id, Zone: peer.Zone, Region: peer.Region})
		}
	}
	return configuration
}

func (s *simulation) describeShard() string {
	var text strings.Builder
	plannedParents := map[string]string{}
	for _, peer := range s.store.plan.Peers {
		plannedParents[peer.ID] = cmp.Or(peer.Parent, "primary")
	}
	fmt.Fprintf(&text, "\n  store: %s", formatRecord(s.store.record))
	for _, n := range s.nodes {
		fmt.Fprintf(&text, "\n  %s: ", n.id)
		if p := n.getRunningProcess(); p != nil {
			status := p.replica.GetStatus()
			fmt.Fprintf(&text, "%s %s incarnation=%.4s promised_epoch=%d gtid_set=%s base=%d commit=%d parent=%s planned=%s %s",
				status.Role, status.State, status.Durable.Incarnation, status.Durable.PromisedEpoch, status.History, status.LogBase,
				status.Commit, status.Parent, plannedParents[n.id], status.Detail)
			fmt.Fprintf(&text, " store_id=%s store_revision=%d inherited=%.4s members=%.6v",
				status.Durable.StoreID, status.Durable.StoreRevision, status.Inherited, status.Membership.ListMembers())
		}
	}
	return text.String()
}
