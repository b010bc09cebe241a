package packetlink

import (
	"bytes"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxPacketSize = 1 << 16
	// maxPacketCount bounds the packets on their way in one direction.
	maxPacketCount = 1 << 16
	// protocolOffset is the position of the protocol number in an IPv4 header.
	protocolOffset = 9
)

// Conditions apply to one direction of a link.
type Conditions struct {
	// A packet takes Delay and a random part of Jitter, but overtakes no other.
	Delay, Jitter time.Duration
	LossPercent   float64
	// BytesPerSecond is unlimited if zero. Packets that would wait longer than QueueDuration are dropped.
	BytesPerSecond int64
	QueueDuration  time.Duration
	// DropsUDP discards datagrams silently, as a firewall does.
	DropsUDP bool
}

// forwarder copies IP packets between TUN devices.
type forwarder struct {
	// SentSize counts the bytes of all packets, dropped or not.
	SentSize   atomic.Int64
	conditions atomic.Pointer[Conditions]
}

// SetConditions applies to the packets sent from now on.
func (f *forwarder) SetConditions(conditions Conditions) { f.conditions.Store(&conditions) }

type delayedPacket struct {
	contents  []byte
	arrivesAt time.Time
}

func (f *forwarder) forwardPackets(source, destination *os.File) {
	packets := make(chan delayedPacket, maxPacketCount)
	defer close(packets)
	go func() {
		for p := range packets {
			time.Sleep(time.Until(p.arrivesAt))
			_, _ = destination.Write(p.contents) // It fails once the link is closed.
		}
	}()
	var busyUntil time.Time
	for buffer := make([]byte, maxPacketSize); ; {
		size, err := source.Read(buffer)
		if err != nil {
			return
		}
		f.SentSize.Add(int64(size))
		conditions, now := f.conditions.Load(), time.Now()
		if rand.Float64()*100 < conditions.LossPercent || conditions.DropsUDP && buffer[protocolOffset] == unix.IPPROTO_UDP {
			continue
		}
		wait := max(busyUntil.Sub(now), 0)
		if conditions.BytesPerSecond > 0 {
			if wait > conditions.QueueDuration {
				continue
			}
			wait += time.Duration(int64(size) * int64(time.Second) / conditions.BytesPerSecond)
		}
		busyUntil = now.Add(wait)
		packets <- delayedPacket{bytes.Clone(buffer[:size]), busyUntil.Add(conditions.Delay + rand.N(conditions.Jitter+1))}
	}
}
