//go:build knownissues

package knownissues

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	goredis "github.com/redis/go-redis/v9"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/testing/devcluster/devtest"
)

// The two connections send what ioredis sends if the network delays its close between WATCH and EXEC.
func TestTransactionKeepsWatchAcrossUnnoticedDisconnect(t *testing.T) {
	f := startFixture(t)
	watching, reconnected, other := f.dialPrimary(), f.dialPrimary(), f.dialPrimary()
	watching.expectReply("OK", "CLIENT SETINFO LIB-NAME ioredis")
	watching.expectReply("OK", "WATCH balance")
	other.expectReply("OK", "SET balance 500")

	reconnected.expectReply("OK", "CLIENT SETINFO LIB-NAME ioredis")
	reconnected.expectReply("OK", "MULTI")
	reconnected.expectReply("QUEUED", "SET balance 1")
	reply := reconnected.sendCommand("EXEC")
	balance := other.sendCommand("GET balance")
	expectFailure(t, reply == "[OK]" && balance == "1", "EXEC got reply=%s and left balance=%s, expected an abort and 500", reply, balance)
}

func TestDirectWriteAppliesOnceAcrossCrash(t *testing.T) {
	f := startFixture(t)
	crashPrimary := func() {
		primary := f.getPrimary()
		f.runOperation(adminapi.KindResume)
		requireNoError(t, f.Kill(primary.ID))
		requireNoError(t, f.StartProcesses(primary.ID))
		requireNoError(t, f.WaitUntilHealthy(f.ctx))
		f.runOperation(adminapi.KindPause)
		requireNoError(t, f.WaitUntilHealthy(f.ctx))
	}
	library := goredis.NewClusterClient(&goredis.ClusterOptions{
		Addrs: []string{f.getPrimary().Client.Address},
		Dialer: func(ctx context.Context, network, address string) (net.Conn, error) {
			dialed, err := new(net.Dialer).DialContext(ctx, network, address)
			return lossyConnection{dialed, crashPrimary}, err
		},
	})
	defer library.Close()
	f.expectRepeatedIncrement(library)
}

// The dialer stands for a load balancer, which loses one reply and then chooses the other gateway.
func TestWriteAppliesOnceAcrossGateways(t *testing.T) {
	f := startFixture(t)
	var addresses [2]string
	for index := range addresses {
		addresses[index] = devtest.StartGateway(t, f.ListClientAddresses(), "--state-dir", t.TempDir())
		f.dialAddress(addresses[index]).expectReply("OK", "SET counter 0")
	}
	var gatewayIndex atomic.Int32
	library := goredis.NewClient(&goredis.Options{
		Dialer: func(ctx context.Context, network, _ string) (net.Conn, error) {
			dialed, err := new(net.Dialer).DialContext(ctx, network, addresses[gatewayIndex.Load()])
			return lossyConnection{dialed, func() { gatewayIndex.Store(1) }}, err
		},
	})
	defer library.Close()
	f.expectRepeatedIncrement(library)
}

func (f *fixture) expectRepeatedIncrement(library goredis.Cmdable) {
	f.t.Helper()
	err := library.Incr(f.ctx, "counter").Err()
	counter := f.dialPrimary().sendCommand("GET counter")
	expectFailure(f.t, err == nil && counter == "2", "one INCR returned error=%v and left counter=%s, expected 1", err, counter)
}
