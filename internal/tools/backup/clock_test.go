package backup

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/replication/snapshot"
)

const day = 24 * time.Hour

func TestFrameFromTheFutureDoesNotDateTheBackup(t *testing.T) {
	f := newFixture(t, t.TempDir())
	last := f.Commit(1, 10).Position()
	f.backUp()
	f.Replicate(frame.Build(last, frame.Header{Kind: frame.KindChecksum, Epoch: 1, Count: 1, Time: time.Now().Add(day)}, nil))
	startedAt := time.Now()
	f.backUp()
	if f.reported.CurrentAt.Before(startedAt) || f.reported.CurrentAt.After(time.Now()) {
		t.Fatalf("reported current_at=%s for a backup that started at %s", f.reported.CurrentAt, startedAt)
	}
}

// setDonorClockOffset shifts the time of the following snapshots.
func (f *fixture) setDonorClockOffset(offset time.Duration) {
	f.Intercept(func(writer http.ResponseWriter, request *http.Request, donor http.Handler) {
		if !strings.HasSuffix(request.URL.Path, "/sessions") {
			donor.ServeHTTP(writer, request)
			return
		}
		var manifest snapshot.Manifest
		recorder := httptest.NewRecorder()
		donor.ServeHTTP(recorder, request)
		require(f.t, json.Unmarshal(recorder.Body.Bytes(), &manifest))
		manifest.Time = manifest.Time.Add(offset)
		require(f.t, json.NewEncoder(writer).Encode(manifest))
	})
}

func TestWrongDonorClockPrunesNothing(t *testing.T) {
	f := newFixture(t, t.TempDir())
	for _, offset := range []time.Duration{0, -100 * day, 0, 100 * day, 0} {
		f.setDonorClockOffset(offset)
		f.Commit(1, 10)
		archiver := f.newArchiver()
		archiver.options.Retention = time.Hour
		require(t, archiver.BackUp(t.Context()))
	}
	f.requireRestore(Target{GTID: newGTID(1, 11)}, newGTID(1, 11))
}

func TestSnapshotFromTheFutureIsReplaced(t *testing.T) {
	f := newFixture(t, t.TempDir())
	for _, offset := range []time.Duration{100 * day, 0} {
		f.setDonorClockOffset(offset)
		f.Commit(1, 10)
		f.runInterval()
	}
	if count := len(f.listObjects(snapshotsDirectory)); count != 2 {
		t.Fatalf("snapshot_count=%d, expected 2", count)
	}
}

func TestFindOldestNeeded(t *testing.T) {
	for name, testCase := range map[string]struct {
		donorJump, storeJump time.Duration
		expectedIndex        int
	}{
		"correct clocks":     {0, 0, 9},
		"donor's jumps":      {100 * day, 0, 9},
		"store's jumps":      {0, 100 * day, 9},
		"both jump":          {100 * day, 100 * day, 10},
		"both jump backward": {-100 * day, -100 * day, 8},
	} {
		snapshots := make([]Snapshot, 40)
		for index := range snapshots {
			takenAt := time.Unix(0, 0).Add(time.Duration(index) * day)
			snapshots[index] = Snapshot{Generation: index, IsVerified: true, Time: takenAt, storedAt: takenAt}
		}
		last := &snapshots[len(snapshots)-1]
		last.Time, last.storedAt = last.Time.Add(testCase.donorJump), last.storedAt.Add(testCase.storeJump)
		if index := findOldestNeeded(snapshots, 30*day, day).Generation; index != testCase.expectedIndex {
			t.Errorf("%s: index=%d, expected %d", name, index, testCase.expectedIndex)
		}
	}
}
