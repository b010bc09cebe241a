package protocol

import (
	"fmt"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

// maxQueryInterval bounds the growing interval between a restarted voter's queries.
const maxQueryInterval = 2 * time.Second

// inheritance is a restarted voter's check, by the mark stores, that its disk has lost nothing (E12).
type inheritance struct {
	query election.MarkQuery
	// refusedBy describes a mark store that knows a later generation, or "" (E13).
	refusedBy string
	// knownCommit is the highest MarkReport.Commit. It is up to 2 s newer than any mark.
	knownCommit gtid.GTID
	// isGranted is true once query is complete.
	isGranted          bool
	askNodes, askStore pacer
}

// eraseRolledBack erases the predecessors that marks exceed.
func (r *Replica) eraseRolledBack(marks shard.Marks) {
	predecessors := r.state.Election.Predecessors
	if count := election.CountRolledBack(r.getMember(), predecessors, marks); count > 0 {
		lost := predecessors[count-1]
		r.report(shard.EventNewIncarnation, r.state.PromisedEpoch, "incarnation=%s: the disk had promised_epoch=%d and gtid=%s, less than this node has voted for or acknowledged",
			r.state.Incarnation, lost.PromisedEpoch, lost.Last)
		r.setPredecessors(predecessors[count:])
	}
}

func (r *Replica) setPredecessors(predecessors []shard.Predecessor) {
	state := *r.state.Election
	state.Predecessors, state.HasInherited, state.VerifiedCommit = predecessors, r.inheritance.isGranted, r.markStore.verifiedCommit
	r.state.Election = &state
	if r.inherited = nil; state.HasInherited {
		r.inherited = state.ListPredecessors()
	}
}

func (r *Replica) handleMarkReport(from string, report MarkReport) {
	if report.Incarnation == r.state.Incarnation {
		r.observeMarks(report.Marks)
		r.inheritance.query.RecordAnswer(from)
		if r.isMember(from) {
			r.requestPeerCheck(from) // Early, so that the check delays no election.
		}
		r.addressOwners[from] = report.Responder
		if report.Commit.Compare(r.inheritance.knownCommit) > 0 {
			r.inheritance.knownCommit = report.Commit
		}
	}
}

// handleStoredMarks counts the store only if it has held the marks all along,
// or a primary has rewritten them since it was rebuilt (S3, E13).
func (r *Replica) handleStoredMarks(view shard.BootView) {
	r.observeMarks(view.Marks.Marks)
	record, origin := view.Record, r.getOrigin()
	if record.Epoch.Generation() > origin.Epoch.Generation() {
		r.inheritance.refusedBy = "the store"
	}
	if r.findStoreMismatch(record) == "" && origin.IsSame(record.Origin) && (record.StoreID == origin.StoreID || record.StoreID == view.Marks.StoreID) {
		r.inheritance.query.RecordStoreAnswer()
	}
}

// advanceMarks takes whether an election may need this node.
func (r *Replica) advanceMarks(isNeeded bool) {
	r.state.Election = r.markStore.flush(r.now, r.state.Election)
	r.advanceDamagedEnd()
	switch {
	case len(r.state.Election.Predecessors) == 0:
	case r.isMembershipFinal() && containsIncarnation(r.membership.Current.AckSet, r.getMember()):
		r.setPredecessors(nil)
	case isNeeded:
		r.advanceInheritance()
	}
}

// lacksDamagedFrames reports whether the log may lack frames that a predecessor has acknowledged (D7).
// A forced failover has settled those of an earlier generation.
func (r *Replica) lacksDamagedFrames() bool {
	end, origin := r.state.EndBeforeDamage, r.getOrigin()
	return end != gtid.GTID{} && origin != nil && end.Epoch.Generation() >= origin.Epoch.Generation()
}

// advanceDamagedEnd lifts the limit of D7 once the synced log has reached it, or no predecessor is left.
func (r *Replica) advanceDamagedEnd() {
	if !r.lacksDamagedFrames() {
		return
	}
	synced := gtid.GTID{Epoch: r.log.History().EpochAt(r.log.Synced()), Sequence: r.log.Synced()}
	if len(r.state.Election.Predecessors) == 0 || r.isLogSealed() && synced.Compare(r.state.EndBeforeDamage) >= 0 {
		if r.state.EndBeforeDamage = (gtid.GTID{}); len(r.inherited) > 0 {
			r.report(shard.EventInherited, r.state.PromisedEpoch, "incarnations=%v: the damaged log has reached gtid=%s", r.inherited, synced)
		}
	}
}

// getMinElectedEnd returns the GTID that a log must reach for this voter's vote to count for it (D7, E12).
func (r *Replica) getMinElectedEnd() (end gtid.GTID) {
	if len(r.inherited) == 0 {
		return end
	}
	if r.lacksDamagedFrames() {
		end = r.state.EndBeforeDamage
	}
	return gtid.Max(end, r.inheritance.knownCommit)
}

// ListInherited returns the predecessors that this process answers for. Status omits them while lacksDamagedFrames.
func (r *Replica) ListInherited() []string { return r.inherited }

// advanceInheritance keeps asking after the query is complete, since a late mark store may know more.
func (r *Replica) advanceInheritance() {
	i := &r.inheritance
	if i.query.Self.ID == "" {
		i.query = election.MarkQuery{Self: r.self, StartedAt: r.now}
	}
	if i.askNodes.tryAcquire(r.now, min(resendInterval+(r.now-i.query.StartedAt)/8, maxQueryInterval)) {
		for _, id := range i.query.ListUnanswered(r.plan.Peers) {
			r.sendMarkQuery(id)
		}
	}
	if !i.query.HasStoreAnswered() && i.askStore.tryAcquire(r.now, StoreTimeout) {
		r.effects.ReadBoot()
	}
	if !r.lineage.RequestCheck() {
		return
	}
	if !i.isGranted && i.refusedBy == "" && i.query.IsComplete(r.now, r.plan.Peers, r.membership.ListMembers()) {
		i.isGranted = true
		r.setPredecessors(r.state.Election.Predecessors)
		r.report(shard.EventInherited, r.state.PromisedEpoch, "incarnations=%v unanswered=%v store_answered=%t",
			r.inherited, i.query.ListUnanswered(r.plan.Peers), i.query.HasStoreAnswered())
	}
}

func (r *Replica) sendMarkQuery(id string) {
	r.send(id, Message{MarkQuery: &MarkQuery{Incarnation: r.state.Incarnation}})
}

// isAwaitingMarks reports whether this voter has inherited without the answer of node id.
func (r *Replica) isAwaitingMarks(id string) bool {
	return len(r.inherited) > 0 && !r.inheritance.query.HasAnswered(id)
}

// requestPeerCheck reports whether this restarted voter may elect together with node id (G4).
func (r *Replica) requestPeerCheck(id string) bool {
	return id == r.options.ID || r.lineage.RequestContactCheck(id)
}

// describeInheritance returns a clause about the mark stores that this voter awaits, or "".
func (r *Replica) describeInheritance() string {
	switch i := &r.inheritance; {
	case r.getMinElectedEnd().Compare(r.log.Last().GTID) > 0:
		return fmt.Sprintf("; this voter has restarted, and counts only for a log that reaches gtid=%s", r.getMinElectedEnd())
	case i.isGranted || len(r.state.Election.Predecessors) == 0:
		return ""
	case i.refusedBy != "":
		return fmt.Sprintf("; %s knows of a forced failover that has replaced this voter", i.refusedBy)
	default:
		return fmt.Sprintf("; this voter has restarted, and counts once the store, every member or the other regions have checked its disk (no answer from %v)",
			i.query.ListUnanswered(r.plan.Peers))
	}
}
