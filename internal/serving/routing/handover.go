package routing

import (
	"context"
	"slices"
	"time"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/hashslot"
)

// This file follows a split (journal/clients-across-a-split.md). Between two attempts, a stream hands the unfinished
// requests of the moved slots to a stream of its own to the child, in order, and from then on every later one.
// The child has the source's sessions and records as of the fork, so it answers a write that the source has executed.

// childIdleTimeout is how long a stream to a child stays open without requests, once its split has ended.
const childIdleTimeout = 5 * time.Second

// childStream is a stream's stream to a child of its shard. The parent's queue.mutex guards it.
type childStream struct {
	*Stream
	close context.CancelFunc
	// isUsed is set by each request, and cleared in each childIdleTimeout.
	isUsed bool
}

// SetSlot names the slot of the request's keys. Without one, a request stays on its shard through a split.
func (r *Request) SetSlot(slot int) { r.slot, r.hasSlot = slot, slot >= 0 }

// findChildLocked returns the shard to which the stream has handed the slot of request. If that has been split
// too, its own stream decides, so that no request overtakes one that is still there.
func (s *Stream) findChildLocked(request *Request) (child int, hasMoved bool) {
	for index := 0; request.hasSlot && index < len(s.slotMaps); index++ {
		if owner := s.slotMaps[index].GetOwner(request.slot); owner > s.shard.index {
			return owner, true
		}
	}
	return 0, false
}

// addLocked queues request, here or on the stream to its slot's owner.
func (s *Stream) addLocked(request *Request) {
	child, hasMoved := s.findChildLocked(request)
	if !hasMoved || s.shard.getChild == nil {
		s.queue.requests = append(s.queue.requests, request)
		return
	}
	if number := request.number; number.session != nil {
		number.release()
		// Each side changes its own copy of the session.
		if request.number = (requestNumber{}); request.MayHaveExecuted {
			request.number = requestNumber{&session{id: number.session.id}, number.replyIndex, number.number}
		}
	}
	target := s.getChildStreamLocked(child)
	target.isUsed = true
	target.queue.mutex.Lock()
	request.holder.Store(target.Stream)
	target.addLocked(request)
	target.queue.mutex.Unlock()
	target.notifyAdded()
}

// handOverMovedRequests must run between attempts. It reports whether it has found any.
func (s *Stream) handOverMovedRequests() (hasFound bool) {
	latest := s.shard.getSlots()
	s.queue.mutex.Lock()
	if last := s.slotMaps[len(s.slotMaps)-1]; !slices.Equal(last.ListRanges(s.shard.index), latest.ListRanges(s.shard.index)) {
		s.slotMaps = append(s.slotMaps, latest)
	}
	isMoved := func(request *Request) bool {
		_, hasMoved := s.findChildLocked(request)
		return hasMoved && !request.isFinished
	}
	if hasFound = slices.ContainsFunc(s.queue.requests, isMoved); hasFound && s.shard.getChild != nil {
		requests := s.queue.requests
		s.queue.requests = nil
		for _, request := range requests {
			if !request.isFinished {
				s.addLocked(request)
			}
		}
	}
	s.queue.mutex.Unlock()
	if hasFound && s.shard.getChild == nil { // A forwarding node knows no other shard, and redirects its client.
		s.queue.finishEach(func(request *Request) {
			if isMoved(request) {
				request.Abandon(errorcode.ClusterDown, "its slot has moved to another shard")
			}
		})
	}
	return hasFound
}

// connectToPendingChildren opens the streams that the cutover will need, so that it waits for no handshake.
func (s *Stream) connectToPendingChildren() {
	s.queue.mutex.Lock()
	defer s.queue.mutex.Unlock()
	for _, child := range s.shard.listPendingChildren() {
		s.getChildStreamLocked(child)
	}
}

func (s *Stream) getChildStreamLocked(child int) *childStream {
	if s.children[child] == nil {
		ctx, cancel := context.WithCancel(s.ctx)
		opened := &childStream{Stream: s.shard.getChild(child).OpenStream(ctx, s.links.options), close: cancel}
		s.children[child] = opened
		time.AfterFunc(childIdleTimeout, func() { s.closeChildStreamIfIdle(child) })
	}
	return s.children[child]
}

func (s *Stream) closeChildStreamIfIdle(child int) {
	s.queue.mutex.Lock()
	defer s.queue.mutex.Unlock()
	target := s.children[child]
	if slices.Contains(s.shard.listPendingChildren(), child) {
		target.isUsed = true
	}
	if s.ctx.Err() != nil || !target.isUsed && target.isIdle() {
		target.close()
		delete(s.children, child)
		return
	}
	target.isUsed = false
	time.AfterFunc(childIdleTimeout, func() { s.closeChildStreamIfIdle(child) })
}

func (s *Stream) isIdle() bool {
	s.queue.mutex.Lock()
	defer s.queue.mutex.Unlock()
	for _, target := range s.children {
		if !target.isIdle() {
			return false
		}
	}
	return len(s.queue.requests) == 0 && len(s.queue.deferred) == 0
}

// HasMoved reports whether the slot of request has another owner in latest than in earlier.
func (r *Request) HasMoved(earlier, latest *hashslot.Map) bool {
	return r.hasSlot && earlier.GetOwner(r.slot) != latest.GetOwner(r.slot)
}
