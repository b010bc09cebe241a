package protocol

import "example.com/cascade/internal/replication/lineage"

// HandleEvidence takes what the process knows of forced failovers. It must precede the record and the plan of the same view.
func (r *Replica) HandleEvidence(evidence lineage.Evidence) {
	r.lineage.HandleEvidence(evidence)
	r.advanceLineage()
	r.advance()
}

// HandleHistoryReport takes the result of QueryHistory.
func (r *Replica) HandleHistoryReport(poll lineage.PollID, memberID string, report lineage.Report) {
	r.lineage.HandleReport(r.buildLineageView(), poll, memberID, report)
	r.advanceLineage()
	r.advance()
}

func (r *Replica) advanceLineage() {
	if r.incarnation.IsBooted() && r.getOrigin() != nil {
		r.lineage.Advance(r.buildLineageView(), r.effects)
	}
}

func (r *Replica) buildLineageView() lineage.View {
	return lineage.View{
		Now: r.clock.now, Durable: &r.state, SelfID: r.options.ID, Peers: r.store.plan.Peers,
		IsVoter: r.isVoter(), HasBeenCurrent: r.upstream.Freshness.GetCurrentAt() > r.clock.startedAt,
	}
}
