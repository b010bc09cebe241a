package executor

import (
	"errors"

	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
)

// Outcome is what became of a request.
type Outcome uint8

const (
	// Committed is a request whose reply is in Group.Replies. That may be the command's own error.
	Committed Outcome = iota
	// NotExecuted is a request that has had no effect, and will have none.
	NotExecuted
	// Uncertain is a write whose frame was proposed, and may commit.
	Uncertain
)

// Reason says why a request was NotExecuted.
type Reason string

const (
	// ReasonOtherPrimary applies to a whole group that another node can execute in its place.
	// Its stream is suspended until the owner calls Stream.EndSuspension.
	ReasonOtherPrimary Reason = "other_primary"
	// ReasonMoved means that a committed fork has given the request's slot to another shard. Later requests of the stream still run.
	ReasonMoved Reason = "moved"
	// ReasonNoPrimary means that this node cannot commit.
	ReasonNoPrimary Reason = "no_primary"
	// ReasonOverload means that the request has waited too long for its turn.
	ReasonOverload Reason = "overload"
	// ReasonFollowsRefusal means that the client sent the request before it could see the refusal of an earlier one.
	ReasonFollowsRefusal Reason = "follows_refusal"
	// ReasonFollowsRejection is ReasonFollowsRefusal after a refusal that the application must repeat, so that no library may repeat this one first.
	ReasonFollowsRejection Reason = "follows_rejection"
	// ReasonFenced means that the write's fence was raised, or its deadline has passed.
	ReasonFenced Reason = "fenced"
	// ReasonPrecedesWrite means that a new attempt could see a later write of its stream.
	ReasonPrecedesWrite Reason = "precedes_write"
	// ReasonOvertaken means that the write would overwrite one that was submitted after its client's hang-up.
	ReasonOvertaken Reason = "overtaken"
	// ReasonDiskFull has the error of Options.CheckSpace.
	ReasonDiskFull Reason = "disk_full"
	// ReasonChannel has a *command.ChannelError.
	ReasonChannel Reason = "channel"
	// ReasonClock has command.ErrClockUnsynchronized.
	ReasonClock Reason = "clock"
	// ReasonImport has command.ErrImporting.
	ReasonImport Reason = "import"
	// ReasonLimit has the error of a request that needs too much work or space.
	ReasonLimit Reason = "limit"
	// ReasonMemory has an error of package memorybudget.
	ReasonMemory Reason = "memory"
	// ReasonStorage has an error of the engine.
	ReasonStorage Reason = "storage"
)

// Failure describes a request that is not Committed.
type Failure struct {
	Call    *command.Call
	Outcome Outcome
	Reason  Reason
	// Err is nil unless Reason has one.
	Err error
	// ReplyOffset is where in Group.Replies the request's reply would be.
	ReplyOffset int
}

// limitError is the error of ReasonLimit.
type limitError struct{ error }

// diskFullError is the error of ReasonDiskFull.
type diskFullError struct{ error }

// NewFailure describes call, which had no effect because of err, an error of Add, AddCommittedRead or ReadCommitted.
func NewFailure(call *command.Call, err error) Failure {
	failure := Failure{Call: call, Outcome: NotExecuted, Reason: ReasonStorage, Err: err}
	switch {
	case errors.Is(err, errMoved):
		failure.Reason, failure.Err = ReasonMoved, nil
	case errors.As(err, new(diskFullError)):
		failure.Reason = ReasonDiskFull
	case errors.As(err, new(*command.ChannelError)):
		failure.Reason = ReasonChannel
	case errors.Is(err, command.ErrClockUnsynchronized):
		failure.Reason = ReasonClock
	case errors.Is(err, command.ErrImporting):
		failure.Reason = ReasonImport
	case errors.As(err, new(limitError)):
		failure.Reason = ReasonLimit
	case errors.Is(err, memorybudget.ErrExhausted), errors.Is(err, memorybudget.ErrTooLarge):
		failure.Reason = ReasonMemory
	}
	return failure
}

// addFailure takes the place of the next reply.
func (g *Group) addFailure(failure Failure) {
	if failure.Outcome == Uncertain && g.Stream.IsResumable() {
		raiseTo(&g.Stream.firstAcceptedBurst, g.burst+1)
	}
	failure.ReplyOffset = len(g.Replies.Buffer)
	g.Failures = append(g.Failures, failure)
}

func (g *Group) addUnexecuted(call *command.Call, reason Reason) {
	g.addFailure(Failure{Call: call, Outcome: NotExecuted, Reason: reason})
}

// completeUnexecuted discards the group's replies. Each request is NotExecuted, unless it is marked as uncertain.
func (g *Group) completeUnexecuted(reason Reason) {
	g.Replies.Buffer, g.Failures, g.Tickets = g.Replies.Buffer[:0], nil, g.Tickets[:0]
	for index, request := range g.requests {
		switch {
		case request.isUncertain:
			g.addFailure(Failure{Call: request.call, Outcome: Uncertain})
		case g.precedesProposedWrite(index):
			g.addUnexecuted(request.call, ReasonPrecedesWrite)
		default:
			g.addUnexecuted(request.call, reason)
		}
	}
	g.OnComplete()
}

// ApplyTickets replaces the reply of each ticket by that for its present state, and drops the tickets.
func (g *Group) ApplyTickets() {
	previous, offset, failures := g.Replies.Buffer, 0, g.Failures
	g.Replies.Buffer = g.spareReplies[:0]
	copyUntil := func(end int) {
		for ; len(failures) > 0 && failures[0].ReplyOffset <= end; failures = failures[1:] {
			failures[0].ReplyOffset += len(g.Replies.Buffer) - offset
		}
		g.Replies.Buffer = append(g.Replies.Buffer, previous[offset:end]...)
	}
	for index := range g.Tickets {
		ticket := &g.Tickets[index]
		if copyUntil(ticket.ReplyStart); ticket.DeferralID != 0 {
			g.Replies.WriteStage(resp.StageProvisional, ticket.DeferralID)
		}
		ticket.WriteReply(&g.Replies)
		offset = ticket.ReplyEnd
	}
	copyUntil(len(previous))
	clear(g.Tickets)
	g.Tickets, g.spareReplies = g.Tickets[:0], recycleBuffer(previous)
}
