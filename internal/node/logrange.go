package node

import (
	"fmt"
	"net/http"
	"strconv"

	"example.com/cascade/internal/disk/audit"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/snapshot"
)

// A node that has lost only its storage may hold the vote without which the shard gets no
// primary, and without a primary no restarted node knows that it may donate (T4). But the
// chain hash of the reader's own log proves a snapshot within it, when that log is aligned.
// For later storage, the donor needs its saved verified commit.
const (
	// logRangeHeader holds the base, the last sequence and the last epoch of that log.
	logRangeHeader = "Cascade-Log-Range"
	logRangeFormat = "%d-%d/%d"
	// originHeader holds the epoch of the reader's origin, if it has one.
	originHeader = "Cascade-Origin-Epoch"
)

type logRangeTransport struct {
	logRange, origin string
	next             http.RoundTripper
}

func (t logRangeTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set(logRangeHeader, t.logRange)
	request.Header.Set(originHeader, t.origin)
	return t.next.RoundTrip(request)
}

// newRefillClient is newDonorClient for refillStorage.
func (n *node) newRefillClient() *http.Client {
	client := n.newDonorClient()
	if n.mustReplaceLog() {
		return client
	}
	if log, err := audit.OpenLog(n.directory.Layout, n.directory.LogPath()); err == nil { // The next instance handles a damaged log.
		logRange := fmt.Sprintf(logRangeFormat, log.Base(), log.Last().Sequence, log.Last().Epoch)
		client.Transport = logRangeTransport{logRange, formatOrigin(n.directory.State()), client.Transport}
		_ = log.Close() // The log is read-only.
	}
	return client
}

// parseLogRange returns the contents of logRangeHeader.
func parseLogRange(request *http.Request) (base gtid.Sequence, last gtid.GTID, err error) {
	_, err = fmt.Sscanf(request.Header.Get(logRangeHeader), logRangeFormat, &base, &last.Sequence, &last.Epoch)
	return base, last, err
}

// isWithinReaderLog reports whether the sender of request keeps a log that covers this node's storage.
// That log cannot prove storage of a later epoch, which would replace it, so this node must have written all of that itself (D6).
func (i *instance) isWithinReaderLog(request *http.Request) bool {
	base, last, err := parseLogRange(request)
	applied, state := i.engine.Applied().Position(), i.directory.State()
	isCovered := base <= applied.Sequence && applied.Sequence <= last.Sequence && (applied.Epoch <= last.Epoch || isSealedThrough(state, applied.Sequence))
	return err == nil && i.ctx.Err() == nil && !state.Errant && isCovered
}

// isSealedThrough reports whether the node with state has written its log up to sequence itself (D6).
func isSealedThrough(state shard.DurableState, sequence gtid.Sequence) bool {
	return (state.UnsealedFrom == 0 || state.UnsealedFrom > sequence) && !state.HasUnverifiedBase
}

// formatOrigin returns the value of originHeader, or "".
func formatOrigin(state shard.DurableState) string {
	if state.Election == nil {
		return ""
	}
	return strconv.FormatUint(uint64(state.Election.Origin.Epoch), 10)
}

// isVerifiedForReader reports whether an earlier process has verified this node's log and storage (E12),
// since the origin that the sender of request has too. No forced failover that the sender knows of can then have lost it.
func (i *instance) isVerifiedForReader(state shard.DurableState, request *http.Request) bool {
	if state.Election == nil || request.Header.Get(originHeader) != formatOrigin(state) || state.Errant || state.Incarnation == "" || i.ctx.Err() != nil {
		return false
	}
	commit, origin := i.getVerifiedCommit(state), state.Election.Origin.Epoch
	isSinceOrigin := commit.Epoch > origin && commit.Epoch.Generation() == origin.Generation()
	// The saved commit may trail a flush. A verified process applies only committed frames (C4).
	applied := i.engine.AppliedSequence()
	return isSinceOrigin && i.log.History().Contains(commit) && (applied <= commit.Sequence || isSealedThrough(state, applied))
}

// getVerifiedCommit returns the later of the sealed commit and the saved one, unless a crash has left that beyond the log.
func (i *instance) getVerifiedCommit(state shard.DurableState) gtid.GTID {
	if saved := state.Election.VerifiedCommit; i.log.History().Contains(saved) {
		return gtid.Max(saved, i.log.GetVerifiedCommit())
	}
	return i.log.GetVerifiedCommit()
}

// getCommitForReader returns the base of the log that the sender of request keeps, if the saved verified commit
// covers it, or else 0. A restarted node applies nothing until a primary has verified it, so its storage may precede that base.
func (i *instance) getCommitForReader(request *http.Request) gtid.Sequence {
	base, _, err := parseLogRange(request)
	if state := i.directory.State(); err != nil || !i.isVerifiedForReader(state, request) || i.getVerifiedCommit(state).Sequence < base {
		return 0
	}
	return base
}

// validateRefillCheckpoint rejects storage that the kept log cannot continue: storage from before the log's base, unless
// Fetch can advance it, or from a branch that a later epoch of the log has replaced. Installing it would cost the node its log.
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
		base, err := log.FindPosition(log.Base())
		if err != nil {
			return fmt.Errorf("position=%s precedes the log with base_sequence=%d: %w", position, log.Base(), err)
		}
		return &snapshot.BehindError{Position: position, LogBase: base}
	}
	if isContained, err := log.Contains(position); err == nil && !isContained && position.Compare(last.GTID) <= 0 {
		return fmt.Errorf("position=%s is on another branch than the log with last=%s", position, last)
	}
	return nil
}
