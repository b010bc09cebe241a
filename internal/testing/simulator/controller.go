package simulator

import (
	"slices"
	"strconv"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

const (
	monitorInterval = 250 * time.Millisecond
	refusalTimeout  = planner.RefusalTimeout
	adoptTimeout    = 10 * time.Second
)

// controller does the I/O of package controller, beside the store, and leaves the decisions to package planner.
type controller struct {
	*simulation
	// store is that of the controller's group.
	store  *store
	layout topology.Layout
	// signedLayout is the statement of the last layout that was written.
	signedLayout []byte
	// specs describes each node as the cluster file does.
	specs []topology.NodeSpec
	// hasAccessControl keeps the nodes outside the layout from the store.
	hasAccessControl bool
	health           map[string]planner.Health
	trends           map[string]planner.Trend
	// operations lists those that are running.
	operations    []*operation
	recoveryCount int
	// generation is that of the last recovery, which the operator remembers.
	generation uint64
	// The shard converges on convergenceTarget, which holds a write that was sent after convergenceStartedAt.
	convergenceStartedAt time.Duration
	convergenceTarget    gtid.Sequence
}

// operation is an operator's request that the controller has accepted.
type operation struct {
	request adminapi.Request
	step    adminapi.Step
	// storeID is the identity that a recovery gives to the store.
	storeID string
	// hasShortfall is true while a recovery waits, because it would keep less than its accepted plan.
	hasShortfall bool
	// group has the shards that a recovery stores together, and fenced is the result of its last attempt.
	group  []*groupMember
	fenced *fencedShard
}

// startController takes over the store's plan, without the nodes in absent.
func (s *simulation) startController(absent ...*node) {
	c := &controller{
		simulation: s, store: &s.store, layout: s.store.pollShard().Layout, hasAccessControl: s.drawChance(0.7),
		health: map[string]planner.Health{}, trends: map[string]planner.Trend{},
	}
	for _, n := range s.nodes {
		spec := c.layout.Nodes[n.id]
		spec.ClientAddress, spec.PeerAddress, spec.AdminAddress = n.id+":1", n.id+":2", n.id+":3"
		c.specs, c.layout.Nodes[n.id] = append(c.specs, spec), spec
	}
	for _, n := range absent {
		delete(c.layout.Nodes, n.id)
		n.isDead = true
	}
	s.controller, s.store.owner, c.layout.FormatVersion = c, c, s.store.plan.FormatVersion
	c.generation = max(s.store.record.Epoch, s.checker.commitEpoch).Generation()
	s.checker.highestRecoveryEpoch = max(s.store.record.Epoch, s.checker.commitEpoch)
	s.store.revision = max(s.store.revision, s.store.plan.LayoutRevision)
	c.writeLayout(c.layout)
	c.schedule(monitorInterval, c.monitorShard)
}

func (c *controller) isMember(id string) bool { return c.layout.Nodes[id].ID != "" }

// isRouted reports whether the store sends clients to node id.
func (c *controller) isRouted(id string) bool {
	return !c.store.isRestored && slices.ContainsFunc(c.layout.ListRoutedNodes(), func(spec topology.NodeSpec) bool { return spec.ID == id && !spec.Drained })
}

func (c *controller) listMembers() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !c.isMember(n.id) })
}

func (c *controller) writeLayout(layout topology.Layout) {
	c.store.revision++
	layout.StoreID, layout.Revision = c.store.record.StoreID, min(c.layout.Revision, c.store.revision-1)
	c.signedLayout = mustSign(signer.SignLayout(0, layout))
	layout.Revision, c.checker.highestLayoutRevision = c.store.revision, max(c.checker.highestLayoutRevision, c.store.revision)
	c.layout, c.store.plan = layout, layout.BuildPlan()
	c.tracef("store", "layout=%+v", c.store.plan)
	c.store.notifyWatchers()
}

