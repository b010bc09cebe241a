package routing

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/resp"
)

const (
	// A reply is charged largeReplyCharge to Memory while it is read, once largeReplySize bytes of it have arrived.
	largeReplySize   = 64 << 10
	largeReplyCharge = resp.MaxRequestSize
)

// Memory bounds the replies that a stream reads ahead of their consumer.
type Memory interface {
	// WaitForCapacity blocks until the stream may read more, or ctx ends.
	WaitForCapacity(ctx context.Context)
	// Reserve records size bytes as allocated until release is called.
	Reserve(size int) (release func())
}

// bufferedSocket is a network.Socket, on whose package the Go client does not depend.
type bufferedSocket interface {
	BufferWrites()
	UnsentSize() int
	StartFlush()
	Flush() error
}

// link is a stream's connection to one voter.
type link struct {
	// ctx ends with the cause of the connection's failure.
	ctx   context.Context
	close context.CancelCauseFunc
	// opened is closed once socket is set.
	opened chan struct{}
	socket net.Conn
	// buffered is the layer below socket if that buffers the writes, and otherwise nil.
	buffered bufferedSocket
	shard    *Shard
	// The queue's mutex guards clock once opened is closed.
	clock nodeClock

	// The rest belongs to the goroutine that reads.
	queue           *queue
	memory          Memory
	responseTimeout time.Duration
	flusher         *Flusher
	// isHelping is set from BeginHelp of the flusher's loop until EndHelp.
	isHelping bool
	// unfinishedSize counts the bytes read since the last complete reply.
	unfinishedSize int
	// releaseCharge is nil unless memory holds a charge for them.
	releaseCharge func()
}

// readReplies passes replies to the queue until the link fails.
func (l *link) readReplies() (err error) {
	const usualReplySize = 48
	defer l.endHelp()
	for reader := resp.NewReader(l); err == nil; {
		var reply []byte
		if reply, err = reader.ReadReply(make([]byte, 0, usualReplySize)); err == nil {
			err = l.queue.handleReply(l, reply)
		}
		if l.releaseCharge != nil {
			l.releaseCharge()
		}
		l.unfinishedSize, l.releaseCharge = 0, nil
	}
	return err
}

// write returns once the kernel has taken batch.
func (l *link) write(batch []byte) error {
	if err := l.startWrite(batch); err != nil || l.buffered == nil {
		return err
	}
	return l.buffered.Flush()
}

// startWrite blocks only if the link is not buffered.
func (l *link) startWrite(batch []byte) error {
	l.shard.recordRequest()
	_, err := l.socket.Write(batch)
	if l.buffered != nil {
		l.buffered.StartFlush()
	}
	return err
}

// bufferWrites has no effect unless Dialer.Dial has returned a bufferedSocket.
func (l *link) bufferWrites() {
	for layer := l.socket; ; {
		switch typed := layer.(type) {
		case bufferedSocket:
			l.buffered = typed
			typed.BufferWrites()
			return
		case *tls.Conn:
			layer = typed.NetConn()
		case *boundSocket:
			layer = typed.Conn
		default:
			return
		}
	}
}

func (l *link) endHelp() {
	if l.isHelping {
		l.isHelping = false
		l.flusher.Loop.EndHelp()
	}
}

// Read fails once the node has owed a reply and been silent for responseTimeout.
func (l *link) Read(buffer []byte) (int, error) {
	if l.endHelp(); l.memory != nil && l.releaseCharge == nil {
		if l.memory.WaitForCapacity(l.ctx); l.unfinishedSize >= largeReplySize {
			l.releaseCharge = l.memory.Reserve(largeReplyCharge)
		}
	}
	for silentSince := time.Now(); ; {
		_ = l.socket.SetReadDeadline(silentSince.Add(l.responseTimeout)) // A closed socket fails the read too.
		count, err := l.socket.Read(buffer)
		if count > 0 {
			l.shard.recordReply()
			if l.isHelping = l.flusher != nil && l.flusher.isTicking.Load(); l.isHelping {
				l.flusher.Loop.BeginHelp()
			}
		}
		if l.unfinishedSize += count; count > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
		if silentSince = l.queue.getWaitingSince(l); time.Since(silentSince) >= l.responseTimeout {
			return 0, err
		}
	}
}

// linkSet holds the links of one stream. It is safe for concurrent use.
type linkSet struct {
	ctx     context.Context
	shard   *Shard
	options StreamOptions
	queue   *queue
	// failed is notified when a link ends.
	failed wakeup.Signal

	mutex     sync.Mutex
	byAddress map[string]*link
}

// getLink returns the link to address. If there is none, it connects in the background.
func (s *linkSet) getLink(address string) *link {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if existing := s.byAddress[address]; existing != nil && existing.ctx.Err() == nil {
		return existing
	}
	l := &link{opened: make(chan struct{}), shard: s.shard, queue: s.queue, memory: s.options.Memory, flusher: s.options.Flusher, responseTimeout: s.shard.dialer.getResponseTimeout()}
	l.ctx, l.close = context.WithCancelCause(s.ctx)
	s.byAddress[address] = l
	go func() {
		var err error
		if l.socket, l.clock, err = s.shard.dialer.connectWithClock(l.ctx, address, s.options.Identity, "deferred"); err == nil {
			if l.flusher != nil {
				l.bufferWrites()
			}
			close(l.opened)
			err = l.readReplies()
		}
		l.close(err)
		s.failed.Notify()
	}()
	return l
}

// connectToVoters opens a link to every voter, so that an election finds the one to its winner open.
func (s *linkSet) connectToVoters() {
	voters := s.shard.listVoters()
	for _, address := range voters {
		s.getLink(address)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for address, existing := range s.byAddress {
		if address != s.shard.GetPrimary() && !slices.Contains(voters, address) {
			existing.close(errReplaced)
			delete(s.byAddress, address)
		}
	}
}
