package protocol

import (
	"fmt"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/election"
	"example.com/cascade/internal/replication/tree"
)

// logCopy is a winning candidate's adoption of the chosen log (F5). It exists
// only while the candidate's epoch is the promised one.
type logCopy struct {
	source string
	chosen gtid.Checkpoint
}

// startCopy discards what the chosen log lacks, or abandons the candidacy.
func (r *Replica) startCopy(source string, chosen gtid.Checkpoint) {
	r.logTasks.copy = &logCopy{source, chosen}
	r.upstream.CloseAllStreams()
	r.upstream.RetryNow()
	if !r.discardSuffix(r.state.PromisedEpoch, chosen.History) {
		r.abandonCandidacy(fmt.Sprintf("the chosen gtid_set=%s lacks committed sequence=%d", chosen.History, r.commit))
	}
}

// copyFrames appends those of frames that continue the log toward the chosen one.
func (r *Replica) copyFrames(frames []frame.Frame) {
	for _, encoded := range frames {
		f, err := frame.Parse(encoded)
		if err == nil && r.logTasks.truncation == nil && f.Previous() == r.log.Last() && r.logTasks.copy.chosen.History.MayContain(f.Position().GTID) {
			r.appendFrame(f)
		}
	}
}

// shortenCopy stops waiting for the old primary's frames once the other votes win without
// them. They cannot have been committed, and its links may be the reason for the election.
func (r *Replica) shortenCopy(c *election.Campaign) {
	current, last := r.logTasks.copy, r.log.Last()
	if current.source != r.leader.id || r.logTasks.truncation != nil || last == current.chosen.Position() || !current.chosen.History.Contains(last.GTID) {
		return
	}
	prefix, found := c.ChoosePrefix(r.options.ID, current.source)
	if !found || !r.mayLeadWith(prefix.Log) {
		return
	}
	if last.Sequence > prefix.Log.Position().Sequence {
		r.logTasks.copy = &logCopy{r.options.ID, r.log.Checkpoint()}
	} else if r.startCopy(prefix.Member.ID, prefix.Log); r.logTasks.copy != nil {
		r.copyFrames(c.Frames[prefix.Member.ID])
	}
}

// advanceCopy fetches what the log lacks. Once the log matches the chosen one
// exactly, it ends the copy and returns true.
func (r *Replica) advanceCopy() bool {
	switch last, chosen := r.log.Last(), r.logTasks.copy.chosen.Position(); {
	case r.logTasks.truncation != nil:
	case last == chosen:
		r.upstream.CloseAllStreams()
		r.logTasks.copy = nil
		return true
	case last.Sequence >= chosen.Sequence:
		r.abandonCandidacy(fmt.Sprintf("the log ends at %s, the chosen one at %s", last, chosen))
	default:
		r.upstream.Follow(r.clock.now, tree.Source{Parent: r.logTasks.copy.source, Mode: tree.ModeCopy, Epoch: r.state.PromisedEpoch})
	}
	return false
}
