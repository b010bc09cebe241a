package node

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

// The tests in this file show the README's known issues, and are expected to fail.

// The donor has matched no primary's log since its start, so isWithinReaderLog decides whether it exports its storage.
func TestRestartedNodeDonatesToVoterWithShorterLog(t *testing.T) {
	i := startDiskTasks(t, vfs.NewMem(), "node")
	applied := snapshottest.NewReplica(t, snapshot.DonorOptions{}).Commit(2, 10)
	requireNoError(t, errors.Join(i.log.Append(applied), i.log.Sync(), i.engine.Apply([]frame.Frame{applied})))
	canDonateTo := func(lastSequence int) bool {
		return i.isWithinReaderLog(&http.Request{Header: http.Header{logRangeHeader: {fmt.Sprintf(logRangeFormat, 0, lastSequence, 2)}}})
	}
	if !canDonateTo(10) {
		t.Fatal("the node refuses a voter whose log covers its storage")
	}
	canDonate := canDonateTo(9)
	knownissuetest.ExpectFailure(t, !canDonate, "can_donate=%t for a voter that lacks one transaction", canDonate)
}
