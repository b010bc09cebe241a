//go:build knownissues

package knownissues

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"
	goredis "github.com/redis/go-redis/v9"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster/devtest"
)

// The two connections send what ioredis sends with disableClientInfo and without enableReadyCheck if it reloads the topology between WATCH and EXEC.
func TestTransactionOfUnnamedLibraryKeepsWatch(t *testing.T) {
	f := startFixture(t)
	f.dialPrimary().expectReply("OK", "WATCH balance")
	f.switchOver()
	other, reloaded := f.dialPrimary(), f.dialPrimary()
	other.expectReply("OK", "SET balance 500")
	reply := reloaded.sendTransaction("SET balance 1")
	balance := other.sendCommand("GET balance")
	expectFailure(t, reply == "[OK]" && balance == "1", "EXEC got reply=%s and left balance=%s, expected an abort and 500", reply, balance)
}

// The two connections send what ioredis sends behind a load balancer that ends the first between WATCH and EXEC.
func TestTransactionKeepsWatchAcrossGateways(t *testing.T) {
	f := startFixture(t)
	connectIORedis := func() connection {
		connected := f.dialAddress(devtest.StartGateway(t, f.ListClientAddresses(), "--state-dir", t.TempDir()))
		connected.expectReply("OK", "CLIENT SETINFO LIB-NAME ioredis")
		return connected
	}
	watching, other := connectIORedis(), f.dialPrimary()
	watching.expectReply("OK", "WATCH balance")
	requireNoError(t, watching.Close())
	other.expectReply("OK", "SET balance 500")
	reply := connectIORedis().sendTransaction("SET balance 1")
	balance := other.sendCommand("GET balance")
	expectFailure(t, reply == "[OK]" && balance == "1", "EXEC got reply=%s and left balance=%s, expected an abort and 500", reply, balance)
}

func TestUnrelatedTransactionSucceedsAfterSwitchover(t *testing.T) {
	f := startFixture(t)
	watching := f.dialPrimary()
	watching.expectReply("OK", "CLIENT SETINFO LIB-NAME ioredis")
	watching.expectReply("OK", "WATCH balance")
	if reply := watching.sendTransaction("SET balance 1"); reply != "[OK]" {
		t.Fatalf("the transaction before the switchover got reply=%q", reply)
	}
	f.switchOver()
	unrelated := f.dialPrimary()
	unrelated.expectReply("OK", "CLIENT SETINFO LIB-NAME ioredis")
	reply := unrelated.sendTransaction("SET unrelated 1")
	expectFailure(t, strings.Contains(reply, "WATCH") && unrelated.sendCommand("EXISTS unrelated") == "0", "EXEC got reply=%q, expected [OK]", reply)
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

// lingeringConnection stands for a proxy that does not pass on its client's close.
type lingeringConnection struct{ net.Conn }

func (lingeringConnection) Close() error { return nil }

func TestWriteAppliesOnceAcrossUnnoticedDisconnect(t *testing.T) {
	f := startFixture(t)
	address := devtest.StartGateway(t, f.ListClientAddresses(), "--state-dir", t.TempDir())
	f.dialAddress(address).expectReply("OK", "SET counter 0")
	library := goredis.NewClient(&goredis.Options{
		Dialer: func(ctx context.Context, network, _ string) (net.Conn, error) {
			dialed, err := new(net.Dialer).DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			t.Cleanup(func() { _ = dialed.Close() })
			return lossyConnection{lingeringConnection{dialed}, func() {}}, nil
		},
	})
	defer library.Close()
	f.expectRepeatedIncrement(library)
}

// Each client reads its reply, and closes with SO_LINGER 0. The loop ends once the gateway has seen one of the resets.
func TestNewWriteSucceedsAfterResetOfIdenticalOne(t *testing.T) {
	f := startFixture(t)
	address := devtest.StartGateway(t, f.ListClientAddresses(), "--state-dir", t.TempDir())
	reply := "OK"
	for ; reply == "OK" && f.ctx.Err() == nil; time.Sleep(pollInterval) {
		socket, err := net.Dial("tcp", address)
		requireNoError(t, err)
		requireNoError(t, socket.(*net.TCPConn).SetLinger(0))
		reply = connection{redis.NewConn(socket, scenarioTimeout, scenarioTimeout), t}.sendCommand("SET key 1")
		requireNoError(t, socket.Close())
	}
	expectFailure(t, strings.HasPrefix(reply, "UNCERTAIN ") && strings.Contains(reply, "identical"), "a new write got reply=%q, expected OK", reply)
}

func (f *fixture) expectRepeatedIncrement(library goredis.Cmdable) {
	f.t.Helper()
	err := library.Incr(f.ctx, "counter").Err()
	counter := f.dialPrimary().sendCommand("GET counter")
	expectFailure(f.t, err == nil && counter == "2", "one INCR returned error=%v and left counter=%s, expected 1", err, counter)
}
