//go:build faults

package operations

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/etcdmember/storetest"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

func TestControllerOfReplacedStoreJoinsTheNewOne(t *testing.T) {
	t.Parallel()
	h := startHarness(t, devcluster.Options{})
	finishPayments := h.startPayments()
	h.check(h.Kill("c3"))
	h.destroy("c1", "c2")
	h.check(h.StartProcesses("c1", "c2"))
	h.waitForController(h.Config.Controllers[0])
	h.run("recover-store")

	h.check(h.StartProcesses("c3"))
	var storeIDs []string
	for _, controller := range h.Config.Controllers {
		stored, err := h.waitForController(controller).ReadShard(h.ctx, 0)
		h.check(err)
		storeIDs = append(storeIDs, stored.Record.StoreID)
	}
	if len(slices.Compact(storeIDs)) != 1 {
		t.Fatalf("linearizable reads of the three members returned store_ids=%q", storeIDs)
	}
	h.check(h.Kill("c1"))
	h.run("switchover 0")
	finishPayments()
}

func TestNodeOfAnotherClusterIsNotAdvertised(t *testing.T) {
	t.Parallel()
	const readerID = "s0-reader1"
	h, other := startHarness(t, devcluster.Options{}), startHarness(t, devcluster.Options{})
	h.check(h.Kill(readerID))
	other.check(other.Kill(readerID))
	replaced, err := h.Config.FindNode(readerID)
	h.check(err)
	moved := *other.Config
	moved.Nodes = slices.Clone(moved.Nodes)
	reader := &moved.Nodes[slices.IndexFunc(moved.Nodes, func(node config.Node) bool { return node.ID == readerID })]
	reader.Client, reader.Peer, reader.Admin = replaced.Client, replaced.Peer, replaced.Admin
	path := filepath.Join(t.TempDir(), config.FileName)
	h.check(moved.Create(path))
	process := exec.CommandContext(h.ctx, devtest.BuildBinary(t), "node", "--config", path, "--id", readerID)
	h.check(process.Start())
	t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })

	nodes := nodeapi.NewClient(h.Network.HTTPClient(), h.Network.URL)
	h.waitForShard(0, func(adminapi.ShardStatus) bool {
		status, _ := nodes.GetStatus(h.ctx, replaced.Admin.Address)
		return status.State == shard.StateStreaming
	})
	ctx, cancel := context.WithTimeout(h.ctx, 20*time.Second)
	defer cancel()
	// The status repeats the last error of an unreachable node until a poll has ended. The routes
	// are read afterwards, since before that poll the kill alone makes the reader unavailable.
	for reason := "belongs to cluster_id=" + other.Config.ID; ; {
		var status adminapi.Status
		h.runJSON("status 0", &status)
		node, _ := status.Shards[0].FindNode(readerID)
		if node.State != adminapi.StateUnreachable {
			t.Fatalf("node=%s has state=%s, expected %s", readerID, node.State, adminapi.StateUnreachable)
		}
		if strings.Contains(node.Detail, reason) {
			break
		}
		if !wakeup.Sleep(ctx, 50*time.Millisecond) {
			t.Fatalf("node=%s has detail=%q, expected %q", readerID, node.Detail, reason)
		}
	}
	storetest.Connect(t, h.Config, nil).WatchRoutes(ctx, nil, func(routes *topology.Routes) {
		if slices.Contains(routes.Shards[0].Unavailable, readerID) {
			cancel()
		}
	})
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		t.Error("the routes still send clients to the other cluster's reader")
	}
	h.run("status 0 --json", "belongs to cluster_id="+other.Config.ID)
}
