//go:build knownissues

package knownissues

import (
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/serving/executor"
	"example.com/cascade/internal/serving/executor/executortest"
	"example.com/cascade/internal/serving/server"
)

func TestPaymentSucceedsBesideCraftedKeys(t *testing.T) {
	const keyCount = 64
	c := startFixture(t).dialPrimary()
	// These have one XXH3 hash: the first word cancels that of the default secret.
	formatKey := func(index int) string {
		return fmt.Sprintf("\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe%08d{tag}payment:key", index)
	}
	var command strings.Builder
	for index := range keyCount {
		fmt.Fprintf(&command, " %s 1", formatKey(index))
	}
	c.expectReply("OK", "MSET {tag}from 2 {tag}to 0"+command.String())
	// A range is read from storage, and so waits until the primary has applied the keys.
	c.expectReply("[]", "HGETALL {tag}absent")
	if reply := c.sendCommand("TRANSFER {tag}control {tag}from {tag}to 1"); c.sendCommand("GET {tag}to") != "1" {
		t.Fatalf("a payment with another hash got reply=%q", reply)
	}
	reply := c.sendCommand("TRANSFER " + formatKey(keyCount) + " {tag}from {tag}to 1")
	expectFailure(t, strings.HasPrefix(reply, "IOERR ") || strings.Contains(reply, "same hash"), "the payment got reply=%q", reply)
}

// Shards that were created before format version 3 all started at epoch 1, and a token names no cluster.
func TestOldClusterRefusesEarlyTokenOfAnother(t *testing.T) {
	history := gtid.Set{}.Extend(gtid.GTID{Epoch: 1, Sequence: 100})
	foreign, err := gtid.ParseToken("0:1:50")
	requireNoError(t, err)
	expectFailure(t, history.MayContain(foreign.GTID), "token=%s of another cluster matches gtid_set=%s", foreign, history)
}

// dialInProcessPrimary starts a server and an executor on in-memory storage, whose free space checkSpace reports.
func dialInProcessPrimary(t *testing.T, checkSpace func() error) connection {
	node, routes := new(executortest.Node), topology.NewRoutes(1)
	primary := executor.New(executor.Options{Engine: &node.Engine, Replicator: node, CheckSpace: checkSpace})
	node.Observer = primary
	node.SetBehavior(executortest.Behavior{IsAutomatic: true})
	node.Promote(1)
	front := server.New(server.Options{NodeID: executortest.NodeID, Engine: &node.Engine, Executor: primary, Routes: func() *topology.Routes { return routes }})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	var services errgroup.Group
	services.Go(func() error { return primary.Run(t.Context()) })
	services.Go(func() error { return front.Serve(t.Context(), listener) })
	t.Cleanup(func() { requireNoError(t, services.Wait()) })
	return (&fixture{t: t, ctx: t.Context()}).dialAddress(listener.Addr().String())
}

func TestPaymentThatGotDiskFullNeverPays(t *testing.T) {
	const payment = "TRANSFER {a}payment {a}from {a}to 1"
	var isFull atomic.Bool
	c := dialInProcessPrimary(t, func() error {
		if isFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	})
	c.expectReply("OK", "MSET {a}from 1 {a}to 0")
	isFull.Store(true)
	reply := c.sendCommand(payment)
	c.expectReply("0", "GET {a}to")
	isFull.Store(false)
	c.sendCommand(payment)
	balance := c.sendCommand("GET {a}to")
	expectFailure(t, strings.HasPrefix(reply, "DISKFULL ") && balance == "1", "the retry after reply=%.40q left balance=%s, expected 0", reply, balance)
}
