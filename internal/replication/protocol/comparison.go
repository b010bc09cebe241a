package protocol

import (
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

// requestLogComparison asks the owner of a vote whether its log conflicts with those of the other votes (F3).
func (r *Replica) requestLogComparison(comparison *election.Comparison, owner election.Ballot, votes election.Tally) {
	if !comparison.Begin(owner.Member.ID) {
		return
	}
	query := LogQuery{Epoch: owner.Epoch}
	for _, vote := range comparison.ListTrusted(votes) {
		query.Positions = append(query.Positions, VoterPosition{vote.Member.ID, vote.Log.Position()})
	}
	r.send(owner.Member.ID, Message{LogQuery: &query})
}

func (r *Replica) finishLogComparison(comparison *election.Comparison, owner string, report LogReport, votes election.Tally) {
	if excluded := comparison.Finish(owner, report.Conflicts, votes); len(excluded) > 0 {
		r.report(shard.EventDivergence, report.Epoch, "the log of voter=%s is unreadable or conflicts with those of %v; not counting %v", owner, report.Conflicts, excluded)
	}
}

func (r *Replica) handleLogQuery(coordinator string, query LogQuery) {
	if query.Epoch == r.state.PromisedEpoch && r.truncation == nil {
		conflicts := listConflicts(r.options.ID, r.log, query.Positions)
		r.send(coordinator, Message{LogReport: &LogReport{Epoch: query.Epoch, Conflicts: conflicts}})
	}
}

// listConflicts returns the voteres that hold a GTID of owner's log under
// another hash, or owner alone if its log cannot be read (F3).
func listConflicts(owner string, log Log, voteres []VoterPosition) (conflicts []string) {
	for _, voter := range voteres {
		if !log.History().Contains(voter.Position.GTID) {
			continue
		}
		switch isContained, err := log.Contains(voter.Position); {
		case err != nil && voter.Position.Sequence < log.Base():
			// Only frames that have matched a primary's history are purged (T6).
		case err != nil && voter.Position.Epoch < log.Last().Epoch:
			// The election of the log's last epoch gave it every committed frame of older ones (E7).
		case err != nil:
			return []string{owner}
		case !isContained:
			conflicts = append(conflicts, voter.ID)
		}
	}
	return conflicts
}
