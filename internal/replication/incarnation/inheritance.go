package incarnation

import (
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/base/pacing"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// maxQueryInterval bounds the growing interval between a restarted voter's queries.
const maxQueryInterval = 2 * time.Second

// Query asks a watermark store for its watermarks, on behalf of the sender's Incarnation (D10).
type Query struct{ Incarnation string }

// Report answers a Query.
type Report struct {
	Incarnation string
	Watermarks  shard.Marks `cbor:"Marks"`
	// Responder is the incarnation that answers at the node's address (D3).
	Responder string `cbor:",omitempty"`
	// Commit is the last GTID that the responder knows to be committed since its origin.
	Commit gtid.GTID `cbor:",omitzero"`
}

// inheritance is a restarted voter's check, by the watermark stores, that its disk has lost nothing (D10).
type inheritance struct {
	answers answers
	// refusedBy describes a watermark store that knows a later generation, or "" (S7).
	refusedBy string
	// knownCommit is the highest Report.Commit. It is up to 2 s newer than any watermark.
	knownCommit gtid.GTID
	// isGranted is true once answers is complete. inherited then lists the predecessors.
	isGranted          bool
	inherited          []string
	askNodes, askStore pacing.Pacer
}

// ListInherited returns the predecessors that this process votes and acknowledges for (D10).
func (t *Tracker) ListInherited() []string { return t.inheritance.inherited }

// AwaitsWatermarks reports whether this voter has inherited without the answer of node id, which may still disprove its disk.
func (t *Tracker) AwaitsWatermarks(id string) bool {
	return len(t.inheritance.inherited) > 0 && !t.inheritance.answers.hasAnswered(id)
}

// RefuseInheritance reports that the watermark store of that description knows a later generation (S7).
func (t *Tracker) RefuseInheritance(description string) { t.inheritance.refusedBy = description }

// AnswerQuery returns what this node has recorded.
func (t *Tracker) AnswerQuery(view View, query Query) Report {
	return Report{
		Incarnation: query.Incarnation, Watermarks: *t.store.watermarks, Responder: view.State.Incarnation,
		Commit: t.GetKnownCommit(view),
	}
}

// HandleReport takes the answer of node from. isCurrent is false if that is to a query of another process, which proves nothing.
func (t *Tracker) HandleReport(view View, from string, report Report) (a Actions, isCurrent bool) {
	if report.Incarnation != view.State.Incarnation {
		return Actions{State: view.State}, false
	}
	t.inheritance.answers.recordAnswer(from)
	t.inheritance.knownCommit = gtid.Max(t.inheritance.knownCommit, report.Commit)
	t.address.owners[from] = report.Responder
	return t.ObserveWatermarks(view, report.Watermarks), true
}

// HandleStoredWatermarks takes the store's answer. It counts only if the store has held the watermarks
// all along, or a primary has rewritten them since it was rebuilt (S3, S7).
func (t *Tracker) HandleStoredWatermarks(view View, stored shard.BootView) Actions {
	record, origin := stored.Record, view.State.Election.Origin
	if record.Epoch.Generation() > origin.Epoch.Generation() {
		t.RefuseInheritance("the store")
	}
	if findStoreMismatch(view.State, record) == "" && origin.IsSame(record.Origin) && (record.StoreID == origin.StoreID || record.StoreID == stored.Marks.StoreID) {
		t.inheritance.answers.hasStoreAnswered = true
	}
	return t.ObserveWatermarks(view, stored.Marks.Marks)
}

// Advance saves the watermarks when they are due, and drops what the node no longer needs to keep of its predecessors.
func (t *Tracker) Advance(view View) Actions {
	a := Actions{State: view.State}
	a.State.Election = t.store.flush(view.Now, a.State.Election)
	t.advanceFormerEnd(&a, &a.State.EndBeforeDamage, view.SavedState.UnsealedFrom == 0)
	t.advanceFormerEnd(&a, &a.State.TornEnd, view.SavedState.UnsealedFrom == 0)
	isSelf := func(member durability.Member) bool {
		return member.ID == t.options.ID && member.Incarnation == a.State.Incarnation
	}
	if len(a.State.Election.Predecessors) > 0 && view.IsMembershipFinal && slices.ContainsFunc(view.Membership.Current.AckSet, isSelf) {
		t.setPredecessors(&a, nil)
	}
	return a
}

// AdvanceInheritance is for a node that has predecessors, and that an election may need. It keeps asking after it has inherited,
// since a late watermark store may know more. isHistoryCurrent is false while a forced failover may have replaced the node.
func (t *Tracker) AdvanceInheritance(view View, isHistoryCurrent bool) Actions {
	a, i := Actions{State: view.State}, &t.inheritance
	if i.answers.self.ID == "" {
		i.answers = answers{self: view.Self, startedAt: view.Now}
	}
	if i.askNodes.TryAcquire(view.Now, min(t.options.ResendInterval+(view.Now-i.answers.startedAt)/8, maxQueryInterval)) {
		a.QueriedIDs = i.answers.listUnanswered(view.Peers)
	}
	a.ReadsStore = !i.answers.hasStoreAnswered && i.askStore.TryAcquire(view.Now, t.options.StoreTimeout)
	if isHistoryCurrent && view.State.MovedFrom == "" && !i.isGranted && i.refusedBy == "" && i.answers.isComplete(view.Now, view.Peers, view.Membership.ListMembers()) {
		i.isGranted = true
		t.setPredecessors(&a, a.State.Election.Predecessors)
		a.addEvent(shard.EventInherited, "incarnations=%v unanswered=%v store_answered=%t", i.inherited, i.answers.listUnanswered(view.Peers), i.answers.hasStoreAnswered)
	}
	return a
}

// GetMinElectedEnd returns the GTID that a log must reach for this voter's vote to count for it (D7, D10).
func (t *Tracker) GetMinElectedEnd(view View) (end gtid.GTID) {
	if len(t.inheritance.inherited) == 0 {
		return end
	}
	if isUnsettled(view.State, view.State.EndBeforeDamage) {
		end = view.State.EndBeforeDamage
	}
	return gtid.Max(end, t.inheritance.knownCommit)
}

// DescribeInheritance returns a clause about what keeps this voter's vote from counting, or "".
func (t *Tracker) DescribeInheritance(view View) string {
	switch i, end := &t.inheritance, t.GetMinElectedEnd(view); {
	case end.Compare(t.log.Last().GTID) > 0:
		return fmt.Sprintf("; this voter has restarted, and counts only for a log that reaches gtid=%s", end)
	case t.GetTornEnd(view).Compare(t.log.Last().GTID) > 0:
		return fmt.Sprintf("; this voter's last write was torn, so it counts only for a log that reaches gtid=%s, or once every member has voted", view.State.TornEnd)
	case i.isGranted || len(view.State.Election.Predecessors) == 0:
		return ""
	case i.refusedBy != "":
		return fmt.Sprintf("; %s knows of a forced failover that has replaced this voter", i.refusedBy)
	case view.State.MovedFrom != "":
		return describeMove(view.State.MovedFrom)
	default:
		return fmt.Sprintf("; this voter has restarted, and counts once the store, every member or the other regions have checked its disk (no answer from %v)",
			i.answers.listUnanswered(view.Peers))
	}
}

// eraseRolledBack erases the predecessors that watermarks exceed.
func (t *Tracker) eraseRolledBack(a *Actions, watermarks shard.Marks) {
	predecessors := a.State.Election.Predecessors
	if count := countRolledBack(durability.Member{ID: t.options.ID, Incarnation: a.State.Incarnation}, predecessors, watermarks); count > 0 {
		lost := predecessors[count-1]
		a.addEvent(shard.EventNewIncarnation, "incarnation=%s: the disk had promised_epoch=%d and gtid=%s, less than this node has voted for or acknowledged",
			a.State.Incarnation, lost.PromisedEpoch, lost.Last)
		t.setPredecessors(a, predecessors[count:])
	}
}

func (t *Tracker) setPredecessors(a *Actions, predecessors []shard.Predecessor) {
	state := *a.State.Election
	state.Predecessors, state.HasInherited, state.VerifiedCommit = predecessors, t.inheritance.isGranted, t.store.verifiedCommit
	if a.State.Election = &state; len(predecessors) == 0 {
		a.State.MovedFrom = ""
	}
	if t.inheritance.inherited = nil; state.HasInherited {
		t.inheritance.inherited = state.ListPredecessors()
	}
}