// requestStore runs execute after a delay, unless the store has been restored meanwhile.
func (c *controller) requestStore(execute func()) {
	index, storeID := c.store.endpoint, c.store.record.StoreID
	c.schedule(c.network.drawLatency(index, index), func() {
		if c.store.record.StoreID == storeID {
			execute()
		}
	})
}

func (c *controller) swapLayout(layout topology.Layout) {
	if revision := c.layout.Revision; !layout.Equal(c.layout) {
		c.requestStore(func() {
			if c.layout.Revision == revision {
				c.writeLayout(layout)
			}
		})
	}
}

func (c *controller) canReach(n *node) bool {
	return n.process != nil && !n.process.isPaused() && c.network.isConnected(n.index, c.store.endpoint)
}

// getLocation takes the index of the network links for the address.
func (n *node) getLocation() shard.Location {
	return shard.NewLocation(n.machineID, strconv.Itoa(n.index))
}

func (p *process) getNodeStatus() nodeapi.NodeStatus {
	view := p.viewFilter.GetView()
	status := nodeapi.NodeStatus{
		ID: p.id, Location: p.getLocation(), Status: shard.Status{State: shard.StateStarting, Detail: nodeapi.OpeningDetail},
		LayoutStoreID: p.savedRecord.StoreID, LayoutRevision: p.savedPlan.LayoutRevision,
		PrimaryRegion: view.Plan.PrimaryRegion, Unfenced: view.Unfenced, MinIssueTimes: view.MinIssueTimes, RestoredStoreID: p.viewFilter.RestoredStoreID,
	}
	status.Clock.Wall, status.Build, status.SignedRecoveryEpoch = p.getWallTime(), shard.CurrentBuild, p.evidence.Proof.GetHistory().OriginEpoch
	if p.replica != nil {
		status.Status = p.replica.GetStatus()
	}
	if !status.CurrentAt.IsZero() {
		status.LagMs = float64(status.Clock.Wall.Sub(status.CurrentAt).Milliseconds())
	}
	return status
}

// observeShard reads the store and polls the nodes.
func (c *controller) observeShard() planner.Shard {
	view := planner.Shard{
		Shard:  topology.Shard{Record: c.store.record, Layout: c.layout, Restored: c.store.isRestored, SignedRecovery: c.store.signedRecovery},
		Health: map[string]planner.Health{}, MinAckSetSize: c.config.minAckSetSize,
	}
	c.addOtherStores(&view)
	now, members := startTime.Add(c.now), c.listMembers()
	for _, n := range members {
		health := c.health[n.id]
		health.IsStopped = n.process == nil && !n.isPoweredOff && c.network.isConnected(n.index, c.store.endpoint)
		if health.Reachable = c.canReach(n); health.Reachable {
			status := n.process.getNodeStatus()
			if status.Commit > health.Status.Commit || status.CurrentAt.After(health.Status.CurrentAt) {
				health.AdvancedAt = now
			}
			health.Status, health.HeardAt = status, now
		}
		c.health[n.id], view.Health[n.id] = health, health
	}
	view.Restored = view.Restored || view.IsStoreRefused()
	if reported := view.ApplyReports(); reported.IsWritable() && reported.Record.PrimaryEpoch > view.Record.PrimaryEpoch {
		view = reported
	}
	for _, n := range members {
		health := view.Health[n.id]
		health.Condition, c.trends[n.id] = planner.Assess(view, n.id, c.trends[n.id], now)
		view.Health[n.id] = health
	}
	return view
}

