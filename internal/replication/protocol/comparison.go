package protocol

import (
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

// requestLogComparison asks the owner of a vote whether its log conflicts with those of the other votes (F3).
func (r *Replica) requestLogComparison(c *election.Campaign, owner election.Ballot) {
	if !c.Comparison.Begin(owner.Member.ID) {
		return
	}
	query := LogQuery{Epoch: owner.Epoch}
	for _, vote := range c.Comparison.ListTrusted(c.Votes) {
		query.Positions = append(query.Positions, VoterPosition{vote.Member.ID, vote.Log.Position()})
	}
	r.send(owner.Member.ID, Message{LogQuery: &query})
}

func (r *Replica) finishLogComparison(c *election.Campaign, owner string, report LogReport) {
	if excluded := c.Comparison.Finish(owner, report.Conflicts, c.Votes); len(excluded) > 0 {
		r.report(shard.EventDivergence, report.Epoch, "the log of voter=%s is unreadable or conflicts with those of %v; not counting %v", owner, report.Conflicts, excluded)
	}
}

func (r *Replica) handleLogQuery(candidate string, query LogQuery) {
	if query.Epoch == r.state.PromisedEpoch && r.logTasks.truncation == nil && !r.logTasks.isComparingLog {
		r.logTasks.isComparingLog, query.hasUnverifiedBase = true, r.state.HasUnverifiedBase
		query.verifiedSequence = r.incarnation.GetVerifiedSequence(r.getIncarnationView())
		query.isChosenByRecovery = r.log.Last().Epoch.Generation() < r.getOrigin().Epoch.Generation()
		r.effects.CompareLog(candidate, query)
	}
}

// HandleLogCompared takes the result of CompareLog. While the promise is the
// query's, only a winner of that epoch, which needs no report, can have changed the log.
func (r *Replica) HandleLogCompared(candidate string, report LogReport) {
	if r.logTasks.isComparingLog = false; report.Epoch == r.state.PromisedEpoch {
		r.send(candidate, Message{LogReport: &report})
	}
	r.advance()
}

// Compare reports the voters that hold a GTID of owner's log under
// another hash, or owner alone if its log cannot be read (F3). It may read the disk.
func (q LogQuery) Compare(owner string, log Log) LogReport {
	report := LogReport{Epoch: q.Epoch}
	for _, voter := range q.Positions {
		if !log.History().Contains(voter.Position.GTID) {
			continue
		}
		switch isContained, err := log.Contains(voter.Position); {
		case err != nil && voter.Position.Sequence < log.Base() && (!q.hasUnverifiedBase || voter.Position.Sequence <= q.verifiedSequence):
			// Only frames that have matched a primary's history are purged (T6), except after damage.
		case err != nil && voter.Position.Epoch < log.Last().Epoch:
			// The election of the log's last epoch gave it every committed frame of older ones (F4).
		case err != nil && q.isChosenByRecovery:
			// No other log can win the first election of the origin (S7).
		case err != nil:
			return LogReport{Epoch: q.Epoch, Conflicts: []string{owner}}
		case !isContained:
			report.Conflicts = append(report.Conflicts, voter.ID)
		}
	}
	return report
}
