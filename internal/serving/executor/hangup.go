package executor

import (
	"hash/maphash"
	"math"
	"time"

	"example.com/cascade/internal/serving/command"
)

// A client that has hung up may still read its replies, so its writes are executed. It may also
// have given up and written again elsewhere. Such a write is therefore refused once it has been
// overtaken: it would overwrite a write that another stream submitted after the hang-up.

// maxRecentWriteCount bounds recentWrites to about 50 MB.
const maxRecentWriteCount = 1 << 19

// RecordHangUp records that the client of stream sends no more. It never blocks for long, and may be repeated.
func (e *Executor) RecordHangUp(stream *Stream) {
	stream.hangUp.Do(func() {
		e.hungUpCount.Add(1)
		stream.hungUpAt.Store(new(time.Now()))
	})
}

// CloseStream must be called once, after the last group of stream has completed.
func (e *Executor) CloseStream(stream *Stream) {
	e.RecordHangUp(stream)
	e.hungUpCount.Add(-1)
}

// recentWrites holds the targets of the write commands that have run while some open stream was hung up.
type recentWrites struct {
	byTarget map[targetID]recentWrite
	// Writes before startedAt are unknown. They may be those of another primary.
	startedAt time.Time
}

// recentWrite holds a target's latest arrival, and the latest from any other stream. Both are relative to recentWrites.startedAt.
type recentWrite struct {
	lastStream                   *Stream
	lastArrival, maxOtherArrival time.Duration
}

// targetID identifies a command.Target. Its part is the hash of a member, or one of the constants below.
type targetID struct{ keyHash, part uint64 }

const (
	partWholeKey = iota
	partAnyMember
)

func identifyTarget(target command.Target) targetID {
	id := targetID{maphash.Bytes(keySeed, target.Key), partWholeKey}
	if target.HasMember {
		id.part = maphash.Bytes(keySeed, target.Member)
	}
	return id
}

// admitWrite returns false if call, a write of group, has been overtaken, and otherwise records it.
func (p *pipeline) admitWrite(group *Group, call *command.Call) bool {
	hungUpAt := group.Stream.hungUpAt.Load()
	switch hungUpCount := p.hungUpCount.Load(); {
	case hungUpCount == 0:
		p.recentWrites.byTarget = nil
	case hungUpAt != nil && p.recentWrites.hasOvertaken(call, group.Stream, *hungUpAt):
		return false
	case hungUpAt == nil || hungUpCount > 1:
		p.recentWrites.addCall(call, group)
	}
	return true
}

func (w *recentWrites) hasOvertaken(call *command.Call, stream *Stream, hungUpAt time.Time) bool {
	isWritten := func(id targetID) bool {
		write, found := w.byTarget[id]
		hangUp := hungUpAt.Sub(w.startedAt)
		return found && (write.maxOtherArrival >= hangUp || write.lastStream != stream && write.lastArrival >= hangUp)
	}
	isOvertaken := false
	call.VisitTargets(func(target command.Target) {
		switch id := identifyTarget(target); {
		case isOvertaken || target.IsAdditive:
		case hungUpAt.Before(w.startedAt):
			isOvertaken = true
		case target.HasMember:
			isOvertaken = isWritten(id) || isWritten(targetID{id.keyHash, partWholeKey})
		default:
			isOvertaken = isWritten(id) || isWritten(targetID{id.keyHash, partAnyMember})
		}
	})
	return isOvertaken
}

func (w *recentWrites) addCall(call *command.Call, group *Group) {
	if len(w.byTarget) >= maxRecentWriteCount {
		*w = recentWrites{startedAt: time.Now()}
	}
	if w.byTarget == nil {
		w.byTarget = map[targetID]recentWrite{}
	}
	arrival := group.submittedAt.Sub(w.startedAt)
	call.VisitTargets(func(target command.Target) {
		id := identifyTarget(target)
		if w.addWrite(id, group.Stream, arrival); target.HasMember {
			w.addWrite(targetID{id.keyHash, partAnyMember}, group.Stream, arrival)
		}
	})
}

func (w *recentWrites) addWrite(id targetID, stream *Stream, arrival time.Duration) {
	write, found := w.byTarget[id]
	switch {
	case !found:
		write = recentWrite{stream, arrival, math.MinInt64}
	case write.lastStream == stream:
		write.lastArrival = max(write.lastArrival, arrival)
	case arrival >= write.lastArrival:
		write = recentWrite{stream, arrival, write.lastArrival}
	default:
		write.maxOtherArrival = max(write.maxOtherArrival, arrival)
	}
	w.byTarget[id] = write
}
