package peer

import (
	"context"
	"sync"
	"time"

	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/replication/tree"
)

const (
	// maxAppendSize bounds an append message of several frames.
	maxAppendSize = 512 << 10
	// maxDirectSize bounds an append message that is sent without waking the downstream's
	// goroutine. Larger ones are worth encrypting in parallel.
	maxDirectSize = 48 << 10
	// batchInterval spaces the append messages that no commit waits for, since each
	// costs both ends a wake-up.
	batchInterval = 4 * time.Millisecond
)

// sender writes the append messages of a started downstream. While the child keeps up,
// the goroutine whose step produced an append message sends it. The downstream's own goroutine
// does whatever may block: it reads the disk, and waits for the socket and for timers.
type sender struct {
	transport  *Transport
	downstream *downstream
	connection *connection

	mutex   sync.Mutex
	shipper tree.Shipper
	cursor  pacedCursor
	sentAt  time.Time
}

// runSender ships from cursor until the protocol closes f or has another command for it.
func (t *Transport) runSender(ctx context.Context, f *downstream, c *connection, cursor *wal.Cursor, command downstreamCommand) error {
	s := &sender{transport: t, downstream: f, connection: c, cursor: pacedCursor{Cursor: cursor, transport: t, isUrgent: command.isUrgent}}
	s.shipper = tree.Shipper{Downstream: f.id, Mode: command.mode, Cursor: &s.cursor}
	t.setSender(f, s)
	defer s.mutex.Lock() // No other goroutine may use cursor again.
	defer t.setSender(f, nil)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		timeout, isBatching, err := s.ship()
		if err != nil {
			return err
		}
		if _, isCurrent := t.getParentState(f); !isCurrent {
			return nil
		}
		if timeout <= 0 {
			continue
		}
		changed := f.changed
		if timer.Reset(timeout); isBatching {
			changed = nil
		}
		select {
		case <-changed:
		case <-timer.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// ship sends the next append message, if any, and returns the time until another is due.
// Unless isBatching, a change of the downstream's state ends that time.
func (s *sender) ship() (timeout time.Duration, isBatching bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state, isCurrent := s.transport.getParentState(s.downstream)
	if !isCurrent {
		return 0, false, nil
	}
	isWritten, err := s.writeAppend(state)
	if err == nil {
		s.connection.socket.SetMinRate(s.cursor.minRate)
		err = s.connection.socket.Flush()
	}
	timeout = tree.HeartbeatInterval - time.Since(s.sentAt)
	switch {
	case s.cursor.Position().Sequence < state.GetLimit(s.shipper.Mode):
		return min(timeout, time.Until(s.cursor.resumeAt)), false, err
	case s.shipper.Mode == tree.ModeCommitted && isWritten:
		return batchInterval, true, err
	}
	return timeout, false, err
}

// tryShip is ship without blocking. It returns false if it leaves the work to the downstream's goroutine.
func (s *sender) tryShip() bool {
	if !s.mutex.TryLock() {
		return false
	}
	defer s.mutex.Unlock()
	state, isCurrent := s.transport.getParentState(s.downstream)
	if !isCurrent || s.connection.socket.UnsentSize() > 0 || !s.cursor.IsNear(state.GetLimit(s.shipper.Mode), maxDirectSize) {
		return false
	}
	isWritten, err := s.writeAppend(state)
	if isWritten {
		s.connection.socket.StartFlush()
	}
	return err == nil
}

func (s *sender) writeAppend(state tree.ParentState) (isWritten bool, err error) {
	message, isNeeded, err := s.shipper.Next(state, maxAppendSize, time.Since(s.sentAt) >= tree.HeartbeatInterval)
	if err != nil || !isNeeded {
		return false, err
	}
	s.sentAt = time.Now()
	return true, s.connection.writePacket(delivery{State: message.ParentState, FrameCount: len(message.Frames)}, message.Frames)
}
