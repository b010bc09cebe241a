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

func (e *elector) startSwitchover(target string) {
	e.primary.handover = &handover{target: target, drainedBy: e.now + drainTimeout}
}

func (e *elector) isHoldingRequests() bool { return e.primary.handover != nil }

func (e *elector) isCoordinating() bool { return e.primary.handover != nil || e.campaign != nil }

func (e *elector) advanceHandover() {
	h := e.primary.handover
	if h == nil || e.now < h.drainedBy && !e.isDrained(h.target) {
		return
	}
	h.drainedBy = min(h.drainedBy, e.now)
	if e.now >= h.drainedBy+e.options.FailureTimeout {
		e.report(shard.EventAbandoned, e.leadership.epoch, "target=%s did not take over", h.target)
		e.primary.handover = nil
	} else if h.resend.isDue(e.now, requestInterval) {
		e.send(h.target, Message{TakeOver: &TakeOver{Epoch: e.leadership.epoch, HighestEpoch: e.highestEpoch, Timeout: e.timeout.Get(e.now)}})
	}
}

func (e *elector) handleTakeOver(request TakeOver) {
	if request.Epoch == e.state.PromisedEpoch && !e.needsSnapshot() {
		e.highestEpoch = max(e.highestEpoch, request.HighestEpoch)
		e.timeout.Adopt(e.now, request.Timeout)
		e.startCampaign(true)
	}
}
