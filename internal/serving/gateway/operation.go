package gateway

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/serving/routing"
)

// operationOverhead approximates the memory of an operation beyond its request and reply.
const operationOverhead = 512

// operation is one request of a client, from its arrival until its reply reaches the output.
type operation struct {
	*routing.Request
	identity identity
	shard    int
	class    trafficClass

	receivedAt time.Time
	// isPipelined is set if another request of the client was unanswered at the same time.
	isPipelined bool
	// size is what the client's account holds for the operation.
	size int
	// upstream is nil until the operation is submitted.
	upstream   *upstream
	isFinished bool

	// keyHashes is set for a read in a readIndex.
	keyHashes []uint64
	// earlierReads must finish before this write is submitted.
	earlierReads []*operation
}

func newOperation() *operation { return &operation{Request: new(routing.Request)} }

func (o *operation) isUnfinished() bool { return !o.isFinished }

// readIndex holds a client's unfinished reads by the hash of each key. A read that is sent
// again must not see a later write of the same client, which may have executed meanwhile.
type readIndex map[uint64][]*operation

func (x readIndex) addRead(read *operation, keys [][]byte) {
	for _, key := range keys {
		hash := xxh3.Hash(key)
		x[hash], read.keyHashes = append(x[hash], read), append(read.keyHashes, hash)
	}
}

// removeRead follows the end of read. Reads of a key finish nearly in order.
func (x readIndex) removeRead(read *operation) {
	for _, hash := range read.keyHashes {
		if index := slices.IndexFunc(x[hash], (*operation).isUnfinished); index < 0 {
			delete(x, hash)
		} else {
			x[hash] = x[hash][index:]
		}
	}
}

// addWrite makes the shard record the reply of each earlier read of keys. If it is
// too late for that, write waits for the read.
func (x readIndex) addWrite(write *operation, keys [][]byte) {
	for index := 0; index < len(keys) && len(x) > 0; index++ {
		hash := xxh3.Hash(keys[index])
		for _, read := range x[hash] {
			if read.upstream == nil {
				read.RecordsReply = true
			} else if !read.RecordsReply {
				write.earlierReads = append(write.earlierReads, read)
			}
		}
		delete(x, hash)
	}
}
