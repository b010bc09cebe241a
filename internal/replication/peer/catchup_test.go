package peer

import (
	"errors"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

func TestCatchUpYieldsToWritesAndOutrunsThem(t *testing.T) {
	const budget = 6e6
	for name, testCase := range map[string]struct {
		isBusy                  bool
		writeRate, expectedRate float64
	}{
		"idle shard":   {false, 1e5, budget},
		"light writes": {true, 1e5, budget / busyBudgetShare},
		"heavy writes": {true, 2e6, 4e6},
	} {
		synctest.Test(t, func(t *testing.T) {
			if actual := measureCatchUp(t, budget, testCase.writeRate, testCase.isBusy); math.Abs(actual/testCase.expectedRate-1) > 0.1 {
				t.Errorf("%s: caught up at %.0f bytes/s, expected %.0f", name, actual, testCase.expectedRate)
			}
		})
	}
}

// measureCatchUp returns the rate at which a downstream reads a log from its disk. Rates are in bytes per second.
func measureCatchUp(t *testing.T, budget rate.Limit, writeRate float64, isBusy bool) float64 {
	const frameCount, frameSize, appendSize = 10_000, 1000, 100_000
	log, err := wal.Open(wal.Options{FS: vfs.NewMem(), Directory: "/log", CacheSize: 1})
	for index := 0; index < frameCount && err == nil; index++ {
		writtenAt := time.Unix(0, int64(float64(index*frameSize)/writeRate*1e9))
		header := frame.Header{Kind: frame.KindTransactions, Epoch: 1, Count: 1, Time: writtenAt}
		err = log.Append(frame.Build(log.Last(), header, make([]byte, frameSize-frame.HeaderSize)))
	}
	cursor, cursorErr := log.NewCursor(0)
	if err := errors.Join(err, cursorErr, log.Sync()); err != nil {
		t.Fatal(err)
	}
	paced := pacedCursor{Cursor: cursor, transport: &Transport{
		options: Options{CatchUpLimiter: rate.NewLimiter(budget, appendSize)}, catchUpReads: semaphore.NewWeighted(1),
	}}
	startedAt := time.Now()
	for limit := gtid.Sequence(frameCount * 0.9); cursor.Position().Sequence < frameCount*0.9; time.Sleep(time.Until(paced.resumeAt)) {
		if _, err := paced.Next(limit, appendSize); err != nil {
			t.Fatal(err)
		}
		if isBusy {
			limit++
		}
	}
	return float64(cursor.Position().Sequence) * frameSize / time.Since(startedAt).Seconds()
}
