package server

import (
	"errors"
	"strings"
	"sync/atomic"

	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/executor"
)

// refusal is an error reply in place of a result.
type refusal struct {
	// label is the reason in the metric.
	label string
	code  errorcode.Code
	text  string
}

var refusalUncertain = refusal{"uncertain", errorcode.Uncertain, "The write was sent to replicas and its outcome is unknown; it may have been committed"}

// refusals has no text for the reasons that come with an error.
var refusals = map[executor.Reason]refusal{
	executor.ReasonNoPrimary:        {"no_primary", errorcode.ClusterDown, "The shard has no primary that can commit; the request was not executed"},
	executor.ReasonOverload:         {"overload", errorcode.TryAgain, "The primary is overloaded; the request was not executed"},
	executor.ReasonFollowsRefusal:   {"order", errorcode.TryAgain, "An earlier request of the pipeline was refused; the request was not executed"},
	executor.ReasonOtherPrimary:     {"order", errorcode.TryAgain, "The request cannot follow the earlier ones of its connection; the request was not executed"},
	executor.ReasonFenced:           {"order", errorcode.TryAgain, errorcode.FencedText},
	executor.ReasonPrecedesWrite:    {"order", errorcode.Unavailable, "A later write of the connection may have been committed; the request was not executed"},
	executor.ReasonOvertaken:        {"order", errorcode.Unavailable, "The client has closed its connection, and a later write may have changed the same keys; the request was not executed"},
	executor.ReasonFollowsRejection: {"order", errorcode.Unavailable, "An earlier request of the pipeline was refused; the request was not executed"},
	executor.ReasonDiskFull:         {label: "disk_full", code: errorcode.DiskFull},
	executor.ReasonChannel:          {label: "channel", code: errorcode.Channel},
	executor.ReasonClock:            {label: "clock", code: errorcode.Clock},
	executor.ReasonImport:           {label: "import", code: errorcode.Importing},
	executor.ReasonLimit:            {label: "read_size", code: errorcode.OutOfMemory},
	executor.ReasonMemory:           {label: "memory", code: errorcode.OutOfMemory},
	executor.ReasonStorage:          {label: "storage", code: errorcode.IOError},
}

// refuser turns the failures of one connection into replies, and remembers what they imply for its
// later requests. docs/serving.md has the table of replies. It is safe for concurrent use.
type refuser struct {
	server *Server
	stream *executor.Stream
	// hasRefusedWrite is set once the client may send a write again, to any node. A replica's data may then lack it.
	hasRefusedWrite atomic.Bool
	// isOutdated is set by markIfOutdated.
	isOutdated atomic.Bool
	// refusedDeposition is the executor's at the last reply that makes the client send a request again.
	refusedDeposition atomic.Pointer[executor.Deposition]
	// outageCount counts the bursts that were refused for lack of a primary. The last was nextOutageBurst-1.
	outageCount, nextOutageBurst atomic.Uint64
}

// mayForward reports whether the node has lost the primary role, and refused nothing since.
// A request that is forwarded after a refusal could overtake the client's retry, whichever burst it arrives in.
func (r *refuser) mayForward() bool {
	return r.refusedDeposition.Load() != r.server.executor.GetDeposition()
}

// recordRefusal must precede a reply that says that call was not executed, or that its outcome is unknown.
func (r *refuser) recordRefusal(call *command.Call) {
	if call.RecordRefusal(); call.IsWrite() {
		r.hasRefusedWrite.Store(true)
	}
}

// recordRetry is recordRefusal for a reply that makes the client send call again.
func (r *refuser) recordRetry(call *command.Call) {
	r.recordRefusal(call)
	r.refusedDeposition.Store(r.server.executor.GetDeposition())
}

// insertReplies completes the replies of a group that has failures.
func (r *refuser) insertReplies(group *executor.Group) {
	committed, offset := group.Replies.Buffer, 0
	group.Replies.Buffer = nil
	for _, failure := range group.Failures {
		if failure.Reason == executor.ReasonNoPrimary && r.nextOutageBurst.Swap(group.GetBurst()+1) != group.GetBurst()+1 {
			r.outageCount.Add(1)
		}
		group.Replies.Buffer, offset = append(group.Replies.Buffer, committed[offset:failure.ReplyOffset]...), failure.ReplyOffset
		r.writeFailure(&group.Replies, failure)
	}
	group.Replies.Buffer = append(group.Replies.Buffer, committed[offset:]...)
}

