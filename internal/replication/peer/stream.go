package peer

import (
	"context"
	"errors"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/replication/protocol"
)

const (
	// maxUnsyncedSize pauses a stream while the local disk is behind, which
	// bounds the log's memory.
	maxUnsyncedSize  = 32 << 20
	diskPollInterval = time.Millisecond
	// activityInterval spaces the reports that a shipment is still arriving. They
	// replace the heartbeats behind a large frame, so it is well below the election timeout.
	activityInterval = 2 * time.Millisecond
)

// stream is the child's end of a stream.
type stream struct {
	parent string
	meter  linkMeter
	cancel context.CancelFunc
	// latestAck holds at most one unsent ack, since each supersedes the last.
	latestAck chan protocol.Ack
}

// OpenStream implements protocol.Effects.
func (t *Transport) OpenStream(id protocol.StreamID, parent string, subscription protocol.Subscription) {
	ctx, cancel := context.WithCancel(t.ctx)
	s := &stream{parent: parent, cancel: cancel, latestAck: make(chan protocol.Ack, 1)}
	s.meter.startedAt, s.meter.isDistant = time.Now(), t.isDistant(parent)
	t.mutex.Lock()
	t.streams[id] = s
	t.mutex.Unlock()
	t.goroutines.Go(func() {
		defer cancel()
		if c, err := t.subscribe(ctx, parent, subscription); err == nil {
			t.options.Counters.StreamOpens.Add(1)
			t.goroutines.Go(func() { s.sendAcks(ctx, c) })
			if err := t.receiveDeliveries(ctx, id, s, c); errors.Is(err, frame.ErrCorrupt) {
				t.options.Logger.Error("received a corrupt frame", "parent", parent, "error", err)
			}
		}
		t.options.Step(func(replica *protocol.Replica) { replica.HandleStreamClosed(id) })
	})
}

// SendAck implements protocol.Effects.
func (t *Transport) SendAck(id protocol.StreamID, ack protocol.Ack) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	latestAck := t.streams[id].latestAck
	select {
	case <-latestAck:
	default:
	}
	latestAck <- ack
}

// CloseStream implements protocol.Effects.
func (t *Transport) CloseStream(id protocol.StreamID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.streams[id].cancel()
	delete(t.streams, id)
}

func (s *stream) sendAcks(ctx context.Context, c *connection) {
	for {
		select {
		case ack := <-s.latestAck:
			if c.writePacket(ack, nil) != nil {
				s.cancel()
			}
		case <-ctx.Done():
			return
		}
	}
}

func (t *Transport) receiveDeliveries(ctx context.Context, id protocol.StreamID, s *stream, c *connection) error {
	var reportedAt time.Time
	reportActivity := func() {
		if time.Since(reportedAt) >= activityInterval {
			reportedAt = time.Now()
			t.options.Step(func(replica *protocol.Replica) { replica.HandleStreamActivity(id) })
		}
	}
	c.onRead = func(startedAt time.Time, size int) {
		if s.meter.observeRead(c.socket, startedAt, size); s.meter.isInShipment {
			reportActivity()
		}
	}
	for {
		var packet delivery
		if err := c.readPacket(&packet); err != nil {
			return err
		}
		if packet.Refusal != nil {
			t.options.Step(func(replica *protocol.Replica) { replica.HandleRefusal(id, *packet.Refusal) })
			continue
		}
		reportedAt, s.meter.isInShipment = time.Now(), true
		frames, err := c.readFrames(packet.FrameCount)
		if s.meter.isInShipment = false; err != nil {
			return err
		}
		t.options.Step(func(replica *protocol.Replica) {
			s.meter.isQueued = replica.GetTransitTime(packet.State) > maxTransitTime
			replica.HandleShipment(id, protocol.Shipment{FeedState: packet.State, Frames: frames})
		})
		// The parent is not at fault for this wait, so it must not seem silent.
		for t.options.Log.UnsyncedSize() > maxUnsyncedSize && ctx.Err() == nil {
			wakeup.Sleep(ctx, diskPollInterval)
			reportActivity()
		}
	}
}
