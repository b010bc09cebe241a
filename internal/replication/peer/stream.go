package peer

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/tracepoint"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/replication/protocol"
	"example.com/cascade/internal/replication/tree"
)

const (
	// maxUnsyncedSize pauses a stream while the local disk is behind, which
	// bounds the log's memory.
	maxUnsyncedSize  = 32 << 20
	diskPollInterval = time.Millisecond
	// activityInterval spaces the reports that an append message is still arriving. They
	// replace the heartbeats behind a large frame, so it is well below the election timeout.
	activityInterval = 2 * time.Millisecond
	// An append message that took longer than minIdleTime to arrive was not queued behind the last one.
	minIdleTime = 50 * time.Microsecond
)

// stream is the child's end of a stream.
type stream struct {
	parent string
	meter  linkMeter
	cancel context.CancelFunc
	// connection is set before the first append message, and so before the first acknowledgement.
	connection *connection
	isSyncing  atomic.Bool
}

// OpenStream implements protocol.Effects.
func (t *Transport) OpenStream(id tree.StreamID, parent string, subscription tree.Subscription) {
	ctx, cancel := context.WithCancel(t.ctx)
	s := &stream{parent: parent, cancel: cancel}
	s.meter.startedAt, s.meter.isDistant = time.Now(), t.isDistant(parent)
	t.mutex.Lock()
	t.streams[id] = s
	t.mutex.Unlock()
	t.goroutines.Go(func() {
		defer cancel()
		if c, err := t.subscribe(ctx, parent, subscription); err == nil {
			t.options.Counters.StreamOpens.Add(1)
			s.connection = c
			if err := t.receiveDeliveries(ctx, id, s, c); errors.Is(err, frame.ErrCorrupt) {
				t.options.Logger.Error("received a corrupt frame", "parent", parent, "error", err)
			}
		}
		t.options.Step(func(replica *protocol.Replica) { replica.HandleStreamClosed(id) })
	})
}

// SendAck implements protocol.Effects.
func (t *Transport) SendAck(id tree.StreamID, ack tree.Ack) {
	t.mutex.Lock()
	s := t.streams[id]
	t.mutex.Unlock()
	s.connection.postPacket(ack)
}

// CloseStream implements protocol.Effects.
func (t *Transport) CloseStream(id tree.StreamID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.streams[id].cancel()
	delete(t.streams, id)
}

func (t *Transport) receiveDeliveries(ctx context.Context, id tree.StreamID, s *stream, c *connection) error {
	var reportedAt time.Time
	reportActivity := func() {
		if time.Since(reportedAt) >= activityInterval {
			reportedAt = time.Now()
			t.options.Step(func(replica *protocol.Replica) { replica.HandleStreamActivity(id) })
		}
	}
	c.onRead = func(startedAt time.Time, size int) {
		if s.meter.observeRead(c.socket, startedAt, size); s.meter.isInAppend {
			reportActivity()
		}
	}
	for isChaining := false; ; {
		var packet delivery
		readStartedAt := time.Now()
		if err := c.readPacket(&packet); err != nil {
			return err
		}
		if packet.Refusal != nil {
			t.options.Step(func(replica *protocol.Replica) { replica.HandleRefusal(id, *packet.Refusal) })
			continue
		}
		reportedAt, s.meter.isInAppend = time.Now(), true
		isIdle := reportedAt.Sub(readStartedAt) >= minIdleTime
		frames, err := c.readFrames(packet.FrameCount)
		if s.meter.isInAppend = false; err != nil {
			return err
		}
		if len(frames) > 0 {
			tracepoint.RecordNow(tracepoint.FrameReceived, frames[0].Previous().Sequence, frames[len(frames)-1].Position().Sequence)
		}
		// With a backlog this goroutine goes on reading, so that one sync covers many append messages.
		// So it does in a chain, where a frame would otherwise wait for an fsync at each hop.
		step := t.options.Step
		if isIdle && !isChaining {
			step = t.options.StepAndSync
		}
		step(func(replica *protocol.Replica) {
			s.meter.isQueued = replica.GetTransitTime(packet.State) > maxTransitTime
			replica.HandleAppend(id, tree.AppendMessage{ParentState: packet.State, Frames: frames})
			s.isSyncing.Store(true)
			isChaining = replica.IsChaining()
		})
		// The parent is not at fault for this wait, so it must not seem silent.
		for t.options.Log.UnsyncedSize() > maxUnsyncedSize && ctx.Err() == nil {
			wakeup.Sleep(ctx, diskPollInterval)
			reportActivity()
		}
		s.isSyncing.Store(false)
	}
}
