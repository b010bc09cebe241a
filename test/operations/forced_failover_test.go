//go:build faults

package operations

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/etcdmember/storetest"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
)

func TestSurvivorThatFetchesSnapshotRevealsHiddenPrimary(t *testing.T) {
	t.Parallel()
	const valueSize, valueCount = 64 << 10, 128
	h := startHarness(t, devcluster.Options{
		Topology: filepath.Join("testdata", "two_regions.yaml"),
		Configure: func(cluster *config.Cluster) {
			cluster.Settings.MemoryBudget, cluster.Settings.LogRetention = 16*config.MiB, config.MiB
		},
	})
	h.run("verify")
	h.check(h.Partition([]string{"s0-reader1", "s0-reader2", "s0-reader3"}, []string{"home", "s0-relay1"}))
	h.destroy("s0-relay1")
	connected, writeCount := h.connect(), 0
	writeValue := func() {
		value := make([]byte, valueSize)
		rand.Read(value)
		reply, _ := connected.Write(h.ctx, "SET", fmt.Sprint("key", writeCount), string(value))
		h.check(reply.Error())
		writeCount++
	}
	for range valueCount {
		writeValue()
	}
	for _, id := range homeVoterIDs {
		h.waitForNode(id, "has purged its log", func(status nodeapi.NodeStatus) bool {
			writeValue()
			return status.LogBase > 0
		})
	}
	h.check(h.SetLink(homeVoterIDs, []string{"s0-relay1"}, devcluster.Link{BytesPerSecond: 100_000}))
	h.check(h.StartProcesses("s0-relay1"))
	h.waitForNode("s0-relay1", "fetches a snapshot", func(status nodeapi.NodeStatus) bool { return status.State == shard.StateRebuilding })
	h.check(h.Partition(homeVoterIDs, []string{devcluster.TargetControllers}))
	h.waitForShard(0, func(status adminapi.ShardStatus) bool {
		_, err := h.try("force-failover 0 --dry-run")
		return err == nil || !strings.Contains(err.Error(), "use `cascade switchover`") && !strings.Contains(err.Error(), "still streams")
	})
	h.expectRefusal("force-failover 0 --accept-data-loss --confirm-stopped home", "node=s0-relay1 reaches")

	h.check(h.PowerLoss("home"))
	h.run("force-failover 0 --accept-data-loss --confirm-stopped home")
}

// startWithExternalStore starts two regions on the store of storeCluster, which no partition affects.
func startWithExternalStore(t *testing.T, storeCluster *config.Cluster) *harness {
	return startHarness(t, devcluster.Options{
		Topology:  filepath.Join("testdata", "two_regions.yaml"),
		Configure: func(cluster *config.Cluster) { cluster.ExternalStore = storeCluster.ListStoreAddresses() },
	})
}

func TestRestoredExternalStoreDoesNotResumeCanceledRecovery(t *testing.T) {
	t.Parallel()
	storeCluster := storetest.NewCluster(t, 1)
	stopStore := storetest.StartMember(t, storeCluster, 0)
	h := startWithExternalStore(t, storeCluster)
	store := storetest.Connect(t, h.Config, nil)
	dataDirectory, copyDirectory := storeCluster.Controllers[0].DataDirectory, t.TempDir()
	restartStore := func(changeFiles func()) {
		stopStore()
		changeFiles()
		stopStore = storetest.StartMember(t, storeCluster, 0)
		storetest.WaitForQuorum(t, store)
	}
	h.run("verify")
	h.check(h.Partition([]string{"s0-reader1", "s0-reader2", "s0-reader3"}, []string{"home", "s0-relay1"}))
	h.writeKey("first")
	h.waitForReplication("s0-relay1")
	h.check(h.Kill("home"))
	h.check(h.Stop("s0-relay1")) // This syncs its log, which the kill below must not shorten.
	h.check(h.StartProcesses("s0-relay1"))
	h.waitForNode("s0-relay1", "has booted", func(status nodeapi.NodeStatus) bool { return status.State != shard.StateStarting })
	h.check(h.Kill(controllerIDs...))
	restartStore(func() { h.check(os.RemoveAll(dataDirectory)) })
	h.check(h.StartProcesses(controllerIDs...))
	h.waitForLogs(eastNodeIDs...)

	h.check(h.SetDisk("s0-relay1", devcluster.Disk{IsFrozen: true}))
	h.run("recover-store --accept-data-loss --confirm-stopped home,east --no-wait --id recovery")
	// The operation waits for its source, in the copy too.
	h.check(h.Kill("s0-relay1"))
	h.check(h.SetDisk("s0-relay1", devcluster.Disk{}))
	restartStore(func() { h.check(os.CopyFS(copyDirectory, os.DirFS(dataDirectory))) })
	_, err := h.Admin.Cancel(h.ctx, "recovery")
	h.check(err)
	restartStore(func() {
		h.check(os.RemoveAll(dataDirectory))
		h.check(os.CopyFS(dataDirectory, os.DirFS(copyDirectory)))
		h.check(h.Heal())
		h.check(h.StartProcesses("s0-relay1"))
	})

	var operation adminapi.Operation
	h.waitForShard(0, func(adminapi.ShardStatus) bool {
		operation, err = h.Admin.GetOperation(h.ctx, "recovery")
		return err == nil && operation.State != adminapi.StateRunning
	})
	stored, err := store.ReadShard(h.ctx, 0)
	h.check(err)
	if stored.Exists() || !strings.Contains(operation.Result, "the store is an old copy") {
		t.Fatalf("the copy's operation has state=%s and result=%q; expected that it forces no failover", operation.State, operation.Result)
	}
	h.waitForLogs(eastNodeIDs...)
	h.check(h.ExecuteUntilDone(h.ctx, adminapi.Request{Kind: adminapi.KindRecoverStore, AcceptDataLoss: true, ConfirmStopped: []string{"home"}}))
	h.expectKey("first")
}

