package snapshot_test

import (
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/time/rate"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

var require = snapshottest.Require

func newClient(replica *snapshottest.Replica) snapshot.Client {
	return snapshot.Client{HTTPClient: http.DefaultClient, URL: replica.URL, ClusterID: snapshottest.ClusterID}
}

func fetch(ctx context.Context, disk vfs.FS, donorURLs ...string) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return snapshot.Fetch(ctx, snapshot.FetchOptions{
		FS: disk, Directory: "/staging", HTTPClient: http.DefaultClient, ClusterID: snapshottest.ClusterID,
		DonorURLs: func() []string { return donorURLs },
	})
}

// requireCopy checks that the synced part of disk, with its log replayed, has the state of source.
func requireCopy(t *testing.T, disk *vfs.MemFS, source *snapshottest.Replica) {
	t.Helper()
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	engine, err := storage.Open(storage.Options{FS: disk, Directory: "/staging/storage", MemoryBudget: snapshottest.MemoryBudget})
	require(t, err)
	defer engine.Close()
	log, err := wal.Open(wal.Options{FS: disk, Directory: "/staging/log"})
	require(t, err)
	cursor, err := log.NewCursor(engine.AppliedSequence())
	require(t, err)
	for cursor.Position() != log.Last() {
		frames, err := cursor.Next(math.MaxUint64, 1<<20)
		require(t, errors.Join(err, engine.Apply(frames)))
	}
	actual, expected := snapshottest.ComputeChecksum(t, engine), snapshottest.ComputeChecksum(t, source.Engine)
	if actual != expected || log.Last() != source.Log.Last() {
		t.Fatalf("copy has checksum=%v at %s, expected %v at %s", actual, log.Last(), expected, source.Log.Last())
	}
}

func isFileRequest(request *http.Request) bool { return strings.HasSuffix(request.URL.Path, "/part") }

func recordResponse(donor http.Handler, request *http.Request) []byte {
	recorder := httptest.NewRecorder()
	donor.ServeHTTP(recorder, request)
	return recorder.Body.Bytes()
}

func TestFetchSpoolsTheLogThatTheDonorWouldPurge(t *testing.T) {
	donor := snapshottest.NewReplica(t, snapshot.DonorOptions{Limiter: rate.NewLimiter(1<<30, 10_000)})
	donor.Commit(1, 500)
	var once sync.Once
	donor.Intercept(func(writer http.ResponseWriter, request *http.Request, handler http.Handler) {
		if isFileRequest(request) {
			once.Do(func() {
				for range 20 {
					donor.Commit(2, 10)
				}
				donor.Purge()
			})
		}
		handler.ServeHTTP(writer, request)
	})
	disk := vfs.NewCrashableMem()
	require(t, fetch(t.Context(), disk, donor.URL))
	requireCopy(t, disk, donor)
	if exports, _ := fsutil.ListSorted(donor.FS, "/exports"); len(exports) > 0 || donor.Donor.RetainedSequence() != math.MaxUint64 {
		t.Fatalf("donor keeps exports=%v and the log after sequence=%d", exports, donor.Donor.RetainedSequence())
	}
}

func TestFetchResumesAfterCorruptChunks(t *testing.T) {
	donor := snapshottest.NewReplica(t, snapshot.DonorOptions{})
	donor.Commit(1, 2000)
	var sessionCount, corruptCount atomic.Int32
	donor.Intercept(func(writer http.ResponseWriter, request *http.Request, handler http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/sessions") {
			sessionCount.Add(1)
		}
		if !isFileRequest(request) {
			handler.ServeHTTP(writer, request)
			return
		}
		body := recordResponse(handler, request)
		if secondChunkOffset := 300_000; len(body) > secondChunkOffset {
			body[secondChunkOffset] ^= 1
			corruptCount.Add(1)
		}
		_, _ = writer.Write(body)
	})
	disk := vfs.NewCrashableMem()
	require(t, fetch(t.Context(), disk, donor.URL))
	requireCopy(t, disk, donor)
	if sessionCount.Load() != 1 || corruptCount.Load() == 0 {
		t.Fatalf("session_count=%d corrupt_count=%d, expected one session with corrupt chunks", sessionCount.Load(), corruptCount.Load())
	}
}

