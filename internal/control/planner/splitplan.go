package planner

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/slotload"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/topology"
)

// This file decides whether a shard may split, which slots move, and where the child's nodes are.

// SplitPlanner plans the splits of one request, each of which takes its number and its spare nodes from the later ones.
type SplitPlanner struct {
	view      SpareView
	slots     *hashslot.Map
	free      []topology.NodeSpec
	isTaken   map[int]bool
	primaries primaryLoad
}

// NewSplitPlanner returns a planner for the fleet of view, which had initialShardCount shards before its first split.
func NewSplitPlanner(view SpareView, initialShardCount int) *SplitPlanner {
	forks := ListForks(view.Shards)
	p := &SplitPlanner{view: view, slots: BuildSlotMap(initialShardCount, forks), free: view.ListFreeSpares(), isTaken: make(map[int]bool)}
	fleet := make(map[int]topology.Shard)
	for _, s := range view.Shards {
		p.isTaken[s.ID] = !s.Layout.Split.IsCanceled() || len(s.Layout.Withdrawn) > 0
		s.Record.Primary = s.getRoot()
		fleet[s.ID] = s.Shard
	}
	for _, spare := range view.Spares {
		if assignment := spare.Status.Assignment; assignment != nil {
			p.isTaken[assignment.Shard] = true
		}
	}
	for _, fork := range forks {
		p.isTaken[fork.Child] = true
	}
	p.primaries = countPrimaries(fleet)
	return p
}

// ChooseSlots returns requested, or if that is empty the upper part of the slots of shardID that has half of load.
func (p *SplitPlanner) ChooseSlots(shardID int, requested hashslot.Ranges, load slotload.Report) (hashslot.Ranges, error) {
	owned := p.slots.ListRanges(shardID)
	if owned.Count() < 2 {
		return nil, fmt.Errorf("the shard has only slots=%s, and a slot cannot be divided", owned)
	}
	if len(requested) == 0 {
		var slots []int
		for slot := range hashslot.Count {
			if owned.Contains(slot) {
				slots = append(slots, slot)
			}
		}
		first := slots[load.FindHalf(slots)]
		requested = hashslot.CollectRanges(func(slot int) bool { return slot >= first && owned.Contains(slot) })
	}
	switch foreign := requested.Subtract(owned); {
	case len(foreign) > 0:
		return nil, fmt.Errorf("slot=%d belongs to shard=%d; this shard has slots=%.200s", foreign[0].First, p.slots.GetOwner(foreign[0].First), owned)
	case requested.Count() == owned.Count():
		return nil, fmt.Errorf("slots=%.200s are all that the shard has, and it must keep at least one", requested)
	case len(requested) > split.MaxRangeCount:
		return nil, fmt.Errorf("the slots form range_count=%d ranges, and one split moves at most %d", len(requested), split.MaxRangeCount)
	}
	return requested, nil
}

// CheckSource returns the reason, if any, why source cannot start a split now.
func (p *SplitPlanner) CheckSource(source Shard) error {
	for _, other := range p.view.Shards {
		if state := other.Layout.Split; state.IsUnfinished() && (state.Source == source.ID || state.Child == source.ID) {
			return fmt.Errorf("the split of shard=%d into shard=%d is %s; wait for operation=%s, or cancel it", state.Source, state.Child, state.Phase, state.OperationID)
		}
		if other.Exists() && other.CheckRecord() != nil {
			return fmt.Errorf("the spare nodes of shard=%d are unknown: %w", other.ID, other.CheckRecord())
		}
	}
	drained := source.selectNodes(func(node topology.NodeSpec) bool { return node.Drained })
	switch primary := source.Health[source.Record.Primary].Status; {
	case source.CheckRecord() != nil:
		return source.CheckRecord()
	case !source.IsWritable():
		return fmt.Errorf("a split needs a working primary: %s", source.DescribeOutage())
	case !source.isSettled():
		return errors.New("the store is behind the shard's nodes; if this lasts, run `cascade recover-store`")
	case !source.Layout.FormatVersion.GetFeatures().HasSplits:
		return fmt.Errorf("a split needs format_version=%d, and the shard has format_version=%d; `cascade status` says what delays it", shard.FormatVersion5, source.GetFormatVersion())
	case source.Layout.Paused:
		return fmt.Errorf("the shard is paused until `cascade resume %d`", source.ID)
	case len(source.Layout.Replacements) > 0:
		return fmt.Errorf("spare nodes=%v are replacing nodes of the shard; wait until they have", slices.Sorted(maps.Keys(source.Layout.Replacements)))
	case len(drained) > 0:
		return fmt.Errorf("nodes=%v are drained, and the new shard would copy their locations; undrain or remove them first", listIDs(drained))
	case len(primary.Ownership.ListForks()) >= split.MaxForkCount:
		return fmt.Errorf("the shard's log has the limit of fork_count=%d splits", split.MaxForkCount)
	}
	return source.checkClientsFollowSplits()
}

