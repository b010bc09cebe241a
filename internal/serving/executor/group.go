package executor

import (
	"iter"
	"time"

	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
)

const (
	// A group is full at maxGroupRequests requests and legs, or maxGroupSize bytes. The
	// executor looks for commits only between groups, so they must be short.
	maxGroupRequests = 128
	maxGroupSize     = 512 << 10
	// Cost counts the arguments of commands other than payments, and each KiB of
	// requests and values. A unit takes up to about a microsecond to execute.
	minExpensiveCost = 96
	maxGroupCost     = 256
	minLargeCost     = 1024
	// A request with more than maxInlineArgumentCount arguments is precomputed without an attempt to execute it.
	maxInlineArgumentCount = 4096
	// These approximate the memory of a request, and of each key, beyond the arguments.
	requestOverhead = 512
	keyOverhead     = 160
	// Reset keeps buffers up to maxRetainedBufferSize for reuse.
	maxRetainedBufferSize = 64 << 10
)

// Group is consecutive requests of one stream: the unit of every hand-off
// between a connection and the executor. From Submit until OnComplete it
// belongs to the executor.
type Group struct {
	Stream *Stream
	// Replies receives the reply of each Committed request, and Failures describes the others. Both are in order.
	Replies  resp.Writer
	Failures []Failure
	// Tickets stands for the replies of "pending", in order.
	Tickets []command.Ticket
	// Memory covers the requests, the prefetched values and the replies. The
	// owner releases it.
	Memory memorybudget.Reservation
	// OnComplete is called once each request has its outcome, and replies may be sent. It must not block.
	OnComplete func()
	// OnDelay, if set, is called when the group begins to wait for large requests, which can take seconds. It must not block.
	OnDelay func()

	spareReplies []byte
	requests     []request
	requestSize  int
	burst        uint64
	submittedAt  time.Time
	// firstIndex is the number of requests that Stream submitted before the group.
	firstIndex int64

	argumentCount, argumentSize int
	hasPayment                  bool
	// legCount counts the payments in ATOMIC requests.
	legCount int
	// mayBeLarge says that the group is one request for which Call.MayBeLarge.
	// precomputation is then nil only if nothing of it can be precomputed.
	mayBeLarge, needsPrecomputation bool
	precomputation                  *command.Precomputation
	// hasConflict caches backgroundRequest.conflictsWith for checkedGeneration.
	hasConflict       bool
	checkedGeneration uint64

	// prefetched holds the engine's value of each key of each request, as of
	// prefetchedAt or later. valueSize is their total size.
	prefetched     []prefetchedValue
	prefetchedAt   gtid.Sequence
	valueSize      int
	residentValues []byte
	valueChunk     []byte
	// deferred lists the indexes in prefetched that TryPrefetch has to load,
	// and batchKeys is its scratch memory.
	deferred  []int
	batchKeys [][]byte
	// diskReads is nil unless prefetched still lacks their values.
	diskReads *diskReads
	// onResident is keepResident, bound once because that allocates.
	onResident func(position int, value []byte, exists bool)

	// readEpoch, if not 0, says that Replies is already filled from committed
	// state. It then needs only a confirmation of that epoch.
	readEpoch gtid.Epoch
	// readSequence is the sequence that this state includes at least.
	readSequence gtid.Sequence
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

// HasPayment reports whether some request is a TRANSFER, or a transaction with one.
func (g *Group) HasPayment() bool { return g.hasPayment }

// GetBurst returns the index of the stream's burst in which the group was submitted.
func (g *Group) GetBurst() uint64 { return g.burst }

// IsFull reports whether the group should be submitted before another request is added.
func (g *Group) IsFull() bool {
	return len(g.requests)+g.legCount >= maxGroupRequests || g.getSize() >= maxGroupSize || g.argumentCount >= maxGroupCost || g.mayBeLarge
}

func (g *Group) getCost() int { return g.argumentCount + (g.argumentSize+g.valueSize)>>10 }

func (g *Group) isExpensive() bool { return g.mayBeLarge || g.getCost() >= minExpensiveCost }

// IsLarge reports whether the group would delay others that wait behind it.
func (g *Group) IsLarge() bool { return g.needsPrecomputation || g.getCost() >= minLargeCost }

// IsLargeWrite reports whether the group has large requests that write, and so may be queued for seconds.
func (g *Group) IsLargeWrite() bool {
	return (g.needsPrecomputation || g.argumentCount+g.argumentSize>>10 >= minLargeCost) && g.requests[g.Len()-1].call.IsWrite()
}

func (g *Group) needsPacing() bool {
	return g.IsLarge() && (g.needsPrecomputation || g.argumentCount >= minLargeCost || max(g.argumentSize, g.valueSize) > maxUnpacedSize)
}

// FollowsRefusal reports whether the client sent the group before it could see an earlier refusal.
func (g *Group) FollowsRefusal() bool { return g.burst < g.Stream.firstAcceptedBurst.Load() }

// addCost accounts for call, which is about to be appended.
func (g *Group) addCost(call *command.Call) {
	g.argumentSize += call.Size()
	g.hasPayment = g.hasPayment || call.HasPayment()
	if legCount, legArgumentCount := call.CountLegs(); legCount > 0 && !call.MayBeLarge() {
		g.legCount, g.argumentCount = g.legCount+legCount, g.argumentCount+call.ArgumentCount()-legArgumentCount
	} else if !call.IsPayment() {
		g.argumentCount += call.ArgumentCount()
	}
	g.mayBeLarge, g.precomputation = g.Len() == 0 && call.MayBeLarge(), nil
	if g.mayBeLarge {
		g.precomputation = command.NewPrecomputation(call)
	}
	g.needsPrecomputation = g.precomputation != nil && (call.IsKeyScan() || call.ArgumentCount() > maxInlineArgumentCount)
}

// IsCommittedRead reports whether the group was filled by AddCommittedRead.
func (g *Group) IsCommittedRead() bool { return g.readEpoch != 0 }

// Reset empties the group for reuse. It changes no exported field except Replies, Failures and Tickets.
func (g *Group) Reset() {
	for _, request := range g.requests {
		request.call.Reset()
	}
	// Stale entries point into the buffers, which matters only if those are large.
	if g.getSize() > maxGroupSize/2 || cap(g.prefetched) > 8*maxGroupRequests {
		g.prefetched, g.batchKeys = nil, nil
	}
	g.clearPrefetched()
	clear(g.Tickets)
	g.Failures, g.Tickets = nil, g.Tickets[:0]
	g.requests, g.Replies.Buffer = g.requests[:0], recycleBuffer(g.Replies.Buffer)
	g.requestSize, g.readEpoch, g.argumentCount, g.argumentSize, g.checkedGeneration = 0, 0, 0, 0, 0
	g.hasPayment, g.legCount, g.mayBeLarge, g.needsPrecomputation, g.precomputation = false, 0, false, false, nil
}

func recycleBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedBufferSize {
		return nil
	}
	return buffer[:0]
}

func (g *Group) getSize() int { return g.requestSize + g.valueSize + len(g.Replies.Buffer) }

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
