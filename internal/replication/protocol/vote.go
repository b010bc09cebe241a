package protocol

// maxVoteFramesSize bounds the frames in a vote: about 25 ms of payments at peak load.
const maxVoteFramesSize = 256 << 10

// vote is this node's vote in the promised epoch. The zero value is none.
type vote struct {
	candidate string
	request   VoteRequest
	// isPending is true while the reply awaits this node's disk.
	isPending bool
}

// handleVoteRequest votes only by raising the promise, and so once in each epoch (E6).
func (r *Replica) handleVoteRequest(candidate string, request VoteRequest) {
	if request.Epoch.Generation() > r.getOrigin().Epoch.Generation() {
		return // Only an operator's recovery starts a generation, and it makes a new origin (S3).
	}
	isRepeated := request.Epoch == r.elector.vote.request.Epoch && request.Incarnation == r.elector.vote.request.Incarnation
	// The candidate's pre-votes concerned an older leader than this node's working one.
	isOutdated := request.ReplacedEpoch < r.leader.epoch && r.leader.epoch == r.state.PromisedEpoch && !r.elector.hasPreVoted
	if !isRepeated && (request.Epoch <= r.state.PromisedEpoch || isOutdated) {
		return
	}
	r.raisePromise(request.Epoch)
	r.elector.vote = vote{candidate: candidate, request: request, isPending: !request.IsAnswered}
	r.observeCandidate()
}

// advanceVote replies once the promise and the log are durable (E6).
func (r *Replica) advanceVote() {
	v := &r.elector.vote
	if !v.isPending || !r.isPromiseSaved() || r.truncation != nil || r.log.Synced() < r.log.Last().Sequence {
		return
	}
	if !r.isLogSealed() {
		return
	}
	v.isPending = false
	reply := Vote{Ballot: r.buildBallot(), Candidate: v.request.Incarnation, Frames: r.log.ListFramesAfter(v.request.Last, maxVoteFramesSize)}
	if clock := r.options.ShardClock; clock != nil {
		reply.SteadyUnixNano = clock.GetStampBound().UnixNano()
	}
	r.saveHostMark()
	r.send(v.candidate, Message{Vote: &reply})
}