// PlanChild returns a new shard with the shape and the settings of source. Its layout lacks the split, and its record everything but a Revision.
func (p *SplitPlanner) PlanChild(source Shard) (Shard, error) {
	child := Shard{ID: source.ID + 1, MinAckSetSize: source.MinAckSetSize}
	for p.isTaken[child.ID] {
		child.ID++
	}
	if index := slices.IndexFunc(p.view.Shards, func(s Shard) bool { return s.ID == child.ID }); index >= 0 {
		child.Record.Revision = p.view.Shards[index].Record.Revision
	}
	layout := topology.NewLayout(nil, source.Layout.Rule)
	layout.PrimaryRegion, layout.MaxRegionLag, layout.FormatVersion = source.Layout.PrimaryRegion, source.Layout.MaxRegionLag, source.Layout.FormatVersion
	free, missing := slices.Clone(p.free), make(map[zoneKey][]string)
	for _, model := range slices.Concat(source.selectNodes(isVoter), source.selectNodes(func(node topology.NodeSpec) bool { return !isVoter(node) })) {
		model.Shard = child.ID
		spare, found := chooseChildNode(free, model, layout)
		if !found {
			missing[getZoneKey(model)] = append(missing[getZoneKey(model)], string(model.Role))
			continue
		}
		layout.Nodes[spare.ID], free = spare, slices.DeleteFunc(free, matchNode(spare.ID))
	}
	if len(missing) > 0 {
		return child, p.describeShortage(missing)
	}
	child.Layout = layout
	primary := slices.MinFunc(child.selectNodes(func(node topology.NodeSpec) bool { return node.Promotable && child.isInPrimaryRegion(node) }),
		func(a, b topology.NodeSpec) int { return cmp.Compare(p.primaries.getCost(a), p.primaries.getCost(b)) })
	child.Layout.PreferredPrimary = primary.ID
	child.Layout = buildTree(child, func(string) bool { return true })
	p.free, p.isTaken[child.ID] = free, true
	p.primaries.add(primary, 1)
	return child, nil
}

// chooseChildNode is ChooseSpare, except that a relay or a reader shares a host with the shard's other nodes if it must. A voter never shares one with a voter.
func chooseChildNode(free []topology.NodeSpec, model topology.NodeSpec, layout topology.Layout) (topology.NodeSpec, bool) {
	spare, found := ChooseSpare(free, model, layout)
	if !found && !isVoter(model) {
		return ChooseSpare(free, model, topology.Layout{})
	}
	return spare, found
}

func (p *SplitPlanner) describeShortage(missingRoles map[zoneKey][]string) error {
	if len(p.view.Spares) == 0 {
		return errors.New("the controllers' cluster file has no spare hosts; add some to each zone of the shard, or start a dev cluster with --spare-hosts 3")
	}
	var shortages []string
	for key, roles := range missingRoles {
		shortages = append(shortages, fmt.Sprintf("%d in zone=%s (%s)", len(roles), key.zone, strings.Join(slices.Compact(roles), ", ")))
	}
	slices.Sort(shortages)
	return fmt.Errorf("too few spare nodes are free, with a host for each voter: the new shard lacks %s; `cascade status` counts the free ones", strings.Join(shortages, ", "))
}

