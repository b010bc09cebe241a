package executor

import (
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
)

const (
	// A group is full at maxGroupRequests requests or maxGroupSize bytes. The
	// executor looks for commits only between groups, so they must be short.
	maxGroupRequests = 128
	maxGroupSize     = 512 << 10
	// These approximate the memory of a request, and of each key, beyond the arguments.
	requestOverhead = 512
	keyOverhead     = 160
	// Reset keeps buffers up to maxRetainedBufferSize for reuse.
	maxRetainedBufferSize = 64 << 10
)

// Stream is the executor's view of one client connection.
//
// Requests of a stream take effect in the order of submission. To keep that
// order across a retry, a refusal extends to every later request that the
// client is known to have sent before it could see the refusal.
type Stream struct {
	// FindAddress returns the client address of another node of the shard, or "".
	FindAddress func(nodeID string) string

	burst atomic.Uint64
	// firstAcceptedBurst belongs to the executor's goroutine.
	firstAcceptedBurst uint64
}

// BeginBurst records that the next requests arrived after a pause in the
// stream, so that they may be the client's reaction to an earlier refusal.
func (s *Stream) BeginBurst() { s.burst.Add(1) }

// Group is consecutive requests of one stream: the unit of every hand-off
// between a connection and the executor. From Submit until OnComplete it
// belongs to the executor.
type Group struct {
	Stream *Stream
	// Replies receives one reply for each request, in order.
	Replies resp.Writer
	// Memory covers the requests, the prefetched values and the replies. The
	// owner releases it.
	Memory memorybudget.Reservation
	// OnComplete is called once Replies may be sent. It must not block.
	OnComplete func()

	requests    []request
	requestSize int
	burst       uint64
	submittedAt time.Time

	// prefetched holds the engine's value of each key of each request, as of
	// prefetchedAt or later. The values point into valueBuffer.
	prefetched   []prefetchedValue
	prefetchedAt gtid.Sequence
	valueBuffer  []byte
	// deferred lists the indexes in prefetched that FinishPrefetch has to load,
	// and batchKeys is its scratch memory.
	deferred  []int
	batchKeys [][]byte

	// readEpoch, if not 0, says that Replies is already filled from committed
	// state. It then needs only a confirmation of that epoch.
	readEpoch gtid.Epoch
}

type request struct {
	call *command.Call
	// prefetchStart and prefetchEnd delimit the request's part of Group.prefetched.
	prefetchStart, prefetchEnd int
	// isUncertain is set for a write whose outcome this node can no longer learn.
	isUncertain bool
}

// Len returns the number of requests.
func (g *Group) Len() int { return len(g.requests) }

// IsFull reports whether the group should be submitted before another request is added.
func (g *Group) IsFull() bool {
	return len(g.requests) >= maxGroupRequests || g.getSize() >= maxGroupSize
}

// IsCommittedRead reports whether the group was filled by AddCommittedRead.
func (g *Group) IsCommittedRead() bool { return g.readEpoch != 0 }

// Reset empties the group for reuse. It changes no exported field except Replies.
func (g *Group) Reset() {
	for _, request := range g.requests {
		request.call.Reset()
	}
	// Stale entries point into the buffers, which matters only if those are large.
	if g.getSize() > maxGroupSize/2 || cap(g.prefetched) > 8*maxGroupRequests {
		g.prefetched, g.batchKeys = nil, nil
	}
	g.requests, g.prefetched = g.requests[:0], g.prefetched[:0]
	g.valueBuffer, g.Replies.Buffer = recycleBuffer(g.valueBuffer), recycleBuffer(g.Replies.Buffer)
	g.requestSize, g.readEpoch = 0, 0
}

func recycleBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedBufferSize {
		return nil
	}
	return buffer[:0]
}

func (g *Group) getSize() int { return g.requestSize + len(g.valueBuffer) + len(g.Replies.Buffer) }

// appendRequest adds added, and returns an unused Call in exchange for its own.
func (g *Group) appendRequest(added request) *command.Call {
	var spare *command.Call
	if count := len(g.requests); count < cap(g.requests) {
		spare = g.requests[:count+1][count].call
	}
	if spare == nil {
		spare = new(command.Call)
	}
	g.requests = append(g.requests, added)
	g.requestSize += getRequestSize(added.call)
	return spare
}

func getRequestSize(call *command.Call) int {
	return call.Size() + requestOverhead + keyOverhead*len(call.Keys())
}
