package node

import (
	"fmt"
	"net/http"

	"example.com/cascade/internal/disk/audit"
	"example.com/cascade/internal/model/gtid"
)

// A node that has lost only its storage may hold the vote without which the shard gets no
// primary, and without a primary no restarted node knows that it may donate (T4). But the
// chain hash of the reader's own log proves a snapshot within it, when that log is aligned.
const (
	// logRangeHeader holds the base and the last sequence of that log.
	logRangeHeader = "Cascade-Log-Range"
	logRangeFormat = "%d-%d"
)

type logRangeTransport struct {
	logRange string
	next     http.RoundTripper
}

func (t logRangeTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set(logRangeHeader, t.logRange)
	return t.next.RoundTrip(request)
}

// newRefillClient is newDonorClient for refillStorage.
func (n *node) newRefillClient() *http.Client {
	client := n.newDonorClient()
	if n.mustReplaceLog() {
		return client
	}
	if log, err := audit.OpenLog(n.directory.Layout, n.directory.LogPath()); err == nil { // The next instance handles a damaged log.
		client.Transport = logRangeTransport{fmt.Sprintf(logRangeFormat, log.Base(), log.Last().Sequence), client.Transport}
		_ = log.Close() // The log is read-only.
	}
	return client
}

// isWithinReaderLog reports whether the sender of request keeps a log that covers this node's storage.
func (i *instance) isWithinReaderLog(request *http.Request) bool {
	var base, last gtid.Sequence
	_, err := fmt.Sscanf(request.Header.Get(logRangeHeader), logRangeFormat, &base, &last)
	applied, state := i.engine.AppliedSequence(), i.directory.State()
	return err == nil && i.ctx.Err() == nil && !state.Errant && base <= applied && applied <= last
}
