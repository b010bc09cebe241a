//go:build compat

package compat

import (
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/resp"
)

func switchOver(t *testing.T, cluster *devcluster.Cluster) {
	requireNoError(t, cluster.ExecuteUntilDone(t.Context(), adminapi.Request{Kind: adminapi.KindSwitchover, Shard: new(0)}))
}

func TestDirectLibrariesRepeatNoWriteAndDropNoWatchAtSwitchovers(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{HasNoDelay: true})
	execute := newSocketConnector("tcp", devtest.StartGateway(t, listSeeds(cluster)))(t, resp.Version2)
	waitUntil(t, "the counter exists", func() bool { return mustExecute(t, execute, "SET", "{b}watched", "0") == "+OK\r\n" })
	applications, stop := startIncrementers(t, settingsPrimary, listSeeds(cluster))
	defer stop()
	waitForSuccesses(t, applications, "the start")
	for range 3 {
		switchOver(t, cluster)
		waitForSuccesses(t, applications, "a switchover")
	}
}

func TestIORedisSendsNoTransactionPastItsWatch(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{HasNoDelay: true})
	other := newSocketConnector("tcp", devtest.StartGateway(t, listSeeds(cluster)))(t, resp.Version2)
	send := newDriverConnector("node", "node/ioredis.ts")(t, settingsTuned, listSeeds(cluster))
	sendUntilAnswered := func(command string) (reply string) {
		waitUntil(t, command+" succeeds", func() bool {
			var err error
			reply, err = send(batchingNone, command)
			return err == nil
		})
		return reply
	}
	sendUntilAnswered("WATCH balance")
	waitUntil(t, "ioredis has left the connection of its WATCH", func() bool {
		switchOver(t, cluster)
		return strings.Contains(sendUntilAnswered("CLIENT INFO"), "watch=0")
	})
	waitUntil(t, "another client writes", func() bool { return mustExecute(t, other, "SET", "balance", "500") == "+OK\r\n" })
	if reply, err := send(batchingTransaction, "SET balance 1"); reply == "OK" {
		t.Fatalf("the transaction got reply=%q and error=%v, expected no execution", reply, err)
	}
	waitUntil(t, "a repeated transaction reads the other client's write", func() bool {
		reply, _ := send(batchingTransaction, "INCRBY balance 0")
		return reply == "500"
	})
}
