package metadata_test

import (
	"context"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"testing"

	"example.com/cascade/internal/control/etcdmember/storetest"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/topology"
)

func TestWatchRereadsRestoredStoreWhoseRevisionHasGrown(t *testing.T) {
	cluster, store, stop := startStore(t)
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	createShard(t, store, "first")
	stop()
	dataDirectory, copyDirectory := cluster.Controllers[0].DataDirectory, t.TempDir()
	requireNoError(os.CopyFS(copyDirectory, os.DirFS(dataDirectory)))
	stop = storetest.StartMember(t, cluster, 0)
	storetest.WaitForQuorum(t, store)

	var isPartitioned atomic.Bool
	nextView := collect(t, watchFirstShard(storetest.Connect(t, cluster, func(ctx context.Context, address string) (net.Conn, error) {
		if isPartitioned.Load() {
			return nil, errors.New("partitioned")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	})))
	layout := must(store.ReadShard(t.Context(), 0)).Layout
	layout.Rule = durability.CrossZone
	requireNoError(store.SwapLayout(t.Context(), 0, layout))
	nextView(func(view topology.ShardView) bool { return view.Plan.Rule == durability.CrossZone })

	isPartitioned.Store(true)
	stop()
	requireNoError(errors.Join(os.RemoveAll(dataDirectory), os.CopyFS(dataDirectory, os.DirFS(copyDirectory))))
	storetest.StartMember(t, cluster, 0)
	storetest.WaitForQuorum(t, store)
	for range 10 {
		requireNoError(store.WriteDocuments(t.Context(), []metadata.Document{{Key: "unrelated", Value: []byte("1")}}))
	}
	isPartitioned.Store(false)
	nextView(func(view topology.ShardView) bool { return view.Plan.LayoutRevision == layout.Revision })
}

func TestInvalidRouteStopsNoOtherRoute(t *testing.T) {
	cluster, store, _ := startStore(t)
	record := createShard(t, store, "first")
	putValues(t, cluster, map[string][]byte{"/cascade/v1/" + cluster.ID + "/routes/1/primary": []byte("x")})
	nextRoutes := collect(t, watchRoutes(store))
	must(store.SwapShard(t.Context(), 0, publish(record, 1, "b")))
	nextRoutes(func(routes *topology.Routes) bool { return routes.Shards[0].Primary == "b" })
}
