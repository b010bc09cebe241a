package metadata_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/etcdmember/storetest"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

const waitTimeout = 30 * time.Second

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func startStore(t *testing.T) (cluster *config.Cluster, store *metadata.Store, stop func()) {
	t.Helper()
	t.Parallel()
	cluster = storetest.NewCluster(t, 1)
	stop = storetest.StartMember(t, cluster, 0)
	return cluster, storetest.Connect(t, cluster, nil), stop
}

// createShard creates shard 0 of 2, with nodes a and b, and returns its record.
func createShard(t *testing.T, store *metadata.Store, nonce string) shard.Record {
	t.Helper()
	record := shard.Record{StoreID: must(store.InitializeCluster(t.Context(), 2, nonce))}
	layout := topology.NewLayout([]topology.NodeSpec{{ID: "a"}, {ID: "b"}}, durability.Majority)
	if err := store.ReplaceShard(t.Context(), 0, record, layout); err != nil {
		t.Fatal(err)
	}
	return must(store.ReadShard(t.Context(), 0)).Record
}

func publish(record shard.Record, epoch gtid.Epoch, primary string) shard.Record {
	record.Epoch, record.PrimaryEpoch, record.Primary = epoch, epoch, primary
	return record
}

// collect runs watch until the test ends, and returns a function that returns
// its next value that matches.
func collect[T any](t *testing.T, watch func(context.Context, func(T))) func(matches func(T) bool) T {
	values := make(chan T, 1000)
	go watch(t.Context(), func(value T) { values <- value })
	return func(matches func(T) bool) T {
		t.Helper()
		for timeout := time.After(waitTimeout); ; {
			select {
			case value := <-values:
				if matches(value) {
					return value
				}
			case <-timeout:
				t.Fatalf("the watch gave no matching value within timeout=%v", waitTimeout)
			}
		}
	}
}

func watchFirstShard(store *metadata.Store) func(context.Context, func(topology.ShardView)) {
	return func(ctx context.Context, onChange func(topology.ShardView)) { store.WatchShard(ctx, 0, onChange) }
}

func TestNodesCannotCreateShardRecord(t *testing.T) {
	_, store, _ := startStore(t)
	if _, err := store.SwapShard(t.Context(), 0, shard.Record{Epoch: 1}); !errors.Is(err, topology.ErrNoShardRecord) {
		t.Errorf("SwapShard() = %v; expected ErrNoShardRecord", err)
	}
	if _, err := store.ReadBoot(t.Context(), 0, "a"); !errors.Is(err, topology.ErrNoShardRecord) {
		t.Errorf("ReadBoot() = %v; expected ErrNoShardRecord", err)
	}
}

func TestSwapShardComparesRevisionAndIdentity(t *testing.T) {
	_, store, _ := startStore(t)
	original := createShard(t, store, "first")

	// A record that returns to an earlier value still has a later revision (S1).
	restored := original
	restored.Revision = must(store.SwapShard(t.Context(), 0, publish(original, 1, "a"))).Revision
	current := must(store.SwapShard(t.Context(), 0, restored))
	foreign := publish(current, 9, "b")
	foreign.StoreID += "-other"
	for name, loser := range map[string]shard.Record{"late": publish(original, 9, "b"), "foreign": foreign} {
		if actual := must(store.SwapShard(t.Context(), 0, loser)); actual.Revision != current.Revision || actual.Epoch != 0 {
			t.Errorf("the %s swap returned %+v; expected the unchanged %+v", name, actual, current)
		}
	}
}

func TestConcurrentSwapsHaveOneWinner(t *testing.T) {
	_, store, _ := startStore(t)
	record := createShard(t, store, "first")
	results := make([]string, 8)
	var group sync.WaitGroup
	for index := range results {
		group.Go(func() {
			results[index] = must(store.SwapShard(t.Context(), 0, publish(record, 1, fmt.Sprint(index)))).Primary
		})
	}
	group.Wait()
	for _, primary := range results {
		if primary != results[0] {
			t.Fatalf("the swaps returned different records: %v", results)
		}
	}
}

