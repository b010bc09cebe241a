package planner

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// DescribeChanges lists the differences between two states of a shard, with
// the nodes that change in the same way on one line.
func DescribeChanges(before, after Shard) []string {
	var changes changeList
	for _, node := range after.Layout.ListNodes() {
		old, wasMember := before.Layout.Nodes[node.ID]
		oldPin, wasPinned := before.Layout.Pins[node.ID]
		pin, isPinned := after.Layout.Pins[node.ID]
		parent := after.Layout.Parents[node.ID]
		isMoved := parent != before.Layout.Parents[node.ID]

		changes.addIf(!wasMember, "add %s as "+string(node.Role), node.ID)
		changes.addIf(wasMember && node.Role != old.Role, "change %s to "+string(node.Role), node.ID)
		changes.addIf(wasMember && (node.Host != old.Host || !slices.Equal(node.ListAddresses(), old.ListAddresses())), "readdress %s", node.ID)
		changes.addIf(node.Drained && !old.Drained, "drain %s", node.ID)
		changes.addIf(!node.Drained && old.Drained, "undrain %s", node.ID)
		changes.addIf(before.isInAckSet(node.ID) && !after.isInAckSet(node.ID), "remove %s from the ack set", node.ID)
		changes.addIf(wasPinned && !isPinned, "unpin %s", node.ID)
		changes.addIf(isMoved, "move %s under "+cmp.Or(parent, adminapi.ToPrimary), node.ID)
		changes.addIf(!isMoved && isPinned && (!wasPinned || pin != oldPin), "pin %s under "+cmp.Or(pin, adminapi.ToPrimary), node.ID)
		changes.addIf(!before.isInAckSet(node.ID) && after.isInAckSet(node.ID), "add %s to the ack set", node.ID)
	}
	changes.addIf(after.Record.Primary != before.Record.Primary, "switch over from "+before.Record.Primary+" to %s", after.Record.Primary)
	for _, node := range before.Layout.ListNodes() {
		_, isMember := after.Layout.Nodes[node.ID]
		changes.addIf(!isMember, "remove %s", node.ID)
	}
	changes.addIf(after.Layout.Rule != before.Layout.Rule, "change the rule to %s", string(after.Layout.Rule))
	changes.addIf(after.Layout.PrimaryRegion != before.Layout.PrimaryRegion, "set the primary region to %s", after.Layout.PrimaryRegion)
	changes.addIf(after.Layout.MaxRegionLag != before.Layout.MaxRegionLag, "set max_region_lag to %s", adminapi.FormatRegionLag(after.Layout.MaxRegionLag))
	changes.addIf(after.Layout.Paused && !before.Layout.Paused, "%s failover and tree repair", "pause")
	changes.addIf(!after.Layout.Paused && before.Layout.Paused, "%s failover and tree repair", "resume")

	var lines []string
	for _, change := range changes {
		lines = append(lines, fmt.Sprintf(change.format, strings.Join(change.subjects, ", ")))
	}
	return lines
}

// describeLayoutChanges leaves out the new tree, which would hide what matters.
func describeLayoutChanges(shard Shard, plan RecoveryPlan) []string {
	recovered := shard
	recovered.Layout = plan.Layout
	recovered.Layout.Parents = shard.Layout.Parents
	lines := DescribeChanges(shard, recovered)
	if shard.MayHaveLostFormatHold() {
		lines = append(lines, fmt.Sprintf("hold format_version=%d until `cascade release-format`", shard.GetFormatVersion()))
	}
	if ids := recovered.listUnconfirmedMembers(); len(ids) > 0 && NeedsRecovery(shard) {
		lines = append(lines, "warning: no stream or ack set confirms the membership of "+strings.Join(ids, ", ")+
			"; each becomes a member, so repeat `cascade remove-node` for any that had been removed")
	}
	return lines
}

// listUnconfirmedMembers returns the nodes of the layout that neither replicate nor
// belong to a reported ack set. A cluster file or a restored store may list removed nodes.
func (s Shard) listUnconfirmedMembers() []string {
	membership, _ := s.findNewestMembership()
	ackSet := durability.ListIDs(membership.Current.AckSet)
	return listIDs(s.selectNodes(func(node topology.NodeSpec) bool {
		health := s.Health[node.ID]
		hasStream := health.Reachable && (health.Status.State == shard.StateStreaming || health.Status.State == shard.StateCatchingUp)
		return !hasStream && !slices.Contains(ackSet, node.ID)
	}))
}

// DescribeRecovery lists what plan does to shard, and what it may lose.
func DescribeRecovery(shard Shard, plan RecoveryPlan) []string {
	report := plan.Report
	lines := []string{fmt.Sprintf("fence the reachable nodes and continue from %s, which has %s",
		report.Source, cmp.Or(report.History.String(), "no transactions"))}
	lines = append(lines, describeLayoutChanges(shard, plan)...)
	if source := shard.Health[report.Source].Status; source.Durable.IsUnusedRestore() && source.LoggedRule != "" && source.LoggedRule != plan.Layout.Rule {
		lines = append(lines, fmt.Sprintf("warning: the backup was written under rule=%s, and the shard gets the cluster file's rule=%s; `cascade set-rule` changes it",
			source.LoggedRule, plan.Layout.Rule))
	}
	if plan.AbandonedRule != "" {
		lines = append(lines, fmt.Sprintf("warning: the survivors cannot meet the shard's rule=%s, so it changes to rule=%s", plan.AbandonedRule, plan.Layout.Rule))
	}
	lines = append(lines, describeLostRegionLag(shard, report.Source)...)
	lines = append(lines, describeRevocation(report.Revocation)...)
	if risk := describeRisk(report); risk != "" {
		return append(lines, "warning: "+risk)
	}
	return append(lines, "no acknowledged write is lost")
}

// DescribeCauses says why Repair turned shard into repaired.
func DescribeCauses(shard, repaired Shard) string {
	var causes []string
	for _, node := range shard.Layout.ListNodes() {
		oldParent, newParent := shard.Layout.Parents[node.ID], repaired.Layout.Parents[node.ID]
		pin, isPinned := shard.Layout.Pins[node.ID]
		cause := "a better parent is stable"
		switch condition := shard.Health[oldParent].Condition; {
		case node.ID == shard.Record.Primary && (isPinned || oldParent != ""):
			cause = node.ID + " became the primary"
		case oldParent == newParent:
			continue
		case isPinned && newParent == pin:
			cause = pin + " is stable again"
		case condition == Down || condition == Lagging:
			cause = shard.describeState(oldParent)
		case shard.Layout.Nodes[oldParent].Drained:
			cause = oldParent + " is drained"
		case newParent == "":
			cause = "the rule needs " + node.ID
		case oldParent == shard.Record.Primary:
			cause = oldParent + " became the primary"
		}
		if !slices.Contains(causes, cause) {
			causes = append(causes, cause)
		}
	}
	return strings.Join(causes, "; ")
}

type change struct {
	// format has one verb, for the subjects.
	format   string
	subjects []string
}

type changeList []change

func (l *changeList) addIf(applies bool, format, subject string) {
	if !applies {
		return
	}
	index := slices.IndexFunc(*l, func(existing change) bool { return existing.format == format })
	if index < 0 {
		index, *l = len(*l), append(*l, change{format: format})
	}
	(*l)[index].subjects = append((*l)[index].subjects, subject)
}