// The two donors have files with the same names and sizes, but other contents.
func TestFetchSurvivesDonorDeath(t *testing.T) {
	first, second := snapshottest.NewReplica(t, snapshot.DonorOptions{}), snapshottest.NewReplica(t, snapshot.DonorOptions{})
	first.Commit(1, 2000)
	second.Commit(1, 2000)
	var isDead atomic.Bool
	first.Intercept(func(writer http.ResponseWriter, request *http.Request, handler http.Handler) {
		if isDead.Load() {
			panic(http.ErrAbortHandler)
		}
		body := recordResponse(handler, request)
		if len(body) > 300_000 {
			body = body[:300_000]
			isDead.Store(true)
		}
		_, _ = writer.Write(body)
	})
	disk := vfs.NewCrashableMem()
	require(t, fetch(t.Context(), disk, first.URL, second.URL))
	requireCopy(t, disk, second)
	if !isDead.Load() {
		t.Fatal("the first donor did not die")
	}
}

func TestFetchKeepsTheFilesOfAnEarlierProcess(t *testing.T) {
	donor := snapshottest.NewReplica(t, snapshot.DonorOptions{})
	donor.Commit(1, 10_000)
	disk := vfs.NewCrashableMem()
	require(t, fetch(t.Context(), disk, donor.URL))
	require(t, fsutil.WriteFile(disk, "/staging/storage/stale", nil))
	donor.Commit(1, 10)
	var sentSize atomic.Int64
	donor.Intercept(func(writer http.ResponseWriter, request *http.Request, handler http.Handler) {
		size, _ := writer.Write(recordResponse(handler, request))
		sentSize.Add(int64(size))
	})
	require(t, fetch(t.Context(), disk, donor.URL))
	requireCopy(t, disk, donor)
	if hasStale, _ := fsutil.Exists(disk, "/staging/storage/stale"); hasStale || sentSize.Load() > 200_000 {
		t.Fatalf("second fetch has stale_file=%t and received size=%d of 10 MB again", hasStale, sentSize.Load())
	}
}

func TestFetchRefusesDamagedDonor(t *testing.T) {
	damaged, intact := snapshottest.NewReplica(t, snapshot.DonorOptions{}), snapshottest.NewReplica(t, snapshot.DonorOptions{})
	intact.Replicate(damaged.Commit(1, 500))
	damaged.DamageStorage()
	disk := vfs.NewCrashableMem()
	require(t, fetch(t.Context(), disk, damaged.URL, intact.URL))
	requireCopy(t, disk, intact)
}

// After a failed fsync, Linux keeps the data readable but never writes it.
func TestFetchRewritesFileAfterFailedSync(t *testing.T) {
	donor := snapshottest.NewReplica(t, snapshot.DonorOptions{})
	donor.Commit(1, 500)
	var failedPath atomic.Value
	var isRewritten atomic.Bool
	disk := vfs.NewCrashableMem()
	require(t, fetch(t.Context(), errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync && strings.HasSuffix(operation.Path, ".run") && failedPath.CompareAndSwap(nil, operation.Path) {
			return syscall.EIO
		}
		if operation.Kind == errorfs.OpFileWriteAt && operation.Path == failedPath.Load() {
			isRewritten.Store(true)
		}
		return nil
	})), donor.URL))
	if !isRewritten.Load() {
		t.Fatalf("path=%v was not written again after its fsync failed", failedPath.Load())
	}
	requireCopy(t, disk, donor)
}

func TestReceiverRefusesNamesOutsideStaging(t *testing.T) {
	donor := snapshottest.NewReplica(t, snapshot.DonorOptions{})
	donor.Intercept(func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		_, _ = writer.Write([]byte(`{"session_id":"A","files":[{"name":"../../state.0","size":0}]}`))
	})
	if err := newClient(donor).WithSession(t.Context(), nil); err == nil || !strings.Contains(err.Error(), "invalid snapshot file") {
		t.Fatalf("WithSession returned %v", err)
	}
}

