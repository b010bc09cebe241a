package gateway

import (
	"context"
	"net"
	"runtime"
	"sync"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/resp"
)

const (
	// A link is closed once it has been silent for one to two responseTimeouts.
	// An announced failover does not wait for that.
	responseTimeout = 7 * time.Second
	// maxRetainedBufferSize bounds the memory that an idle link keeps.
	maxRetainedBufferSize = 64 << 10
)

// exchange is operations that are sent together on one link. Its caller may stop
// waiting, so the link never touches the operations themselves.
type exchange struct {
	// requestCounts holds the number of requests of each operation.
	requestCounts []int
	// Once done is closed, replies holds the last reply of each answered operation.
	replies [][]byte
	wasSent bool
	done    chan struct{}
}

// link is a pipelined connection to one node. The exchanges of concurrent callers
// share its system calls. It is safe for concurrent use.
type link struct {
	address     string
	ctx         context.Context
	close       context.CancelFunc
	hasRequests wakeup.Signal

	mutex      sync.Mutex
	unsent     []byte
	unanswered []*exchange
	hasEnded   bool
}

// openLink connects to address as the given identity in the background. Exchanges queue meanwhile.
func openLink(ctx context.Context, cluster Cluster, address string, as identity) *link {
	l := &link{address: address, hasRequests: wakeup.New()}
	l.ctx, l.close = context.WithCancel(ctx)
	go func() {
		socket, err := cluster.DialNode(address)
		l.failUnanswered(err == nil && l.serve(socket, as))
	}()
	return l
}

func (l *link) isClosed() bool { return l.ctx.Err() != nil }

// send queues the requests of operations, with no other requests between them.
func (l *link) send(operations []*operation) *exchange {
	x := &exchange{requestCounts: make([]int, len(operations)), done: make(chan struct{})}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.hasEnded {
		close(x.done)
		return x
	}
	if len(l.unsent) == 0 {
		l.hasRequests.Notify()
	}
	for index, sent := range operations {
		l.unsent, x.requestCounts[index] = append(l.unsent, sent.requests...), sent.requestCount
	}
	l.unanswered = append(l.unanswered, x)
	return x
}

// serve returns when the link fails or is closed, and reports whether it got past the handshake.
func (l *link) serve(socket net.Conn, as identity) (mayHaveSent bool) {
	context.AfterFunc(l.ctx, func() {
		_ = socket.SetDeadline(time.Now()) // Closing TLS would wait for a silent peer first.
		socket.Close()
	})
	go l.closeWhenSilent()
	reader := resp.NewReader(socket)
	if !shakeHands(socket, reader, as) {
		return false
	}
	go l.writeRequests(socket)
	l.readReplies(reader)
	return true
}

// shakeHands reports false if the node has no room for another client. If it
// refuses the credentials, its replies to later requests say so.
func shakeHands(socket net.Conn, reader *resp.Reader, as identity) bool {
	if _, err := socket.Write(as.encodeHello()); err != nil {
		return false
	}
	reply, err := reader.ReadReply(nil)
	return err == nil && parseErrorCode(reply) != errorcode.Generic
}

func (l *link) writeRequests(socket net.Conn) {
	defer l.close()
	var buffer []byte
	for {
		select {
		case <-l.hasRequests:
		case <-l.ctx.Done():
			return
		}
		runtime.Gosched() // Clients that are ready to run add their requests to this write.
		l.mutex.Lock()
		buffer, l.unsent = l.unsent, buffer[:0]
		l.mutex.Unlock()
		if _, err := socket.Write(buffer); err != nil {
			return
		}
		if cap(buffer) > maxRetainedBufferSize {
			buffer = nil
		}
	}
}

func (l *link) readReplies(reader *resp.Reader) {
	for replyCount := 1; ; replyCount++ {
		reply, err := reader.ReadReply(make([]byte, 0, 64))
		x := l.getOldest()
		if err != nil || x == nil {
			return
		}
		if replyCount < x.requestCounts[len(x.replies)] {
			continue
		}
		if x.replies, replyCount = append(x.replies, reply), 0; len(x.replies) == len(x.requestCounts) {
			l.mutex.Lock()
			l.unanswered[0], l.unanswered = nil, l.unanswered[1:]
			l.mutex.Unlock()
			close(x.done)
		}
	}
}

// getOldest returns the exchange that the next reply belongs to, or nil.
func (l *link) getOldest() *exchange {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.unanswered) == 0 {
		return nil
	}
	return l.unanswered[0]
}

func (l *link) closeWhenSilent() {
	for previous := l.getOldest(); wakeup.Sleep(l.ctx, responseTimeout); {
		oldest := l.getOldest()
		if oldest != nil && oldest == previous {
			l.close()
		}
		previous = oldest
	}
}

func (l *link) failUnanswered(wasSent bool) {
	l.close()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, x := range l.unanswered {
		x.wasSent = wasSent
		close(x.done)
	}
	l.unsent, l.unanswered, l.hasEnded = nil, nil, true
}
