package node

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

func TestUnverifiedNodeReportsIncompleteListOfExcludedFrames(t *testing.T) {
	r := openRuntime(t, vfs.Default, t.TempDir(), "voter", nil)
	defer func() {
		r.stop(nil)
		_ = r.close()
	}()
	appendFrame := func(epoch gtid.Epoch) error {
		header := frame.Header{Kind: frame.KindTransactions, Epoch: epoch, Count: 1, Time: time.Unix(1, 0)}
		return errors.Join(r.log.Append(frame.Build(r.log.Last(), header, []byte("payload"))), r.log.Sync())
	}
	requireNoError(t, errors.Join(appendFrame(1), appendFrame(2), r.log.Truncate(1), appendFrame(3)))
	r.commit.Store(2)

	excludedCount := 0
	countFrame := func(frame.Frame, bool) error { excludedCount++; return nil }
	if err := r.host.visitExcluded(countFrame); !errors.Is(err, wal.ErrUnverified) || excludedCount != 0 {
		t.Fatalf("excluded_count=%d and error=%v, expected 0 and wal.ErrUnverified", excludedCount, err)
	}
	r.log.SetVerified(true)
	if err := r.host.visitExcluded(countFrame); err != nil || excludedCount != 1 {
		t.Fatalf("excluded_count=%d and error=%v with a verified log, expected 1 and none", excludedCount, err)
	}
}

func TestCurrentVotersReportCompleteListsOfExcludedFrames(t *testing.T) {
	runShardTest(t, func(s *testShard, _ *testVoter, _ []*testVoter) {
		for _, voter := range s.voters {
			requireNoError(s.t, voter.host.visitExcluded(func(frame.Frame, bool) error { return nil }))
		}
	})
}
