package emulation

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"time"

	"example.com/cascade/internal/base/datagram"
	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/config"
)

const (
	// queueLength is the number of datagrams that may wait for a link's bandwidth,
	// and flightLength the number that may be on their way.
	queueLength  = 512
	flightLength = 8192
)

// NewUDPDialer is NewDialer for UDP sockets, whose datagrams are really dropped.
func (e *Environment) NewUDPDialer(cluster *config.Cluster, source config.Process) network.DialFunc {
	owners := cluster.MapAddresses()
	return func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := datagram.DialUDP(ctx, address)
		target, isKnown := owners[address]
		if err != nil || !isKnown || e.loadConditions().HasRealLinks {
			return socket, err
		}
		s := &shapedSocket{Conn: socket}
		s.lifetime, s.stop = context.WithCancel(context.Background())
		s.outbound, s.inbound = e.startDatagramLine(s.lifetime, source, *target), e.startDatagramLine(s.lifetime, *target, source)
		go s.forwardOutbound()
		go s.forwardInbound()
		return s, nil
	}
}

// delayedDatagram is a datagram, or the error that the network returned for one.
type delayedDatagram struct {
	contents  []byte
	err       error
	arrivesAt time.Time
}

// datagramLine is one direction of a socket. It closes flight at the end of its lifetime.
type datagramLine struct{ queue, flight chan delayedDatagram }

func (e *Environment) startDatagramLine(lifetime context.Context, sender, receiver config.Process) datagramLine {
	line := datagramLine{make(chan delayedDatagram, queueLength), make(chan delayedDatagram, flightLength)}
	go func() {
		defer close(line.flight)
		for lifetime.Err() == nil || len(line.queue) > 0 {
			select {
			case next := <-line.queue:
				state := e.loadConditions().resolvePath(sender, receiver)
				if state.isBlocked || rand.Float64()*100 < state.LossPercent {
					continue
				}
				leavesAt := time.Now()
				if state.BytesPerSecond > 0 {
					leavesAt = e.reserveBandwidth(state.nameBandwidthResource(sender), len(next.contents), state.BytesPerSecond)
					time.Sleep(time.Until(leavesAt) - pacingInterval)
				}
				next.arrivesAt = leavesAt.Add(state.samplePropagationDelay())
				offerDatagram(line.flight, next)
			case <-lifetime.Done():
			}
		}
	}()
	return line
}

func offerDatagram(channel chan<- delayedDatagram, offered delayedDatagram) {
	select {
	case channel <- offered:
	default:
	}
}

// shapedSocket puts a datagramLine in each direction between its user and a UDP socket.
type shapedSocket struct {
	net.Conn
	outbound, inbound datagramLine
	lifetime          context.Context
	stop              context.CancelFunc
}

func (s *shapedSocket) forwardOutbound() {
	for next := range s.outbound.flight {
		time.Sleep(time.Until(next.arrivesAt))
		if _, err := s.Conn.Write(next.contents); err != nil {
			offerDatagram(s.inbound.queue, delayedDatagram{err: err})
		}
	}
	_ = s.Conn.Close()
}

func (s *shapedSocket) forwardInbound() {
	for buffer := make([]byte, packetSize); s.lifetime.Err() == nil; {
		size, err := s.Conn.Read(buffer)
		offerDatagram(s.inbound.queue, delayedDatagram{contents: bytes.Clone(buffer[:size]), err: err})
	}
}

func (s *shapedSocket) Read(buffer []byte) (int, error) {
	next, isOpen := <-s.inbound.flight
	if !isOpen {
		return 0, net.ErrClosed
	}
	time.Sleep(time.Until(next.arrivesAt))
	return copy(buffer, next.contents), next.err
}

func (s *shapedSocket) Write(data []byte) (int, error) {
	offerDatagram(s.outbound.queue, delayedDatagram{contents: bytes.Clone(data)})
	return len(data), nil
}

// Close lets the datagrams that are on their way arrive.
func (s *shapedSocket) Close() error {
	s.stop()
	return nil
}
