package node

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

func TestReaderFetchesNoSnapshotThatItsLogCovers(t *testing.T) {
	donor, primary := snapshottest.NewReplica(t, snapshot.DonorOptions{}), snapshottest.NewReplica(t, snapshot.DonorOptions{})
	first, second := primary.Commit(1, 10), primary.Commit(1, 10)
	donor.Replicate(first)
	var sessionCount atomic.Int32
	donor.Intercept(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/sessions") && sessionCount.Add(1) == 2 {
			donor.Replicate(second)
		}
		next.ServeHTTP(writer, request)
	})
	r := openRuntime(t, sizedFS{vfs.NewMem()}, "/", "reader", nil)
	requireNoError(t, r.log.Append(first))
	r.host.Cluster.ID = snapshottest.ClusterID
	r.host.view.Store(&topology.ShardView{Nodes: map[string]topology.NodeSpec{"donor": {ID: "donor", AdminAddress: strings.TrimPrefix(donor.URL, "http://")}}})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	r.repairs.Rebuild(ctx, []string{"donor"})
	_ = r.close() // It returns the restart that installs the snapshot.

	checkpoint, err := storage.ReadCheckpoint(r.host.FS, datadir.Layout{FS: r.host.FS, Path: r.host.directory.StagingPath()}.StoragePath())
	if err != nil || checkpoint.Position() != second.Position() {
		t.Fatalf("the staged storage has position=%s and error=%v, expected %s", checkpoint.Position(), err, second.Position())
	}
}
