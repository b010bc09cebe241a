//go:build !race

package datagram

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	modelStep = 500 * time.Microsecond
	megabyte  = 1e6
	// liveRate is that of 40,000 payments a second, written every liveInterval.
	liveRate     = 9.5 * megabyte
	liveInterval = 4 * time.Millisecond
	patternSize  = 999_983
)

// pattern is what every stream repeats, twice over.
var pattern = func() []byte {
	contents := make([]byte, patternSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents)
	return bytes.Repeat(contents, 2)
}()

// linkModel runs streams through one bottleneck, in simulated time and on
// one goroutine, which the race detector would only slow.
type linkModel struct {
	t                       *testing.T
	delay, jitter, maxQueue time.Duration
	lossRate, bandwidth     float64
	// headerSize is what UDP and IP add to each of a stream's packets.
	headerSize int
	// Each end of a stream runs at random intervals of up to wakeupDelay, as on a busy machine.
	wakeupDelay time.Duration
	// About once a second, the link loses all packets for burstLossDuration.
	burstLossDuration time.Duration
	burstLossEndsAt   time.Time

	random         *rand.Rand
	now, busyUntil time.Time
	streams        []*modelStream
	tcp            *cubicFlow
	arrivals       map[int64][]func()
	// sentSize and overflowSize count the bytes offered to the bottleneck, and dropped by it.
	sentSize, overflowSize float64
}

type modelStream struct {
	sender   sender
	receiver receiver
	// rate is that at which data becomes available, or 0 if all of it is.
	rate                     float64
	startedAt                time.Time
	writtenSize, readSize    int
	senderHost, receiverHost modelHost
	// throughput and lags, which are beyond the link's delay, describe the last run.
	throughput float64
	lags       []time.Duration
}

// modelHost holds the packets that have arrived at one end of a stream until that end runs.
type modelHost struct {
	runsAt  time.Time
	packets []packet
}

// run calls handle for each packet, and returns false before runsAt.
func (h *modelHost) run(m *linkModel, handle func(*packet)) bool {
	if m.now.Before(h.runsAt) {
		return false
	}
	for index := range h.packets {
		handle(&h.packets[index])
	}
	h.packets = h.packets[:0]
	if m.wakeupDelay > 0 {
		h.runsAt = m.now.Add(time.Duration(m.random.Int64N(int64(m.wakeupDelay))))
	}
	return true
}

func newLinkModel(t *testing.T, lossRate float64) *linkModel {
	return &linkModel{
		t: t, delay: 70 * time.Millisecond, maxQueue: 50 * time.Millisecond, lossRate: lossRate, bandwidth: 50 * megabyte,
		random: rand.New(rand.NewPCG(1, 2)), now: time.Unix(1, 0), arrivals: map[int64][]func(){},
	}
}

func (m *linkModel) addStream(rate float64) *modelStream {
	s := &modelStream{sender: newSender(m.now), rate: rate, startedAt: m.now}
	s.sender.controller.minRate = 2 * rate // As a feed sets it.
	m.streams = append(m.streams, s)
	return s
}

func (m *linkModel) run(duration time.Duration) {
	m.sentSize, m.overflowSize = 0, 0
	for _, s := range m.streams {
		s.throughput, s.lags = 0, nil
	}
	buffer := make([]byte, patternSize)
	for end := m.now.Add(duration); m.now.Before(end); m.now = m.now.Add(modelStep) {
		for _, deliver := range m.arrivals[m.now.UnixNano()] {
			deliver()
		}
		delete(m.arrivals, m.now.UnixNano())
		if m.burstLossDuration > 0 && m.random.Int64N(int64(time.Second/modelStep)) == 0 {
			m.burstLossEndsAt = m.now.Add(m.burstLossDuration)
		}
		flowCount := len(m.streams)
		if m.tcp != nil {
			flowCount++
		}
		for _, index := range m.random.Perm(flowCount) {
			if index == len(m.streams) {
				m.tcp.sendPackets(m)
				continue
			}
			s := m.streams[index]
			if s.receiverHost.run(m, func(p *packet) { s.receiver.handlePacket(p); s.receiver.scheduleAck(m.now) }) {
				s.throughput += float64(m.readStream(s, buffer)) / duration.Seconds()
			}
			if s.senderHost.run(m, func(p *packet) { s.sender.handleAck(m.now, &p.ack) }) {
				m.writeStream(s)
				m.sendPackets(s)
			}
		}
	}
}

