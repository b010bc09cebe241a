package planner

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/topology"
)

// This file decides the steps of a split that has started. Its state is the child's Layout.Split, so each step is one
// compare-and-swap, and any controller can take the next. Whether the split forks is for the source's log to decide.

// minVoterCount is the number of voters with which a new shard still survives a failure.
const minVoterCount = 3

// startTimeout is how long a node that has never answered may still be getting its shard.
const startTimeout = 30 * time.Second

// ErrSplitCanceled reports that a split has ended without a fork.
var ErrSplitCanceled = errors.New("the split was canceled")

// SplitView is what the planner knows about one split.
type SplitView struct {
	Source, Child Shard
	// EndReason, unless empty, says why the split's operation no longer runs.
	EndReason string
	Now       time.Time
}

// SplitAction is what a split needs next. It is zero once the child is detached, or the split canceled.
type SplitAction struct {
	// Layout, unless nil, must replace the child's by compare-and-swap. If it starts SplitForking, the operation must be unchanged too.
	Layout *topology.Layout
	// Event, unless empty, is the kind of the audit log's entry for Layout.
	Event, Detail, Reason string
	// IsFork and IsAbort ask for that call to the source's primary. Its result goes to ApplyResult.
	IsFork, IsAbort bool
	// Pending says what the split waits for.
	Pending string
}

// Advance returns the split's next action.
func (v SplitView) Advance() SplitAction {
	state := v.Child.Layout.Split
	switch fork := FindFork(ListForks([]Shard{v.Source, v.Child}), v.Child.ID); {
	case !v.Child.Layout.HasSplitSteps():
		return SplitAction{}
	case !v.Child.IsStoreCurrent():
		return SplitAction{Pending: "the new shard's nodes follow a later layout than the store's; if this lasts, run `cascade recover-store`"}
	case state.Phase == topology.SplitForked || state.Phase == topology.SplitDone:
		return v.finish()
	case fork != nil:
		return v.ApplyResult(split.Result{Fork: fork})
	case !v.Source.isSettled():
		return SplitAction{Pending: fmt.Sprintf("waiting for a primary of shard %d: %s", v.Source.ID, v.Source.DescribeOutage())}
	case v.describeCancellation() != "":
		return SplitAction{IsAbort: true, Pending: "canceling: " + v.describeCancellation()}
	case v.Child.Layout.MaxRegionLag != v.Source.Layout.MaxRegionLag:
		return v.editLayout(func(layout *topology.Layout, _ *topology.SplitState) {
			layout.MaxRegionLag = v.Source.Layout.MaxRegionLag
		})
	}
	// A repeated call needs a ready child too, since the moved slots wait for its election.
	if pending := v.describePendingCopy(); pending != "" {
		return SplitAction{Pending: pending}
	}
	if state.Phase == topology.SplitForking {
		return SplitAction{IsFork: true, Pending: "forking the log"}
	}
	return v.editLayout(func(_ *topology.Layout, state *topology.SplitState) { state.Phase = topology.SplitForking })
}

func (v SplitView) editLayout(edit func(*topology.Layout, *topology.SplitState)) SplitAction {
	layout := v.Child.Layout.Clone()
	layout.Split = new(*layout.Split)
	edit(&layout, layout.Split)
	return SplitAction{Layout: &layout, Pending: "storing the state of the split"}
}

// ApplyResult returns the action that records the final answer of the source's log.
func (v SplitView) ApplyResult(result split.Result) SplitAction {
	if fork := result.Fork; fork != nil {
		action := v.editLayout(func(_ *topology.Layout, state *topology.SplitState) {
			state.Phase, state.Fork = topology.SplitForked, fork
		})
		action.Event, action.Reason = adminapi.EventSplitForked, result.Reason
		action.Detail = fmt.Sprintf("shard %d has taken slots %s from shard %d after gtid=%s", fork.Child, fork.Slots, fork.Source, fork.Last)
		return action
	}
	reason := cmp.Or(v.describeCancellation(), result.Reason)
	layout := withdrawChild(v.Child.Layout, *v.Child.Layout.Split, reason)
	return SplitAction{
		Layout: &layout, Event: adminapi.EventSplitCanceled, Reason: reason, Pending: "canceling: " + reason,
		Detail: fmt.Sprintf("shard %d keeps its slots, and the spare nodes of shard %d become free", v.Source.ID, v.Child.ID),
	}
}

// withdrawChild returns the layout of a canceled split. It stays in the store, so that the child's number is known to have no slots.
func withdrawChild(layout topology.Layout, state topology.SplitState, reason string) topology.Layout {
	state.Phase, state.CancelReason = topology.SplitCanceled, reason
	withdrawn := topology.NewLayout(nil, layout.Rule)
	withdrawn.Revision, withdrawn.StoreID, withdrawn.Split = layout.Revision, layout.StoreID, &state
	for id := range layout.Nodes {
		withdrawn.Withdrawn[id] = true
	}
	return withdrawn
}

