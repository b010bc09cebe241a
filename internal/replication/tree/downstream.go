package tree

import (
	"slices"

	"example.com/cascade/internal/base/pacing"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
)

// downstream is the parent's end of a subscription. One that is not in
// ModeCommitted exists only while its epoch is the promised one and the log
// is not truncated.
type downstream struct {
	id DownstreamID
	Subscription
	phase    phase
	isUrgent bool
	// conflictRound is the round after whose confirmation a primary reports a conflict (T4).
	conflictRound uint64
	notice        pacing.Pacer
	clock         ClockSample
	// chained is that of the last Ack.
	chained gtid.Position
}

type phase uint8

const (
	phaseWaiting     phase = iota // the parent has not passed the child yet
	phaseMismatched               // the cursor has found another hash, and no round has been requested yet
	phaseConflicting              // the log lacks the child's
	phaseAdmitted                 // shipping starts at the end of the step (T8)
	phaseStarted
)

func (d *downstream) isAdmitted() bool { return d.phase >= phaseAdmitted }

func (d *downstream) isVoterStream() bool { return d.Mode == ModeTail && d.isAdmitted() }

// Downstreams owns the streams to a node's children.
type Downstreams struct {
	options  Options
	children []*downstream
	// clockSamples is shared with Shippers, and so replaced rather than modified.
	clockSamples []ClockSample
}

// NewDownstreams returns a Downstreams without children.
func NewDownstreams(options Options) *Downstreams { return &Downstreams{options: options} }

// Add takes a child's request for a stream, which the next Review answers. A voter's
// request in promisedEpoch replaces its earlier ones.
func (ds *Downstreams) Add(id DownstreamID, subscription Subscription, promisedEpoch gtid.Epoch) {
	if subscription.Mode == ModeTail && subscription.Epoch == promisedEpoch {
		ds.close(func(old *downstream) bool { return old.Mode == ModeTail && old.Child.ID == subscription.Child.ID })
	}
	d := &downstream{id: id, Subscription: subscription}
	ds.children = append(ds.children, d)
	ds.sampleClock(d, subscription.Clock)
}

// Refuse answers a request in place of Add.
func (ds *Downstreams) Refuse(id DownstreamID, reason RefusalReason) {
	ds.options.Transport.SendRefusal(id, Refusal{Reason: reason})
	ds.options.Transport.CloseDownstream(id)
}

// HandleFailure reports that a started downstream cannot go on, for the reasons of protocol.Replica.HandleDownstreamFailure.
func (ds *Downstreams) HandleFailure(id DownstreamID, reason RefusalReason) (isOpen bool) {
	d := ds.find(id)
	switch {
	case d == nil:
	case reason == RefusalConflict:
		d.phase = phaseMismatched
	default:
		ds.refuse(d, Refusal{Reason: reason})
	}
	return d != nil
}

// StartAdmitted starts the downstreams that Review has admitted. The caller must
// have published its state since, because each may ship that at once (T8).
func (ds *Downstreams) StartAdmitted() {
	for _, d := range ds.children {
		if d.phase == phaseAdmitted {
			d.phase = phaseStarted
			ds.options.Transport.StartDownstream(d.id, d.Mode, d.Log.Position(), d.isUrgent)
		}
	}
}

// FindVoter returns the subscription of downstream id if its acknowledgements count (C1), or nil. It must not be modified.
func (ds *Downstreams) FindVoter(id DownstreamID) *Subscription {
	if d := ds.find(id); d != nil && d.isVoterStream() {
		return &d.Subscription
	}
	return nil
}

// HasVoterStream reports whether the incarnation member streams from this leader.
func (ds *Downstreams) HasVoterStream(member durability.Member) bool {
	return slices.ContainsFunc(ds.children, func(d *downstream) bool {
		return d.isVoterStream() && d.Child.ID == member.ID && d.Child.Incarnation == member.Incarnation
	})
}

// HandleAck takes the clock of an acknowledgement. It stops or resumes a voter's frames, as Ack.Chained asks (T1).
func (ds *Downstreams) HandleAck(id DownstreamID, ack Ack) {
	d := ds.find(id)
	if d == nil {
		return
	}
	if ds.sampleClock(d, ack.Clock); !d.isVoterStream() {
		return
	}
	switch wasChained, isChained := d.chained.Sequence > 0, ack.Chained.Sequence > 0; {
	case isChained && !wasChained:
		ds.options.Transport.StartDownstream(id, ModeHeartbeat, ack.Chained, true)
	case wasChained && !isChained:
		ds.options.Transport.StartDownstream(id, ModeTail, d.chained, true)
	}
	d.chained = ack.Chained
}

// sampleClock takes a reading of the clock of d's child, which has just arrived.
func (ds *Downstreams) sampleClock(d *downstream, childClock Instant) {
	if childClock <= d.clock.Child {
		return
	}
	d.clock = ClockSample{Downstream: d.id, Child: childClock, Parent: ds.options.ReadClock()}
	ds.clockSamples = make([]ClockSample, len(ds.children))
	for index, other := range ds.children {
		ds.clockSamples[index] = other.clock
	}
}

// GetClockSamples returns the value of ParentState.ClockSamples.
func (ds *Downstreams) GetClockSamples() []ClockSample { return ds.clockSamples }

// ListChildren returns the nodes that depend on this one for their frames.
func (ds *Downstreams) ListChildren() []string {
	ids := []string{}
	for _, d := range ds.children {
		if d.isAdmitted() && !d.IsStandby && d.chained.Sequence == 0 {
			ids = append(ids, d.Child.ID)
		}
	}
	return ids
}

// IsChaining reports whether this node forwards the leader's frames to another voter.
func (ds *Downstreams) IsChaining() bool {
	return slices.ContainsFunc(ds.children, func(d *downstream) bool { return d.Mode == ModeChained })
}

// Close ends downstream id, if it is open.
func (ds *Downstreams) Close(id DownstreamID) {
	ds.close(func(d *downstream) bool { return d.id == id })
}

// CloseStarted ends the downstreams that rely on the log's verification (D4).
func (ds *Downstreams) CloseStarted() { ds.close((*downstream).isAdmitted) }

// CloseUncommitted ends the downstreams that depend on the promised epoch or on the uncommitted suffix of the log.
func (ds *Downstreams) CloseUncommitted() {
	ds.close(func(d *downstream) bool {
		return d.Mode != ModeCommitted || d.phase == phaseMismatched || d.phase == phaseConflicting
	})
}

func (ds *Downstreams) find(id DownstreamID) *downstream {
	for _, d := range ds.children {
		if d.id == id {
			return d
		}
	}
	return nil
}

func (ds *Downstreams) refuse(d *downstream, refusal Refusal) {
	ds.options.Transport.SendRefusal(d.id, refusal)
	ds.Close(d.id)
}

func (ds *Downstreams) close(isSelected func(*downstream) bool) {
	ds.children = slices.DeleteFunc(ds.children, func(d *downstream) bool {
		if !isSelected(d) {
			return false
		}
		ds.options.Transport.CloseDownstream(d.id)
		return true
	})
}
