package protocol

import "example.com/cascade/internal/model/gtid"

// pendingFence is a fence that awaits this voter's disk.
type pendingFence struct {
	coordinator string
	epoch       gtid.Epoch
}

func (r *Replica) handleFence(coordinator string, fence Fence) {
	if fence.Epoch < r.state.PromisedEpoch {
		return
	}
	r.raisePromise(fence.Epoch)
	r.postponePreVote(r.options.FailureTimeout)
	r.fence = pendingFence{coordinator, fence.Epoch}
}

// advanceFence replies once the promise and the log are durable (F2).
func (r *Replica) advanceFence() {
	fence := r.fence
	if fence.coordinator == "" || !r.isPromiseSaved() || r.truncation != nil || r.log.Synced() < r.log.Last().Sequence {
		return
	}
	r.fence = pendingFence{}
	if fence.epoch != r.state.PromisedEpoch {
		return
	}
	r.send(fence.coordinator, Message{FenceReply: &FenceReply{
		Epoch:       fence.epoch,
		Member:      r.getMember(),
		BootCounter: r.state.BootCounter,
		Log:         r.getCheckpoint(),
		IsRestarted: !r.hasFollowedPrimary,
		Penalty:     r.getPenalty(),
	}})
}

func (r *Replica) getPenalty() CandidatePenalty {
	switch {
	case r.needsSnapshot():
		return PenaltyRebuilding
	case r.now < r.penalizedUntil:
		return PenaltyFailedCandidacy
	case r.commit > r.options.GetApplied()+maxApplyBacklog:
		return PenaltyApplyBacklog
	}
	return PenaltyNone
}

func (r *Replica) handleLogQuery(coordinator string, query LogQuery) {
	if query.Epoch != r.state.PromisedEpoch || r.truncation != nil {
		return
	}
	report := LogReport{Epoch: query.Epoch}
	for _, witness := range query.Witnesses {
		if !r.log.History().Contains(witness.Position.GTID) {
			continue
		}
		// A purged position cannot be compared, and proves no conflict.
		if isContained, err := r.log.Contains(witness.Position); err == nil && !isContained {
			report.Conflicts = append(report.Conflicts, witness.ID)
		}
	}
	r.send(coordinator, Message{LogReport: &report})
}
