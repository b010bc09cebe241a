package protocol

// maxVoteFramesSize bounds the frames in a vote: about 25 ms of payments at peak load.
const maxVoteFramesSize = 256 << 10

// advanceVote replies once the promise and the log are durable (F2).
func (r *Replica) advanceVote() {
	v := r.elector.GetVote()
	if !v.IsPending || !r.isPromiseSaved() || r.logTasks.truncation != nil || r.log.Synced() < r.log.Last().Sequence {
		return
	}
	if !r.isLogSealed() {
		return
	}
	r.elector.ObserveVoteSent()
	reply := Vote{Ballot: r.buildBallot(), Candidate: v.Request.Incarnation, Frames: r.log.ListFramesAfter(v.Request.Last, maxVoteFramesSize)}
	if clock := r.options.ShardClock; clock != nil {
		reply.SteadyUnixNano = clock.GetStampBound().UnixNano()
	}
	r.saveLocalWatermark()
	r.send(v.Candidate, Message{Vote: &reply})
}
