package planner

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// This file decides the automatic replacement of absent nodes. Its state is Layout.Replacements,
// so each step is one compare-and-swap, and any controller can take the next.

// ReplacementChange is the next layout of one shard.
type ReplacementChange struct {
	Shard  Shard
	Layout topology.Layout
	// ClaimsSpare is true if Layout takes a free spare, which no other shard may have taken since Shard was read.
	ClaimsSpare bool
	// Event, unless empty, is the kind of the audit log's entry.
	Event, Detail, Reason string
}

// PlanReplacements returns at most one change for each shard. Voters get the free spares first, and among them those of the least tolerant shards.
func (v SpareView) PlanReplacements() (changes []ReplacementChange) {
	type candidate struct {
		shard Shard
		node  topology.NodeSpec
		rank  []int
	}
	var candidates []candidate
	for _, s := range v.Shards {
		if s.Layout.Split.IsCanceled() && s.IsStoreCurrent() {
			if change, found := v.forgetErasedSpares(s); found {
				changes = append(changes, change)
			}
		}
		if v.describeSuspension(s) != "" {
			continue
		}
		if change, found := v.advanceReplacements(s); found {
			changes = append(changes, change)
			continue
		}
		for _, node := range s.selectNodes(func(node topology.NodeSpec) bool { return v.needsSpare(s, node) }) {
			roleRank := slices.Index([]shard.Role{shard.RoleVoter, shard.RoleRelay, shard.RoleReader}, node.Role)
			candidates = append(candidates, candidate{s, node, []int{roleRank, s.GetTolerance().NodeCount}})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return slices.Compare(a.rank, b.rank) })
	free, isChanged := v.ListFreeSpares(), make(map[int]bool)
	for _, c := range candidates {
		spare, found := ChooseSpare(free, c.node, c.shard.Layout)
		if !found {
			continue
		}
		// A spare that the shard's next change will take is kept from the candidates of a lower rank too.
		free = slices.DeleteFunc(free, matchNode(spare.ID))
		if change, isSafe := v.startReplacement(c.shard, c.node, spare); isSafe && !isChanged[c.shard.ID] {
			changes, isChanged[c.shard.ID] = append(changes, change), true
		}
	}
	return changes
}

// SuspendsReplacements reports whether automatic replacements wait for an operator's request. A verification or a split changes no member, and may take hours.
func SuspendsReplacements(request adminapi.Request) bool {
	return !slices.Contains([]Procedure{ProcedureVerify, ProcedureSplit}, GetOperation(request).Procedure)
}

// describeSuspension says why no replacement starts or advances in s, or returns "".
func (v SpareView) describeSuspension(s Shard) string {
	switch {
	case !s.isSettled():
		return "the shard has no working primary, or needs a recovery"
	case s.Layout.Split.IsUnfinished():
		return "the split that creates the shard is unfinished"
	case s.Layout.Paused:
		return "the shard is paused"
	case v.HasOperation[s.ID]:
		return "an operation is changing the shard"
	case s.Layout.FormatVersion < shard.FormatVersion5:
		return fmt.Sprintf("format_version=%d is not active", shard.FormatVersion5)
	}
	return ""
}

func (v SpareView) needsSpare(s Shard, node topology.NodeSpec) bool {
	_, isSpare := s.Layout.Replacements[node.ID]
	_, isBeingReplaced := s.findReplacementOf(node.ID)
	return v.isOverdue(s, node.ID) && !node.Drained && !isSpare && !isBeingReplaced && !s.Layout.IsOldVoter(node.ID)
}

// findReplacementOf returns the spare node that is taking over from oldID.
func (s Shard) findReplacementOf(oldID string) (spareID string, found bool) {
	for id, replacement := range s.Layout.Replacements {
		if replacement.OldID == oldID && replacement.Phase != topology.ReplacementWithdrawing {
			return id, true
		}
	}
	return "", false
}

