package emulation

import (
	"bytes"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"example.com/cascade/internal/model/config"
)

const (
	packetSize = 1460
	// maxSegmentSize is the most data that shares one delivery time.
	maxSegmentSize = 128 << 10
	// A line holds minWindowSize, plus what windowBytesPerSecond puts in flight.
	minWindowSize        = 512 << 10
	windowBytesPerSecond = 200 << 20
	maxWindowSize        = 32 << 20
	// retransmissionTimeout is Linux's minimum.
	retransmissionTimeout = 200 * time.Millisecond
	// maxPreciseDelay separates links that need SleepPrecisely from those on
	// which the runtime's timers, up to 1 ms late, are good enough.
	maxPreciseDelay = 5 * time.Millisecond
	// pacingInterval is how far ahead a stream reserves limited bandwidth. It is
	// short, so that a bulk transfer shares a link fairly with a live stream.
	pacingInterval = 2 * time.Millisecond
)

// segment is a run of buffered bytes. One of size 0 ends the stream.
type segment struct {
	size        int
	deliverTime time.Time
}

// delayLine is one direction of a connection: a pipe whose bytes become readable
// when the emulated link would have delivered them. Like TCP it never drops or
// reorders data; loss and partitions only hold it back.
type delayLine struct {
	environment      *Environment
	sender, receiver config.Process

	// writeMutex keeps the bytes of one Write contiguous.
	writeMutex sync.Mutex

	mutex             sync.Mutex
	changed           sync.Cond
	conditions        *conditionsSnapshot
	state             pathState
	bandwidthResource string
	buffer            bytes.Buffer
	segments          []segment
	nextSendTime      time.Time
	readDeadline      time.Time
	writeDeadline     time.Time
	// endError fails writes at once, and reads once the buffer has been delivered.
	endError error
	// abortError fails reads and writes at once.
	abortError error
}

func newDelayLine(environment *Environment, sender, receiver config.Process) *delayLine {
	line := &delayLine{environment: environment, sender: sender, receiver: receiver}
	line.changed.L = &line.mutex
	return line
}

// refreshState requires the mutex.
func (l *delayLine) refreshState() {
	if conditions := l.environment.loadConditions(); conditions != l.conditions {
		l.conditions, l.state = conditions, conditions.resolvePath(l.sender, l.receiver)
		l.bandwidthResource = l.state.nameBandwidthResource(l.sender)
	}
}

// update changes the line under its mutex and wakes every waiter.
func (l *delayLine) update(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change()
	l.changed.Broadcast()
}

// waitUntil releases the mutex until the line changes or the earlier of two
// times passes. A zero time never passes.
func (l *delayLine) waitUntil(wakeTime, deadline time.Time) {
	if wakeTime.IsZero() || !deadline.IsZero() && deadline.Before(wakeTime) {
		wakeTime = deadline
	}
	if !wakeTime.IsZero() {
		defer time.AfterFunc(time.Until(wakeTime), func() { l.update(func() {}) }).Stop()
	}
	l.changed.Wait()
}

func (l *delayLine) Write(data []byte) (writtenSize int, err error) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for writtenSize < len(data) {
		l.refreshState()
		now := time.Now()
		windowSize := min(minWindowSize+int(l.state.Delay.Seconds()*windowBytesPerSecond), maxWindowSize)
		switch {
		case l.abortError != nil:
			return writtenSize, l.abortError
		case l.endError != nil:
			return writtenSize, l.endError
		case hasPassed(l.writeDeadline, now):
			return writtenSize, os.ErrDeadlineExceeded
		case l.buffer.Len() >= windowSize:
			l.waitUntil(time.Time{}, l.writeDeadline)
		case now.Before(l.nextSendTime):
			l.waitUntil(l.nextSendTime, l.writeDeadline)
		default:
			writtenSize += l.sendSegment(data[writtenSize:], now)
		}
	}
	return writtenSize, nil
}

