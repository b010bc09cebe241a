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

// The last byte of the second stream arrives later than that of the first, which therefore stalls before the session does.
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
		if requestCount.Add(1) == 2 {
			time.Sleep(time.Second)
			_, _ = writer.Write([]byte{1})
			_ = http.NewResponseController(writer).Flush()
		}
		<-request.Context().Done()
	})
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
	if count := requestCount.Load(); count != 2 {
		t.Errorf("request_count=%d, expected no stream to be repeated", count)
	}
}
