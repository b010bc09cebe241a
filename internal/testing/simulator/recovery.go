package simulator

import (
	"slices"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// isRecovering is true from a restore of the store until the next publication.
func (s *store) isRecovering() bool {
	return s.isRestored || s.record.Primary == "" && s.record.PrimaryEpoch > 0
}

// restoreStore replaces the store with a backup of its present contents after
// duration, and then recovers it. It mostly spares a shard with disk faults, whose
// recovery is often refused, so that few runs end without a check of P4.
func (n *node) restoreStore(duration time.Duration) {
	backup := n.store.takeBackup()
	n.schedule(duration/2, func() {
		if n.observeEvent != nil && !n.store.isRecovering() && (n.areDisksIntact() || n.drawChance(0.3)) {
			n.store.restore(backup)
			n.schedule(duration/2, n.store.recover)
		}
	})
}

func (s *store) takeBackup() storeContents {
	backup := s.storeContents
	backup.boots = slices.Clone(backup.boots)
	return backup
}

// restore rolls the store back. A restored store has a new identity (S3).
func (s *store) restore(backup storeContents) {
	s.hasConsent = s.areDisksIntact()
	backup.record.StoreID = s.record.StoreID + "+"
	s.storeContents, s.isRestored = backup, true
	s.tracef("store", "restored to %s", formatRecord(s.record))
	s.notifyWatchers()
}

// recover does the controller's I/O for `cascade recover-store`, and leaves the
// decisions to package planner. The operator repeats it until it is accepted.
func (s *store) recover() {
	view := s.pollShard()
	_, refusal := s.planRecovery(view) // The controller fences nobody for a recovery that it would refuse.
	switch primary, isElected := view.FindElectedPrimary(); {
	case isElected && !view.IsChangingAckSet(primary):
		s.record.StoreID += "r"
		s.rebuildRecord(view, primary)
	case !isElected && refusal == nil:
		s.startFencing()
	default:
		s.schedule(retransmitInterval, s.recover)
	}
}

func (s *store) startFencing() {
	s.isRecordAbsent = true
	s.record.StoreID += "r"
	s.fenceNodes(map[string]shard.Status{})
}

func (s *store) planRecovery(view planner.Shard) (planner.RecoveryPlan, error) {
	request := adminapi.Request{Kind: adminapi.KindRecoverStore, AcceptDataLoss: s.hasConsent}
	for _, n := range s.nodes {
		if view.Health[n.id].Reachable { // No earlier process of a running node is left.
			request.ConfirmStopped = append(request.ConfirmStopped, n.id)
		}
	}
	return planner.PlanRecovery(request, view, s.marks.Marks)
}

// rebuildRecord recovers the store without stopping the shard (S7).
func (s *store) rebuildRecord(view planner.Shard, primary string) {
	rebuild, err := planner.PlanRebuild(view, primary)
	if err != nil {
		panic(err) // The plan has every node.
	}
	s.statistics["store_rebuild"]++
	s.record.StoreID = view.NumberRebuild(s.record.StoreID, time.Unix(0, 0).Add(s.now))
	s.storeRecovery(rebuild)
	s.adoptStore(nodeapi.AdoptStoreRequest{StoreID: s.record.StoreID, Origin: s.record.Origin}, func(planner.Shard, string) bool { return true })
}

// adoptStore sends request to the selected nodes, and later to those that have missed it.
func (s *store) adoptStore(request nodeapi.AdoptStoreRequest, isSelected func(planner.Shard, string) bool) {
	if request.StoreID != s.record.StoreID {
		return
	}
	view := s.pollShard()
	for _, n := range s.nodes {
		switch p := n.getRunningProcess(); {
		case p == nil || !isSelected(view, n.id):
		case request.NeedsRestart(p.directory.State()):
			p.restartWithStore(request.StoreID, request.Origin)
		default:
			p.step(func() {
				p.replica.AdoptStore(request.StoreID)
				p.watchStore()
			})
		}
	}
	s.schedule(time.Second, func() { s.adoptStore(request, planner.MissedRecovery) })
}

func (p *process) restartWithStore(storeID string, origin *shard.Origin) {
	p.step(func() {
		p.stop(lifecycle.RestartForAdoption(storeID, origin, p.getLocation().NewIncarnation(nil, p.random.Uint64()), p.replica.GetStatus()))
	})
}

// fenceNodes repeats until the shard is replaced. beforeFence holds each node's status before it adopted the store.
func (s *store) fenceNodes(beforeFence map[string]shard.Status) {
	isFenced := true
	for _, n := range s.nodes {
		p := n.getRunningProcess()
		if p != nil && p.directory.State().StoreID == s.record.StoreID {
			continue
		}
		isFenced = false
		if p != nil {
			beforeFence[n.id] = p.replica.GetStatus()
			p.restartWithStore(s.record.StoreID, nil)
		}
	}
	if !isFenced || !s.replaceShard(beforeFence) {
		s.schedule(retransmitInterval, func() { s.fenceNodes(beforeFence) })
	}
}

// areDisksIntact reports whether no fault can have destroyed a needed copy of a write.
func (s *simulation) areDisksIntact() bool {
	return s.canElectWithout() && !slices.ContainsFunc(s.nodes, func(n *node) bool {
		return n.incarnation != "" && n.incarnation == n.destroyedIncarnation || n.hasForgedDisk || n.hasDamagedLog
	})
}

// replaceShard stores the planner's recovery, and reports whether there is one.
// The checker accepts no loss, so a recovery without consent must really be safe.
func (s *store) replaceShard(beforeFence map[string]shard.Status) bool {
	view := s.pollShard()
	for id, health := range view.Health {
		health.Status.Status = planner.KeepEvidence(health.Status.Status, beforeFence[id])
		view.Health[id] = health
	}
	recovery, err := s.planRecovery(view)
	if err != nil {
		s.tracef("operator", "recover the store: %v", err)
		return false
	}
	s.statistics["store_recovery"]++
	s.storeRecovery(recovery)
	s.awaitFailover(recovery.Report.History)
	return true
}

func (s *store) storeRecovery(recovery planner.RecoveryPlan) {
	for _, n := range s.nodes {
		n.image = nil // The evidence against an older disk is gone.
	}
	s.resetEvidence(recovery, s.record.StoreID)
	s.updatePlan(func(plan *shard.Plan) {
		plan.PreferredPrimary, plan.FailoverPaused = recovery.Layout.PreferredPrimary, recovery.Layout.Paused
		for _, peer := range recovery.Layout.BuildPlan().Peers {
			plan.Peers[s.findNode(peer.ID).index] = peer
		}
	})
	if s.observeEvent == nil {
		s.repairPlan() // The faults have stopped.
	}
	recovery.Record.StoreID = s.record.StoreID
	s.writeRecord(recovery.Record)
}

// resetEvidence deletes what the store knows of the disks, as a recovery to storeID does.
func (s *store) resetEvidence(recovery planner.RecoveryPlan, storeID string) {
	s.boots, s.watermarks, s.isRestored = make([]shard.BootRecord, len(s.nodes)), nil, false
	s.marks, s.expectedMarks, s.recoveryEpoch = shard.StoredMarks{}, nil, recovery.Layout.RecoveryEpoch
	if recovery.IsRebuild {
		s.marks = shard.StoredMarks{StoreID: storeID, Marks: recovery.Marks}
	}
}

// awaitFailover follows the recovery source's incarnation until there is a primary.
func (s *store) awaitFailover(history gtid.Set) {
	if s.record.RecoverySource == nil || s.isRestored {
		return
	}
	if record, isChanged := planner.RebindSource(s.pollShard(), history); isChanged {
		s.writeRecord(record)
	}
	s.schedule(retransmitInterval, func() { s.awaitFailover(history) })
}

// pollShard returns the controller's view of the shard.
func (s *store) pollShard() planner.Shard {
	layout := topology.NewLayout(nil, s.plan.Rule)
	layout.PrimaryRegion = s.plan.PrimaryRegion
	layout.PreferredPrimary, layout.Paused, layout.RecoveryEpoch = s.plan.PreferredPrimary, s.plan.FailoverPaused, s.recoveryEpoch
	health := map[string]planner.Health{}
	for index, peer := range s.plan.Peers {
		layout.Nodes[peer.ID] = topology.NodeSpec{
			ID: peer.ID, Role: peer.Role, Host: peer.ID, Zone: peer.Zone, Region: peer.Region, Promotable: peer.Promotable, Drained: peer.Drained,
		}
		if peer.Parent != "" {
			layout.Parents[peer.ID] = peer.Parent
		}
		if p := s.nodes[index].getRunningProcess(); p != nil {
			health[peer.ID] = planner.Health{Reachable: true, Status: nodeapi.NodeStatus{ID: peer.ID, Location: p.getLocation(), Status: p.replica.GetStatus()}}
		}
	}
	return planner.Shard{
		Shard:  topology.Shard{Record: s.record, Layout: layout, Restored: s.isRestored},
		Health: health, MinAckSetSize: s.config.minAckSetSize,
	}
}