// sendSegment buffers a prefix of data and returns its size.
func (l *delayLine) sendSegment(data []byte, sendTime time.Time) int {
	size := min(len(data), maxSegmentSize)
	if rate := l.state.BytesPerSecond; rate > 0 {
		size = min(size, max(packetSize, int(float64(rate)*pacingInterval.Seconds())))
		sendTime = l.environment.reserveBandwidth(l.bandwidthResource, size, rate)
		l.nextSendTime = sendTime.Add(-pacingInterval)
	}
	l.buffer.Write(data[:size])
	l.segments = append(l.segments, segment{size, sendTime.Add(l.state.sampleDelay(size))})
	if len(l.segments) == 1 {
		l.changed.Broadcast()
	}
	return size
}

// sampleDelay returns the time that size bytes take to arrive. A lost packet
// costs a round trip, and a lost retransmission a timeout that doubles. The
// model has no congestion window, so loss adds latency but does not cap throughput.
func (link Link) sampleDelay(size int) time.Duration {
	delay := link.samplePropagationDelay()
	lossRate := link.LossPercent / 100
	packetCount := max(1, math.Ceil(float64(size)/packetSize))
	if lossRate == 0 || lossRate >= 1 || rand.Float64() < math.Pow(1-lossRate, packetCount) {
		return delay
	}
	delay += max(2*link.Delay, time.Millisecond)
	for timeout := retransmissionTimeout; timeout < 5*time.Second && rand.Float64() < lossRate; timeout *= 2 {
		delay += timeout
	}
	return delay
}

func (link Link) samplePropagationDelay() time.Duration { return link.Delay + rand.N(link.Jitter+1) }

func (l *delayLine) Read(data []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for {
		l.refreshState()
		now := time.Now()
		switch {
		case l.abortError != nil:
			return 0, l.abortError
		case hasPassed(l.readDeadline, now):
			return 0, os.ErrDeadlineExceeded
		case len(l.segments) == 0:
			l.waitUntil(time.Time{}, l.readDeadline)
		case l.state.isBlocked:
			l.waitUntil(now.Add(faultPollInterval), l.readDeadline)
		case now.Before(l.segments[0].deliverTime):
			l.waitForDelivery(l.segments[0].deliverTime.Sub(now))
		case l.segments[0].size == 0:
			return 0, l.endError
		default:
			return l.deliverSegments(data, now), nil
		}
	}
}

func (l *delayLine) waitForDelivery(remaining time.Duration) {
	if l.state.Delay > maxPreciseDelay || remaining > maxPreciseDelay {
		l.waitUntil(l.segments[0].deliverTime, l.readDeadline)
		return
	}
	l.mutex.Unlock()
	defer l.mutex.Lock()
	SleepPrecisely(remaining)
}

// deliverSegments moves every byte that has arrived, and fits, into data.
func (l *delayLine) deliverSegments(data []byte, now time.Time) (size int) {
	for size < len(data) && len(l.segments) > 0 && l.segments[0].size > 0 && !now.Before(l.segments[0].deliverTime) {
		partSize := min(l.segments[0].size, len(data)-size)
		size += partSize
		if l.segments[0].size -= partSize; l.segments[0].size == 0 {
			l.segments = l.segments[1:]
		}
	}
	l.changed.Broadcast()
	return copy(data, l.buffer.Next(size))
}

// end makes reads return err once the buffered data, and then the notification of the
// end itself, have crossed the link.
func (l *delayLine) end(err error) {
	l.update(func() {
		if l.endError == nil {
			l.refreshState()
			l.endError = err
			l.segments = append(l.segments, segment{0, time.Now().Add(l.state.Delay)})
		}
	})
}

func (l *delayLine) abort(err error) {
	l.update(func() { l.abortError = err })
}

func hasPassed(deadline, now time.Time) bool {
	return !deadline.IsZero() && !now.Before(deadline)
}
