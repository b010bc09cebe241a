package simulator

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// replacer does the I/O of the controller's automatic replacements, models the spare processes, and checks each decision by its own records.
type replacer struct {
	*controller
	replaceAfter time.Duration
	spares       []*node
	// assignments has an entry for each spare process that has a shard. The node of any other is dead.
	assignments map[string]*nodeapi.Assignment
	// isLost is true for a machine that no fault's end restarts.
	isLost      map[string]bool
	absentSince map[string]time.Time
	// excusedAt is the last poll at which a node answered, or nothing in its zone did.
	excusedAt map[string]time.Duration
	// startPositions holds, for each spare, the last committed frame when it was added.
	startPositions map[string]gtid.Position
}

// RunReplacements is Run for a shard that loses machines for good, and whose controller replaces them by spare nodes.
func RunReplacements(seed uint64, trace io.Writer) (Statistics, error) {
	return runReplacements(seed, trace, false)
}

// RunReplacementsWithRecoveries is RunReplacements beside repeated forced failovers.
func RunReplacementsWithRecoveries(seed uint64, trace io.Writer) (Statistics, error) {
	return runReplacements(seed, trace, true)
}

func runReplacements(seed uint64, trace io.Writer, hasRecoveries bool) (Statistics, error) {
	const spareCount = 4
	random := newRandom(seed)
	config := drawConfig(random)
	config.voterCount, config.formatVersion = config.voterCount+spareCount, shard.MaxFormatVersion
	s := newSimulation(config, random, trace)
	spares := s.nodes[len(s.nodes)-spareCount:]
	s.startController(spares...)
	r := &replacer{
		controller: s.controller, replaceAfter: drawMilliseconds(random, 1000, 4000), spares: spares, assignments: map[string]*nodeapi.Assignment{},
		isLost: map[string]bool{}, excusedAt: map[string]time.Duration{}, startPositions: map[string]gtid.Position{},
	}
	s.schedule(monitorInterval, r.runRound)
	err := s.run(func() {
		s.runUntil(resumeTimeout, func() bool { return s.clients.lastWriteSentAt > 0 })
		own := r.listFaults()
		drawn := slices.Concat(s.drawFaults(transientFaults), s.drawFaults(own), own[:2])
		if hasRecoveries {
			drawn = append(drawn, fault{"lose_voters", (*node).loseVoters})
		}
		s.runFaults(drawn, 25*time.Second)
		s.repairMachines()
		r.checkReplacements()
		r.restoreMachines()
		if hasRecoveries {
			r.checkRecovery()
		}
		r.checkSettled()
	})
	return s.statistics, err
}

// transientFaults lose no data, so that no run has a reason to end blocked.
var transientFaults = slices.DeleteFunc(slices.Clone(faults), func(f fault) bool {
	return !slices.Contains([]string{"kill", "power_loss", "pause", "isolate", "partition", "cut_link", "break_connection", "store_link", "disk_stall", "switchover"}, f.name)
})

func (r *replacer) listFaults() []fault {
	return []fault{
		{"lose_machine", func(n *node, _ time.Duration) {
			if len(r.isLost) < 2 {
				r.loseMachine(n, r.drawDuration(r.replaceAfter, drawElement(r.random, r.replaceAfter+time.Second, 3*r.replaceAfter, time.Hour)))
			}
		}},
		{"slow_copy", func(_ *node, duration time.Duration) { // It lets the old node return in time.
			drawElement(r.random, r.spares...).diskStalledUntil = r.now + r.replaceAfter + duration
		}},
		{"lose_zone", func(n *node, duration time.Duration) {
			for _, other := range r.nodes {
				if r.isSameZone(n.id, other.id) {
					r.loseMachine(other, r.replaceAfter+duration+r.drawDuration(0, r.replaceAfter/2))
				}
			}
		}},
		{"lose_spare", func(*node, time.Duration) {
			for _, id := range slices.Sorted(maps.Keys(r.layout.Replacements)) {
				r.loseMachine(r.findNode(id), r.drawDuration(0, 4*r.replaceAfter))
			}
		}},
		{"lose_controller", func(*node, time.Duration) { r.absentSince = nil }},
		{"drain", func(n *node, duration time.Duration) {
			r.submitRequest(adminapi.Request{Kind: adminapi.KindDrain, Target: n.id})
			r.schedule(duration, func() { r.submitTimedRequest(adminapi.Request{Kind: adminapi.KindUndrain, Target: n.id}) })
		}},
	}
}

