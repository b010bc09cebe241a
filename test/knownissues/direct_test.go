//go:build knownissues

package knownissues

import (
	"context"
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	goredis "github.com/redis/go-redis/v9"

	"example.com/cascade/client"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
)

func TestDirectLibraryWritesWhileOnlyOthersReachPrimary(t *testing.T) {
	const observedDuration = 6 * time.Second // The Go client gets its handover after 3 s.
	f := startConfiguredFixture(t, devcluster.Options{Configure: func(cluster *config.Cluster) {
		cluster.Settings.FailureTimeout = 5 * time.Second // An election for another cause would hide the bug.
	}})
	f.runOperation(adminapi.KindResume)
	other := f.connectClient(client.Options{})
	writeWithoutRouteTo := func(blockedAddress string) error {
		library := goredis.NewClusterClient(&goredis.ClusterOptions{
			Addrs: f.ListClientAddresses(),
			Dialer: func(ctx context.Context, network, address string) (net.Conn, error) {
				if address == blockedAddress {
					return nil, syscall.EHOSTUNREACH
				}
				return new(net.Dialer).DialContext(ctx, network, address)
			},
		})
		defer library.Close()
		for deadline := time.Now().Add(observedDuration); ; time.Sleep(pollInterval) {
			other.Write(f.ctx, "INCR", "counter")
			if err := library.Set(f.ctx, "key", 1, 0).Err(); err == nil || time.Now().After(deadline) {
				return err
			}
		}
	}
	var err error
	// A slow disk can also cause a handover. The route to the successor is then blocked.
	for !errors.Is(err, syscall.EHOSTUNREACH) && f.ctx.Err() == nil {
		err = writeWithoutRouteTo(f.getPrimary().Client.Address)
	}
	expectFailure(t, errors.Is(err, syscall.EHOSTUNREACH), "after duration=%s, SET returned error=%v", observedDuration, err)
}

func TestDirectLibraryWithoutTimeoutLeavesSilentPrimary(t *testing.T) {
	const observedDuration = 5 * time.Second
	f := startFixture(t)
	former := f.getPrimary()
	library := goredis.NewClusterClient(&goredis.ClusterOptions{Addrs: f.ListClientAddresses(), ReadTimeout: -1})
	defer library.Close()
	requireNoError(t, library.Set(f.ctx, "key", 1, 0).Err())
	requireNoError(t, f.Pause(former.ID))
	defer func() { requireNoError(t, f.Resume(former.ID)) }()
	_, err := f.WaitForShard(f.ctx, 0, func(status adminapi.ShardStatus) bool { return !status.Writable })
	requireNoError(t, err)
	result := make(chan error, 1)
	go func() { result <- library.Set(f.ctx, "key", 2, 0).Err() }()
	f.runOperation(adminapi.KindResume)
	_, err = f.WaitForShard(f.ctx, 0, func(status adminapi.ShardStatus) bool { return status.Writable && status.Primary != former.ID })
	requireNoError(t, err)
	time.Sleep(observedDuration)
	expectFailure(t, len(result) == 0, "SET has result_count=%d at duration=%s after the failover, expected 1", len(result), observedDuration)
}
