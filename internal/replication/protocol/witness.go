package protocol

import (
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

// maxQueryInterval bounds the growing interval between a restarted voter's queries.
const maxQueryInterval = 2 * time.Second

// witness keeps the voters' marks (E11). On a restarted voter it also asks the
// other witnesses whether this disk has lost anything (E12).
type witness struct {
	*Replica
	// marks is shared with feeds, and so replaced rather than modified.
	marks     *shard.Marks
	isUnsaved bool
	inquiry   election.Inquiry
	// refusedBy describes a witness that knows a later generation, or "" (E13).
	refusedBy string
	// isTrusted is true once the inquiry is complete.
	isTrusted             bool
	save, query, askStore pacer
}

// observeMarks merges marks, and erases the predecessors that they disprove.
func (w *witness) observeMarks(marks shard.Marks) {
	predecessors := w.state.Election.Predecessors
	if count := election.CountDisproved(w.getMember(), predecessors, marks); count > 0 {
		lost := predecessors[count-1]
		w.report(shard.EventNewIncarnation, w.state.PromisedEpoch, "incarnation=%s: the disk had promised_epoch=%d and gtid=%s, less than this node has voted for or acknowledged",
			w.state.Incarnation, lost.PromisedEpoch, lost.Last)
		w.setPredecessors(predecessors[count:])
	}
	if merged := w.marks.Merge(marks); !slices.Equal(merged, *w.marks) {
		w.marks, w.isUnsaved = &merged, true
	}
}

func (w *witness) setPredecessors(predecessors []shard.Predecessor) {
	state := *w.state.Election
	state.Predecessors, state.HasInherited = predecessors, w.isTrusted
	w.state.Election = &state
	if w.inherited = nil; w.isTrusted {
		w.inherited = state.ListPredecessors()
	}
}

func (w *witness) handleAnswer(from string, report MarkReport) {
	if report.Incarnation == w.state.Incarnation {
		w.observeMarks(report.Marks)
		w.inquiry.RecordAnswer(from)
	}
}

// handleStoreAnswer counts the store only if it has held the marks all along,
// or a primary has rewritten them since it was rebuilt (S3, E13).
func (w *witness) handleStoreAnswer(view shard.BootView) {
	w.observeMarks(view.Marks.Marks)
	record, origin := view.Record, w.getOrigin()
	if record.Epoch.Generation() > origin.Epoch.Generation() {
		w.refusedBy = "the store"
	}
	if w.findStoreMismatch(record) == "" && origin.IsSame(record.Origin) && (record.StoreID == origin.StoreID || record.StoreID == view.Marks.StoreID) {
		w.inquiry.RecordStoreAnswer()
	}
}

// advance takes the log's membership, whether that is final, and whether an election may need this node.
func (w *witness) advance(membership durability.Membership, isFinal, isNeeded bool) {
	if w.isUnsaved && w.save.tryAcquire(w.now, markInterval) {
		state := *w.state.Election
		state.Marks, w.state.Election, w.isUnsaved = *w.marks, &state, false
	}
	switch {
	case len(w.state.Election.Predecessors) == 0:
	case isFinal && containsIncarnation(membership.Current.AckSet, w.getMember()):
		w.setPredecessors(nil)
	case isNeeded:
		w.advanceInquiry(membership.ListMembers())
	}
}

// advanceInquiry keeps asking after the inquiry is complete, since a late witness may know more.
func (w *witness) advanceInquiry(members []durability.Member) {
	if w.inquiry.Self.ID == "" {
		w.inquiry = election.Inquiry{Self: w.self, StartedAt: w.now}
	}
	if w.query.tryAcquire(w.now, min(resendInterval+(w.now-w.inquiry.StartedAt)/8, maxQueryInterval)) {
		for _, id := range w.listUnanswered() {
			w.sendQuery(id)
		}
	}
	if !w.inquiry.HasStoreAnswered() && w.askStore.tryAcquire(w.now, StoreTimeout) {
		w.effects.ReadBoot()
	}
	if !w.isTrusted && w.refusedBy == "" && w.inquiry.IsComplete(w.now, w.plan.Peers, members) {
		w.isTrusted = true
		w.setPredecessors(w.state.Election.Predecessors)
		w.report(shard.EventInherited, w.state.PromisedEpoch, "incarnations=%v unanswered=%v store_answered=%t", w.inherited, w.listUnanswered(), w.inquiry.HasStoreAnswered())
	}
}

func (w *witness) sendQuery(id string) {
	w.send(id, Message{MarkQuery: &MarkQuery{Incarnation: w.state.Incarnation}})
}

// isAwaiting reports whether this voter has inherited without the answer of node id.
func (w *witness) isAwaiting(id string) bool {
	return len(w.inherited) > 0 && !w.inquiry.HasAnswered(id)
}

func (w *witness) listUnanswered() (ids []string) {
	for _, peer := range w.plan.Peers {
		if !w.inquiry.HasAnswered(peer.ID) {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}

// describeWait returns a clause about the witnesses that this voter awaits, or "".
func (w *witness) describeWait() string {
	if w.isTrusted || len(w.state.Election.Predecessors) == 0 {
		return ""
	}
	if w.refusedBy != "" {
		return fmt.Sprintf("; %s knows of a forced failover that has replaced this voter", w.refusedBy)
	}
	return fmt.Sprintf("; this voter has restarted, and counts once the store or every member has checked its disk (no answer from %v)", w.listUnanswered())
}