func TestBootViewAndReplacement(t *testing.T) {
	cluster, store, _ := startStore(t)
	record := createShard(t, store, "first")
	prefix := "/cascade/v1/" + cluster.ID
	putValues(t, cluster, map[string][]byte{
		prefix + "/boot/0/a":      []byte(`{"incarnation":"x","boot_counter":1}`),
		prefix + "/watermarks/0/": []byte(`{"a":{"incarnation":"x","epoch":1,"sequence":7}}`),
	})
	boot, watermark := shard.BootRecord{Incarnation: "x", BootCounter: 1}, shard.Watermark{Incarnation: "x", Epoch: 1, Sequence: 7}
	if view := must(store.ReadBoot(t.Context(), 0, "a")); view.Boot != boot || view.Watermark != watermark || view.Record.Revision != record.Revision {
		t.Errorf("ReadBoot() = %+v; expected %+v and %+v", view, boot, watermark)
	}

	replacement := shard.Record{StoreID: must(store.InitializeCluster(t.Context(), 2, "second"))}
	if err := store.ReplaceShard(t.Context(), 0, replacement, topology.Layout{}); !errors.Is(err, metadata.ErrConflict) {
		t.Errorf("creating a shard that exists returned %v; expected ErrConflict", err)
	}
	replacement.Revision = record.Revision
	if err := store.ReplaceShard(t.Context(), 0, replacement, topology.Layout{}); err != nil {
		t.Fatal(err)
	}
	if view := must(store.ReadBoot(t.Context(), 0, "a")); view.Boot != (shard.BootRecord{}) || view.Watermark != (shard.Watermark{}) {
		t.Errorf("ReadBoot() = %+v after a replacement; expected no boot record or watermark", view)
	}
	if _, err := store.InitializeCluster(t.Context(), 3, "third"); err == nil {
		t.Error("InitializeCluster changed the shard count")
	}
}

func TestRecordOfAnotherEtcdClusterIsRefused(t *testing.T) {
	_, store, _ := startStore(t)
	if err := store.ReplaceShard(t.Context(), 0, shard.Record{StoreID: "0000000000000001-nonce"}, topology.Layout{}); err != nil {
		t.Fatal(err)
	}
	if _, err := store.ReadBoot(t.Context(), 0, "a"); !errors.Is(err, topology.ErrRestoredStore) {
		t.Errorf("ReadBoot() = %v; expected ErrRestoredStore", err)
	}
	if shard := must(store.ReadShard(t.Context(), 0)); !shard.Restored {
		t.Errorf("ReadShard() = %+v; expected Restored", shard)
	}
}

func TestRoutesChangeOnlyWithPrimaryOrMembers(t *testing.T) {
	_, store, _ := startStore(t)
	nextView, nextRoutes := collect(t, watchFirstShard(store)), collect(t, watchRoutes(store))
	record := createShard(t, store, "first")
	initial := nextRoutes(func(routes *topology.Routes) bool { return len(routes.Shards[0].Nodes) == 2 })

	layout := must(store.ReadShard(t.Context(), 0)).Layout
	layout.Parents["b"] = "a"
	if err := store.SwapLayout(t.Context(), 0, layout); err != nil {
		t.Fatal(err)
	}
	nextView(func(view topology.ShardView) bool { return view.Plan.Peers[1].Parent == "a" })
	layout.Paused = true
	if err := store.SwapLayout(t.Context(), 0, layout); !errors.Is(err, metadata.ErrConflict) {
		t.Errorf("SwapLayout() at an old revision = %v; expected ErrConflict", err)
	}
	record.Epoch = 1
	record = must(store.SwapShard(t.Context(), 0, record))
	must(store.SwapShard(t.Context(), 0, publish(record, 1, "b")))

	if routes := nextRoutes(func(*topology.Routes) bool { return true }); routes.Shards[0].Primary != "b" {
		t.Errorf("a re-parent or an allocation woke the routes watch with %+v", routes.Shards[0])
	}
	if initial.Shards[0].Primary != "" {
		t.Error("the watch changed routes that it had already returned")
	}
}

func TestRoutesTellOtherShardsOfRevokedCertificates(t *testing.T) {
	_, store, _ := startStore(t)
	nextRoutes := collect(t, watchRoutes(store))
	createShard(t, store, "first")
	layout := must(store.ReadShard(t.Context(), 0)).Layout
	layout.Nodes["a"], layout.AdmittedKeys = topology.NodeSpec{ID: "a", Role: shard.RoleVoter}, map[string][]string{"a": {"new"}}
	if err := store.SwapLayout(t.Context(), 0, layout); err != nil {
		t.Fatal(err)
	}
	route := nextRoutes(func(routes *topology.Routes) bool { return len(routes.Shards[0].Admissions) > 0 }).Shards[0]
	if !route.AcceptsVoter("a", network.Certificate{KeyID: "new"}) || route.AcceptsVoter("a", network.Certificate{KeyID: "leaked"}) || route.AcceptsVoter("removed", network.Certificate{}) {
		t.Errorf("route=%+v, expected that it accepts only the new key of node a", route)
	}
}