// readStream checks and acknowledges what has arrived, and returns its size.
func (m *linkModel) readStream(s *modelStream, buffer []byte) int {
	count, _ := s.receiver.read(buffer)
	if !bytes.Equal(buffer[:count], pattern[s.readSize%patternSize:][:count]) {
		m.t.Fatalf("the stream has wrong contents after offset=%d", s.readSize)
	}
	if p, isDue := s.receiver.takeAck(m.now); isDue {
		m.transmit(p, m.now, &s.senderHost)
	}
	s.readSize += count
	return count
}

func (m *linkModel) writeStream(s *modelStream) {
	size := patternSize
	if batchSize := int(s.rate * liveInterval.Seconds()); batchSize > 0 {
		age := m.now.Sub(s.startedAt)
		size = min(size, int(age/liveInterval+1)*batchSize-s.writtenSize)
		s.lags = append(s.lags, age-time.Duration(s.readSize/batchSize)*liveInterval-m.delay)
	}
	s.writtenSize += s.sender.write(pattern[s.writtenSize%patternSize:][:size])
}

func (m *linkModel) sendPackets(s *modelStream) {
	for p, retryAt := s.sender.nextPacket(m.now); retryAt.IsZero(); p, retryAt = s.sender.nextPacket(m.now) {
		if m.enqueue(float64(m.headerSize + p.getSize())) {
			m.transmit(p, m.busyUntil, &s.receiverHost)
		}
	}
}

// enqueue reports whether the bottleneck has room for a packet, which then leaves it at busyUntil.
func (m *linkModel) enqueue(size float64) bool {
	wait := max(m.busyUntil.Sub(m.now), 0)
	if m.sentSize += size; wait > m.maxQueue {
		m.overflowSize += size
		return false
	}
	m.busyUntil = m.now.Add(wait + time.Duration(size/m.bandwidth*float64(time.Second)))
	return true
}

func (m *linkModel) transmit(p packet, leavesAt time.Time, destination *modelHost) {
	if m.random.Float64() < m.lossRate || m.now.Before(m.burstLossEndsAt) {
		return
	}
	decoded, isValid := decodePacket(p.encode(nil))
	if !isValid {
		m.t.Fatalf("packet=%+v does not decode", p)
	}
	delay := m.delay + time.Duration(m.random.Int64N(int64(m.jitter)+1))
	key := leavesAt.Add(delay).Truncate(modelStep).UnixNano()
	m.arrivals[key] = append(m.arrivals[key], func() { destination.packets = append(destination.packets, decoded) })
}

func (m *linkModel) expectBetween(name string, actual, lowest, highest float64) {
	m.t.Helper()
	if m.t.Logf("%s=%.3f", name, actual); actual < lowest || actual > highest {
		m.t.Errorf("%s=%.3f; expected %g to %g", name, actual, lowest, highest)
	}
}

func (s *modelStream) getLagP99Ms() float64 {
	return slices.Sorted(slices.Values(s.lags))[len(s.lags)*99/100].Seconds() * 1000
}

func TestLiveStreamOutrunsRetransmission(t *testing.T) {
	for name, testCase := range map[string]struct {
		rate, lossRate, maxLagMs, maxOverhead float64
		jitter                                time.Duration
	}{
		"0.1% loss":  {liveRate, 0.001, 15, 1.1, 0},
		"1% loss":    {liveRate, 0.01, 15, 1.15, 0},
		"5% loss":    {liveRate, 0.05, 15, 1.3, 0},
		"reordering": {liveRate, 0.01, 25, 1.15, 8 * time.Millisecond},
		"low rate":   {liveRate / 50, 0.01, 15, 2.6, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newLinkModel(t, testCase.lossRate)
			s := m.addStream(testCase.rate)
			m.jitter = testCase.jitter
			m.run(10 * time.Second)
			m.run(20 * time.Second)
			m.expectBetween("lag_p99_ms", s.getLagP99Ms(), 0, testCase.maxLagMs)
			m.expectBetween("overhead", m.sentSize/20/s.throughput, 1, testCase.maxOverhead)
		})
	}
}