func (v SplitView) describeCancellation() string {
	source, child := v.Source.Layout, v.Child.Layout
	if source.Rule != child.Rule || source.GetPrimaryRegion() != child.GetPrimaryRegion() {
		return cmp.Or(child.Split.CancelReason, v.EndReason, fmt.Sprintf("the rule or the primary region of shard %d has changed", v.Source.ID))
	}
	// Only the record of a forced failover ends a fence, and a source that has a primary again gets none.
	if fenced := v.Child.selectNodes(v.Child.hasAdoptedOtherStore); len(fenced) > 0 {
		return cmp.Or(child.Split.CancelReason, v.EndReason, fmt.Sprintf("a forced failover has fenced node=%s, and has not finished", fenced[0].ID))
	}
	return cmp.Or(child.Split.CancelReason, v.EndReason)
}

func (s Shard) hasAdoptedOtherStore(node topology.NodeSpec) bool {
	health := s.Health[node.ID]
	return health.Reachable && health.Status.Durable.StoreID != "" && health.Status.Durable.StoreID != s.Record.StoreID
}

// isCopied reports whether a node of the child has caught up, in this process.
func (s Shard) isCopied(node topology.NodeSpec) bool {
	health := s.Health[node.ID]
	return node.ID == s.Record.Primary && s.IsWritable() ||
		health.Reachable && health.Status.State == shard.StateStreaming && health.Status.HasCaughtUp() && !isFarBehind(health) &&
			!health.Status.IsSyncStalled && !health.Status.Disk.IsWarming
}

// describePendingCopy says why the split should not fork yet. It waits for every node that runs, so that each region can
// read the moved slots at once. It does without those that are down, if the others survive one more failure, and each region has a copy.
func (v SplitView) describePendingCopy() string {
	if err := v.checkRegionsInformed(); err != nil {
		return "waiting to fork: " + err.Error()
	}
	child := v.Child
	isLost := func(node topology.NodeSpec) bool {
		health := child.Health[node.ID]
		hasStarted := health.Status.ID != "" || v.Now.Sub(health.HeardAt) > startTimeout
		return !health.Reachable && health.Condition == Down && hasStarted
	}
	lostVoterCount := len(child.selectNodes(func(node topology.NodeSpec) bool { return isVoter(node) && isLost(node) }))
	spareVoterCount := (len(child.selectNodes(isVoter)) - minVoterCount) / 2
	var statuses []nodeapi.NodeStatus
	for _, node := range child.listVotersFirst() {
		health := child.Health[node.ID]
		if health.Reachable && child.hasFullDisk(node) {
			return fmt.Sprintf("waiting to fork: the disk of %s is full; free space on it, or cancel the split", node.ID)
		}
		if !child.isCopied(node) && (!isLost(node) || isVoter(node) && lostVoterCount > spareVoterCount) {
			return fmt.Sprintf("copying to shard %d: %d of %d nodes have caught up; %s", child.ID, len(child.selectNodes(child.isCopied)), len(child.Layout.Nodes),
				child.describeCopy(node.ID))
		}
		if health.Reachable && v.hasRemoteFallbackParent(node) {
			return fmt.Sprintf("waiting to fork: %s streams from %s in another region, not from primary=%s", node.ID, health.Status.Parent, v.Source.Record.Primary)
		}
		if health.Reachable {
			statuses = append(statuses, health.Status)
		}
	}
	if err := cmp.Or(v.checkRegionsCopied(), nodeapi.CheckSplitReadiness(child.Layout.Split.Split, statuses, v.Source.findLowestVoterLag()), v.Source.checkClientsFollowSplits()); err != nil {
		return "waiting to fork: " + err.Error()
	}
	return ""
}

// hasRemoteFallbackParent reports whether node is a voter of the child in the region of the source's primary, but streams
// from another region. The fork would cross that link twice before the voter could run.
func (v SplitView) hasRemoteFallbackParent(node topology.NodeSpec) bool {
	id := v.Child.Health[node.ID].Status.Parent
	parentRegion := cmp.Or(v.Source.Layout.Nodes[id].Region, v.Child.Layout.Nodes[id].Region, node.Region)
	return isVoter(node) && node.Region == v.Source.Layout.Nodes[v.Source.Record.Primary].Region && parentRegion != node.Region
}

// describeCopy leaves out the lag, with which each poll would rewrite the operation for hours.
func (s Shard) describeCopy(id string) string {
	switch health := s.Health[id]; {
	case !health.Reachable:
		return id + " does not answer yet"
	case health.Status.Disk.RebuildError != "":
		return id + " cannot copy: " + health.Status.Disk.RebuildError
	case health.Status.State == shard.StateRebuilding:
		return id + " is fetching a snapshot"
	case health.Status.Disk.IsWarming:
		return id + " is loading its filters and cache"
	case health.Status.State == shard.StateStreaming || health.Status.State == shard.StateCatchingUp:
		return id + " is catching up"
	default:
		return fmt.Sprintf("%s is %s", id, health.Status.State)
	}
}