func TestOldVotersThatReachOnlyTheStoreAreFenced(t *testing.T) {
	t.Parallel()
	storeCluster := storetest.NewCluster(t, 1)
	storetest.StartMember(t, storeCluster, 0)
	h := startWithExternalStore(t, storeCluster)
	h.forceFailoverFromHome()
	h.expectHomeFenced()
	h.check(h.Heal())
	h.check(h.WaitUntilHealthy(h.ctx))
}

func TestRemovedVotersThatRestartAreFencedByOneWitness(t *testing.T) {
	t.Parallel()
	h := startTwoRegions(t, false)
	h.killHome()
	// s0-reader3 misses the forced failover, and the old voters reach only it and s0-reader2.
	h.check(h.Partition(append([]string{"s0-reader3"}, homeVoterIDs...), []string{devcluster.TargetControllers, "s0-relay1", "s0-reader1"}))
	h.check(h.Partition([]string{"s0-reader3"}, []string{"s0-reader2"}))
	h.run("force-failover 0 --accept-data-loss --confirm-stopped home")
	h.run("remove-node " + strings.Join(homeVoterIDs, " "))
	h.waitForLayout("s0-reader2")
	for _, id := range homeVoterIDs {
		h.check(h.StartProcesses(id))
		h.waitForNode(id, "is fenced", func(status nodeapi.NodeStatus) bool { return strings.HasPrefix(status.Detail, "fenced") })
	}
}

func TestRecoveryFromOldCopyKeepsLaterMembers(t *testing.T) {
	t.Parallel()
	const addedID = "s0-reader3"
	for _, isHomeLost := range []bool{false, true} {
		t.Run(fmt.Sprint("is_home_lost=", isHomeLost), func(t *testing.T) {
			h := startTwoRegions(t, true)
			h.run("remove-node " + addedID)
			restoreStore := h.copyStore()
			h.run("add-node " + addedID)
			h.run("verify")
			h.waitForLayout(eastNodeIDs...)
			if isHomeLost { // Only the added node gets the write.
				h.check(h.Stop("s0-relay1", "s0-reader1", "s0-reader2"))
			}
			h.startPayments()()
			h.waitForReplication(addedID)
			if isHomeLost {
				h.check(h.Kill("home"))
				h.check(h.Partition([]string{addedID}, []string{"s0-relay1", "s0-reader1", "s0-reader2"}))
				h.check(h.StartProcesses(eastNodeIDs...))
			}
			restoreStore()
			if isHomeLost {
				h.waitForLogs("s0-relay1", "s0-reader1", "s0-reader2")
				h.run("recover-store --accept-data-loss --confirm-stopped home,east --no-wait --id recovery", "continue from "+addedID)
				h.check(h.Heal())
				h.run("operations wait recovery")
			} else {
				h.run("recover-store", "stays the primary")
			}
			if h.getNode(0, addedID).ID == "" {
				t.Fatalf("the recovery has dropped node=%s", addedID)
			}
			h.startPayments()()
			h.waitForReplication(addedID)
		})
	}
}

