package planner

import (
	"maps"
	"slices"
	"strings"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// MeasureTolerance returns how many of the working members may fail at once, given
// whether a service continues with a set of survivors. getLocation names a member and its zone.
func MeasureTolerance[T any](working []T, getLocation func(T) (id, zone string), canContinue func(survivors []T) bool) adminapi.Tolerance {
	if !canContinue(working) {
		return adminapi.Tolerance{}
	}
	var tolerance adminapi.Tolerance
	for index, member := range working {
		id, zone := getLocation(member)
		if !canContinue(slices.Concat(working[:index], working[index+1:])) {
			tolerance.CriticalNodes = append(tolerance.CriticalNodes, id)
		}
		isInZone := func(other T) bool { _, otherZone := getLocation(other); return otherZone == zone }
		if !slices.Contains(tolerance.CriticalZones, zone) && !canContinue(slices.DeleteFunc(slices.Clone(working), isInZone)) {
			tolerance.CriticalZones = append(tolerance.CriticalZones, zone)
		}
	}
	tolerance.Zone = len(tolerance.CriticalZones) == 0
	for tolerance.NodeCount < min(len(working), adminapi.MaxToleranceCount) && survivesFailures(working, 0, tolerance.NodeCount+1, canContinue) {
		tolerance.NodeCount++
	}
	return tolerance
}

// survivesFailures reports whether canContinue holds without any failureCount of members[firstIndex:].
func survivesFailures[T any](members []T, firstIndex, failureCount int, canContinue func([]T) bool) bool {
	if failureCount == 0 {
		return canContinue(members)
	}
	for index := firstIndex; index < len(members); index++ {
		if !survivesFailures(slices.Concat(members[:index], members[index+1:]), index, failureCount-1, canContinue) {
			return false
		}
	}
	return true
}

// GetTolerance returns the further failures after which the shard commits again without
// an operator. Drained voters count as failed, since they may be switched off at any time.
func (s Shard) GetTolerance() adminapi.Tolerance {
	s, membership := s.observeMembership()
	return s.measureTolerance(membership)
}

// observeMembership returns the shard without the health of its disconnected nodes, and the membership in force.
func (s Shard) observeMembership() (Shard, durability.Membership) {
	// A voter without a stream may answer the controller and yet be cut off from the other voters.
	s.Health = maps.Clone(s.Health)
	maps.DeleteFunc(s.Health, func(_ string, health Health) bool { return health.Status.State == shard.StateConnecting })
	if report, found := s.findNewestReport(); found {
		return s, report.Membership
	}
	return s, s.predictMembership()
}

// predictTolerance is GetTolerance once the voters have settled on the record's ack set.
func (s Shard) predictTolerance() adminapi.Tolerance {
	return s.measureTolerance(s.predictMembership())
}

func (s Shard) predictMembership() durability.Membership {
	membership := durability.Membership{Current: s.Record.Configuration}
	membership.Current.Rule = s.Layout.Rule
	return membership
}

func (s Shard) measureTolerance(membership durability.Membership) adminapi.Tolerance {
	getLocation := func(voter topology.NodeSpec) (string, string) { return voter.ID, voter.Zone }
	return MeasureTolerance(s.listWorkingVoters(), getLocation, func(survivors []topology.NodeSpec) bool { return s.canContinue(membership, survivors) })
}

func (s Shard) listWorkingVoters() []topology.NodeSpec {
	return s.selectNodes(func(node topology.NodeSpec) bool {
		return belongsInAckSet(node) && s.Health[node.ID].Reachable && !s.Health[node.ID].Status.IsSyncStalled && findOutcome(s, node.ID) != Down
	})
}

// canContinue reports whether the shard commits again without an operator if only survivors work.
func (s Shard) canContinue(membership durability.Membership, survivors []topology.NodeSpec) bool {
	isPresent := func(member durability.Member) bool {
		return slices.ContainsFunc(survivors, matchNode(member.ID)) && s.answersFor(member)
	}
	if !slices.ContainsFunc(survivors, matchNode(s.Record.Primary)) {
		return !s.Layout.Paused && slices.ContainsFunc(survivors, func(candidate topology.NodeSpec) bool {
			isCutOff := func(id string) bool { return s.isLinkDown(candidate.ID, id) }
			return candidate.Promotable && !s.hasFullDisk(candidate) &&
				membership.IsWonBy(func(member durability.Member) bool { return isPresent(member) && !isCutOff(member.ID) }) &&
				s.canMeetRule(slices.DeleteFunc(slices.Clone(survivors), func(voter topology.NodeSpec) bool { return isCutOff(voter.ID) }))
		})
	}
	next := s.buildConfiguration(s.Record.Primary, survivors)
	return membership.IsSatisfied(isPresent) || s.getRequirements().IsViable(next) && membership.Change(membership.Epoch, next).IsSatisfied(isPresent)
}

// isLinkDown reports whether two voters cannot reach each other. The report of only one may precede the other's start.
func (s Shard) isLinkDown(firstID, secondID string) bool {
	first, second := s.Health[firstID], s.Health[secondID]
	return first.Reachable && second.Reachable && slices.Contains(first.Status.UnreachableVoters, secondID) && slices.Contains(second.Status.UnreachableVoters, firstID)
}

// ListLinkWarnings names the working voters that cannot reach each other.
func (s Shard) ListLinkWarnings() (warnings []string) {
	voters := s.listWorkingVoters()
	for index, voter := range voters {
		if ids := slices.DeleteFunc(listIDs(voters[index+1:]), func(id string) bool { return !s.isLinkDown(voter.ID, id) }); len(ids) > 0 {
			warnings = append(warnings, voter.ID+" cannot reach "+strings.Join(ids, ", "))
		}
	}
	return warnings
}

// answersFor reports whether the running process counts as member (D8, D10).
// A member that is only planned has no incarnation.
func (s Shard) answersFor(member durability.Member) bool {
	status := s.Health[member.ID].Status
	return member.Incarnation == "" || member.Incarnation == status.Durable.Incarnation || slices.Contains(status.Inherited, member.Incarnation)
}

// isInQuorum reports whether the log of a member of the ack set still counts id.
// It does so until the change that removes id is final (A6).
func (s Shard) isInQuorum(id string) bool {
	return slices.ContainsFunc(s.Record.AckSet, func(member durability.Member) bool {
		health := s.Health[member.ID]
		return health.Reachable && findOutcome(s, member.ID) == Stable && slices.Contains(durability.ListIDs(health.Status.Membership.ListMembers()), id)
	})
}
