package executor

import (
	"iter"
	"slices"
	"time"

	"example.com/cascade/internal/serving/command"
)

// forwardOrRefuse offers group, which this node cannot execute now, to its owner.
func (p *pipeline) forwardOrRefuse(group *Group, reason refusal) {
	stream := group.Stream
	stream.forwardedCount.Add(1)
	if !group.canForward() || !group.Forward() {
		stream.forwardedCount.Add(-1)
		p.refuseInOrder(group, reason)
	}
}

func (g *Group) canForward() bool {
	return g.Forward != nil && !g.followsRefusal() && !g.precedesProposedWrite(0) && g.burst >= g.Stream.firstWritableBurst.Load() &&
		!slices.ContainsFunc(g.requests, func(r request) bool { return r.isUncertain || r.call.UsesSession() })
}

// RecordRefusal must precede a reply that makes the client of stream send a request again.
func (e *Executor) RecordRefusal(stream *Stream) {
	stream.refusedDeposition.Store(e.depositionCount.Load())
}

// HasRefused reports whether stream has had a refusal since the node last lost the primary role, or the node never had it.
// A request that is forwarded after that could overtake the client's retry, whichever burst it arrives in.
func (e *Executor) HasRefused(stream *Stream) bool {
	return stream.refusedDeposition.Load() == e.depositionCount.Load()
}

// GetDepositionTime returns when the node last lost the primary role, or zero.
func (e *Executor) GetDepositionTime() time.Time {
	if deposedAt := e.deposedAt.Load(); deposedAt != nil {
		return *deposedAt
	}
	return time.Time{}
}

// Calls returns the requests in order.
func (g *Group) Calls() iter.Seq[*command.Call] {
	return func(yield func(*command.Call) bool) {
		for _, request := range g.requests {
			if !yield(request.call) {
				return
			}
		}
	}
}

// FollowsRefusal reports whether the client sent the group before it could see an earlier refusal.
func (g *Group) FollowsRefusal() bool { return g.followsRefusal() }

// IsLarge reports whether the group would delay the others on a connection to the primary.
func (g *Group) IsLarge() bool { return g.isLarge() }

// HasPayment reports whether some request is a TRANSFER, or a transaction with one.
func (g *Group) HasPayment() bool { return g.hasPayment }

// WriteUnforwarded appends the reply of the request at index of a group that Forward has taken. Neither that
// request nor a later one of its stream may have been executed, and the caller must have called Stream.RefuseBurst.
func (e *Executor) WriteUnforwarded(group *Group, index int) {
	e.writeUnexecuted(group, index, refusalNoPrimary, group.Stream.FindAddress(e.Progress().Primary))
}

// FinishForwarding completes a group that Forward has taken, once Replies is filled.
func (g *Group) FinishForwarding() {
	g.Stream.forwardedCount.Add(-1)
	g.OnComplete()
}

// IsForwarding reports whether a forwarded group is unanswered. Until it is, later groups
// are not executed here, even if the node has become the primary again.
func (s *Stream) IsForwarding() bool { return s.forwardedCount.Load() > 0 }
