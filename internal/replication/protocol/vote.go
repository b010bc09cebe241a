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
func (e *elector) handleVoteRequest(candidate string, request VoteRequest) {
	isRepeated := request.Epoch == e.vote.request.Epoch && request.Incarnation == e.vote.request.Incarnation
	// The candidate's pre-votes concerned an older leader than this node's working one.
	isOutdated := request.ReplacedEpoch < e.leader.epoch && e.leader.epoch == e.state.PromisedEpoch && !e.preVote.isSuspecting
	if !isRepeated && (request.Epoch <= e.state.PromisedEpoch || isOutdated) {
		return
	}
	e.raisePromise(request.Epoch)
	e.vote = vote{candidate: candidate, request: request, isPending: !request.IsAnswered}
	e.observeCandidate()
}

// advanceVote replies once the promise and the log are durable (E6).
func (e *elector) advanceVote() {
	v := &e.vote
	if !v.isPending || !e.isPromiseSaved() || e.truncation != nil || e.log.Synced() < e.log.Last().Sequence {
		return
	}
	v.isPending = false
	e.send(v.candidate, Message{Vote: &Vote{
		Ballot: e.buildBallot(), Candidate: v.request.Incarnation, Frames: e.log.ListFramesAfter(v.request.Last, maxVoteFramesSize),
	}})
}
