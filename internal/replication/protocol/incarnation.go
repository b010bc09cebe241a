package protocol

import (
	"slices"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/incarnation"
)

// This file connects package incarnation to the replica.

func (r *Replica) getIncarnationView() incarnation.View {
	return incarnation.View{
		Now: r.clock.now, State: r.state, SavedState: r.stateWriter.saved, Self: r.store.self, Peers: r.store.plan.Peers,
		Membership: r.membership, IsMembershipFinal: r.isMembershipFinal(), Commit: r.commit, IsVerified: r.verification.IsVerified(),
	}
}

func (r *Replica) applyIncarnation(actions incarnation.Actions) {
	if r.state = actions.State; actions.StartsElector {
		r.startElector()
	}
	for _, id := range actions.QueriedIDs {
		r.sendWatermarkQuery(id)
	}
	if actions.ReadsStore {
		r.effects.ReadBoot()
	}
	for _, event := range actions.Events {
		r.report(event.Kind, event.Epoch, "%s", event.Detail)
	}
}

// HandleBootView takes the result of ReadBoot.
func (r *Replica) HandleBootView(stored shard.BootView) {
	if r.isActive() {
		r.applyIncarnation(r.incarnation.HandleStoredWatermarks(r.getIncarnationView(), stored))
		r.advance()
	}
	if r.incarnation.HasIdentity() {
		return
	}
	if r.applyIncarnation(r.incarnation.HandleBootView(r.getIncarnationView(), stored)); r.incarnation.HasIdentity() {
		r.observeRecord(stored.Record)
		r.HandleRecord(r.store.earlyRecord)
	}
}

func (r *Replica) advanceBoot() {
	if !r.incarnation.IsBooted() {
		r.applyIncarnation(r.incarnation.AdvanceBoot(r.getIncarnationView()))
	}
}

func (r *Replica) advanceIncarnation() {
	r.applyIncarnation(r.incarnation.Advance(r.getIncarnationView()))
	if len(r.state.Election.Predecessors) > 0 && (r.isVoter() || r.elector.GetPreVotes().HasMember(r.options.ID)) {
		r.applyIncarnation(r.incarnation.AdvanceInheritance(r.getIncarnationView(), r.lineage.RequestCheck()))
	}
}

// ListInherited returns the predecessors that this process answers for. Status omits them while its log lacks damaged frames (D7).
func (r *Replica) ListInherited() []string { return r.incarnation.ListInherited() }

func (r *Replica) sendWatermarkQuery(id string) {
	r.send(id, Message{MarkQuery: &incarnation.Query{Incarnation: r.state.Incarnation}})
}

func (r *Replica) handleWatermarkQuery(from string, query incarnation.Query) {
	r.recordProgress()
	r.send(from, Message{MarkReport: new(r.incarnation.AnswerQuery(r.getIncarnationView(), query))})
}

func (r *Replica) handleWatermarkReport(from string, report incarnation.Report) {
	actions, isCurrent := r.incarnation.HandleReport(r.getIncarnationView(), from, report)
	if r.applyIncarnation(actions); isCurrent && r.isMember(from) {
		r.requestPeerCheck(from) // Early, so that the check delays no election.
	}
}

// requestPeerCheck reports whether this restarted voter may elect together with node id (G4).
func (r *Replica) requestPeerCheck(id string) bool {
	return id == r.options.ID || r.lineage.RequestContactCheck(id)
}

func (r *Replica) observeWatermarks(watermarks shard.Marks) {
	r.applyIncarnation(r.incarnation.ObserveWatermarks(r.getIncarnationView(), watermarks))
}

// saveLocalWatermark must run between reading what is durable and letting it count (D11).
func (r *Replica) saveLocalWatermark() {
	if watermark, isNew := r.incarnation.AdvanceLocalWatermark(&r.stateWriter.saved); isNew {
		r.effects.SaveHostMark(watermark)
	}
}

func (r *Replica) recordVerifiedCommit() {
	if watermark, isNew := r.incarnation.AdvanceVerifiedCommit(r.getIncarnationView()); isNew {
		r.log.SetVerifiedCommit(watermark.VerifiedCommit)
		r.effects.SaveHostMark(watermark)
	}
}

// recordProgress turns what the leader has counted into marks (D9).
func (r *Replica) recordProgress() {
	l := r.leadership
	if l == nil {
		return
	}
	var marks shard.Marks
	// A follower that does not count yet gets a mark once it has lasted, so that a crash loop evicts none.
	needsMark := func(f *follower) bool {
		return (f.synced > 0 || f.round > 0) && (r.clock.now-f.subscribedAt >= incarnation.WatermarkInterval || slices.ContainsFunc(r.membership.ListMembers(), f.AnswersFor))
	}
	for _, member := range r.selectConfiguration(needsMark).AckSet {
		mark := shard.Mark{Node: member.ID, Incarnation: member.Incarnation, Reached: gtid.GTID{Epoch: l.epoch}}
		synced := r.getSynced(member)
		if synced >= l.epochStart {
			mark.Reached.Sequence = synced
		}
		if committed := min(synced, r.commit); l.isEpochCommitted {
			mark.Committed = gtid.GTID{Epoch: r.log.History().EpochAt(committed), Sequence: committed}
		}
		marks = append(marks, mark)
	}
	r.observeWatermarks(marks)
}