// findLowestVoterLag returns the lowest LagMs of the voters that stream from the primary, or 0.
func (s Shard) findLowestVoterLag() float64 {
	var lags []float64
	for _, voter := range s.selectNodes(isVoter) {
		if health := s.Health[voter.ID]; health.Reachable && health.Status.State == shard.StateStreaming {
			lags = append(lags, health.Status.LagMs)
		}
	}
	if len(lags) == 0 {
		return 0
	}
	return slices.Min(lags)
}

// checkClientsFollowSplits refuses while a client is connected that would fail on the moved slots.
func (s Shard) checkClientsFollowSplits() error {
	for _, node := range s.Layout.ListNodes() {
		if health := s.Health[node.ID]; health.Reachable && health.Status.OutdatedClient != "" {
			return fmt.Errorf("a gateway or Go client at address=%s is connected to %s, and cannot follow a split; upgrade it to release 0.5.0", health.Status.OutdatedClient, node.ID)
		}
	}
	return nil
}

// finish ends the split once the child commits, and no node that answers still needs the source's frames. It detaches the child when H9 allows.
func (v SplitView) finish() SplitAction {
	child := v.Child
	if !child.IsWritable() {
		return SplitAction{Pending: fmt.Sprintf("the slots have moved, and wait for a primary of shard %d: %s", child.ID, child.DescribeOutage())}
	}
	if !v.Source.IsWritable() { // Its forced failover may need the child's frames.
		return SplitAction{Pending: fmt.Sprintf("shard %d serves the slots; waiting for a primary of shard %d: %s", child.ID, v.Source.ID, v.Source.DescribeOutage())}
	}
	for _, node := range child.Layout.ListNodes() {
		if health := child.Health[node.ID]; child.isUsable(node.ID) && (health.Status.SplitPhase != split.PhaseActive || child.describePendingNode(node) != "") {
			return SplitAction{Pending: fmt.Sprintf("shard %d serves the slots; waiting for %s to follow its primary", child.ID, node.ID)}
		}
	}
	err := v.checkRegionsDetachable()
	if err != nil && child.Layout.Split.Phase == topology.SplitDone {
		return SplitAction{Pending: fmt.Sprintf("shard %d keeps the moved keys and its log: %v", v.Source.ID, err)}
	}
	return v.editLayout(func(layout *topology.Layout, state *topology.SplitState) {
		if state.Phase = topology.SplitDone; err == nil {
			layout.Source = nil
		}
	})
}

// Describe returns the status of the split, and false once its child is detached, or it is canceled without spare nodes.
func (v SplitView) Describe() (adminapi.SplitStatus, bool) {
	layout := v.Child.Layout
	state := layout.Split
	if !layout.HasSplitSteps() && (!state.IsCanceled() || len(layout.Withdrawn) == 0) {
		return adminapi.SplitStatus{}, false
	}
	status := adminapi.SplitStatus{
		Source: state.Source, Child: state.Child, Slots: state.Slots, Phase: state.Phase, Operation: state.OperationID,
		Detail: v.Advance().Pending, Nodes: listIDs(layout.ListNodes()), CurrentCount: len(v.Child.selectNodes(v.Child.isCopied)),
	}
	if state.IsCanceled() {
		status.Nodes = slices.Sorted(maps.Keys(layout.Withdrawn))
		status.Detail = fmt.Sprintf("waiting for nodes=%v to erase their copies", status.Nodes)
	}
	return status, true
}

// ListForks returns the forks that the layouts of shards record, or that any of their nodes has reported as committed, by child.
func ListForks(shards []Shard) []split.Fork {
	forks := make(map[int]split.Fork)
	add := func(fork split.Fork) {
		if known, isKnown := forks[fork.Child]; !isKnown || known.IsImposed && !fork.IsImposed {
			forks[fork.Child] = fork
		}
	}
	for _, s := range shards {
		if state := s.Layout.Split; state != nil && state.Fork != nil {
			add(*state.Fork)
		}
		for _, health := range s.Health {
			for _, fork := range health.Status.Ownership.ListForks() {
				// A child receives only committed frames of its source.
				if fork.Source != s.ID || fork.Last.Sequence <= health.Status.Commit {
					add(fork)
				}
			}
		}
	}
	return slices.SortedFunc(maps.Values(forks), func(a, b split.Fork) int { return cmp.Compare(a.Child, b.Child) })
}

// FindFork returns the one of forks that has created child, or nil.
func FindFork(forks []split.Fork, child int) *split.Fork {
	if index := slices.IndexFunc(forks, func(fork split.Fork) bool { return fork.Child == child }); index >= 0 {
		return &forks[index]
	}
	return nil
}

// BuildSlotMap returns the owners of the slots after forks.
func BuildSlotMap(initialShardCount int, forks []split.Fork) *hashslot.Map {
	splits := make(map[int]hashslot.Ranges)
	for _, fork := range forks {
		splits[fork.Child] = fork.Slots
	}
	return hashslot.NewEvenMap(initialShardCount).AssignAll(splits)
}