func (s Shard) isDrainedByReplacement(id string) bool {
	spareID, _ := s.findReplacementOf(id)
	return s.Layout.Replacements[id].Phase == topology.ReplacementWithdrawing || s.Layout.Replacements[spareID].Phase == topology.ReplacementRetiring
}

// ChooseSpare returns one of free as a node with the shard and role of model. It is in model's zone, on a host without
// a node of layout, and on the host with the most free spares, so that the copies of one machine's replicas spread out.
func ChooseSpare(free []topology.NodeSpec, model topology.NodeSpec, layout topology.Layout) (best topology.NodeSpec, found bool) {
	freeCounts := make(map[string]int)
	for _, spare := range free {
		freeCounts[spare.Host]++
	}
	for _, node := range layout.Nodes {
		delete(freeCounts, node.Host)
	}
	for _, spare := range free {
		if getZoneKey(spare) == getZoneKey(model) && freeCounts[spare.Host] > freeCounts[best.Host] {
			best, found = spare, true
		}
	}
	best.Shard, best.Role, best.Promotable, best.NeverPrimary = model.Shard, model.Role, model.Promotable, model.NeverPrimary
	return best, found
}

func (v SpareView) startReplacement(s Shard, old, spare topology.NodeSpec) (ReplacementChange, bool) {
	change := ReplacementChange{
		Shard: s, ClaimsSpare: true, Event: adminapi.EventReplacementStarted,
		Detail: fmt.Sprintf("%s on host %s is replacing %s", spare.ID, spare.Host, old.ID),
		Reason: fmt.Sprintf("%s has been unreachable for replace_after=%v", old.ID, v.ReplaceAfter),
	}
	return change.applyEdit(func(layout topology.Layout) {
		layout.AddNode(spare)
		layout.Replacements[spare.ID] = topology.Replacement{OldID: old.ID, Phase: topology.ReplacementCopying, MemberCount: s.countSettledMembers(old.Role)}
	})
}

// countSettledMembers counts the members with role that are not part of an unfinished replacement as its spare.
func (s Shard) countSettledMembers(role shard.Role) int {
	return len(s.selectNodes(func(node topology.NodeSpec) bool {
		_, isSpare := s.Layout.Replacements[node.ID]
		return node.Role == role && !isSpare
	}))
}

// applyEdit sets c.Layout under the checks that an operator's request gets. It returns false if they refuse.
func (c ReplacementChange) applyEdit(edit func(topology.Layout)) (_ ReplacementChange, isSafe bool) {
	layout, err := Stage{edit: func(s *Shard) error { edit(s.Layout); return nil }}.Apply(c.Shard)
	c.Layout = layout
	return c, err == nil
}

func (v SpareView) advanceReplacements(s Shard) (ReplacementChange, bool) {
	for _, id := range slices.Sorted(maps.Keys(s.Layout.Replacements)) {
		if change, found := v.advanceReplacement(s, id); found {
			return change, true
		}
	}
	return v.forgetErasedSpares(s)
}

// forgetErasedSpares frees the withdrawn spare nodes of s that wait for a shard again.
func (v SpareView) forgetErasedSpares(s Shard) (ReplacementChange, bool) {
	if len(s.Layout.Withdrawn) == 0 {
		return ReplacementChange{}, false
	}
	layout := s.Layout.Clone()
	maps.DeleteFunc(layout.Withdrawn, func(id string, _ bool) bool {
		index := slices.IndexFunc(v.Spares, func(spare Spare) bool { return spare.Node.ID == id })
		if index < 0 { // A canceled split releases any node that names its shard, so it need not remember one that has left the cluster file.
			return s.Layout.Split.IsCanceled()
		}
		return v.Spares[index].Reachable && v.Spares[index].Status.Assignment == nil
	})
	return ReplacementChange{Shard: s, Layout: layout}, len(layout.Withdrawn) < len(s.Layout.Withdrawn)
}

