package executor

import (
	"bytes"
	"runtime"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/command"
	"example.com/cascade/internal/storage"
)

// maxPrefetchProbes bounds the search for a key among a request's prefetched values.
const maxPrefetchProbes = 16

// Add appends call to group and, on the primary, reads its keys from the engine
// so that the executor's goroutine need not. The group takes call; Add returns
// an unused Call in exchange.
//
// On an error, which is from package memory, the group is unchanged.
func (e *Executor) Add(group *Group, call *command.Call) (*command.Call, error) {
	if group.Len() == 0 {
		group.prefetchedAt = e.engine.AppliedSequence()
	}
	added := request{call: call}
	requestSize := group.requestSize + getRequestSize(call)
	group.Memory.Cover(requestSize + 2*len(group.valueBuffer))
	if e.IsServing() {
		// A write goes ahead without its values: it may hold the memory that it would wait for.
		if err := e.prefetch(group, &added, requestSize); err != nil && !call.IsWrite() {
			return call, err
		}
	}
	return group.appendRequest(added), nil
}

// prefetch reads the keys of target into group. It reserves each value twice,
// because the reply may repeat it. A failed read is left to the executor, which
// repeats and reports it.
func (e *Executor) prefetch(group *Group, target *request, requestSize int) error {
	firstIndex, buffer := len(group.prefetched), group.valueBuffer
	target.prefetchStart, target.prefetchEnd = firstIndex, firstIndex
	for _, key := range target.call.Keys() {
		extended, exists, err := e.engine.Get(key, buffer)
		if err != nil {
			break
		}
		if err := group.Memory.Grow(requestSize+2*len(extended), true); err != nil {
			clear(group.prefetched[firstIndex:])
			group.prefetched = group.prefetched[:firstIndex]
			return err
		}
		value := extended[len(buffer):len(extended):len(extended)]
		group.prefetched, buffer = append(group.prefetched, prefetchedValue{key, hashKey(key), entry{value, exists}}), extended
	}
	target.prefetchEnd, group.valueBuffer = len(group.prefetched), buffer
	return nil
}

// refreshPrefetched prefetches again, in parallel, for the groups that were held
// while the node had no overlay. Their values predate the new overlay's floor.
func (e *Executor) refreshPrefetched(groups []*Group) {
	var workers errgroup.Group
	workers.SetLimit(4 * runtime.GOMAXPROCS(0))
	for _, group := range groups {
		workers.Go(func() error {
			group.prefetchedAt = e.engine.AppliedSequence()
			group.prefetched, group.valueBuffer = group.prefetched[:0], group.valueBuffer[:0]
			for index := range group.requests {
				_ = e.prefetch(group, &group.requests[index], group.requestSize) // Without memory, the executor reads the engine itself.
			}
			return nil
		})
	}
	_ = workers.Wait() // No worker fails.
}

// prefetchedReader is the engine, with one request's prefetched values in front of it.
type prefetchedReader struct {
	storage.Reader
	values []prefetchedValue
	// index is that of the last match. Commands mostly read keys in their order.
	index     int
	missCount int
}

func (r *prefetchedReader) Get(key, buffer []byte) ([]byte, bool, error) {
	for range min(len(r.values), maxPrefetchProbes) {
		if candidate := &r.values[r.index]; bytes.Equal(candidate.key, key) {
			return candidate.value, candidate.exists, nil
		}
		if r.index++; r.index == len(r.values) {
			r.index = 0
		}
	}
	r.missCount++
	return r.Reader.Get(key, buffer)
}
