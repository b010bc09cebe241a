package metadata_test

import (
	"errors"
	"testing"

	"example.com/cascade/internal/control/etcdmember/storetest"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

func TestLayoutSwapLosesToChangeOfItsGuard(t *testing.T) {
	cluster := storetest.NewCluster(t, 1)
	storetest.StartMember(t, cluster, 0)
	store := storetest.Connect(t, cluster, nil)
	storetest.WaitForQuorum(t, store)
	revision, err := store.SwapDocument(t.Context(), metadata.Document{Key: "hold", Value: []byte("held")})
	if err != nil {
		t.Fatal(err)
	}
	layout := topology.Layout{FormatVersion: shard.FormatVersion2}
	if err := store.SwapLayoutIfUnchanged(t.Context(), 0, layout, metadata.Document{Key: "hold"}); !errors.Is(err, metadata.ErrConflict) {
		t.Errorf("a swap with an outdated guard gave error %v, expected a conflict", err)
	}
	if err := store.SwapLayoutIfUnchanged(t.Context(), 0, layout, metadata.Document{Key: "hold", Revision: revision}); err != nil {
		t.Error(err)
	}
}