// advanceReplacement returns the next step of the replacement by spare node id, if it has one now.
func (v SpareView) advanceReplacement(s Shard, id string) (ReplacementChange, bool) {
	replacement := s.Layout.Replacements[id]
	spare, hasSpare := s.Layout.Nodes[id]
	old, hasOld := s.Layout.Nodes[replacement.OldID]
	step := replacementStep{s, id, replacement}
	isSpareCurrent := !spare.Drained && s.describePendingNode(spare) == ""
	isOldDemoted := isVoter(spare) && !isVoter(old) // After a forced failover the shard may need the spare's vote, and the old node cannot take it back.
	switch phase := replacement.Phase; {
	case !hasSpare:
		return step.end(adminapi.EventReplacementCanceled, "an operator removed "+id)
	case phase == topology.ReplacementWithdrawing && !spare.Drained:
		return step.end("", "") // An operator keeps it as a member.
	case phase == topology.ReplacementWithdrawing:
		return step.removeSpare()
	case v.isOverdue(s, id):
		return step.withdrawSpare(fmt.Sprintf("%s has been unreachable for replace_after=%v", id, v.ReplaceAfter))
	case !hasOld && s.countSettledMembers(spare.Role) >= replacement.MemberCount:
		return step.withdrawSpare("an operator replaced " + replacement.OldID)
	case !hasOld && isSpareCurrent:
		return step.end(adminapi.EventNodeReplaced, "an operator removed "+replacement.OldID)
	case !hasOld:
	case isOldDemoted && phase == topology.ReplacementRetiring:
		return step.enterPhase(topology.ReplacementCopying, "") // This ends the drain.
	case isOldDemoted:
		return step.end(adminapi.EventReplacementCanceled, fmt.Sprintf("%s is a %s now, and %s stays a voter", old.ID, old.Role, id))
	case s.Layout.IsOldVoter(old.ID):
		return step.withdrawSpare(old.ID + " has missed a forced failover, and may hold the writes that it lost")
	case phase == topology.ReplacementRetiring && !old.Drained:
		return step.enterPhase(topology.ReplacementCopying, "") // An operator undrained it.
	case phase == topology.ReplacementRetiring && isSpareCurrent:
		return step.removeOld()
	case phase == topology.ReplacementRetiring:
	case old.Drained:
		return step.withdrawSpare("an operator drained " + old.ID)
	case s.Health[old.ID].Reachable && s.describePendingNode(old) == "":
		return step.withdrawSpare(old.ID + " has returned and caught up")
	case isSpareCurrent && v.isOverdue(s, old.ID):
		return step.enterPhase(topology.ReplacementRetiring, old.ID)
	}
	return ReplacementChange{}, false
}

// replacementStep builds the changes of one replacement. Each method returns false if its change is not safe yet.
type replacementStep struct {
	shard   Shard
	spareID string
	topology.Replacement
}

func (r replacementStep) describe(event, reason string) ReplacementChange {
	detail := fmt.Sprintf("%s does not replace %s", r.spareID, r.OldID)
	if event == adminapi.EventNodeReplaced {
		detail = fmt.Sprintf("%s has replaced %s", r.spareID, r.OldID)
	}
	return ReplacementChange{Shard: r.shard, Event: event, Detail: detail, Reason: reason}
}

func (r replacementStep) end(event, reason string) (ReplacementChange, bool) {
	return r.describe(event, reason).applyEdit(func(layout topology.Layout) { delete(layout.Replacements, r.spareID) })
}

// setPhase moves the drain that belongs to the replacement to drainedID, which may be empty.
func (r replacementStep) setPhase(layout topology.Layout, phase topology.ReplacementPhase, drainedID string) {
	setDrain := func(id string, isDrained bool) {
		if node, isMember := layout.Nodes[id]; isMember {
			node.Drained = isDrained
			layout.Nodes[id] = node
		}
	}
	if r.Phase == topology.ReplacementRetiring {
		setDrain(r.OldID, false)
	}
	setDrain(drainedID, true)
	r.Phase = phase
	layout.Replacements[r.spareID] = r.Replacement
}