// submitTimedRequest submits a request that a lost node may keep from finishing, and ends it as its timeout would.
func (r *replacer) submitTimedRequest(request adminapi.Request) {
	r.submitRequest(request)
	running := slices.Clone(r.operations)
	r.schedule(2*r.replaceAfter, func() {
		r.operations = slices.DeleteFunc(r.operations, func(o *operation) bool { return slices.Contains(running, o) })
	})
}

func (r *replacer) loseMachine(n *node, duration time.Duration) {
	if !r.isLost[n.id] {
		r.isLost[n.id] = true
		n.powerOffIndefinitely()
		r.schedule(duration, func() { r.restoreMachine(n) })
	}
}

func (r *replacer) restoreMachine(n *node) {
	if delete(r.isLost, n.id); !r.isWaiting(n) {
		n.restorePower()
	}
}

func (r *replacer) restoreMachines() {
	for _, n := range r.nodes {
		r.restoreMachine(n)
	}
}

func (r *replacer) isWaiting(n *node) bool {
	return slices.Contains(r.spares, n) && r.assignments[n.id] == nil
}

func (r *replacer) canPoll(n *node) bool {
	return r.canReach(n) || r.isWaiting(n) && !r.isLost[n.id] && r.network.isConnected(n.index, r.network.getStoreIndex())
}

func (r *replacer) isSameZone(firstID, secondID string) bool {
	first, second := r.specs[r.findNode(firstID).index], r.specs[r.findNode(secondID).index]
	return first.Zone == second.Zone && first.Region == second.Region
}

func (r *replacer) observeSpares() planner.SpareView {
	view := planner.SpareView{
		Shards: []planner.Shard{r.observeShard()}, HasOperation: map[int]bool{0: len(r.operations) > 0},
		AbsentSince: r.absentSince, ReplaceAfter: r.replaceAfter, Now: startTime.Add(r.now),
	}
	for _, n := range r.spares {
		spec := r.specs[n.index]
		spec.Role, spec.Promotable = "", false
		view.Spares = append(view.Spares, planner.Spare{Node: spec, Reachable: r.canPoll(n), Status: nodeapi.SpareStatus{ID: n.id, Build: shard.CurrentBuild, Assignment: r.assignments[n.id]}})
	}
	return view
}

func (r *replacer) runRound() {
	r.schedule(r.drawDuration(monitorInterval/2, monitorInterval), r.runRound)
	for _, n := range r.nodes {
		if r.canPoll(n) || !slices.ContainsFunc(r.nodes, func(other *node) bool { return r.isSameZone(n.id, other.id) && r.canPoll(other) }) {
			r.excusedAt[n.id] = r.now
		}
	}
	view := r.observeSpares()
	view.AbsentSince = view.TrackAbsences()
	r.absentSince = view.AbsentSince
	for _, change := range view.PlanReplacements() {
		r.tracef("replacer", "event=%q %s (%s): replacements=%v", change.Event, change.Detail, change.Reason, change.Layout.Replacements)
		r.checkChange(r.layout, change.Layout)
		r.swapLayout(change.Layout)
		if change.Event != "" {
			r.statistics[change.Event]++
		}
	}
	for _, move := range view.PlanWithdrawalMoves() {
		r.tracef("replacer", "switchover to %s: %s", move.Successor.ID, move.Reason)
		r.requestSwitchover(move.Successor.ID)
	}
	for _, request := range view.PlanSpareRequests() {
		n := r.findNode(request.Node.ID)
		r.schedule(r.drawSkewedDuration(time.Second), func() { r.handleSpareRequest(n, request) })
	}
}

func (r *replacer) handleSpareRequest(n *node, request planner.SpareRequest) {
	switch assignment := r.assignments[n.id]; {
	case !r.canPoll(n):
	case !request.IsRelease && assignment == nil:
		r.assignments[n.id] = &nodeapi.Assignment{ID: fmt.Sprint(r.now)}
		n.restorePower()
	case request.IsRelease && assignment != nil && *assignment == request.Assignment:
		if _, isCounted := r.checker.configuration.FindMember(n.id); isCounted || r.isMember(n.id) {
			r.failf("replacement", "spare=%s erases its data while it is a member", n.id)
		}
		delete(r.assignments, n.id)
		n.isDead = true
		n.emptyDisk(0)
		r.statistics["released_spare"]++
	}
}

