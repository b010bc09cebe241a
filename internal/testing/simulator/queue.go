package simulator

import "time"

// event is an action that is due at a simulated time.
type event struct {
	time time.Duration
	// order keeps events of the same time in the order of their creation.
	order uint64
	// process, if not nil, runs the action: not while paused, and never once dead.
	process *process
	action  func()
}

func (e *event) isBefore(other *event) bool {
	return e.time < other.time || e.time == other.time && e.order < other.order
}

// eventQueue is a binary min-heap. Unlike container/heap it does not allocate
// for each element. It is never empty, because the clients always have a request due.
type eventQueue struct {
	heap      []event
	pushCount uint64
}

func (q *eventQueue) getNextTime() time.Duration { return q.heap[0].time }

func (q *eventQueue) push(added event) {
	q.pushCount++
	added.order = q.pushCount
	index := len(q.heap)
	q.heap = append(q.heap, added)
	for ; index > 0 && added.isBefore(&q.heap[(index-1)/2]); index = (index - 1) / 2 {
		q.heap[index] = q.heap[(index-1)/2]
	}
	q.heap[index] = added
}

func (q *eventQueue) pop() event {
	count := len(q.heap) - 1
	first, moved := q.heap[0], q.heap[count]
	index := 0
	for child := 1; child < count; index, child = child, 2*child+1 {
		if child+1 < count && q.heap[child+1].isBefore(&q.heap[child]) {
			child++
		}
		if moved.isBefore(&q.heap[child]) {
			break
		}
		q.heap[index] = q.heap[child]
	}
	q.heap[index] = moved
	q.heap = q.heap[:count]
	return first
}