func (r *refuser) writeFailure(replies *resp.Writer, failure executor.Failure) {
	switch reply := refusals[failure.Reason]; {
	case failure.Outcome == executor.Uncertain:
		r.writeRefusal(replies, failure.Call, refusalUncertain)
	case failure.Reason == executor.ReasonMoved:
		r.writeMoved(replies, failure.Call, r.server.options.Routes())
	case failure.Err != nil:
		reply.text = r.server.describeError(failure)
		r.writeRefusal(replies, failure.Call, reply)
	case failure.Reason == executor.ReasonFenced, failure.Reason == executor.ReasonOvertaken, failure.Reason == executor.ReasonFollowsRejection:
		r.writeRefusal(replies, failure.Call, reply)
	default:
		r.writeUnexecuted(replies, failure.Call, failure.Reason)
	}
}

// writeUnexecuted redirects call if another node is the primary. A stock library repeats a request after
// MOVED or TRYAGAIN without telling its application, so it gets those only if that keeps the order.
func (r *refuser) writeUnexecuted(replies *resp.Writer, call *command.Call, reason executor.Reason) {
	reply, address := refusals[reason], ""
	if progress := r.server.executor.Progress(); progress.LeaderEpoch == 0 {
		address = r.server.topology.findPeerAddress(progress.Primary)
	}
	switch {
	case r.stream.IsResumable():
	case call.Name() == "exec" && call.UsesWatch():
		r.recordRefusal(call)
		r.server.metrics.refusals.WithLabelValues("watch").Inc()
		replies.WriteNullArray()
		return
	case reason == executor.ReasonPrecedesWrite:
		address = ""
	case r.stream.IsRefusalPartial():
		reply.code = errorcode.Unavailable
	case reason == executor.ReasonNoPrimary:
		// TRYAGAIN makes no library look for another primary, but any MOVED does.
		if address == "" && r.outageCount.Load()%2 == 0 && call.Name() != "exec" && !call.UsesWatch() {
			address = r.server.topology.getOwnAddress()
		}
		reply.code = errorcode.TryAgain
	}
	if r.recordRetry(call); address != "" && call.Slot() != command.NoSlot {
		r.server.writeRedirect(replies, call.Slot(), address)
	} else {
		r.writeRefusal(replies, call, reply)
	}
}

// writeRefusal gives a write no error that looks final. The sender of a resumable stream knows its own attempts, and does that itself.
func (r *refuser) writeRefusal(replies *resp.Writer, call *command.Call, reply refusal) {
	message := reply.code.Sprintf("%s", reply.text)
	if r.recordRefusal(call); call.IsWrite() && !r.stream.IsResumable() {
		if message = errorcode.QualifyForWrite(message); call.MayBeResent() {
			message = errorcode.QualifyForResend(message)
		}
	}
	r.server.writeError(replies, reply.label, message)
}

func (s *Server) describeError(failure executor.Failure) string {
	const prefix = "This attempt was not executed: "
	switch {
	case failure.Reason == executor.ReasonDiskFull:
		return failure.Err.Error()
	case failure.Reason != executor.ReasonStorage:
		return prefix + failure.Err.Error()
	case errors.Is(failure.Err, storage.ErrHashCollisions):
		return prefix + storage.ErrHashCollisions.Error()
	default:
		s.logLimiter.Do(func() { s.options.Logger.Error("storage read failed", "error", failure.Err) })
		return prefix + "a storage read failed; see the node's log"
	}
}

// writeError writes message as an error reply, and counts it under label.
func (s *Server) writeError(replies *resp.Writer, label, message string) {
	s.metrics.refusals.WithLabelValues(label).Inc()
	replies.WriteError(message)
}

var bracketRemover = strings.NewReplacer("[", "", "]", "")

// writeRedirect writes the reply that sends a request for slot to address. The
// protocol has no brackets around an IPv6 host: clients split at the last colon.
func (s *Server) writeRedirect(replies *resp.Writer, slot int, address string) {
	s.writeError(replies, "moved", errorcode.Moved.Sprintf("%d %s", slot, bracketRemover.Replace(address)))
}
