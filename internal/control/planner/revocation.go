package planner

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/topology"
)

// This file decides whether the nodes that a recovery cannot fence may still commit (S5).

// ErrNotRevoked reports a recovery beside nodes that may still commit.
var ErrNotRevoked = errors.New("stop them, keep them stopped until they have the new cluster file and reach the survivors, " +
	"and repeat with --confirm-stopped NODE|ZONE|REGION")

// assessRevocation returns the evidence on the nodes that a recovery with report cannot fence.
// confirmedTargets are the nodes, hosts, zones and regions that the operator has stopped.
func (s Shard) assessRevocation(report adminapi.Recovery, confirmedTargets []string) (revocation adminapi.Revocation) {
	if describeRisk(report) == "" {
		return revocation // Every voter is fenced.
	}
	known := s.listKnownNodes()
	var unconfirmed []topology.NodeSpec
	voterIDs, isComplete := s.listPossibleElectors(report)
	if isComplete {
		revocation.FencedQuorum = s.findFencedQuorum(report)
	}
	for _, id := range listSorted(voterIDs, listIDs(s.Layout.ListNodes())) {
		node, isVoter := cmp.Or(known[id], topology.NodeSpec{ID: id}), slices.Contains(voterIDs, id)
		if s.Health[id].Reachable && (!isVoter || s.isRestoredBackup(report) || s.isOnlyProcess(id)) {
			continue
		}
		isConfirmed := slices.ContainsFunc(confirmedTargets, func(target string) bool { return namesNode(target, node, known) })
		if !isConfirmed {
			unconfirmed = append(unconfirmed, node)
		}
		if isVoter {
			revocation.UnfencedVoters = append(revocation.UnfencedVoters, id)
			if isConfirmed {
				revocation.ConfirmedStopped = append(revocation.ConfirmedStopped, id)
			} else if s.Health[id].Reachable {
				revocation.ReplacedProcesses = append(revocation.ReplacedProcesses, id)
			}
		}
	}
	// Relays and readers count here, since an isolated primary may have an earlier layout in which they are voters.
	revocation.MayCommit = len(revocation.ListUnconfirmed()) > 0 && len(revocation.FencedQuorum) == 0 && !isSingleZone(unconfirmed)
	return revocation
}

// namesNode reports whether target is node, or its host, zone or region. A zone name that several regions use names no node.
func namesNode(target string, node topology.NodeSpec, nodes map[string]topology.NodeSpec) bool {
	for _, other := range nodes {
		if other.Zone == target && other.Region != node.Region {
			return target == node.ID || target == node.Host || target == node.Region
		}
	}
	return matchTarget(target)(node)
}

// isSingleZone reports whether nodes are known to share a zone. No rule commits within one.
func isSingleZone(nodes []topology.NodeSpec) bool {
	return len(nodes) <= 1 || !slices.ContainsFunc(nodes, func(node topology.NodeSpec) bool {
		return node.Zone == "" || node.Zone != nodes[0].Zone || node.Region != nodes[0].Region
	})
}

// findFencedQuorum returns the survivors if they would win an election, by the newest membership that one of them has.
// The other voters can then neither commit nor elect (F4, S7).
func (s Shard) findFencedQuorum(report adminapi.Recovery) []string {
	if report.LostEpoch != 0 || len(s.listReplacedVoters()) > 0 {
		return nil // The membership says nothing of another generation's voters.
	}
	// The fence erases the membership. It cannot have changed while no log has grown.
	accepted := s.AcceptedRecovery
	if len(accepted.FencedQuorum) > 0 && accepted.History.Equal(report.History) && !slices.ContainsFunc(accepted.FencedQuorum, func(id string) bool { return !s.Health[id].Reachable }) {
		return accepted.FencedQuorum
	}
	membership, last := s.findNewestMembership()
	// A member with a later log is no voter any more, and may have acknowledged a change of that membership.
	isFenced := func(member durability.Member) bool {
		status := s.Health[member.ID].Status
		return s.hasUsableLog(member.ID) && status.History.Last().Compare(last) <= 0 &&
			(member.Incarnation == status.Durable.Incarnation || slices.Contains(status.Inherited, member.Incarnation))
	}
	if !membership.IsWonBy(isFenced) {
		return nil
	}
	return durability.ListIDs(slices.DeleteFunc(slices.Clone(membership.ListMembers()), func(member durability.Member) bool { return !isFenced(member) }))
}

// checkRevocation refuses a recovery beside nodes that may still commit.
func checkRevocation(revocation adminapi.Revocation) error {
	if revocation.MayCommit {
		return fmt.Errorf("nodes=%v may still acknowledge writes%s; %w", revocation.ListUnconfirmed(), describeReplacedProcesses(revocation), ErrNotRevoked)
	}
	return nil
}

func describeReplacedProcesses(revocation adminapi.Revocation) string {
	if len(revocation.ReplacedProcesses) == 0 {
		return ""
	}
	return fmt.Sprintf(" (for %s that means the earlier process, which may still run on another machine: leave the present one running)",
		strings.Join(revocation.ReplacedProcesses, ", "))
}

// describeRevocation says why the voters that cannot be fenced acknowledge nothing more, or in a preview that they may.
func describeRevocation(revocation adminapi.Revocation) (lines []string) {
	if len(revocation.ConfirmedStopped) > 0 {
		lines = append(lines, "the operator confirms that these nodes are stopped: "+strings.Join(revocation.ConfirmedStopped, ", "))
	}
	switch unconfirmedIDs := revocation.ListUnconfirmed(); {
	case len(unconfirmedIDs) == 0:
	case revocation.MayCommit:
		lines = append(lines, fmt.Sprintf("warning: the command is refused while %v", checkRevocation(revocation)))
	case len(revocation.FencedQuorum) > 0:
		lines = append(lines, "the survivors revoke the old primary, and the other voters cannot elect another")
	default:
		lines = append(lines, fmt.Sprintf("nodes=%v are within one zone, where no rule commits", unconfirmedIDs))
	}
	return lines
}