// monitorShard fences the nodes that have missed a recovery, removed voters too, and repairs the tree.
func (c *controller) monitorShard() {
	c.schedule(c.drawDuration(monitorInterval, 2*monitorInterval), c.monitorShard)
	view := c.observeShard()
	if group, isKnown := planner.FindGroupInCharge([]planner.Shard{view}); !view.IsStoreCurrent() || !view.Layout.HasSlots() || isKnown && group != c.store.group {
		return
	}
	if layout := planner.AdmitCertificates(view); !layout.Equal(view.Layout) {
		c.swapLayout(layout)
		return
	}
	view.Layout = planner.SettleFormerVoters(view)
	layout := planner.Repair(view).Clone()
	view.Layout = view.Layout.Clone()
	for _, n := range c.nodes {
		if spec := layout.Unfenced[n.id]; !c.isMember(n.id) && spec.Role != shard.RoleVoter {
			delete(layout.Unfenced, n.id)
		} else if !c.isMember(n.id) && c.canReach(n) {
			view.Layout.Nodes[n.id], view.Health[n.id] = spec, planner.Health{Reachable: true, Status: n.process.getNodeStatus()}
		}
		storeID := view.Health[n.id].Status.Durable.StoreID
		isBeingRecovered := slices.ContainsFunc(c.operations, func(o *operation) bool { return o.storeID == storeID })
		if storeID == view.Record.StoreID {
			delete(layout.Unfenced, n.id)
		} else if (planner.MissedRecovery(view, n.id) || view.NeedsStoreAddress(n.id)) && !isBeingRecovered {
			c.statistics["fenced_returning_node"]++
			c.requestAdoption(n, planner.BuildAdoption(view, n.id))
		}
	}
	c.swapLayout(layout)
}

// requestAdoption sends request to the present process of n.
func (c *controller) requestAdoption(n *node, request nodeapi.AdoptStoreRequest) {
	p := n.getRunningProcess()
	if p == nil {
		return
	}
	p.schedule(c.network.drawLatency(c.store.endpoint, n.index), func() {
		if p.offerRecovery(request.SignedRecovery); request.NeedsRestart(p.directory.State()) {
			p.syncAndStop(lifecycle.RestartForAdoption(request.StoreID, request.Origin, p.getLocation().NewIncarnation(nil, c.random.Uint64()), p.replica.GetStatus()))
		} else {
			p.replica.AdoptStore(request.StoreID)
			p.watchStore()
		}
	})
}

// submitRequest starts an operation other than a recovery, unless the planner refuses it.
func (c *controller) submitRequest(request adminapi.Request) {
	view := c.observeShard()
	fleet := map[int]topology.Shard{0: view.Shard}
	var steps []adminapi.Step
	_, err := planner.SelectShards(request, fleet)
	if err == nil {
		steps, err = planner.PlanSteps(request, []planner.Shard{view}, fleet)
	}
	if c.tracef("operator", "%v: error=%v", request, err); err == nil {
		c.runStages(c.startOperation(request, steps[0]), planner.BuildStages(request, steps[0]))
	}
}

// startOperation ends the operations that request supersedes.
func (c *controller) startOperation(request adminapi.Request, step adminapi.Step) *operation {
	c.operations = slices.DeleteFunc(c.operations, func(o *operation) bool { return planner.IsConflicting(o.request, request, 0, c.layout) })
	started := &operation{request: request, step: step}
	c.operations = append(c.operations, started)
	return started
}

func (c *controller) endOperation(ended *operation, err error) {
	if c.tracef("operator", "%v has ended: error=%v", ended.request, err); err == nil {
		c.statistics["completed_"+string(ended.request.Kind)]++
	}
	c.operations = slices.DeleteFunc(c.operations, func(o *operation) bool { return o == ended })
}

// repeatAttempt calls attempt with the shard's present state until it is done, and then next. It ends o after a final refusal.
func (c *controller) repeatAttempt(o *operation, attempt func(planner.Shard) (isDone bool, err error), next func()) {
	acceptedAt := c.now
	var run func()
	run = func() {
		if !slices.Contains(c.operations, o) {
			return
		}
		isDone, err := attempt(c.observeShard())
		if err == nil {
			acceptedAt = c.now
		}
		switch {
		case err == nil && isDone:
			next()
		case planner.IsFinalRefusal(err, c.now-acceptedAt):
			c.endOperation(o, err)
		default:
			c.schedule(c.drawDuration(monitorInterval/50, monitorInterval), run)
		}
	}
	run()
}