func (r replacementStep) enterPhase(phase topology.ReplacementPhase, drainedID string) (ReplacementChange, bool) {
	return r.describe("", "").applyEdit(func(layout topology.Layout) { r.setPhase(layout, phase, drainedID) })
}

func (r replacementStep) withdrawSpare(reason string) (ReplacementChange, bool) {
	return r.describe(adminapi.EventReplacementCanceled, reason).applyEdit(func(layout topology.Layout) {
		r.setPhase(layout, topology.ReplacementWithdrawing, r.spareID)
	})
}

// removeSpare does not revoke the spare's certificate, so that any shard can take the node later.
func (r replacementStep) removeSpare() (ReplacementChange, bool) {
	return r.removeDrained(r.spareID, r.describe("", ""), func(layout topology.Layout) { layout.Withdrawn[r.spareID] = true })
}

func (r replacementStep) removeOld() (ReplacementChange, bool) {
	return r.removeDrained(r.OldID, r.describe(adminapi.EventNodeReplaced, ""), func(layout topology.Layout) { layout.RevokeCertificates(r.OldID) })
}

func (r replacementStep) removeDrained(id string, change ReplacementChange, recordRemoval func(topology.Layout)) (ReplacementChange, bool) {
	if r.shard.DescribePendingDrain(r.shard.Layout.Nodes[id]) != "" {
		return change, false
	}
	return change.applyEdit(func(layout topology.Layout) {
		delete(layout.Nodes, id)
		delete(layout.Replacements, r.spareID)
		recordRemoval(layout)
	})
}

// DescribeReplacements returns the replacements of s that run, and the absent nodes that wait for one.
func (v SpareView) DescribeReplacements(s Shard) (statuses []adminapi.ReplacementStatus) {
	suspension := v.describeSuspension(s)
	for _, id := range slices.Sorted(maps.Keys(s.Layout.Replacements)) {
		replacement, spare := s.Layout.Replacements[id], s.Layout.Nodes[id]
		detail := s.DescribePendingDrain(spare)
		if replacement.Phase != topology.ReplacementWithdrawing {
			detail = cmp.Or(s.describePendingNode(spare), s.describeState(replacement.OldID))
		}
		statuses = append(statuses, adminapi.ReplacementStatus{Node: replacement.OldID, Spare: id, State: string(replacement.Phase), Detail: cmp.Or(suspension, detail)})
	}
	for _, node := range s.Layout.ListNodes() {
		since, isAbsent := v.AbsentSince[node.ID]
		_, isSpare := s.Layout.Replacements[node.ID]
		if _, isBeingReplaced := s.findReplacementOf(node.ID); !isAbsent || s.hasContact(node.ID) || isSpare || isBeingReplaced {
			continue
		}
		status := adminapi.ReplacementStatus{Node: node.ID, State: adminapi.ReplacementScheduled}
		status.Detail = fmt.Sprintf("starts in %v", max(0, since.Add(v.ReplaceAfter).Sub(v.Now)).Round(time.Second))
		if s.Layout.IsOldVoter(node.ID) {
			status.State = adminapi.ReplacementBlocked
			status.Detail = "it may hold the writes that a forced failover lost; start it, or give those up with `cascade replace-node`"
		} else if _, found := ChooseSpare(v.ListFreeSpares(), node, s.Layout); !found {
			status.State, status.Detail = adminapi.ReplacementBlocked, fmt.Sprintf("zone=%s has no free spare node on a host without this shard", node.Zone)
		} else if suspension != "" {
			status.State, status.Detail = adminapi.ReplacementBlocked, suspension
		}
		statuses = append(statuses, status)
	}
	return statuses
}
