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
	return store{simulation: s, storeContents: contents, plan: plan}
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

// watchStore delivers the plan and the record as they are after some delay.
func (p *process) watchStore() {
	if p.isWatchDue {
		return
	}
	p.isWatchDue = true
	var deliver func()
	deliver = func() {
		isAnswered := p.network.isConnected(p.index, p.network.getStoreIndex()) && !p.store.isRecordAbsent
		isReadable := isAnswered && p.hasStoreAccess() && !p.store.isRestored
		if isReadable {
			p.evidence.Record = p.store.record
			p.offerRecovery(p.store.signedRecovery)
			p.replica.HandleEvidence(p.evidence)
		}
		if p.isWatchDue = !isAnswered || p.controller != nil && (!isReadable || !p.offerStoreView()); p.isWatchDue {
			p.schedule(retransmitInterval, deliver)
		}
		if p.isWatchDue || p.controller != nil {
			return
		}
		if !p.store.isRestored { // A real node keeps the plan of its own store until a recovery.
			p.store.plan.StoreID = p.store.record.StoreID
		}
		p.savedPlan, p.savedRecord = p.store.plan, p.store.record
		p.replica.HandlePlan(p.store.plan)
		p.replica.HandleRecord(p.store.record)
	}
	p.schedule(p.network.drawLatency(p.network.getStoreIndex(), p.index), deliver)
}

// requestStore runs execute at the store, and then the function that it
// returns, if any, at the process. A request is bound to the store that its
// sender knew.
func (p *process) requestStore(execute func() (reply func())) {
	storeIndex := p.network.getStoreIndex()
	p.network.transmit(p.index, storeIndex, func() {
		if p.store.isRecordAbsent || !p.hasStoreAccess() {
			return
		}
		if reply := execute(); reply != nil {
			p.network.transmit(storeIndex, p.index, func() { p.step(reply) })
		}
	})
}

// ReadBoot implements protocol.Effects.
func (p *process) ReadBoot() {
	p.requestStore(func() func() {
		view := shard.BootView{Record: p.store.record, Boot: p.store.boots[p.index], Watermark: p.store.watermarks[p.id], Marks: p.store.marks}
		expectedMarks := p.store.expectedMarks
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
	p.requestStore(func() func() {
		if p.store.isCurrent(record) {
			p.store.writeRecord(record)
		}
		current := p.store.record
		return func() { p.replica.HandleRecord(current) }
	})
}

// RaiseMarks implements protocol.Effects.
func (p *process) RaiseMarks(marks shard.StoredMarks) {
	expectedMarks := p.expectedMarks
	p.requestStore(func() func() {
		if marks.StoreID == p.store.record.StoreID {
			p.store.marks = shard.StoredMarks{StoreID: marks.StoreID, Marks: p.store.marks.Marks.Merge(marks.Marks)}
			p.store.expectedMarks = p.store.expectedMarks.Merge(expectedMarks)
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
