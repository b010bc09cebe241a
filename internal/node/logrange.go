package node

import (
	"fmt"
	"math"
	"net/http"

	"example.com/cascade/internal/disk/audit"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/wal"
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

// validateRefillCheckpoint rejects storage that the kept log cannot continue: storage from before the log's
// base, or from a branch that a later epoch of the log has replaced. Installing it would cost the node its log.
func (n *node) validateRefillCheckpoint(checkpoint gtid.Checkpoint) error {
	if n.mustReplaceLog() {
		return nil
	}
	log, err := audit.OpenLog(n.directory.Layout, n.directory.LogPath())
	if err != nil {
		return nil //nolint:nilerr // The next instance handles a damaged log.
	}
	defer func() { _ = log.Close() }() // The log is read-only.
	position, last := checkpoint.Position(), log.Last()
	if position.Sequence < log.Base() {
		return fmt.Errorf("position=%s precedes the log with base_sequence=%d", position, log.Base())
	}
	if isContained, err := log.Contains(position); err == nil && !isContained && position.Compare(last.GTID) <= 0 {
		return fmt.Errorf("position=%s is on another branch than the log with last=%s", position, last)
	}
	return nil
}

// doesStagingExtendLog reports whether the kept log is undamaged and a proper prefix of the staged log's history.
// It returns false after an error, so that the log stays and the next instance handles its damage.
func (n *node) doesStagingExtendLog() bool {
	log, err := wal.OpenReadOnly(wal.Options{FS: n.FS, Directory: n.directory.LogPath(), VerifyAfter: math.MaxUint64, MustExist: true})
	if err != nil {
		return false
	}
	defer func() { _ = log.Close() }() // Both logs are read-only.
	staging := datadir.Layout{FS: n.FS, Path: n.directory.StagingPath()}
	staged, err := audit.OpenLog(staging, staging.LogPath())
	if err != nil {
		return false
	}
	defer func() { _ = staged.Close() }()
	last := log.Last()
	return !log.Damaged() && last.Sequence < staged.Last().Sequence && staged.History().MayContain(last.GTID)
}
