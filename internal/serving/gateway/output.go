package gateway

import (
	"sync"
	"time"

	"example.com/cascade/internal/base/eventloop"
)

// output holds the replies that a client has yet to read. It is safe for concurrent use.
type output struct {
	loop *eventloop.Loop
	// abort is called if a write fails.
	abort func()

	mutex       sync.Mutex
	queue       eventloop.SendQueue
	isScheduled bool
	emptied     sync.Cond
}

// add takes over reply, and never blocks. Replies that arrive together share a write.
func (o *output) add(reply []byte) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.queue.Append(reply)
	o.scheduleLocked()
}

func (o *output) scheduleLocked() {
	if !o.isScheduled {
		o.isScheduled = true
		o.loop.Submit(o)
	}
}

// Run implements eventloop.Job.
func (o *output) Run() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isScheduled = false
	if hasMore, err := o.queue.Send(); err != nil {
		o.abort()
	} else if hasMore {
		o.scheduleLocked()
	}
	if o.queue.IsEmpty() {
		o.emptied.Signal()
	}
}

func (o *output) isEmpty() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.queue.IsEmpty()
}

// waitUntilEmpty blocks until every reply is written or discarded.
func (o *output) waitUntilEmpty() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for o.emptied.L = &o.mutex; !o.queue.IsEmpty(); {
		o.emptied.Wait()
	}
}

func (o *output) getStallDuration() time.Duration {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.queue.GetStallDuration()
}
