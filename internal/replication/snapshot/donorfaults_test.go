package snapshot_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

func TestDonorLearnsOfDamageThatReceiverFinds(t *testing.T) {
	withRuns := []*snapshottest.Replica{snapshottest.NewReplica(t, snapshot.DonorOptions{}), snapshottest.NewReplica(t, snapshot.DonorOptions{})}
	withRuns[1].Replicate(withRuns[0].Commit(1, 500))
	for name, donors := range map[string][]*snapshottest.Replica{"run": withRuns, "record file": newRecordDonors(t, 2)} {
		donors[0].DamageStorage()
		require(t, fetch(t.Context(), vfs.NewMem(), donors[0].URL, donors[1].URL))
		if donors[0].Engine.Damage() == nil || donors[1].Engine.Damage() != nil {
			t.Errorf("%s: the damaged donor knows of damage=%v, and the intact one of %v", name, donors[0].Engine.Damage(), donors[1].Engine.Damage())
		}
	}
}

// The first stream falls silent within a chunk of HTTP. The last byte of the second arrives later, so the first stalls before the session does.
func TestSilentDonorCostsOneStallTimeout(t *testing.T) {
	t.Parallel()
	donor := snapshottest.NewReplica(t, snapshot.DonorOptions{})
	donor.Commit(1, 500)
	var requestCount atomic.Int64
	donor.Intercept(func(writer http.ResponseWriter, request *http.Request, handler http.Handler) {
		if !strings.HasSuffix(request.URL.Path, "/part") {
			handler.ServeHTTP(writer, request)
			return
		}
		connection, _, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			t.Error(err)
			return
		}
		defer connection.Close()
		const header = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"
		switch requestCount.Add(1) {
		case 1:
			_, _ = io.WriteString(connection, header+"40\r\nx")
		case 2:
			time.Sleep(time.Second)
			_, _ = io.WriteString(connection, header+"1\r\nx\r\n")
		}
		_, _ = io.Copy(io.Discard, connection)
	})
	startedAt := time.Now()
	client := snapshot.Client{HTTPClient: http.DefaultClient, URL: donor.URL, ClusterID: snapshottest.ClusterID}
	require(t, client.WithSession(t.Context(), func(ctx context.Context, session *snapshot.Session) error {
		var streams sync.WaitGroup
		for range 2 {
			streams.Go(func() {
				if session.CopyPart(ctx, snapshot.Part{Name: "unanswered", Size: 100}, io.Discard) == nil {
					t.Error("a silent donor has served a part")
				}
			})
		}
		streams.Wait()
		return nil
	}))
	if elapsed := time.Since(startedAt); elapsed >= 30*time.Second {
		t.Errorf("elapsed=%v with request_count=%d, expected about 16 s, and not two stall timeouts", elapsed, requestCount.Load())
	}
}
