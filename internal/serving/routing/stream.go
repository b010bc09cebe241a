package routing

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/hashslot"
)

const (
	// The delay between attempts in the same epoch doubles within these bounds. A new epoch ends it.
	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 128 * time.Millisecond
	// replacementGrace lets a replaced primary deliver the replies of requests that are not safe to re-send.
	replacementGrace = 100 * time.Millisecond
	// BatchingInterval is the StreamOptions.WriteInterval of a gateway or forwarding node, which serves many clients on one stream.
	BatchingInterval = 800 * time.Microsecond
	// minPacedCount is the number of requests in flight from which StreamOptions.WriteInterval applies.
	minPacedCount = 8
)

var (
	errFenced         = errors.New(errorcode.TryAgain.Sprintf(errorcode.FencedText))
	errNoPrimary      = errors.New("no primary is known")
	errMalformedReply = errors.New("the length of the node's reply differs from its header")
	errRecalled       = errors.New("a canceled request stayed unanswered")
	errReplaced       = errors.New("the primary was replaced")
)

// unreachableError ends an attempt whose link has not opened.
type unreachableError struct{ error }

func (e unreachableError) Unwrap() error { return e.error }

// StreamOptions configures a Stream.
type StreamOptions struct {
	Identity Identity
	// HasStandby keeps a connection to every voter, so that a failover waits for no handshake.
	HasStandby bool
	// WriteInterval is the least time between partial batches while many requests are in flight.
	// It saves both ends system calls and packets, and adds half of itself to the mean latency.
	WriteInterval time.Duration
	// Memory may be nil.
	Memory Memory
	// Flusher may be nil. It suits a stream of small requests.
	Flusher *Flusher
}

// Stream executes requests on a shard's primary, once each and in the order of submission.
// It is safe for concurrent use, and the requests of concurrent callers share system calls.
//
// It works in attempts. Each sends the unfinished requests in order on one connection, and
// starts with CASCADE.RESUME, after which a node that refuses one request refuses all later
// ones. A failover keeps a prefix of the log. The executed requests are therefore always a prefix
// of the stream, and sending them again has no effect because they are idempotent or numbered.
// CASCADE.FENCE keeps a write that an attempt has left unanswered from executing after a later one,
// and CASCADE.DEADLINE from executing after its caller has been told that the outcome is unknown.
type Stream struct {
	ctx           context.Context
	shard         *Shard
	writeInterval time.Duration
	queue         queue
	links         linkSet
	// writeMutex is held from the choice of a batch until its write. It guards writable, the link of the running attempt, or nil.
	writeMutex sync.Mutex
	writable   *link
	// isListed is set while the stream is in the list of its Flusher.
	isListed atomic.Bool
	// slotMaps has the shard's slots at the stream's start, and after each split. The queue's mutex guards it and children.
	slotMaps []*hashslot.Map
	children map[int]*childStream
}

// OpenStream returns a Stream that lasts until ctx ends, which fails its unfinished requests.
func (s *Shard) OpenStream(ctx context.Context, options StreamOptions) *Stream {
	stream := &Stream{ctx: ctx, shard: s, writeInterval: options.WriteInterval, slotMaps: []*hashslot.Map{s.getSlots()}, children: map[int]*childStream{}}
	stream.queue = queue{changed: wakeup.New(), session: s.sessions.acquire(options.Identity.User), fence: &s.fence, leaseFloor: &s.leaseFloor}
	stream.links = linkSet{ctx: ctx, shard: s, options: options, queue: &stream.queue, byAddress: map[string]*link{}, failed: wakeup.New()}
	go stream.run()
	if options.HasStandby {
		go stream.maintainStandby()
	}
	return stream
}

// Submit queues requests. It never blocks, so the caller must bound them. They are
// retried until they have a result or are canceled.
func (s *Stream) Submit(requests ...*Request) {
	s.queue.mutex.Lock()
	for _, request := range requests {
		s.addLocked(request)
	}
	s.queue.mutex.Unlock()
	s.notifyAdded()
}

func (s *Stream) notifyAdded() {
	if flusher := s.links.options.Flusher; flusher == nil || !flusher.deferWrite(s) {
		s.queue.changed.Notify()
	}
	if s.ctx.Err() != nil {
		go s.abandonAll()
	}
}

// Cancel finishes request with its provisional reply, with notExecuted if it certainly has no effect, and
// otherwise with UNCERTAIN. It is not sent afterwards. Cancel returns false if OnComplete reports the end instead:
// the request was already finished, or is a write that is unanswered and whose lease has not ended.
// Once its end is reported, a write does not execute after a later write of any sender.
func (s *Stream) Cancel(request *Request, notExecuted errorcode.Code, reason string) bool {
	s.queue.mutex.Lock()
	if holder := request.holder.Load(); holder != nil && holder != s {
		s.queue.mutex.Unlock()
		return holder.Cancel(request, notExecuted, reason)
	}
	defer s.queue.mutex.Unlock()
	if request.IsWrite {
		s.shard.blockedWriters.Store(s.links.options.Identity.User, s.links.options.Identity)
	}
	return s.queue.cancelLocked(request, notExecuted, reason)
}

// Probe calls onComplete, which must not block, once the primary has answered a read or the stream has ended.
func (s *Stream) Probe(onComplete func()) {
	probe := s.newProbe()
	probe.OnComplete = onComplete
	s.Submit(probe)
}

func (s *Stream) newProbe() *Request {
	probe, key := new(Request), s.shard.FindKey()
	probe.AppendStrings("EXISTS", key)
	probe.SetSlot(hashslot.Compute([]byte(key)))
	return probe
}

