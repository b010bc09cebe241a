package packetlink

import (
	"bytes"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxPacketSize = 1500
	// maxPacketCount bounds the packets on their way in one direction.
	maxPacketCount = 1 << 16
	// protocolOffset is the position of the protocol number in an IPv4 header.
	protocolOffset = 9
)

// Conditions apply to each direction of a Link.
type Conditions struct {
	Delay       time.Duration
	LossPercent float64
	// BytesPerSecond is unlimited if zero. Packets that would wait longer than QueueDuration are dropped.
	BytesPerSecond int64
	QueueDuration  time.Duration
	// DropsUDP discards datagrams silently, as a firewall does.
	DropsUDP bool
}

// Link joins two hosts, which reach nothing else.
type Link struct {
	Near, Far *Host
	// SentSize counts the bytes of the IP packets that both hosts have sent.
	SentSize   atomic.Int64
	conditions atomic.Pointer[Conditions]
}

// Open returns a link between two new hosts.
func Open(conditions Conditions) (*Link, error) {
	const nearNetwork, farNetwork = "192.0.2", "198.51.100"
	near, err := openHost(nearNetwork, farNetwork)
	if err != nil {
		return nil, err
	}
	far, err := openHost(farNetwork, nearNetwork)
	if err != nil {
		near.close()
		return nil, err
	}
	l := &Link{Near: near, Far: far}
	l.SetConditions(conditions)
	go l.forwardPackets(near, far)
	go l.forwardPackets(far, near)
	return l, nil
}

// SetConditions applies to the packets sent from now on.
func (l *Link) SetConditions(conditions Conditions) { l.conditions.Store(&conditions) }

// Close removes the link. A namespace lasts as long as its sockets and processes.
func (l *Link) Close() {
	l.Near.close()
	l.Far.close()
}

type delayedPacket struct {
	contents  []byte
	arrivesAt time.Time
}

func (l *Link) forwardPackets(source, destination *Host) {
	packets := make(chan delayedPacket, maxPacketCount)
	defer close(packets)
	go func() {
		for p := range packets {
			time.Sleep(time.Until(p.arrivesAt))
			_, _ = destination.device.Write(p.contents) // It fails once the link is closed.
		}
	}()
	var busyUntil time.Time
	for buffer := make([]byte, maxPacketSize); ; {
		size, err := source.device.Read(buffer)
		if err != nil {
			return
		}
		l.SentSize.Add(int64(size))
		conditions, now := l.conditions.Load(), time.Now()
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
		packets <- delayedPacket{bytes.Clone(buffer[:size]), busyUntil.Add(conditions.Delay)}
	}
}
