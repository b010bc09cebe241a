package protocol

import (
	"time"

	"example.com/cascade/internal/model/shard"
)

// handover is a primary's request that target take its role. While it exists,
// the primary holds new requests. If target does not run, the primary resumes.
type handover struct {
	target string
	// drainedBy is when the primary stops waiting for the writes in flight.
	drainedBy time.Duration
	resend    pacer
}

func (r *Replica) startSwitchover(target string) {
	r.primary.handover = &handover{target: target, drainedBy: r.now + drainTimeout}
}

func (r *Replica) isHoldingRequests() bool { return r.primary.handover != nil }

func (r *Replica) isCoordinating() bool {
	return r.primary.handover != nil || r.elector.campaign != nil
}

func (r *Replica) advanceHandover() {
	h := r.primary.handover
	if h == nil || r.now < h.drainedBy && !r.isDrained(h.target) {
		return
	}
	h.drainedBy = min(h.drainedBy, r.now)
	if r.now >= h.drainedBy+r.options.FailureTimeout {
		r.report(shard.EventAbandoned, r.leadership.epoch, "target=%s did not take over", h.target)
		r.primary.handover = nil
	} else if h.resend.tryAcquire(r.now, requestInterval) {
		r.send(h.target, Message{TakeOver: &TakeOver{Epoch: r.leadership.epoch, HighestEpoch: r.elector.highestEpoch, Timeout: r.elector.timeout.Get(r.now)}})
	}
}

func (r *Replica) handleTakeOver(request TakeOver) {
	if request.Epoch == r.state.PromisedEpoch && !r.needsSnapshot() {
		r.elector.highestEpoch = max(r.elector.highestEpoch, request.HighestEpoch)
		r.elector.timeout.Adopt(r.now, request.Timeout)
		r.startCampaign(true)
	}
}
