package server

import (
	"context"
	"time"

	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/executor"
	"example.com/cascade/internal/serving/routing"
)

// go-redis and valkey-go cannot be redirected at WATCH, so a node that is not the primary forwards their
// watched transactions. An EXEC is forwarded only if all of its WATCH calls were, and on the same stream.

// watchStreamIdleTimeout closes an unused watchStream, which aborts the transaction that still depends on it.
const watchStreamIdleTimeout = time.Minute

// A leaving node redirects the WATCH of valkey-go from watchRedirectDelay after it has lost the primary role. That fails the
// call, but a client whose other commands have not made it reload the topology by then would stay until the node is gone.
const watchRedirectDelay = 2 * redirectDelay

// watchRefusalDuration gives the other commands of go-redis time to get MOVED, after one may have reached only a callback.
const watchRefusalDuration = time.Second

// watchStream is one client's own connection to the primary, which ties a watch to it.
type watchStream struct {
	*routing.Stream
	identity routing.Identity
	cancel   context.CancelFunc
	timer    *time.Timer
	usedAt   time.Time
	// refusalCount is that of the client's connection at its last forwarded WATCH or EXEC.
	refusalCount uint64
	// refusedAt is when a leaving node first refused a WATCH. isStaying is set if the client has not moved within watchRefusalDuration.
	refusedAt time.Time
	isStaying bool
}

// forwardedWatch describes the WATCH calls that a connection has forwarded for its latest transaction.
type forwardedWatch struct {
	id       command.WatchID
	count    int64
	upstream *routing.Watch
}

// tryAdvance accounts for call, which UsesWatch. It reports false if an earlier WATCH of its transaction was not forwarded.
func (w *forwardedWatch) tryAdvance(call *command.Call) bool {
	id, earlierCount := call.IdentifyWatch()
	isWatch := call.Name() == "watch"
	if isWatch && earlierCount == 0 {
		*w = forwardedWatch{id: id, upstream: new(routing.Watch)}
	}
	if w.upstream == nil || w.id != id || w.count != earlierCount {
		return false
	}
	if isWatch {
		w.count++
	}
	return true
}

// prepareWatchesLocked reports whether the calls of x that use a watch can be forwarded, and then opens their stream.
func (q *forwardQueue) prepareWatchesLocked(x *exchange, deposedAt time.Time) bool {
	watch := q.watch
	for call := range x.Calls() {
		if call.Name() == "watch" && x.Stream.IgnoresLastWatchRedirect() {
			q.forwarder.lastWatchAt.Store(new(time.Now()))
		}
		if call.Name() == "watch" && !call.FollowsWatch() && q.forwarder.isLeaving() && !q.mayStartWatchLocked(x, deposedAt) {
			return false
		}
		if call.UsesWatch() && (!x.forwardsWatch || !watch.tryAdvance(call) || !q.openWatchStreamLocked(x.identity)) {
			return false
		}
	}
	return true
}

// mayStartWatchLocked reports whether a leaving node forwards the first WATCH of a transaction.
func (q *forwardQueue) mayStartWatchLocked(x *exchange, deposedAt time.Time) bool {
	if !x.Stream.IgnoresLastWatchRedirect() && time.Since(deposedAt) >= watchRedirectDelay {
		return false
	}
	stream := q.watchStream
	if stream == nil || q.isInCallbackLocked(x.Stream) {
		return true
	}
	if stream.refusedAt.IsZero() {
		stream.refusedAt = time.Now()
	}
	stream.isStaying = time.Since(stream.refusedAt) >= watchRefusalDuration
	return stream.isStaying
}

// isInCallbackLocked reports whether a request of stream may come from the function that has sent a forwarded WATCH. That keeps its
// connection after EXEC, and follows no MOVED. A refusal since then ends that, because it could overtake its retry.
func (q *forwardQueue) isInCallbackLocked(stream *executor.Stream) bool {
	return q.watchStream != nil && q.watchStream.refusalCount == stream.CountRefusals()
}

// forwardsEverything reports whether no request of stream is redirected.
func (q *forwardQueue) forwardsEverything(stream *executor.Stream) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.forwardsEverythingLocked(stream)
}

// A leaving node does redirect a callback once, because only MOVED makes the other callers of that connection leave.
func (q *forwardQueue) forwardsEverythingLocked(stream *executor.Stream) bool {
	return q.isInCallbackLocked(stream) && (q.watchStream.isStaying || !q.forwarder.isLeaving())
}

// attachWatchLocked follows prepareWatchesLocked, and precedes the commands of request.
func (q *forwardQueue) attachWatchLocked(request *forwardedRequest, call *command.Call) {
	q.watch.tryAdvance(call)
	q.watchStream.refusalCount = request.exchange.Stream.CountRefusals()
	if request.stream = q.watchStream.Stream; call.Name() != "watch" {
		request.RequiresWatch = q.watch.upstream
		return
	}
	if request.StartsWatch, request.watchCall = q.watch.upstream, call; q.watch.count == 1 {
		request.AppendStrings("UNWATCH") // This node has answered the client's own UNWATCH or DISCARD.
	}
}

// recordWatchReply must precede the sending of any later write. A WATCH that has failed, or was never sent, aborts its transaction.
func (r *forwardedRequest) recordWatchReply() {
	if r.StartsWatch == nil || r.Reply != nil && routing.ParseErrorCode(r.Reply) == "" {
		return
	}
	if r.StartsWatch.Invalidate(); r.Reply != nil {
		r.watchCall.RecordRefusal()
	}
}

// openWatchStreamLocked reports false if the node has no file descriptor to spare, or another identity uses the stream.
func (q *forwardQueue) openWatchStreamLocked(identity routing.Identity) bool {
	if q.watchStream != nil && q.watchStream.identity != identity {
		if len(q.requests) > 0 {
			return false
		}
		q.closeWatchStreamLocked()
	}
	if q.watchStream == nil {
		if !q.forwarder.connections.tryReserveSocket() {
			return false
		}
		q.watchStream = &watchStream{identity: identity, timer: time.AfterFunc(watchStreamIdleTimeout, q.expireWatchStream)}
		q.watchStream.Stream, q.watchStream.cancel = q.forwarder.openPrivateStream(identity)
	}
	q.watchStream.usedAt = time.Now()
	q.watchStream.timer.Reset(watchStreamIdleTimeout)
	return true
}

func (q *forwardQueue) expireWatchStream() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.watchStream != nil && time.Since(q.watchStream.usedAt) >= watchStreamIdleTimeout {
		q.closeWatchStreamLocked()
	}
}

// closeWatchStream must follow the connection's last reply.
func (q *forwardQueue) closeWatchStream() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.watchStream != nil {
		q.closeWatchStreamLocked()
	}
}

func (q *forwardQueue) closeWatchStreamLocked() {
	q.watchStream.timer.Stop()
	q.watchStream.cancel()
	q.watchStream = nil
	q.forwarder.connections.releaseSocket()
}
