package replayguard

import (
	"bytes"
	"time"
)

// The cluster client of redis-py remembers a WATCH whose connection it has lost. If the transaction then gets an error,
// it sends UNWATCH before it returns the connection to its pool. Any other request shows that the caller had no WATCH.

// pooledCaller is what a pooled connection has shown about the callers of its transactions without a WATCH.
type pooledCaller struct {
	// transaction is set from RecordPooledTransaction to the next request.
	transaction Digest
	// reportedExpiry is that of the newest abandoned watch for which a transaction was refused.
	reportedExpiry time.Duration
	// hasReportedSilence is set once WaitForSilentWatches has returned a watch.
	hasReportedSilence bool
}

// RecordPooledTransaction takes the digest of a transaction whose connection has no watch.
// It reports whether a caller without a WATCH is known to have sent an identical one.
func (h *History) RecordPooledTransaction(digest Digest) bool {
	h.guard.mutex.Lock()
	defer h.guard.mutex.Unlock()
	h.caller.transaction = digest
	return h.guard.isExemptLocked(digest)
}

func (g *Guard) isExemptLocked(digest Digest) bool {
	return g.exemptions != nil && g.exemptions[uint16(digest>>16)] == digest
}

func (g *Guard) addExemptionLocked(digest Digest) {
	if g.exemptions == nil {
		g.exemptions = new([1 << 16]Digest)
	}
	g.exemptions[uint16(digest>>16)] = digest
}

// ClassifyCaller takes the command name of each request of a pooled connection. It reports whether the
// caller of the preceding transaction had lost its WATCH. The next transaction then counts as the first again.
func (h *History) ClassifyCaller(commandName []byte) (hadWatch bool) {
	g := h.guard
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch digest := h.caller.transaction; {
	case digest == 0, bytes.EqualFold(commandName, []byte("ping")): // A health check can precede any command.
	case bytes.EqualFold(commandName, []byte("unwatch")):
		h.caller = pooledCaller{}
		return true
	default:
		g.addExemptionLocked(digest)
		h.caller.transaction = 0
	}
	return false
}
