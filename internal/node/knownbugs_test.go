package node

import (
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
)

// The tests in this file show the README's known issues, and are expected to fail.

// The donor's log has every frame, but the commit that it had saved before its restart precedes the receiver's log.
func TestRefillAcceptsDonorWhoseSavedCommitPrecedesItsLog(t *testing.T) {
	r := newUnflushedRefill(t, 1)
	hasTransfer := r.runFirstSession(t)
	knownissuetest.ExpectFailure(t, !hasTransfer && r.receiver.directory.IsStorageRemoved(), "has_transfer=%t, expected a refill from the only donor", hasTransfer)
}