// ProbeLargeRequests is Probe that also asks whether the primary has large requests. An earlier release reports none.
func (s *Stream) ProbeLargeRequests(onComplete func(hasLargeRequests bool)) {
	probe := s.newProbe()
	probe.OnComplete = func() { onComplete(bytes.Contains(probe.Reply, []byte("has_large_requests:1"))) }
	probe.AppendStrings("INFO", "clients")
	s.Submit(probe)
}

func (s *Stream) abandonAll() {
	s.queue.finishEach(func(request *Request) { request.Abandon(errorcode.ClusterDown, context.Cause(s.ctx).Error()) })
}

// maintainStandby sleeps while every link is open. The shard's watch of a voter ends the wait as soon as that is back.
func (s *Stream) maintainStandby() {
	for backoff := (redialBackoff{}); s.ctx.Err() == nil; {
		changed := s.shard.watchChanges()
		if !errors.As(s.queue.getLastError(), new(*RejectionError)) {
			s.links.connectToVoters()
			s.connectToPendingChildren()
		} else {
			s.links.failed.Notify()
		}
		connectedAt := time.Now()
		select {
		case <-changed:
			continue
		case <-s.links.failed:
		case <-s.ctx.Done():
		}
		if time.Since(connectedAt) > DialTimeout+s.shard.dialer.getResponseTimeout() {
			backoff = redialBackoff{}
		}
		select {
		case <-changed:
		case <-time.After(backoff.recordFailure()):
		case <-s.ctx.Done():
		}
	}
}

func (s *Stream) run() {
	defer s.shard.sessions.release(s.links.options.Identity.User, &s.queue)
	defer s.abandonAll()
	var failedRoute *route
	var backoff redialBackoff
	for delay := time.Duration(0); s.queue.waitForRequests(s.ctx); delay = min(max(2*delay, minRetryDelay), maxRetryDelay) {
		route, changed := s.shard.route.Load(), s.shard.watchChanges()
		err := s.runAttempt(route, route == failedRoute)
		hasSucceeded := s.queue.endAttempt(fmt.Errorf("address=%q: %w", route.address, err))
		if rejection, ok := errors.AsType[*RejectionError](err); ok {
			s.queue.finishEach(func(request *Request) { request.recordReply(rejection.Reply) })
		}
		if s.handOverMovedRequests() || keepsLink(err) { // The primary works, and a probe would cost the requests another round trip.
			failedRoute, delay = nil, 0
			continue
		}
		if hasSucceeded || route != failedRoute {
			failedRoute, delay, backoff = route, 0, redialBackoff{}
			continue
		}
		if delay == maxRetryDelay {
			s.shard.RequestRefresh()
			// The watch of the primary ends this wait as soon as that accepts connections again.
			if delay = AddJitter(delay); s.shard.getChild != nil && errors.As(err, new(unreachableError)) && !errors.As(err, new(*RejectionError)) {
				delay = backoff.recordFailure()
			}
		}
		select {
		case <-route.replaced:
		case <-changed:
		case <-time.After(delay):
		case <-s.ctx.Done():
		}
	}
}

// keepsLink reports whether an attempt that has ended with cause has left the link and its primary working.
func keepsLink(cause error) bool {
	return errors.Is(cause, errFenced) || errors.Is(cause, errOverloaded) || errors.Is(cause, errUnstoredRefusal)
}

// runAttempt sends requests to the primary of route until that fails, refuses one or is replaced.
//
// A primary that hasFailed must first answer a read. In an outage the requests therefore wait
// here, where they can be canceled with a certain outcome, and not in a node's queue.
func (s *Stream) runAttempt(route *route, hasFailed bool) error {
	if route.address == "" {
		return errNoPrimary
	}
	primary := s.links.getLink(route.address)
	s.shard.recordRequest()
	defer context.AfterFunc(route.leadership, func() {
		if s.queue.stopSending(primary) {
			wakeup.Sleep(primary.ctx, replacementGrace)
		}
		primary.close(errReplaced)
	})()
	select {
	case <-primary.opened:
	case <-primary.ctx.Done():
		return unreachableError{context.Cause(primary.ctx)}
	}
	probeKey := ""
	if hasFailed {
		probeKey = s.shard.FindKey()
	}
	s.queue.beginAttempt(primary, probeKey)
	return s.writeRequests(primary)
}

func (s *Stream) writeRequests(primary *link) error {
	s.setWritable(primary)
	defer s.setWritable(nil)
	var batch []byte
	for primary.ctx.Err() == nil {
		var err error
		if batch, err = s.sendBatch(primary, batch[:0]); err != nil {
			return err
		}
		if len(batch) == 0 {
			select {
			case <-s.queue.changed:
				runtime.Gosched() // Callers that are ready to run add their requests to this batch.
			case <-primary.ctx.Done():
			}
		} else if s.writeInterval > 0 && len(batch) < maxBatchSize && s.queue.countInFlight() >= minPacedCount {
			wakeup.Sleep(primary.ctx, s.writeInterval)
		}
		if cap(batch) > 2*maxBatchSize {
			batch = nil
		}
	}
	return context.Cause(primary.ctx)
}

func (s *Stream) setWritable(primary *link) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.writable = primary
}

// sendBatch writes the next requests, and returns them in buffer. An error ends the attempt.
func (s *Stream) sendBatch(primary *link, buffer []byte) ([]byte, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	batch, err := s.queue.appendUnsent(buffer)
	if len(batch) > 0 {
		if err := primary.write(batch); err != nil {
			primary.close(err)
		}
	}
	return batch, err
}
