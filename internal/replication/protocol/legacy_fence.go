package protocol

import "example.com/cascade/internal/model/gtid"

// pendingFence is a fence that awaits this voter's disk.
type pendingFence struct {
	coordinator string
	epoch       gtid.Epoch
}

func (r *legacyElection) handleFence(coordinator string, fence Fence) {
	if fence.Epoch < r.state.PromisedEpoch {
		return
	}
	r.raisePromise(fence.Epoch)
	r.postponePreVote(r.options.FailureTimeout)
	r.fence = pendingFence{coordinator, fence.Epoch}
}

// advanceFence replies once the promise and the log are durable (F2).
func (r *legacyElection) advanceFence() {
	fence := r.fence
	if fence.coordinator == "" || !r.isPromiseSaved() || r.truncation != nil || r.log.Synced() < r.log.Last().Sequence {
		return
	}
	r.fence = pendingFence{}
	if fence.epoch != r.state.PromisedEpoch {
		return
	}
	r.send(fence.coordinator, Message{FenceReply: &FenceReply{Ballot: r.buildBallot(), BootCounter: r.state.BootCounter}})
}
