package peer

import (
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/network"
)

const (
	// meterInterval is the least time over which a link is judged.
	meterInterval = 2 * time.Second
	// bottleneckShare is the share of the time that a stream waits for a link that limits it.
	bottleneckShare = 0.75
	// An append message that took longer than maxTransitTime has been queued.
	maxTransitTime = 500 * time.Millisecond
)

// linkMeter finds out whether a stream is limited by its link. A parent writes each
// append message at once, so a wait in the middle of one is the link's. A wait between
// append messages may be the parent's, unless they have been queued on the way.
type linkMeter struct {
	isDistant bool
	// isInAppend and isQueued describe the stream's next read.
	isInAppend, isQueued bool
	startedAt            time.Time
	waitTime             time.Duration
	size                 int
	// verdict is nil unless the link was the bottleneck in the last interval.
	verdict atomic.Pointer[string]
}

// observeRead takes a read of size bytes that has waited since readStartedAt.
func (m *linkMeter) observeRead(socket net.Conn, readStartedAt time.Time, size int) {
	now := time.Now()
	if m.size += size; m.isInAppend || m.isQueued {
		m.waitTime += now.Sub(readStartedAt)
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
		return fmt.Sprintf("over TCP, which packet loss slows down, because UDP address=%s does not answer: open it in the firewall", socket.RemoteAddr())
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