// StartSplit returns child, a result of PlanChild, with the record and the layout that make it copy source.
// id names the split, and storeID the child's record.
func StartSplit(source, child Shard, slots hashslot.Ranges, id, operationID, storeID string) topology.Shard {
	primary := source.Health[source.Record.Primary].Status
	request := split.Split{
		ID: id, Source: source.ID, Child: child.ID, Slots: slots, SourceRevision: primary.Ownership.GetRevision(), ChildEpoch: primary.PrimaryEpoch.DrawForkEpoch(),
		FirstPrimary: child.Layout.PreferredPrimary,
	}
	child.Record = shard.Record{
		Revision: child.Record.Revision, StoreID: storeID, Epoch: request.ChildEpoch, Configuration: durability.Configuration{Rule: child.Layout.Rule}, SplitID: id,
	}
	child.Layout.Source = &topology.SplitSource{Shard: source.ID, FirstPrimary: child.Layout.PreferredPrimary, Split: &request}
	child.Layout.Split = &topology.SplitState{Split: request, Phase: topology.SplitCopying, OperationID: operationID}
	return child.Shard
}

// MeasureLoadPercent returns the value of adminapi.Split.LoadPercent.
func MeasureLoadPercent(slots hashslot.Ranges, load slotload.Report) *int {
	if load.RequestCount == 0 {
		return nil
	}
	return new(int(math.Round(100 * load.GetShare(slots.Contains))))
}

// DescribeSplit lists what plan does, with the child's layout. It names no load, which would differ between a preview and its request.
func DescribeSplit(plan adminapi.Split, child Shard) []string {
	lines := []string{fmt.Sprintf("give slots %s to the new shard %d, with rule %s", plan.Slots, plan.Child, child.Layout.Rule)}
	lines = append(lines, DescribeChanges(Shard{Shard: topology.Shard{Layout: withoutNodes(child.Layout)}}, Shard{Shard: topology.Shard{Layout: withoutTree(child.Layout)}})...)
	nodeCounts := make(map[string]int)
	for _, node := range child.Layout.ListNodes() {
		if nodeCounts[node.Host]++; nodeCounts[node.Host] == 2 {
			lines = append(lines, fmt.Sprintf("warning: zone=%s has too few spare hosts, so host=%s gets several nodes of the new shard", node.Zone, node.Host))
		}
	}
	return lines
}

func withoutTree(layout topology.Layout) topology.Layout {
	layout.Parents = nil
	return layout
}

func withoutNodes(layout topology.Layout) topology.Layout {
	layout.Nodes, layout.Parents = nil, nil
	return layout
}

// CheckSplitConflict refuses a request that would take machines from a child that has not forked, or leave it with another shape than its source.
// children are those shards, and shards the ones that the request changes.
func CheckSplitConflict(request adminapi.Request, shards []Shard, children map[int]topology.Shard) error {
	for _, id := range slices.Sorted(maps.Keys(children)) {
		state := children[id].Layout.Split
		isAffected := func(node topology.NodeSpec) bool {
			return matchNamed(request)(node) || matchMembers(request.ListMembers())(node) || request.Kind == adminapi.KindDrain && matchTarget(request.Target)(node)
		}
		changesShape := request.Kind == adminapi.KindSetRule || request.Kind == adminapi.KindMoveRegion
		if state.AwaitsFork() && GetOperation(request).Procedure != ProcedureRecovery && (request.Shard != nil && *request.Shard == id || slices.ContainsFunc(children[id].Layout.ListNodes(), isAffected) ||
			changesShape && slices.ContainsFunc(shards, func(s Shard) bool { return s.ID == state.Source && s.IsWritable() })) {
			return fmt.Errorf("shard=%d is copying shard=%d for a split; wait for it, or run `cascade operations cancel %s`", id, state.Source, state.OperationID)
		}
	}
	return nil
}

// ChangesShape reports whether request adds, removes or moves members, or changes their roles or rule. A split cannot copy a shard meanwhile.
func ChangesShape(request adminapi.Request) bool {
	return len(request.ListMembers()) > 0 || GetOperation(request).Procedure == ProcedureRecovery || slices.Contains([]adminapi.Kind{
		adminapi.KindRemoveNode, adminapi.KindRemoveHost, adminapi.KindSetRole, adminapi.KindSetRule, adminapi.KindMoveRegion, adminapi.KindSplitShard,
	}, request.Kind)
}
