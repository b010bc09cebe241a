package lifecycle

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

func TestOnlyVerifiedLogMakesDiscardsFinal(t *testing.T) {
	disk := vfs.NewMem()
	log, err := wal.Open(wal.Options{FS: disk, Directory: "/log", DiscardDirectory: "/discarded"})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = log.Close() }()
	appendFrame := func(epoch gtid.Epoch) error {
		header := frame.Header{Kind: frame.KindTransactions, Epoch: epoch, Count: 1, Time: time.Unix(1, 0)}
		return errors.Join(log.Append(frame.Build(log.Last(), header, []byte("payload"))), log.Sync())
	}
	if err := errors.Join(appendFrame(1), appendFrame(2), log.Truncate(1), appendFrame(3)); err != nil {
		t.Fatal(err)
	}
	for expectedCount, isVerified := range []bool{false, true} {
		if isVerified {
			log.SetVerified(true)
		}
		finalCount := 0
		err := errors.Join(MaintainLog(log, shard.Progress{Commit: 2, Verified: isVerified}, 0),
			wal.ReadFinalDiscards(disk, "/discarded", func(frame.Frame) error { finalCount++; return nil }))
		if err != nil || finalCount != expectedCount {
			t.Errorf("final_count=%d and error=%v with is_verified=%t, expected %d", finalCount, err, isVerified, expectedCount)
		}
	}
}
