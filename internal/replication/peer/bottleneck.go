package peer

import (
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/frame"
)

const (
	// meterInterval is the least time over which a link is judged.
	meterInterval = 2 * time.Second
	// bottleneckShare is the share of the time that a stream waits for a link that limits it.
	bottleneckShare = 0.75
)

// linkMeter finds out whether a stream is limited by its link. A parent writes each
// shipment at once, so a wait in the middle of one is the link's. A slow parent, its
// catch-up budget and this node's own disk cause waits between shipments instead.
type linkMeter struct {
	isDistant bool
	startedAt time.Time
	waitTime  time.Duration
	size      int
	// verdict is nil unless the link was the bottleneck in the last interval.
	verdict atomic.Pointer[string]
}

// observeShipment takes the frames that have been arriving since firstByteAt.
func (m *linkMeter) observeShipment(socket net.Conn, firstByteAt time.Time, frames []frame.Frame) {
	now := time.Now()
	m.waitTime += now.Sub(firstByteAt)
	for _, f := range frames {
		m.size += len(f)
	}
	duration := now.Sub(m.startedAt)
	if duration < meterInterval {
		return
	}
	var verdict *string
	if m.waitTime.Seconds() >= bottleneckShare*duration.Seconds() {
		verdict = new(fmt.Sprintf("carries only %.2f MB/s %s", float64(m.size)/1e6/duration.Seconds(), m.describeCause(socket)))
	}
	m.verdict.Store(verdict)
	m.startedAt, m.waitTime, m.size = now, 0, 0
}

func (m *linkMeter) describeCause(socket net.Conn) string {
	switch {
	case network.IsDatagram(socket):
		return "over UDP: it lacks bandwidth, or loses more than 10% of its packets"
	case m.isDistant:
		return fmt.Sprintf("over TCP, which packet loss slows down, because UDP address=%s does not answer: open it in the firewall, or upgrade that node", socket.RemoteAddr())
	}
	return "over TCP: it lacks bandwidth, or loses packets"
}

// DescribeBottleneck names the link from parent and its cause, if that link limits a stream.
func (t *Transport) DescribeBottleneck(parent string) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, s := range t.streams {
		if verdict := s.meter.verdict.Load(); s.parent == parent && verdict != nil {
			return fmt.Sprintf("the link from %s %s", parent, *verdict)
		}
	}
	return ""
}
