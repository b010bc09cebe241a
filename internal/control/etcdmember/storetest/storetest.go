// Package storetest runs etcd members inside a test's own process.
package storetest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/etcdmember"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/model/config"
)

const bindTimeout = 5 * time.Second

// NewCluster returns a cluster without nodes, whose controllers c1, c2 and so
// on have free loopback ports and temporary directories.
func NewCluster(t testing.TB, controllerCount int) *config.Cluster {
	t.Helper()
	// The ports are released before the members bind them. On 127.0.0.1, another
	// test's listener or connection could take one meanwhile.
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
	var listeners []net.Listener
	reserveEndpoint := func() config.Endpoint {
		listener, err := net.Listen("tcp", host+":0")
		if err != nil {
			t.Fatal(err)
		}
		listeners = append(listeners, listener)
		return config.NewEndpoint(listener.Addr().String())
	}
	cluster, directory := config.NewCluster(), t.TempDir()
	cluster.ID = "test"
	for index := range controllerCount {
		id := fmt.Sprintf("c%d", index+1)
		cluster.Controllers = append(cluster.Controllers, config.Controller{
			Process: config.Process{ID: id, DataDirectory: filepath.Join(directory, id)},
			Admin:   reserveEndpoint(), StoreClient: reserveEndpoint(), StorePeer: reserveEndpoint(),
		})
	}
	for _, listener := range listeners {
		listener.Close()
	}
	return cluster
}

// StartMember starts the member of the controller at index in the background,
// and returns a function that stops it. The end of the test stops it too.
func StartMember(t testing.TB, cluster *config.Cluster, index int) (stop func()) {
	t.Helper()
	network, err := network.New(network.Options{})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		options := etcdmember.Options{Cluster: cluster, Self: cluster.Controllers[index], Network: network, Logger: slog.New(slog.DiscardHandler)}
		member, err := etcdmember.Start(ctx, options)
		// A child of the test's process holds a copy of each listener from its fork until its exec, even after the listener's Close.
		for deadline := time.Now().Add(bindTimeout); errors.Is(err, syscall.EADDRINUSE) && time.Now().Before(deadline); {
			time.Sleep(10 * time.Millisecond)
			member, err = etcdmember.Start(ctx, options)
		}
		if err == nil {
			err = member.Run(ctx)
			member.Close()
		}
		if ctx.Err() == nil {
			t.Error(err)
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// Connect returns a client of cluster's store, once the store has a quorum.
// dial may be nil.
func Connect(t testing.TB, cluster *config.Cluster, dial network.DialFunc) *metadata.Store {
	t.Helper()
	store, err := metadata.Connect(t.Context(), metadata.Options{Endpoints: cluster.ListStoreAddresses(), ClusterID: cluster.ID, Dial: dial})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	WaitForQuorum(t, store)
	return store
}

// WaitForQuorum returns once store serves a linearizable read.
func WaitForQuorum(t testing.TB, store *metadata.Store) {
	t.Helper()
	const maxAttempts = 30 // Each takes a second or more.
	var err error
	for range maxAttempts {
		if _, err = store.ReadShard(t.Context(), 0); err == nil {
			return
		}
	}
	t.Fatal(err)
}
