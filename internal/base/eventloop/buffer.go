package eventloop

import "sync"

// maxIdleBufferSize is the capacity of a buffer that a connection may keep while it is idle. No budget counts those.
const maxIdleBufferSize = 1 << 10

var bufferPool sync.Pool

// RecycleBuffer empties buffer for reuse, or drops it if it is large.
func RecycleBuffer(buffer []byte) []byte {
	if cap(buffer) > 2*chunkSize {
		return nil
	}
	return buffer[:0]
}

// ReleaseBuffer moves an empty buffer to a pool that all connections share, unless it is small, and reports whether it did.
func ReleaseBuffer(buffer *[]byte) bool {
	if cap(*buffer) <= maxIdleBufferSize {
		return false
	}
	bufferPool.Put(new(*buffer))
	*buffer = nil
	return true
}

// AcquireBuffer returns an empty buffer of ReleaseBuffer, or nil.
func AcquireBuffer() []byte {
	if buffer, ok := bufferPool.Get().(*[]byte); ok {
		return *buffer
	}
	return nil
}
