package peer

import (
	"time"

	"example.com/cascade/internal/replication/protocol"
)

// heartbeatLifetime ends the heartbeats of a replica that no longer takes steps.
const heartbeatLifetime = 100 * time.Millisecond

// heartbeat is all that runHeartbeats needs, so that it takes no lock which a
// frame takes. It is replaced rather than modified.
type heartbeat struct {
	message   protocol.Message
	links     []*controlLink
	interval  time.Duration
	expiresAt time.Time
}

// SetHeartbeat implements protocol.Effects.
func (t *Transport) SetHeartbeat(receivers []string, message protocol.Message, interval time.Duration) {
	if len(receivers) == 0 {
		t.heartbeat.Store(nil)
		return
	}
	next := &heartbeat{message: message, interval: interval, expiresAt: time.Now().Add(heartbeatLifetime)}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range receivers {
		if link := t.getControlLink(id); link != nil {
			next.links = append(next.links, link)
		}
	}
	if previous := t.heartbeat.Swap(next); !previous.isActive() || previous.interval != interval {
		t.heartbeatChanged.Notify()
	}
}

func (h *heartbeat) isActive() bool { return h != nil && time.Now().Before(h.expiresAt) }

func (t *Transport) runHeartbeats() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-t.heartbeatChanged:
		case <-t.ctx.Done():
			return
		}
		if current := t.heartbeat.Load(); current.isActive() {
			timer.Reset(current.interval)
			for _, link := range current.links {
				link.send(current.message)
			}
		}
	}
}
