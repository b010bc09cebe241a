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
	if query.Epoch == r.state.PromisedEpoch && r.truncation == nil {
		conflicts := listConflicts(r.options.ID, r.log, query.Witnesses)
		r.send(coordinator, Message{LogReport: &LogReport{Epoch: query.Epoch, Conflicts: conflicts}})
	}
}

// listConflicts returns the witnesses that hold a GTID of owner's log under
// another hash, or owner alone if its log cannot be read (F3).
func listConflicts(owner string, log Log, witnesses []Witness) (conflicts []string) {
	for _, witness := range witnesses {
		if !log.History().Contains(witness.Position.GTID) {
			continue
		}
		switch isContained, err := log.Contains(witness.Position); {
		case err != nil && witness.Position.Sequence < log.Base():
			// Only frames that have matched a primary's history are purged (T6).
		case err != nil:
			return []string{owner}
		case !isContained:
			conflicts = append(conflicts, witness.ID)
		}
	}
	return conflicts
}
