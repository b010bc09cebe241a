package gateway

import (
	"context"
	"net"
	"sync"
	"time"

	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/base/wakeup"
)

// maxChunkSize is the size up to which consecutive replies are joined for one write.
const maxChunkSize = 64 << 10

// output holds the replies that a client has yet to read. It is safe for concurrent use.
type output struct {
	account *memorybudget.Account
	changed wakeup.Signal

	mutex  sync.Mutex
	chunks [][]byte
	// writingSince is zero unless a write is in progress.
	writingSince time.Time
	isClosed     bool
}

// add takes over reply. It never blocks.
func (o *output) add(reply []byte) {
	o.account.Add(len(reply))
	o.mutex.Lock()
	if last := len(o.chunks) - 1; last >= 0 && len(o.chunks[last])+len(reply) <= maxChunkSize {
		o.chunks[last] = append(o.chunks[last], reply...)
	} else {
		o.chunks = append(o.chunks, reply)
	}
	o.mutex.Unlock()
	o.changed.Notify()
}

// close makes writeTo return once it has written every reply.
func (o *output) close() {
	o.mutex.Lock()
	o.isClosed = true
	o.mutex.Unlock()
	o.changed.Notify()
}

// writeTo writes replies until close. After a failure it calls abort, and discards them.
func (o *output) writeTo(socket net.Conn, abort context.CancelCauseFunc) {
	var chunks [][]byte
	for isClosed := false; ; {
		if chunks, isClosed = o.takeChunks(chunks[:0]); len(chunks) == 0 {
			if isClosed {
				return
			}
			<-o.changed
		}
		for index, chunk := range chunks {
			if _, err := socket.Write(chunk); err != nil {
				abort(err)
			}
			chunks[index] = nil
			o.account.Add(-len(chunk))
		}
	}
}

func (o *output) takeChunks(spare [][]byte) (chunks [][]byte, isClosed bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	chunks, o.chunks, o.writingSince = o.chunks, spare, time.Time{}
	if len(chunks) > 0 {
		o.writingSince = time.Now()
	}
	return chunks, o.isClosed
}

// getWritingSince returns the zero time if the client has taken all its replies.
func (o *output) getWritingSince() time.Time {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.writingSince
}