func TestLaterMemberAloneRevealsOldCopy(t *testing.T) {
	t.Parallel()
	const addedID = "s0-reader3"
	earlierIDs := []string{"s0-relay1", "s0-reader1", "s0-reader2"}
	h := startTwoRegions(t, false)
	h.run("verify")
	h.run("remove-node " + addedID)
	h.check(h.Stop(earlierIDs...))
	restoreStore := h.copyStore()
	h.run("add-node " + addedID)
	h.writeKey("later")
	h.waitForReplication(addedID)
	h.check(h.Kill("home"))
	restoreStore()
	h.check(h.StartProcesses(earlierIDs...))
	h.waitForLogs(earlierIDs...)
	h.run("force-failover 0 --accept-data-loss --confirm-stopped home", "continue from "+addedID)
	h.expectKey("later")
}

func TestRecoveryFromOldCopyFindsMemberAtReusedAddress(t *testing.T) {
	t.Parallel()
	const replacedID, addedID = "s0-reader2", "s0-reader3"
	laggingIDs := []string{"s0-relay1", "s0-reader1"}
	h := startTwoRegions(t, true)
	h.run("verify")
	h.run("remove-node " + addedID)
	h.check(h.Stop(eastNodeIDs...))
	restoreStore := h.copyStore()
	h.run("remove-node " + replacedID)
	replaced, err := h.Config.FindNode(replacedID)
	h.check(err)
	h.Config.Nodes = slices.DeleteFunc(slices.Clone(h.Config.Nodes), func(node config.Node) bool { return node.ID == replacedID })
	added := &h.Config.Nodes[slices.IndexFunc(h.Config.Nodes, func(node config.Node) bool { return node.ID == addedID })]
	added.Client, added.Peer, added.Admin = replaced.Client, replaced.Peer, replaced.Admin
	path := filepath.Join(h.Directory, config.FileName)
	h.check(os.Remove(path))
	h.check(h.Config.Create(path))
	h.check(h.StartProcesses(addedID))
	h.run("add-node " + addedID)
	h.startPayments()()
	h.waitForReplication(addedID)
	h.check(h.Kill("home"))
	restoreStore()
	h.check(h.StartProcesses(laggingIDs...))
	h.waitForLogs(laggingIDs...)
	h.run("force-failover 0 --accept-data-loss --confirm-stopped home", addedID)
	if h.getNode(0, addedID).ID == "" {
		t.Fatalf("the recovery has dropped node=%s", addedID)
	}
}

func TestRemovedVotersElectNobodyBesideTheirOldStore(t *testing.T) {
	t.Parallel()
	h := startHarness(t, devcluster.Options{
		Topology: filepath.Join("testdata", "two_regions.yaml"), HasNoDelay: true,
		Configure: func(cluster *config.Cluster) {
			for index := range cluster.Nodes { // A restarted voter would wait for another region.
				cluster.Nodes[index].Region = "home"
			}
		},
	})
	h.run("verify")
	h.check(h.Kill(homeVoterIDs...))
	restoreStore := h.copyStore()
	h.waitForLogs(eastNodeIDs...)
	h.run("force-failover 0 --accept-data-loss --confirm-stopped home")
	h.run("remove-node " + strings.Join(homeVoterIDs, " "))
	h.waitForLayout(eastNodeIDs...)
	restoreStore()
	h.check(h.Pause("s0-reader3")) // A silent member delays the voters' check.
	h.check(h.StartProcesses(homeVoterIDs...))
	h.expectFencedWithoutElection(homeVoterIDs...)
}

func TestRemovedVotersThatStartBeforeTheirNetworkElectNobody(t *testing.T) {
	t.Parallel()
	// Each delay exceeds the timeouts of the first check and of the mark query. They end at different points of the periodic check.
	for _, delay := range []time.Duration{7500 * time.Millisecond, 8500 * time.Millisecond, 9500 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			h := startTwoRegions(t, false)
			h.killHome()
			h.run("force-failover 0 --accept-data-loss --confirm-stopped home")
			h.run("remove-node " + strings.Join(homeVoterIDs, " "))
			h.waitForLayout(eastNodeIDs...)
			h.check(h.Pause("s0-reader3"))    // A silent member delays each check.
			h.check(h.Kill(controllerIDs...)) // They would race with the check to fence the voters.
			for _, id := range homeVoterIDs {
				h.check(h.Partition([]string{id}, nil))
			}
			h.check(h.StartProcesses(homeVoterIDs...))
			time.Sleep(delay)
			h.check(h.Heal())
			h.expectFencedWithoutElection(homeVoterIDs...)
		})
	}
}
