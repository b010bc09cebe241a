//go:build !race

package datagram

import (
	"fmt"
	"testing"
	"time"
)

// newSharedLink returns a link of 8 MB/s with live streams that need 80% of it.
func newSharedLink(t *testing.T, streamCount int, maxQueue time.Duration, lossRate float64) *linkModel {
	m := newLinkModel(t, lossRate)
	m.bandwidth, m.maxQueue, m.headerSize = 8*megabyte, maxQueue, 28
	for range streamCount {
		m.addStream(0.8 * m.bandwidth / float64(streamCount))
		m.run(modelStep)
	}
	return m
}

func (m *linkModel) expectLiveStreamsKeepUp() {
	m.t.Helper()
	var rate, throughput, lagMs float64
	for _, s := range m.streams {
		rate, throughput, lagMs = rate+s.rate, throughput+s.throughput, max(lagMs, s.getLagP99Ms())
	}
	m.expectBetween("delivered_share", throughput/rate, 0.98, 1.1)
	m.expectBetween("worst_lag_p99_ms", lagMs, 0, 1000)
}

func TestLiveStreamsShareNearlyFullLink(t *testing.T) {
	for _, streamCount := range []int{32, 128} {
		for _, maxQueue := range []time.Duration{5 * time.Millisecond, 50 * time.Millisecond} {
			t.Run(fmt.Sprintf("%d streams, queue of %s", streamCount, maxQueue), func(t *testing.T) {
				t.Parallel()
				m := newSharedLink(t, streamCount, maxQueue, 0.001)
				m.run(10 * time.Second)
				m.run(15 * time.Second)
				m.expectLiveStreamsKeepUp()
				m.expectBetween("overflow_rate", m.overflowSize/m.sentSize, 0, 0.01)
			})
		}
	}
}

// A queue this short does not show in the round trip, as with a policer.
func TestLiveStreamsKeepUpWithoutVisibleQueue(t *testing.T) {
	t.Parallel()
	m := newSharedLink(t, 32, 1500*time.Microsecond, 0.001)
	m.run(20 * time.Second)
	m.run(30 * time.Second)
	m.expectLiveStreamsKeepUp()
	m.expectBetween("overflow_rate", m.overflowSize/m.sentSize, 0, 0.05)
}

func TestStreamBelowMinRateDoesNotFloodNarrowLink(t *testing.T) {
	for _, maxQueue := range []time.Duration{5 * time.Millisecond, 50 * time.Millisecond} {
		m := newSharedLink(t, 1, maxQueue, 0.001)
		m.bandwidth /= 2
		m.run(5 * time.Second)
		m.run(15 * time.Second)
		m.expectBetween("utilization", m.streams[0].throughput/m.bandwidth, 0.85, 1)
		m.expectBetween("overflow_rate", m.overflowSize/m.sentSize, 0, 0.1)
	}
}

// measureTCPShare adds a TCP transfer, and returns its share of the link once that has settled.
func (m *linkModel) measureTCPShare() float64 {
	const duration = 20 * time.Second
	m.tcp = &cubicFlow{window: 10}
	m.run(duration)
	m.tcp.deliveredSize = 0
	m.run(duration)
	return m.tcp.deliveredSize / duration.Seconds() / m.bandwidth
}

func TestStreamsLeaveRoomForTCP(t *testing.T) {
	for maxQueue, minShareBesideBulk := range map[time.Duration]float64{5 * time.Millisecond: 0.05, 50 * time.Millisecond: 0.15} {
		t.Run(fmt.Sprintf("live, queue of %s", maxQueue), func(t *testing.T) {
			t.Parallel()
			m := newSharedLink(t, 32, maxQueue, 0)
			m.expectBetween("tcp_share", m.measureTCPShare(), 0.08, 0.2) // The streams' packets leave 0.13.
			m.expectLiveStreamsKeepUp()
		})
		t.Run(fmt.Sprintf("bulk, queue of %s", maxQueue), func(t *testing.T) {
			t.Parallel()
			m := newSharedLink(t, 0, maxQueue, 0)
			s := m.addStream(0)
			m.expectBetween("tcp_share", m.measureTCPShare(), minShareBesideBulk, 1)
			m.expectBetween("stream_share", s.throughput/m.bandwidth, 0.33, 1)
		})
	}
}
