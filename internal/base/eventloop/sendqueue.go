package eventloop

import (
	"io"
	"time"

	"example.com/cascade/internal/base/bulk"
	"example.com/cascade/internal/base/memorybudget"
)

// chunkSize is the size up to which data is copied together for one write.
// A larger buffer is handed over without a copy.
const chunkSize = 32 << 10

// SendQueue holds any amount of a socket's output until the peer takes it. It is not safe for concurrent use.
type SendQueue struct {
	Socket *Socket
	// Writer is Socket, or TLS on top of it.
	Writer io.Writer
	// Account is charged for the queued data.
	Account *memorybudget.Account

	// chunks are unwritten, except for writtenSize bytes of the first.
	chunks      [][]byte
	writtenSize int
	spareChunk  []byte
	// hadLargeChunk predicts that the next chunk will outgrow maxIdleBufferSize too.
	hadLargeChunk bool
	// The peer has delayed the first stalledCount chunks from stalledSince on.
	stalledCount int
	stalledSince time.Time
}

// Append takes over data, and returns an empty buffer for reuse.
func (q *SendQueue) Append(data []byte) []byte {
	q.Account.Add(len(data))
	switch last := len(q.chunks) - 1; {
	case len(data) == 0:
	case len(data) >= chunkSize:
		q.chunks = append(q.chunks, data)
		return nil
	case last >= 0 && len(q.chunks[last]) < chunkSize:
		q.chunks[last] = append(q.chunks[last], data...)
	default:
		if len(data) > max(cap(q.spareChunk), maxIdleBufferSize) || q.spareChunk == nil && q.hadLargeChunk {
			q.spareChunk = AcquireBuffer()
		}
		q.chunks, q.spareChunk = append(q.chunks, bulk.Append(q.spareChunk, data)), nil
	}
	return RecycleBuffer(data)
}

// Send writes about MaxWriteSize bytes at most. It must be called again if it reports
// hasMore, and from Socket.OnWritable. After a failure it discards the data.
func (q *SendQueue) Send() (hasMore bool, err error) {
	for allowedSize := MaxWriteSize; len(q.chunks) > 0; {
		var isFlushed bool
		isFlushed, err = q.Socket.Flush()
		switch rest := q.chunks[0][q.writtenSize:]; {
		case !isFlushed:
			if q.stalledCount == 0 {
				q.stalledCount, q.stalledSince = len(q.chunks), time.Now()
			}
			return false, nil
		case err != nil, len(rest) == 0:
			q.removeChunk()
		case allowedSize <= 0:
			return true, nil
		default:
			size := min(len(rest), MaxWriteSize)
			q.writtenSize, allowedSize = q.writtenSize+size, allowedSize-size
			if _, err := q.Writer.Write(rest[:size]); err != nil {
				_ = q.Socket.Close() // It cannot fail, and makes Flush fail.
			}
		}
	}
	return false, err
}

func (q *SendQueue) removeChunk() {
	q.Account.Add(-len(q.chunks[0]))
	q.hadLargeChunk = len(q.chunks[0]) > maxIdleBufferSize
	q.spareChunk, q.chunks[0], q.writtenSize = RecycleBuffer(q.chunks[0]), nil, 0
	if len(q.chunks) == 1 {
		q.chunks = q.chunks[:0]
		ReleaseBuffer(&q.spareChunk)
	} else {
		q.chunks = q.chunks[1:]
	}
	q.stalledCount = max(0, q.stalledCount-1)
}

// IsEmpty reports whether the kernel has taken all data.
func (q *SendQueue) IsEmpty() bool { return len(q.chunks) == 0 }

// GetStallDuration returns for how long the peer has been delaying the oldest data.
func (q *SendQueue) GetStallDuration() time.Duration {
	if q.stalledCount == 0 {
		return 0
	}
	return time.Since(q.stalledSince)
}