func TestWatchesFollowRebuiltStore(t *testing.T) {
	cluster, store, stop := startStore(t)
	nextView, nextRoutes := collect(t, watchFirstShard(store)), collect(t, watchRoutes(store))
	record := createShard(t, store, "first")
	for epoch := range gtid.Epoch(10) {
		record = must(store.SwapShard(t.Context(), 0, publish(record, epoch+1, "a")))
	}
	nextView(func(view topology.ShardView) bool { return view.Record.Epoch == 10 })

	stop()
	if err := os.RemoveAll(cluster.Controllers[0].DataDirectory); err != nil {
		t.Fatal(err)
	}
	storetest.StartMember(t, cluster, 0)
	storetest.WaitForQuorum(t, store)
	record = must(store.SwapShard(t.Context(), 0, publish(createShard(t, store, "second"), 11, "b")))

	nextView(func(view topology.ShardView) bool {
		return view.Record.StoreID == record.StoreID && view.Record.Primary == "b"
	})
	nextRoutes(func(routes *topology.Routes) bool { return routes.Shards[0].Primary == "b" })
}

// blackholeConnection discards what it receives while its address is blackholed, as if the member were paused.
type blackholeConnection struct {
	net.Conn
	isMuted func() bool
}

func (c blackholeConnection) Read(buffer []byte) (int, error) {
	for {
		if size, err := c.Conn.Read(buffer); err != nil || !c.isMuted() {
			return size, err
		}
	}
}

func TestSwapsAndWatchesSurviveSilentMember(t *testing.T) {
	t.Parallel()
	cluster := storetest.NewCluster(t, 3)
	for index := range cluster.Controllers {
		storetest.StartMember(t, cluster, index)
	}
	record := createShard(t, storetest.Connect(t, cluster, nil), "first")

	// The client is made to use the first member, which then falls silent.
	first := cluster.Controllers[0].StoreClient.Address
	var isFirstSilent atomic.Bool
	store := storetest.Connect(t, cluster, func(ctx context.Context, address string) (net.Conn, error) {
		if address != first && !isFirstSilent.Load() {
			return nil, errors.New("connection refused")
		}
		connection, err := network.DialTCP(ctx, address)
		return blackholeConnection{connection, func() bool { return address == first && isFirstSilent.Load() }}, err
	})
	nextView := collect(t, watchFirstShard(store))
	record = must(store.SwapShard(t.Context(), 0, publish(record, 1, "a")))
	nextView(func(view topology.ShardView) bool { return view.Record.Primary == "a" })
	isFirstSilent.Store(true)

	// The silent member applies the first attempt, so the one that is answered loses to it.
	if current := must(store.SwapShard(t.Context(), 0, publish(record, 2, "b"))); current.Primary != "b" {
		t.Errorf("SwapShard() = %+v; expected primary b", current)
	}
	nextView(func(view topology.ShardView) bool { return view.Record.Primary == "b" })
}

func TestDocumentsArePagedAndTruncated(t *testing.T) {
	_, store, _ := startStore(t)
	documents := []metadata.Document{{Key: "other", Value: []byte("x")}}
	for index := range 250 {
		documents = append(documents, metadata.Document{Key: fmt.Sprintf("log/%03d", index), Value: []byte("x")})
	}
	if err := errors.Join(store.WriteDocuments(t.Context(), documents), store.TruncateDocuments(t.Context(), "log/", 200)); err != nil {
		t.Fatal(err)
	}
	page := must(store.ListDocuments(t.Context(), "log/", "log/149", 100))
	if len(page) != 50 || page[0].Key != "log/150" || page[49].Key != "log/199" {
		t.Errorf("ListDocuments() returned %d documents; expected log/150 to log/199", len(page))
	}
	if other := must(store.ReadDocument(t.Context(), "other")); other.Revision == 0 {
		t.Error("TruncateDocuments deleted a document outside its prefix")
	}
}

func watchRoutes(store *metadata.Store) func(context.Context, func(*topology.Routes)) {
	return func(ctx context.Context, onChange func(*topology.Routes)) { store.WatchRoutes(ctx, nil, onChange) }
}

func TestWatchErrorLastsWhileStoreIsUnreachable(t *testing.T) {
	cluster, store, stop := startStore(t)
	go store.WatchShard(t.Context(), 0, func(topology.ShardView) {})
	waitForError := func(isExpected bool) {
		t.Helper()
		for deadline := time.Now().Add(waitTimeout); (store.GetWatchError() != nil) != isExpected; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("GetWatchError() = %v, is_expected=%t", store.GetWatchError(), isExpected)
			}
		}
	}
	stop()
	waitForError(true)
	storetest.StartMember(t, cluster, 0)
	waitForError(false)
}
