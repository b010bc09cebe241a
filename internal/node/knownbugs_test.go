package node

import (
	"fmt"
	"strings"
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

// The tests in this file show the README's known issues, and are expected to fail.

// A restarted donor exports its last flush, although its log has every later frame. The receiver's log starts after that flush.
func TestRefillAcceptsDonorWhoseFlushPrecedesItsLog(t *testing.T) {
	source := snapshottest.NewReplica(t, snapshot.DonorOptions{})
	flushed, logged := source.Commit(1, 10), source.Commit(1, 10)
	receiver, flush := newRefillingNode(t, source, flushed, logged), flushed.Extend(gtid.Checkpoint{})
	requireNoError(t, receiver.validateRefillCheckpoint(logged.Extend(flush)))
	err := receiver.validateRefillCheckpoint(flush)
	knownissuetest.ExpectFailure(t, strings.Contains(fmt.Sprint(err), "precedes the log"), "the donor's checkpoint got error=%v, expected none", err)
}
