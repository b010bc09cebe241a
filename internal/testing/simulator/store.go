package simulator

import (
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// store is a linearizable etcd. Requests and replies cross the network, so a
// swap can land late, twice, or without its sender learning the outcome.
type store struct {
	*simulation
	storeContents
	plan shard.Plan
	// group names the controllers that have the store, owner is their leader, and endpoint is their index in the network.
	group    string
	owner    *controller
	endpoint int
	// isRestored is true from a restore until its recovery has written a
	// record, and isRecordAbsent during that recovery (S3).
	isRestored, isRecordAbsent bool
	// hasConsent is true if that recovery may pass --accept-data-loss, because none can occur.
	hasConsent bool
}

// storeContents is what a backup of the store holds.
type storeContents struct {
	revision int64
	record   shard.Record
	// boots is indexed like the nodes.
	boots      []shard.BootRecord
	watermarks shard.Watermarks
	marks      shard.StoredMarks
	// expectedMarks merges those of the processes that have raised marks.
	expectedMarks shard.Marks
	// signedRecovery is the statement of the last recovery under a controller.
	signedRecovery []byte
	// recoveryEpoch is the layout's RecoveryEpoch.
	recoveryEpoch gtid.Epoch
}

func newStore(s *simulation, plan shard.Plan) store {
	record := shard.Record{Revision: 1, StoreID: "store", Configuration: durability.Configuration{Rule: plan.Rule}}
	contents := storeContents{revision: 1, record: record, boots: make([]shard.BootRecord, len(s.nodes))}
	return store{simulation: s, storeContents: contents, plan: plan, endpoint: len(s.nodes)}
}

func (s *store) writeRecord(record shard.Record) {
	s.revision++
	record.Revision = s.revision
	s.tracef("store", "%s", formatRecord(record))
	s.record, s.isRecordAbsent = record, false
	s.checker.checkRecord(record)
	s.notifyWatchers()
}

// updatePlan applies edit to a copy of the plan, since replicas keep the old one.
func (s *store) updatePlan(edit func(*shard.Plan)) {
	s.plan.Peers = slices.Clone(s.plan.Peers)
	edit(&s.plan)
	s.plan.LayoutRevision++
	s.notifyWatchers()
}

// notifyWatchers also wakes the relatives, which have this shard in their routes.
func (s *store) notifyWatchers() {
	nodes := s.nodes
	if s.hasSplits() {
		for _, sp := range s.clusterShard.cluster.splits {
			if other := sp.findOtherSide(s.simulation); other != s.simulation {
				nodes = slices.Concat(nodes, other.nodes)
			}
		}
	}
	for _, n := range nodes {
		if p := n.getRunningProcess(); p != nil {
			p.watchStore()
		}
	}
}

// getStore returns the store of the controller group that the node's disk names.
func (p *process) getStore() *store {
	for _, standby := range p.standbyStores {
		if standby.group == shard.GetControllerGroup(p.directory.State().StoreID) {
			return standby
		}
	}
	return &p.store
}

// watchStore delivers the plan and the record as they are after some delay.
func (p *process) watchStore() {
	if p.isWatchDue {
		return
	}
	p.isWatchDue = true
	var deliver func()
	deliver = func() {
		s := p.getStore()
		isAnswered := p.network.isConnected(p.index, s.endpoint) && !s.isRecordAbsent
		isReadable := isAnswered && s.admits(p.id) && !s.isRestored
		if isReadable {
			p.evidence.Record = s.record
			p.offerRecovery(s.signedRecovery)
			p.replica.HandleEvidence(p.evidence)
		}
		if p.isWatchDue = !isAnswered || p.controller != nil && (!isReadable || !p.offerStoreView()); p.isWatchDue {
			p.schedule(retransmitInterval, deliver)
		}
		if p.isWatchDue || p.controller != nil {
			return
		}
		if !s.isRestored { // A real node keeps the plan of its own store until a recovery.
			s.plan.StoreID = s.record.StoreID
		}
		p.savedPlan, p.savedRecord = s.plan, s.record
		p.replica.HandlePlan(s.plan)
		p.replica.HandleRecord(s.record)
	}
	p.schedule(p.network.drawLatency(p.getStore().endpoint, p.index), deliver)
}

// requestStore runs execute at the store, and then the function that it
// returns, if any, at the process. A request is bound to the store that its
// sender knew.
func (p *process) requestStore(execute func(*store) (reply func())) {
	s := p.getStore()
	p.network.transmit(p.index, s.endpoint, func() {
		if s.isRecordAbsent || !s.admits(p.id) {
			return
		}
		if reply := execute(s); reply != nil {
			p.network.transmit(s.endpoint, p.index, func() { p.step(reply) })
		}
	})
}

// ReadBoot implements protocol.Effects.
func (p *process) ReadBoot() {
	p.requestStore(func(s *store) func() {
		view := shard.BootView{Record: s.record, Boot: s.boots[p.index], Watermark: s.watermarks[p.id], Marks: s.marks}
		expectedMarks := s.expectedMarks
		return func() {
			if p.lastBooted == p {
				p.answeredMarks = slices.Concat(p.answeredMarks, view.Marks.Marks, expectedMarks)
			}
			p.replica.HandleBootView(view)
		}
	})
}

// SwapShard implements protocol.Effects.
func (p *process) SwapShard(record shard.Record) {
	p.requestStore(func(s *store) func() {
		if s.isCurrent(record) {
			s.writeRecord(record)
		}
		current := s.record
		return func() { p.replica.HandleRecord(current) }
	})
}

// RaiseMarks implements protocol.Effects.
func (p *process) RaiseMarks(marks shard.StoredMarks) {
	expectedMarks := p.expectedMarks
	p.requestStore(func(s *store) func() {
		if marks.StoreID == s.record.StoreID {
			s.marks = shard.StoredMarks{StoreID: marks.StoreID, Marks: s.marks.Marks.Merge(marks.Marks)}
			s.expectedMarks = s.expectedMarks.Merge(expectedMarks)
		}
		return nil
	})
}

func (s *store) isCurrent(record shard.Record) bool {
	return s.record.Revision == record.Revision && s.record.StoreID == record.StoreID
}

// disconnect cuts every node off from the store for duration.
func (s *store) disconnect(duration time.Duration) {
	for _, n := range s.nodes {
		s.network.cutBothWays(n.index, s.network.getStoreIndex(), duration)
	}
}

func formatRecord(record shard.Record) string {
	text := fmt.Sprintf("revision=%d epoch=%d primary_epoch=%d primary=%s rule=%s ack_set=",
		record.Revision, record.Epoch, record.PrimaryEpoch, record.Primary, record.Rule)
	for _, member := range record.AckSet {
		text += fmt.Sprintf("%s/%.4s ", member.ID, member.Incarnation)
	}
	if record.Origin != nil {
		text += fmt.Sprintf("origin_epoch=%d", record.Origin.Epoch)
	}
	return text
}
