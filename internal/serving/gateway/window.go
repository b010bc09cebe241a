package gateway

import (
	"cmp"
	"time"
)

const (
	minWindowSize = 128
	// maxQueueingDelay is a fifth of the lease of a write, after which a node refuses it.
	maxQueueingDelay = 100 * time.Millisecond
)

// sendWindow bounds a client's requests in flight on a dedicated upstream. The rest of a deep pipeline waits in the
// gateway, where no lease runs. On a slow node it would expire, and be refused and repeated without progress.
// The zero value allows maxSharedCount requests.
type sendWindow struct {
	size int
	// minLatency is the least latency since the client last had nothing in flight, or 0.
	minLatency time.Duration
}

func (w *sendWindow) getSize() int { return cmp.Or(w.size, maxSharedCount) }

// recordReply doubles the window in each round trip without queueing. A delayed reply admits no request in its place.
func (w *sendWindow) recordReply(latency time.Duration) {
	if w.minLatency = min(cmp.Or(w.minLatency, latency), latency); latency-w.minLatency < maxQueueingDelay {
		w.size = min(w.getSize()+1, maxUnfinishedCount)
	} else {
		w.size = max(w.getSize()-1, minWindowSize)
	}
}

// restart follows the last reply. The node may be slower by the next request.
func (w *sendWindow) restart() { *w = sendWindow{size: min(w.size, maxSharedCount)} }
