package server

import (
	"context"
	"io"
	"net"
	"sync"
	"time"
)

// input is the receiving half of a connection's socket.
type input struct {
	socket net.Conn
	// receivedAt is the time of the last read, and isBurstOpen says that it may
	// have left bytes unread.
	receivedAt  time.Time
	isBurstOpen bool
	// unfinishedSize counts the bytes read since the last complete request.
	unfinishedSize int
	// peeked holds a byte that watchForClose has read.
	peeked []byte
}

func (i *input) read(buffer []byte) (count int, err error) {
	if len(i.peeked) > 0 {
		count = copy(buffer, i.peeked)
		i.peeked, i.isBurstOpen = nil, true
	} else {
		count, err = i.socket.Read(buffer)
		i.isBurstOpen = count == len(buffer)
	}
	i.receivedAt = time.Now()
	i.unfinishedSize += count
	return count, err
}

// watchForClose returns a context that also ends when the client disconnects,
// for a command that blocks the reader goroutine. The command must call stop.
func (i *input) watchForClose(parent context.Context, timeout time.Duration) (ctx context.Context, stop func()) {
	ctx, cancel := context.WithTimeout(parent, timeout)
	if len(i.peeked) > 0 {
		return ctx, cancel
	}
	var watcher sync.WaitGroup
	watcher.Go(func() {
		buffer := make([]byte, 1)
		count, err := i.socket.Read(buffer)
		if i.peeked = buffer[:count]; err != nil {
			cancel()
		}
	})
	return ctx, func() {
		cancel()
		_ = i.socket.SetReadDeadline(time.Now()) // A failure means that the socket is closed, which ends the read too.
		watcher.Wait()
		_ = i.socket.SetReadDeadline(time.Time{})
	}
}

// discard lets the client read the last replies. Closing a socket that has
// unread input resets the connection, which can destroy them.
func (i *input) discard() {
	if socket, ok := i.socket.(interface{ CloseWrite() error }); ok && socket.CloseWrite() == nil {
		_ = i.socket.SetReadDeadline(time.Now().Add(closeTimeout))
		_, _ = io.Copy(io.Discard, i.socket) // Any end of the input will do.
	}
}