func TestBulkStreamFillsLinkWithoutFloodingIt(t *testing.T) {
	for name, configure := range map[string]func(*linkModel){
		"default":       func(*linkModel) {},
		"1% loss":       func(m *linkModel) { m.lossRate, m.bandwidth = 0.01, 30*megabyte },
		"5% loss":       func(m *linkModel) { m.lossRate, m.bandwidth = 0.05, 10*megabyte },
		"shallow queue": func(m *linkModel) { m.maxQueue = 3 * time.Millisecond },
		"deep queue":    func(m *linkModel) { m.maxQueue, m.bandwidth = 10*time.Second, 2*megabyte },
		"slow link":     func(m *linkModel) { m.bandwidth = 0.1 * megabyte },
		"short link":    func(m *linkModel) { m.delay = time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newLinkModel(t, 0.001)
			configure(m)
			s := m.addStream(0)
			m.run(4 * time.Second)
			m.run(min(time.Duration(400*megabyte/m.bandwidth)*time.Second, time.Minute))
			minUtilization := 0.85
			if m.maxQueue < 2*pacingQuantum { // One burst nearly fills this queue.
				minUtilization = 0.8
			}
			m.expectBetween("utilization", s.throughput/m.bandwidth, minUtilization, 1)
			m.expectBetween("overflow_rate", m.overflowSize/m.sentSize, 0, 0.05)
			m.expectBetween("queue_seconds", max(m.busyUntil.Sub(m.now), 0).Seconds(), 0, 0.15)
		})
	}
}

func TestStreamsShareLink(t *testing.T) {
	m := newLinkModel(t, 0.001)
	m.bandwidth = 20 * megabyte
	live, first := m.addStream(2*megabyte), m.addStream(0)
	m.run(5 * time.Second)
	second := m.addStream(0)
	m.run(10 * time.Second)
	m.run(20 * time.Second)
	m.expectBetween("live_lag_p99_ms", live.getLagP99Ms(), 0, 500)
	m.expectBetween("share", second.throughput/first.throughput, 0.5, 2)
	m.expectBetween("overflow_rate", m.overflowSize/m.sentSize, 0, 0.03)
}

func TestLiveStreamKeepsUpBesideSnapshot(t *testing.T) {
	m := newLinkModel(t, 0.001)
	live := m.addStream(liveRate)
	m.run(3 * time.Second)
	for range 3 {
		m.addStream(0)
	}
	m.run(20 * time.Second)
	m.expectBetween("live_lag_p99_ms", live.getLagP99Ms(), 0, 2000)
	m.expectBetween("overflow_rate", m.overflowSize/m.sentSize, 0, 0.05)
}

func TestLiveStreamRecovers(t *testing.T) {
	for name, impair := range map[string]func(*linkModel){
		"outage":       func(m *linkModel) { m.lossRate = 1 },
		"heavy loss":   func(m *linkModel) { m.lossRate = 0.4 },
		"narrow link":  func(m *linkModel) { m.bandwidth = megabyte },
		"longer route": func(m *linkModel) { m.delay *= 3 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newLinkModel(t, 0.001)
			m.delay /= 2
			s := m.addStream(liveRate)
			m.run(3 * time.Second)
			impair(m)
			m.run(3 * time.Second)
			m.lossRate, m.bandwidth = 0.001, 50*megabyte
			m.run(5 * time.Second)
			m.run(time.Second)
			m.expectBetween("lag_p99_ms", s.getLagP99Ms(), 0, 20)
		})
	}
}

func TestStreamThatFellBehindCatchesUp(t *testing.T) {
	for name, configure := range map[string]func(*linkModel){
		"busy machines": func(m *linkModel) { m.wakeupDelay = 40 * time.Millisecond },
		"burst loss":    func(m *linkModel) { m.burstLossDuration = 3 * time.Millisecond },
		"both":          func(m *linkModel) { m.wakeupDelay, m.burstLossDuration = 20*time.Millisecond, 3*time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newLinkModel(t, 0.001)
			m.delay, m.bandwidth = m.delay/2, 3*megabyte
			configure(m)
			s := m.addStream(liveRate)
			m.run(3 * time.Second)
			m.bandwidth = 50 * megabyte
			m.run(8 * time.Second)
			m.run(time.Second)
			m.expectBetween("lag_p99_ms", s.getLagP99Ms(), 0, 300)
		})
	}
}

func TestBulkStreamFillsLinkBetweenBusyMachines(t *testing.T) {
	m := newLinkModel(t, 0.001)
	m.bandwidth, m.wakeupDelay = 10*megabyte, 25*time.Millisecond
	s := m.addStream(0)
	m.run(4 * time.Second)
	m.run(10 * time.Second)
	m.expectBetween("utilization", s.throughput/m.bandwidth, 0.8, 1)
}