// checkChange restates the policy's promises.
func (r *replacer) checkChange(before, after topology.Layout) {
	if len(r.operations) > 0 {
		r.failf("replacement", "the layout changes during the operator's request=%v", r.operations[0].request)
	}
	for _, id := range slices.Sorted(maps.Keys(after.Replacements)) {
		replacement := after.Replacements[id]
		if _, wasMember := before.Nodes[id]; !wasMember {
			r.checkAddition(after.Nodes[id], before.Nodes[replacement.OldID])
		}
		if old := after.Nodes[replacement.OldID]; old.Drained && !before.Nodes[old.ID].Drained {
			r.checkAbsence(old.ID)
			r.checkTakeover(id, old.ID)
		}
	}
	for _, old := range before.ListNodes() {
		if _, isMember := after.Nodes[old.ID]; isMember || after.Withdrawn[old.ID] && before.Replacements[old.ID].OldID != "" {
			continue
		}
		index := slices.IndexFunc(r.spares, func(n *node) bool {
			return before.Replacements[n.id].OldID == old.ID && after.Nodes[n.id].ID != "" && !after.Nodes[n.id].Drained
		})
		if index < 0 {
			r.failf("replacement", "node=%s is removed without a replacement", old.ID)
		}
		r.checkTakeover(r.spares[index].id, old.ID)
	}
}

func (r *replacer) checkAddition(spare, old topology.NodeSpec) {
	if r.checkAbsence(old.ID); !r.isSameZone(spare.ID, old.ID) || spare.Role != old.Role || old.Drained {
		r.failf("replacement", "spare=%+v replaces node=%+v, expected the same zone and role, and no drain", spare, old)
	}
	r.startPositions[spare.ID] = r.checker.getLastCommitted()
}

func (r *replacer) checkAbsence(id string) {
	if absence := r.now - r.excusedAt[id]; absence < r.replaceAfter {
		r.failf("replacement", "node=%s is replaced %s after it answered or its zone was silent, expected at least %s", id, absence, r.replaceAfter)
	}
}

func (r *replacer) checkTakeover(spareID, oldID string) {
	start := r.startPositions[spareID]
	for !r.checker.contains(start) { // A forced failover has lost it.
		start = r.checker.previous[start]
	}
	if p := r.findNode(spareID).getRunningProcess(); p == nil || p.replica.GetStatus().History.Last().Sequence < start.Sequence {
		r.failf("replacement", "node=%s leaves before spare=%s holds sequence=%d", oldID, spareID, start.Sequence)
	}
}

// checkReplacements requires a shard that commits without its lost machines to replace each one whose zone has a free spare.
func (r *replacer) checkReplacements() {
	findUnreplaced := func() string {
		for _, n := range r.listMembers() {
			_, isSpare := r.layout.Replacements[n.id]
			isKept := r.recoveryCount > 0 && r.layout.Unfenced[n.id].Role == shard.RoleVoter // Only an operator gives up the writes that a forced failover has lost.
			if r.isLost[n.id] && !r.layout.Nodes[n.id].Drained && !isSpare && !isKept && slices.ContainsFunc(r.spares, func(spare *node) bool {
				_, wasRemoved := r.layout.MinIssueTimes[spare.id]
				isAvailable := !r.isMember(spare.id) && !wasRemoved && r.isWaiting(spare) || r.layout.Replacements[spare.id].OldID == n.id && !r.layout.Nodes[spare.id].Drained
				return r.isSameZone(n.id, spare.id) && !r.isLost[spare.id] && isAvailable
			}) {
				return n.id
			}
		}
		return ""
	}
	r.runFor(maxFaultDuration + 2*r.replaceAfter) // The operator's requests end.
	if !r.runUntil(resumeTimeout, func() bool { return findUnreplaced() == "" }) && r.observeShard().IsWritable() && len(r.operations) == 0 {
		r.failf("convergence", "the lost node=%s is not replaced: %+v%s", findUnreplaced(), r.observeSpares().DescribeReplacements(r.observeShard()), r.describeShard())
	}
}

// checkSettled requires, once every machine runs, as many voters as at the start, no unfinished replacement, and a converged shard.
func (r *replacer) checkSettled() {
	for _, n := range r.listMembers() {
		if _, isSpare := r.layout.Replacements[n.id]; r.layout.Nodes[n.id].Drained && (!isSpare || r.layout.Replacements[n.id].Phase != topology.ReplacementWithdrawing) {
			r.submitTimedRequest(adminapi.Request{Kind: adminapi.KindUndrain, Target: n.id})
		}
	}
	if !r.runUntil(2*resumeTimeout, func() bool { return len(r.layout.Replacements)+len(r.layout.Withdrawn) == 0 }) {
		r.failf("convergence", "replacements=%v and withdrawn=%v remain%s", r.layout.Replacements, r.layout.Withdrawn, r.describeShard())
	}
	if !r.waitForConvergence() {
		r.failf("convergence", "%s%s", r.findDeviation(), r.describeShard())
	}
	if expected := len(r.nodes) - len(r.spares); len(r.layout.Nodes) < expected {
		r.failf("replacement", "the shard has member_count=%d, expected %d", len(r.layout.Nodes), expected)
	}
}
