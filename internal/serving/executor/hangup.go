package executor

import (
	"hash/maphash"
	"slices"
	"time"

	"example.com/cascade/internal/serving/command"
)

// A client that has hung up may still read its replies, so its writes are executed. It may also
// have given up and written again elsewhere. Such a write is therefore refused once it has been
// overtaken: another stream's write to one of its keys arrived after the hang-up, and ran first.

// maxRecentWriteCount bounds recentWrites to about 30 MB.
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

// recentWrites holds the keys of the write commands that have run while some open stream was hung up.
type recentWrites struct {
	byKeyHash map[uint64]recentWrite
	// Writes before startedAt are unknown. They may be those of another primary.
	startedAt time.Time
}

type recentWrite struct {
	lastStream *Stream
	// maxArrival is the latest arrival of a write of the key, relative to recentWrites.startedAt.
	maxArrival time.Duration
}

// admitWrite returns false if call, a write of group, has been overtaken, and otherwise records it.
func (p *pipeline) admitWrite(group *Group, call *command.Call) bool {
	hungUpAt := group.Stream.hungUpAt.Load()
	switch hungUpCount := p.hungUpCount.Load(); {
	case hungUpCount == 0:
		p.recentWrites.byKeyHash = nil
	case hungUpAt != nil && p.recentWrites.hasOvertaken(call, group.Stream, *hungUpAt):
		return false
	case hungUpAt == nil || hungUpCount > 1:
		p.recentWrites.addCall(call, group)
	}
	return true
}

func (w *recentWrites) hasOvertaken(call *command.Call, stream *Stream, hungUpAt time.Time) bool {
	keys := call.Keys()
	if call.Name() == "transfer" {
		keys = keys[:1] // It overwrites no balance, but must not pay after its retry was refused.
	}
	return hungUpAt.Before(w.startedAt) || slices.ContainsFunc(keys, func(key []byte) bool {
		write, found := w.byKeyHash[maphash.Bytes(keySeed, key)]
		return found && write.lastStream != stream && write.maxArrival >= hungUpAt.Sub(w.startedAt)
	})
}

func (w *recentWrites) addCall(call *command.Call, group *Group) {
	if len(w.byKeyHash) >= maxRecentWriteCount {
		*w = recentWrites{startedAt: time.Now()}
	}
	if w.byKeyHash == nil {
		w.byKeyHash = map[uint64]recentWrite{}
	}
	for _, key := range call.Keys() {
		hash := maphash.Bytes(keySeed, key)
		w.byKeyHash[hash] = recentWrite{group.Stream, max(w.byKeyHash[hash].maxArrival, group.submittedAt.Sub(w.startedAt))}
	}
}
