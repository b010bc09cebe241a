package snapshot_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

// newSlowDonor returns a donor whose snapshot takes two seconds.
func newSlowDonor(t *testing.T) *snapshottest.Replica {
	t.Parallel()
	donor := snapshottest.NewReplica(t, snapshot.DonorOptions{Limiter: rate.NewLimiter(1_000_000, 10_000), MaxTransfers: 4})
	donor.Commit(1, 2000)
	return donor
}

// newUnusedDonor returns the URL of a donor that fails the test if it gets more than a probe.
func newUnusedDonor(t *testing.T) string {
	donor := snapshottest.NewReplica(t, snapshot.DonorOptions{})
	donor.Intercept(func(writer http.ResponseWriter, request *http.Request, handler http.Handler) {
		if !strings.HasSuffix(request.URL.Path, "/availability") {
			t.Errorf("request=%s went to another donor, which discards the progress", request.URL.Path)
		}
		handler.ServeHTTP(writer, request)
	})
	return donor.URL
}

func TestFetchWaitsForRestartingDonor(t *testing.T) {
	donor := newSlowDonor(t)
	var hasFailed atomic.Bool
	var sessionRequestCount atomic.Int32
	donor.Intercept(func(writer http.ResponseWriter, request *http.Request, handler http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/sessions") {
			sessionRequestCount.Add(1)
		}
		if hasFailed.Load() && sessionRequestCount.Load() < 3 {
			panic(http.ErrAbortHandler)
		}
		body := recordResponse(handler, request)
		if len(body) > 1_500_000 {
			if body = body[:1_500_000]; hasFailed.Swap(true) {
				t.Error("the largest file was sent again from its start")
			}
		}
		_, _ = writer.Write(body)
	})
	disk := vfs.NewCrashableMem()
	require(t, fetch(t.Context(), disk, donor.URL, newUnusedDonor(t)))
	requireCopy(t, disk, donor)
}

func TestRestartedFetchReturnsToItsDonor(t *testing.T) {
	donor, disk := newSlowDonor(t), vfs.NewCrashableMem()
	ctx, interrupt := context.WithCancel(t.Context())
	donor.Intercept(func(writer http.ResponseWriter, request *http.Request, handler http.Handler) {
		if handler.ServeHTTP(writer, request); isFileRequest(request) {
			interrupt()
		}
	})
	if fetch(ctx, disk, donor.URL) == nil {
		t.Fatal("the interrupted fetch succeeded")
	}
	require(t, fetch(t.Context(), disk, newUnusedDonor(t), donor.URL))
	requireCopy(t, disk, donor)
}

func TestFetchMakesRoomForSpooledLog(t *testing.T) {
	donor, disk := newSlowDonor(t), vfs.NewCrashableMem()
	commitOnce := sync.OnceFunc(func() {
		for range 5 {
			donor.Commit(1, 1000)
		}
	})
	donor.Intercept(func(writer http.ResponseWriter, request *http.Request, handler http.Handler) {
		if isFileRequest(request) {
			commitOnce()
		}
		handler.ServeHTTP(writer, request)
	})
	errFull := errors.New("the spooled log has filled the disk")
	var sizes []int64
	err := snapshot.Fetch(t.Context(), snapshot.FetchOptions{
		FS: disk, Directory: "/staging", HTTPClient: http.DefaultClient, ClusterID: snapshottest.ClusterID,
		DonorURLs: func() []string { return []string{donor.URL} },
		MakeRoom: func(size int64) error {
			if sizes = append(sizes, size); len(sizes) > 1 {
				return errFull
			}
			return nil
		},
	})
	if !errors.Is(err, errFull) {
		t.Fatalf("Fetch asked for sizes=%v and returned %v, expected errFull", sizes, err)
	}
}

func TestFetchChecksRoomWithoutSpooledLog(t *testing.T) {
	donor := snapshottest.NewReplica(t, snapshot.DonorOptions{})
	donor.Commit(1, 10)
	errFull, callCount := errors.New("another node has filled the disk"), 0
	err := snapshot.Fetch(t.Context(), snapshot.FetchOptions{
		FS: vfs.NewMem(), Directory: "/staging", HTTPClient: http.DefaultClient, ClusterID: snapshottest.ClusterID,
		DonorURLs: func() []string { return []string{donor.URL} },
		MakeRoom: func(int64) error {
			if callCount++; callCount > 1 {
				return errFull
			}
			return nil
		},
	})
	if !errors.Is(err, errFull) {
		t.Fatalf("Fetch returned %v after call_count=%d, expected errFull", err, callCount)
	}
}

func TestSpooledSegmentsFitInReserve(t *testing.T) {
	const reserveSize = 4 << 20
	donor, disk := snapshottest.NewReplica(t, snapshot.DonorOptions{}), vfs.NewMem()
	donor.Commit(1, 10)
	commitOnce := sync.OnceFunc(func() {
		for range 60 {
			donor.Commit(1, 100)
		}
	})
	donor.Intercept(func(writer http.ResponseWriter, request *http.Request, handler http.Handler) {
		if isFileRequest(request) {
			commitOnce()
		}
		handler.ServeHTTP(writer, request)
	})
	snapshottest.Require(t, snapshot.Fetch(t.Context(), snapshot.FetchOptions{
		FS: disk, Directory: "/staging", HTTPClient: http.DefaultClient, ClusterID: snapshottest.ClusterID,
		DonorURLs: func() []string { return []string{donor.URL} }, ReserveSize: reserveSize,
	}))
	names, err := disk.List("/staging/log")
	snapshottest.Require(t, err)
	var totalSize, maxSize int64
	for _, name := range names {
		info, err := disk.Stat("/staging/log/" + name)
		snapshottest.Require(t, err)
		totalSize, maxSize = totalSize+info.Size(), max(maxSize, info.Size())
	}
	if totalSize < reserveSize || maxSize > reserveSize/2 {
		t.Errorf("the spool has total_size=%d and a segment of size=%d beside reserve_size=%d", totalSize, maxSize, reserveSize)
	}
}

