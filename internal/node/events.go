package node

import (
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
)

// eventLog keeps the latest events until the controller has polled them.
type eventLog struct {
	mutex  sync.Mutex
	events []shard.Event
}

// add stamps event with the present time, which is finer than the protocol's.
func (l *eventLog) add(event shard.Event) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.events) == nodeapi.MaxEventCount {
		l.events = slices.Delete(l.events, 0, 1)
	}
	event.Time = time.Now()
	l.events = append(l.events, event)
}

func (l *eventLog) list() []shard.Event {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.events)
}
