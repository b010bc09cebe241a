package planner

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/topology"
)

// IsStateUnknown reports whether no working primary answers, but one may work among
// the voters that the controller cannot reach.
func (s Shard) IsStateUnknown() bool {
	if s.IsWritable() || s.Record.Primary == "" || len(s.listUnreachableVoters()) == 0 {
		return false
	}
	// A firewall also refuses connections, so a refusal proves nothing unless some node answers.
	isAnyReachable := slices.ContainsFunc(s.Layout.ListNodes(), func(node topology.NodeSpec) bool { return s.Health[node.ID].Reachable })
	// It also proves nothing while a node that refuses connections feeds another.
	isFirewalled := slices.ContainsFunc(s.Layout.ListNodes(), func(node topology.NodeSpec) bool {
		return !s.Health[node.ID].Reachable && s.Health[node.ID].IsStopped && findOutcome(s, node.ID) == Suspect
	})
	mayAcknowledge := func(member durability.Member) bool {
		health := s.Health[member.ID]
		if health.Reachable {
			return health.Status.State == shard.StateStreaming && !isFarBehind(health)
		}
		return !health.IsStopped || !isAnyReachable || isFirewalled
	}
	return s.Record.IsSatisfied(mayAcknowledge) || !s.Layout.Paused && durability.Membership{Current: s.Record.Configuration}.IsWonBy(mayAcknowledge)
}

// maxAdvanceAge is how long an open stream counts as working after it has last delivered a commit.
const maxAdvanceAge = 10 * time.Second

// CheckNoHiddenPrimary refuses while a node receives the commits of a primary that the controller cannot
// reach. That primary still has its quorum, and a recovery would lose what it acknowledges.
func (s Shard) CheckNoHiddenPrimary() error {
	probe := s.BuildProbeRequest()
	for _, node := range s.Layout.ListNodes() {
		health := s.Health[node.ID]
		status := health.Status
		hasStream := status.State == shard.StateStreaming || status.State == shard.StateCatchingUp
		isAdvancing := hasStream && !s.Health[status.Parent].Reachable && !health.AdvancedAt.IsZero() && health.HeardAt.Sub(health.AdvancedAt) < maxAdvanceAge
		followsSource := status.SplitPhase == split.PhaseFollowing && status.Primary == ""
		if health.Reachable && !followsSource && (status.IsCurrent() || isAdvancing) && probe.MatchesPrimary(status) {
			return fmt.Errorf("primary=%s is working, since node=%s still streams its commits; restore the controllers' link to it, or stop it first", status.Primary, node.ID)
		}
	}
	return nil
}

// BuildProbeRequest returns the request with which the reachable nodes look for a primary that the controller cannot reach.
func (s Shard) BuildProbeRequest() nodeapi.ProbeRequest {
	reachable := s.selectNodes(func(node topology.NodeSpec) bool { return s.Health[node.ID].Reachable })
	return nodeapi.ProbeRequest{ReachableIDs: listIDs(reachable), Epoch: s.Record.Epoch}
}

// IsInTransition reports whether the shard may be electing a primary, or a node has only just stopped serving.
func (s Shard) IsInTransition() bool {
	return !s.IsWritable() || slices.ContainsFunc(s.Layout.ListNodes(), func(node topology.NodeSpec) bool { return s.Health[node.ID].Condition == Suspect })
}

// DescribeOutage says why the shard is not known to be writable, or returns "" if it is.
func (s Shard) DescribeOutage() string {
	if s.IsWritable() {
		return ""
	}
	causes := []string{"no primary is published"}
	if s.Record.Primary != "" {
		causes[0] = "primary " + s.describeState(s.Record.Primary)
	}
	if ids := s.listUnreachableVoters(); len(ids) > 0 {
		causes = append(causes, "missing voters: "+strings.Join(ids, ", "))
	}
	if s.Layout.Paused {
		causes = append(causes, "automatic failover is paused")
	}
	return strings.Join(causes, "; ")
}

// describeOutageWithRemedy is the first warning of a shard that is not known to be writable.
func (s Shard) describeOutageWithRemedy() string {
	cause, preview := s.DescribeOutage(), fmt.Sprintf("`cascade force-failover %d --dry-run`", s.ID)
	switch uncountedIDs := s.listUncountedVoters(); {
	case s.IsStateUnknown():
		return "this controller cannot tell whether writes commit: " + cause +
			"; before you change anything, send a write, or ask another controller with `cascade status --controller ADDRESS`"
	case s.Layout.Paused:
		cause += fmt.Sprintf("; run `cascade resume %d`", s.ID)
	case s.Record.Rule != s.Layout.Rule && !s.hasVotersForRule():
		cause += fmt.Sprintf("; the voters cannot meet rule=%s, so run `cascade set-rule %d %s`", s.Layout.Rule, s.ID, s.Record.Rule)
	case len(uncountedIDs) > 0 && len(s.listUnreachableVoters()) == 0:
		cause = fmt.Sprintf("%s run, but do not count as the earlier voters: %s; if this lasts, their data directories are copies, empty or old: "+
			"put the originals back, or see %s", strings.Join(uncountedIDs, ", "), cause, preview)
	case len(s.listUnreachableVoters()) > 0:
		cause += "; start them with their own disks, or if those are lost, see " + preview
	}
	return "writes are refused: " + cause
}

func (s Shard) listUnreachableVoters() []string {
	return listIDs(s.selectNodes(func(node topology.NodeSpec) bool { return node.Role == shard.RoleVoter && !s.Health[node.ID].Reachable }))
}

// listUncountedVoters returns the members of the ack set whose running processes do not answer for them.
func (s Shard) listUncountedVoters() []string {
	return durability.ListIDs(slices.DeleteFunc(slices.Clone(s.Record.AckSet), func(member durability.Member) bool {
		return !s.Health[member.ID].Reachable || s.answersFor(member)
	}))
}