func TestFetchLeavesUnresponsiveDonor(t *testing.T) {
	const maxDuration = 30 * time.Second
	for name, suffix := range map[string]string{"export hangs": "/sessions", "transfer hangs": "/part"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			frozen, healthy := snapshottest.NewReplica(t, snapshot.DonorOptions{}), snapshottest.NewReplica(t, snapshot.DonorOptions{})
			frozen.Commit(1, 100)
			healthy.Commit(1, 100)
			var isFrozen atomic.Bool
			frozen.Intercept(func(writer http.ResponseWriter, request *http.Request, handler http.Handler) {
				if strings.HasSuffix(request.URL.Path, suffix) || isFrozen.Load() {
					isFrozen.Store(true)
					_, _ = io.Copy(io.Discard, request.Body) // The server then notices a closed connection.
					<-request.Context().Done()
					return
				}
				handler.ServeHTTP(writer, request)
			})
			ctx, cancel := context.WithTimeout(t.Context(), maxDuration)
			defer cancel()
			disk := vfs.NewCrashableMem()
			require(t, fetch(ctx, disk, frozen.URL, healthy.URL))
			requireCopy(t, disk, healthy)
		})
	}
}

// One at a time, these donors would take 80 s or more.
func TestFetchAsksUnresponsiveDonorsTogether(t *testing.T) {
	const donorCount, maxDuration = 20, 30 * time.Second
	for name, hangingSuffix := range map[string]string{"silent": "", "export hangs": "/sessions"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			frozen := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if _, _ = io.Copy(io.Discard, request.Body); strings.HasSuffix(request.URL.Path, hangingSuffix) {
					<-request.Context().Done()
				}
				_, _ = io.WriteString(writer, "{}")
			}))
			defer frozen.Close()
			var urls []string
			for index := range donorCount {
				urls = append(urls, fmt.Sprintf("%s/%d", frozen.URL, index))
			}
			healthy, disk := snapshottest.NewReplica(t, snapshot.DonorOptions{}), vfs.NewCrashableMem()
			healthy.Commit(1, 100)
			ctx, cancel := context.WithTimeout(t.Context(), maxDuration)
			defer cancel()
			require(t, fetch(ctx, disk, append(urls, healthy.URL)...))
			requireCopy(t, disk, healthy)
		})
	}
}

func TestFetchUsesDonorWithoutAvailabilityPath(t *testing.T) {
	donor, disk := snapshottest.NewReplica(t, snapshot.DonorOptions{}), vfs.NewCrashableMem()
	donor.Commit(1, 100)
	donor.Intercept(func(writer http.ResponseWriter, request *http.Request, handler http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/availability") {
			handler = http.NotFoundHandler()
		}
		handler.ServeHTTP(writer, request)
	})
	require(t, fetch(t.Context(), disk, donor.URL))
	requireCopy(t, disk, donor)
}

func TestRestartedFetchReplacesItsAbandonedSession(t *testing.T) {
	donor, disk := snapshottest.NewReplica(t, snapshot.DonorOptions{MaxTransfers: 1, SessionTimeout: time.Hour}), vfs.NewCrashableMem()
	donor.Commit(1, 100)
	ctx, crash := context.WithCancel(t.Context())
	donor.Intercept(func(writer http.ResponseWriter, request *http.Request, handler http.Handler) {
		if isFileRequest(request) {
			crash()
		} else if request.Method != http.MethodDelete {
			handler.ServeHTTP(writer, request)
		}
	})
	if fetch(ctx, disk, donor.URL) == nil {
		t.Fatal("the interrupted fetch succeeded")
	}
	donor.Intercept(nil)
	require(t, fetch(t.Context(), disk, donor.URL, newUnusedDonor(t)))
	requireCopy(t, disk, donor)
}

func TestFetchWaitsForBusyNearbyDonor(t *testing.T) {
	donor, distantURL := snapshottest.NewReplica(t, snapshot.DonorOptions{}), newUnusedDonor(t)
	donor.Commit(1, 100)
	var requestCount atomic.Int32
	donor.Intercept(func(writer http.ResponseWriter, request *http.Request, handler http.Handler) {
		if requestCount.Add(1) <= 2 {
			writer.WriteHeader(http.StatusTooManyRequests)
			return
		}
		handler.ServeHTTP(writer, request)
	})
	disk := vfs.NewCrashableMem()
	require(t, snapshot.Fetch(t.Context(), snapshot.FetchOptions{
		FS: disk, Directory: "/staging", HTTPClient: http.DefaultClient, ClusterID: snapshottest.ClusterID,
		DonorURLs: func() []string { return []string{donor.URL, distantURL} },
		IsDistant: func(url string) bool { return url == distantURL },
	}))
	requireCopy(t, disk, donor)
}