func getStatusCode(err error) int {
	response := &jsonhttp.Error{}
	errors.As(err, &response)
	return response.StatusCode
}

func TestDonorServesOnlyPartsOfTheExport(t *testing.T) {
	donor := snapshottest.NewReplica(t, snapshot.DonorOptions{})
	require(t, newClient(donor).WithSession(t.Context(), func(ctx context.Context, session *snapshot.Session) error {
		file := session.Files[0]
		for _, part := range []snapshot.Part{
			{Name: "../../log/000000000001.log", Size: 1}, {Name: file.Name, Offset: -1, Size: 1}, {Name: file.Name, Offset: file.Size, Size: 1},
		} {
			if err := session.CopyPart(ctx, part, io.Discard); getStatusCode(err) != http.StatusBadRequest {
				t.Errorf("CopyPart(%+v) returned %v", part, err)
			}
		}
		return nil
	}))
}

func TestDonorLimitsAndExpiresSessions(t *testing.T) {
	donor := snapshottest.NewReplica(t, snapshot.DonorOptions{MaxTransfers: 1})
	err := newClient(donor).WithSession(t.Context(), func(ctx context.Context, _ *snapshot.Session) error {
		return newClient(donor).WithSession(ctx, nil)
	})
	if getStatusCode(err) != http.StatusTooManyRequests {
		t.Fatalf("second session returned %v", err)
	}

	donor = snapshottest.NewReplica(t, snapshot.DonorOptions{SessionTimeout: time.Millisecond})
	err = newClient(donor).WithSession(t.Context(), func(ctx context.Context, session *snapshot.Session) error {
		for donor.Donor.RetainedSequence() != math.MaxUint64 {
			runtime.Gosched()
		}
		_, err := session.GetDigest(ctx, snapshot.Part{})
		return err
	})
	if getStatusCode(err) != http.StatusNotFound {
		t.Fatalf("expired session returned %v", err)
	}
}

func TestReadLog(t *testing.T) {
	donor := snapshottest.NewReplica(t, snapshot.DonorOptions{GetChildLimit: func(shard string) (gtid.Sequence, bool) { return 60, shard == "2" }})
	purged := donor.Commit(1, 20).Position()
	donor.Commit(1, 20)
	retained, last := donor.Commit(2, 20).Position(), donor.Commit(2, 1).Position()
	donor.Purge()
	uncommitted := frame.Build(last, frame.Header{Kind: frame.KindChecksum, Epoch: 2, Count: 1}, nil)
	require(t, donor.Log.Append(uncommitted))
	testCases := []struct {
		name               string
		shard              int
		after              gtid.Position
		expectedStatusCode int
		expectedFrameCount int
	}{
		{"only committed frames", 0, retained, 0, 1},
		{"at the end", 0, last, 0, 0},
		{"donor is behind", 0, uncommitted.Position(), http.StatusServiceUnavailable, 0},
		{"purged", 0, purged, http.StatusGone, 0},
		{"another hash", 0, gtid.Position{GTID: retained.GTID}, http.StatusConflict, 0},
		{"longer older epoch", 0, gtid.Position{GTID: gtid.GTID{Epoch: 1, Sequence: 99}}, http.StatusConflict, 0},
		{"another shard", 1, retained, http.StatusMisdirectedRequest, 0},
		{"a child at its fork", 2, retained, 0, 0},
	}
	for _, testCase := range testCases {
		client, frameCount := newClient(donor), 0
		client.Shard = testCase.shard
		err := client.ReadLog(t.Context(), testCase.after, func(frame.Frame) error { frameCount++; return nil })
		if getStatusCode(err) != testCase.expectedStatusCode || frameCount != testCase.expectedFrameCount {
			t.Errorf("%s: read frame_count=%d with error %v", testCase.name, frameCount, err)
		}
	}
}
