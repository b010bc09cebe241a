package frontend

import (
	"time"

	"example.com/cascade/internal/base/eventloop"
	"example.com/cascade/internal/serving/fairshare"
)

// Backlog bounds from below how long a connection's input has waited in its socket. It belongs to the socket's task. Times are uptimes.
type Backlog struct {
	socket *eventloop.Socket
	// The first markSize bytes of the input had arrived by markedAt.
	markedAt time.Duration
	markSize int64
	// startedAt is the time of the last read that followed an empty socket.
	startedAt                 time.Duration
	hasUnread, hasGrownBuffer bool
}

// RecordRead follows each read of the connection. It takes a system call only once for all the input that has piled up.
func (b *Backlog) RecordRead(now time.Duration) {
	if readSize := b.socket.GetReadSize(); readSize > b.markSize {
		// A lasting backlog that seems young may continue in the client's kernel.
		if b.hasUnread && !b.hasGrownBuffer && now-b.startedAt >= fairshare.MaxSharedDelay && now-b.markedAt < fairshare.MaxSharedDelay {
			b.hasGrownBuffer = true
			b.socket.GrowReceiveBuffer()
		}
		if b.markedAt, b.markSize = now, readSize; !b.socket.IsDrained() {
			b.markSize += b.socket.MeasureUnreadSize()
		}
	}
	if !b.hasUnread {
		b.startedAt = now
	}
	b.hasUnread = !b.socket.IsDrained()
}

// GetArrivalTime returns a time by which the input of the last read had arrived.
func (b *Backlog) GetArrivalTime() time.Duration { return b.markedAt }

// HasLaterInput reports whether the client has sent more since GetArrivalTime. One that
// waits for its replies first limits its own backlog. It takes a system call.
func (b *Backlog) HasLaterInput() bool {
	return b.socket.GetReadSize()+b.socket.MeasureUnreadSize() > b.markSize
}
