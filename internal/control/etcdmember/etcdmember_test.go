package etcdmember_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"testing"
	"time"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/etcdmember"
	"example.com/cascade/internal/control/etcdmember/storetest"
	"example.com/cascade/internal/control/metadata"
)

// After a power failure, an empty disk must not pass for a first start.
func TestMemberWithEmptyDiskDoesNotStartAlone(t *testing.T) {
	cluster := storetest.NewCluster(t, 3)
	network, err := network.New(network.Options{})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	member, err := etcdmember.Start(ctx, etcdmember.Options{
		Cluster: cluster, Self: cluster.Controllers[0], Network: network, Logger: slog.New(slog.DiscardHandler),
	})
	if err == nil {
		member.Close()
	}
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Start() = %v, expected it to wait for the other controllers", err)
	}
}

func TestMemberWithEmptyDiskJoinsAsNewMember(t *testing.T) {
	cluster := storetest.NewCluster(t, 3)
	stopFirst := storetest.StartMember(t, cluster, 0)
	storetest.StartMember(t, cluster, 1)
	store := storetest.Connect(t, cluster, nil)
	stopLast := storetest.StartMember(t, cluster, 2) // A bootstrapper may start after the store has formed.
	if _, err := store.SwapDocument(t.Context(), metadata.Document{Key: "key", Value: []byte("value")}); err != nil {
		t.Fatal(err)
	}
	lastOnly := *cluster
	lastOnly.Controllers = cluster.Controllers[2:]
	storetest.Connect(t, &lastOnly, nil)

	stopLast()
	if err := os.RemoveAll(cluster.Controllers[2].DataDirectory); err != nil {
		t.Fatal(err)
	}
	storetest.StartMember(t, cluster, 2)
	store = storetest.Connect(t, &lastOnly, nil)
	stopFirst() // The new member is now needed for a quorum.

	storetest.WaitForQuorum(t, store)
	if document, err := store.ReadDocument(t.Context(), "key"); err != nil || string(document.Value) != "value" {
		t.Fatalf("ReadDocument() = %q, %v; expected the value written before the disk was lost", document.Value, err)
	}
}
