//go:build faults

package operations

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/cascade/client"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// waitForEvent returns once the audit log has an event of kind, and one about each of nodeIDs. The leading
// controller collects and stores events once a second.
func (h *harness) waitForEvent(kind string, nodeIDs ...string) {
	h.Helper()
	h.waitForShard(0, func(adminapi.ShardStatus) bool {
		events, _ := h.Admin.ListEvents(h.ctx, adminapi.EventFilter{Kinds: []string{kind}})
		return len(events) > 0 && !slices.ContainsFunc(nodeIDs, func(id string) bool { return !strings.Contains(fmt.Sprint(events), id) })
	})
}

// expectFailover kills shard 0's primary and waits for it to be replaced and to rejoin.
func (h *harness) expectFailover() {
	h.Helper()
	before := h.getShard(0)
	h.check(h.Kill(before.Primary))
	h.waitForShard(0, func(shard adminapi.ShardStatus) bool { return shard.Writable && shard.Epoch > before.Epoch })
	h.check(h.StartProcesses(before.Primary))
	h.check(h.WaitUntilHealthy(h.ctx))
}

func TestLostStoreIsRecoveredWithoutLoss(t *testing.T) {
	h := startHarness(t, devcluster.Options{ShardCount: 2})
	finishPayments := h.startPayments()
	h.run("switchover 0")
	h.destroy(controllerIDs...)
	h.check(h.Kill("s0-reader1", "s1-voter5"))
	h.startControllers()

	h.run("status", "cascade recover-store")
	h.waitForShard(0, func(shard adminapi.ShardStatus) bool { return shard.Writable && !shard.Converged })
	h.expectRefusal("bootstrap", "the shard is not new")
	h.expectRefusal("force-failover 0 --accept-data-loss --confirm-stopped home", "is working")
	streamOpens := h.getNode(0, "s0-reader2").Counters.StreamOpens
	h.run("recover-store", "no log changes, and writes continue")
	if after := h.getShard(0); after.Epoch.Generation() != 0 || h.getNode(0, "s0-reader2").Counters.StreamOpens != streamOpens {
		t.Errorf("the recovery reopened a stream, or started a generation: epoch=%d", after.Epoch)
	}
	h.run("recover-store", "nothing to change")

	h.check(h.StartProcesses("s0-reader1", "s1-voter5"))
	h.check(h.WaitUntilHealthy(h.ctx))
	h.expectFailover()
	finishPayments()
	h.run("verify", "all 16 replicas match")
	h.waitForEvent(adminapi.EventNodeFenced, "s0-reader1")
	h.run("events --kind node_fenced", "s0-reader1")
}

func TestStoreFromOldBackupIsRefusedAndRecovered(t *testing.T) {
	h := startHarness(t, devcluster.Options{})
	finishPayments := h.startPayments()
	backup := t.TempDir()
	h.check(h.Stop(controllerIDs...))
	for _, controller := range h.Config.Controllers {
		h.check(os.CopyFS(filepath.Join(backup, controller.ID), os.DirFS(controller.DataDirectory)))
	}
	h.startControllers()
	h.setPrimary("0", "s0-voter3")
	h.run("drain home-a")

	h.destroy(controllerIDs...)
	for _, controller := range h.Config.Controllers {
		h.check(os.CopyFS(controller.DataDirectory, os.DirFS(filepath.Join(backup, controller.ID))))
	}
	h.startControllers()
	h.run("recover-store", "no log changes, and writes continue")
	h.check(h.WaitUntilHealthy(h.ctx))
	h.expectFailover()
	finishPayments()
	h.run("verify", "all 8 replicas match")
}

func TestRecoveryFromOldCopiesNeedsConsent(t *testing.T) {
	h := startHarness(t, devcluster.Options{})
	reply, _ := h.connect().Write(h.ctx, "SET", "key", "value")
	h.check(reply.Error())
	copies := t.TempDir()
	h.check(h.Pause(devcluster.TargetNodes))
	for _, node := range h.Config.Nodes {
		h.check(os.CopyFS(filepath.Join(copies, node.ID), os.DirFS(node.DataDirectory)))
	}
	h.check(h.Resume(devcluster.TargetNodes))
	h.startPayments()()

	h.check(h.Kill(devcluster.TargetNodes))
	h.destroy(controllerIDs...)
	for _, node := range h.Config.Nodes {
		h.check(os.RemoveAll(node.DataDirectory))
		h.check(os.CopyFS(node.DataDirectory, os.DirFS(filepath.Join(copies, node.ID))))
	}
	h.check(h.StartProcesses(devcluster.TargetAll))
	h.waitForShard(0, func(shardStatus adminapi.ShardStatus) bool {
		return !slices.ContainsFunc(shardStatus.Nodes, func(node adminapi.NodeStatus) bool {
			return node.Role == shard.RoleVoter && node.GTIDSet.Last().Sequence == 0
		})
	})
	h.run("force-failover 0 --dry-run", "possibly from old copies", "may be lost")
	h.expectRefusal("recover-store", "--accept-data-loss")
	h.run("recover-store --accept-data-loss --confirm-stopped home,east", "may be lost")
	if value, err := h.connect().Read(h.ctx, "GET", "key").ToString(); value != "value" || err != nil {
		t.Errorf("GET key = %q, %v", value, err)
	}
}

func TestForcedFailoverFencesReturningRegion(t *testing.T) {
	h := startHarness(t, devcluster.Options{Topology: filepath.Join("testdata", "two_regions.yaml")})
	home := []string{"s0-voter1", "s0-voter2", "s0-voter3"}
	write := func(connected *client.Client, key string) {
		reply, _ := connected.Write(h.ctx, "SET", key, "value")
		h.check(reply.Error())
	}
	oldClient := h.connect()
	write(oldClient, "replicated")
	h.run("verify")
	h.check(h.Partition([]string{"home"}, nil))
	write(oldClient, "lost") // The home region needs neither the store nor the replicas.
	h.check(h.Pause(home...))

	h.waitForShard(0, func(shard adminapi.ShardStatus) bool { return !shard.Writable })
	h.expectRefusal("force-failover 0", "--accept-data-loss")
	h.run("force-failover 0 --dry-run", "s0-voter1, s0-voter2, s0-voter3 cannot be fenced", "may be lost", "may still acknowledge writes")
	h.run("force-failover 0 --accept-data-loss --confirm-stopped home --to s0-reader2", "every write acknowledged before")
	if shard := h.getShard(0); shard.Primary != "s0-reader2" {
		t.Fatalf("primary=%s; expected s0-reader2", shard.Primary)
	}

	// The old primary returns still believing that it leads.
	h.check(h.Resume(home...))
	h.check(h.Heal())
	h.check(h.WaitUntilHealthy(h.ctx))
	if shard := h.getShard(0); slices.ContainsFunc(home, func(id string) bool { return slices.Contains(shard.AckSet, id) }) {
		t.Errorf("ack_set=%v has an old voter", shard.AckSet)
	}
	newClient := h.connect()
	write(oldClient, "later")
	for key, expectedCount := range map[string]int64{"replicated": 1, "lost": 0, "later": 1} {
		if count, err := newClient.Read(h.ctx, "EXISTS", key).AsInt64(); count != expectedCount || err != nil {
			t.Errorf("EXISTS %s = %d, %v; expected %d", key, count, err, expectedCount)
		}
	}
	h.run("verify", "all 7 replicas match")
	h.waitForEvent(string(shard.EventErrant))

	// Moving back is routine.
	h.run("set-role s0-voter1 s0-voter2 s0-voter3 voter")
	h.run("switchover 0 --to s0-voter1")
}

// Each old voter holds another part of the lost writes, as errant or as discarded transactions.
func TestInspectListsEveryWriteThatForcedFailoverLost(t *testing.T) {
	t.Parallel()
	const lostCount = 40
	h := startHarness(t, devcluster.Options{Topology: filepath.Join("testdata", "two_regions.yaml"), IsSecure: true})
	connected := h.connect()
	h.run("verify")
	laggingVoter := slices.DeleteFunc(h.getShard(0).AckSet, func(id string) bool { return id == h.getShard(0).Primary })[0]
	h.check(h.Partition([]string{"home"}, nil))
	callEpochs := []gtid.Epoch{h.getShard(0).Epoch} // A write runs between the epoch at its index and the next.
	for index := range lostCount {
		if index == lostCount/2 {
			h.check(h.Kill(laggingVoter))
		}
		reply, token := connected.Write(h.ctx, "SET", fmt.Sprintf("lost:%d", index), "1", "NX")
		h.check(reply.Error())
		acknowledged, err := gtid.ParseToken(token.String())
		h.check(err)
		callEpochs = append(callEpochs, acknowledged.Epoch)
	}
	h.check(h.Kill("home"))
	h.waitForShard(0, func(shard adminapi.ShardStatus) bool { return !shard.Writable })
	h.run("force-failover 0 --accept-data-loss --confirm-stopped home")
	h.expectRefusal("inspect --shard 0", "the list may be incomplete")

	h.check(h.Heal())
	h.check(h.StartProcesses("home"))
	var output string
	h.waitForShard(0, func(adminapi.ShardStatus) bool {
		var err error
		output, err = h.try("inspect --shard 0 --json")
		return err == nil
	})
	for index := range lostCount {
		// A change of primary among the old voters discards an attempt, and the client repeats it in a later epoch.
		listedCount, epochs := 0, map[gtid.Epoch]bool{}
		for line := range strings.Lines(output) {
			if count := strings.Count(line, fmt.Sprintf(`"lost:%d"`, index)); count > 0 {
				var transaction struct{ GTID string }
				h.check(json.Unmarshal([]byte(line), &transaction))
				listed, err := gtid.ParseToken("0:" + transaction.GTID)
				h.check(err)
				epoch := listed.Epoch
				if epoch < callEpochs[index] || epoch > callEpochs[index+1] {
					t.Errorf("write %d is listed in epoch=%d; expected one within %v", index, epoch, callEpochs[index:index+2])
				}
				listedCount, epochs[epoch] = listedCount+count, true
			}
		}
		if listedCount == 0 || listedCount != len(epochs) {
			t.Errorf("write %d is listed %d times in epochs=%v; expected once in each epoch that executed it", index, listedCount, epochs)
		}
	}
}

// The survivors are no quorum and share a zone, so they need an empty node in another.
func TestForcedFailoverWithSurvivorsInOneZone(t *testing.T) {
	t.Parallel()
	h := startHarness(t, devcluster.Options{})
	h.run("remove-node s0-reader1")
	h.run("switchover 0 --to s0-voter1")
	reply, _ := h.connect().Write(h.ctx, "SET", "key", "value")
	h.check(reply.Error())
	h.destroy("s0-voter3", "s0-voter4", "s0-voter5", "s0-relay1", "s0-reader1", "s0-reader2")
	h.waitForShard(0, func(shard adminapi.ShardStatus) bool { return !shard.Writable })
	h.expectRefusal("force-failover 0 --accept-data-loss --confirm-stopped home", "start an empty node in another zone")

	h.check(h.StartProcesses("s0-reader1"))
	h.run("add-node s0-reader1 --no-wait")
	h.waitForShard(0, func(adminapi.ShardStatus) bool {
		_, err := h.try("force-failover 0 --dry-run")
		return err == nil
	})
	h.run("force-failover 0 --accept-data-loss --confirm-stopped home", "change s0-reader1 to voter", "the operator confirms")
	if value, err := h.connect().Read(h.ctx, "GET", "key").ToString(); value != "value" || err != nil || h.getShard(0).Epoch.Generation() != 1 {
		t.Errorf("GET key = %q, %v in epoch=%d; expected the value, in a new generation", value, err, h.getShard(0).Epoch)
	}
	h.startPayments()()
}

func TestForcedFailoverWithoutStore(t *testing.T) {
	h := startHarness(t, devcluster.Options{Topology: filepath.Join("testdata", "two_regions.yaml")})
	reply, _ := h.connect().Write(h.ctx, "SET", "replicated", "value")
	h.check(reply.Error())
	h.run("verify")
	h.destroy("s0-voter1", "s0-voter2", "s0-voter3", "c1", "c2", "c3")
	// The survivors restart, as they would to learn new controllers' addresses.
	h.check(h.Stop("east"))
	h.check(h.StartProcesses("east"))
	h.waitForShard(0, func(shard adminapi.ShardStatus) bool {
		return !slices.ContainsFunc(shard.Nodes, func(node adminapi.NodeStatus) bool {
			return node.Region == "east" && node.GTIDSet.Last().Sequence == 0
		})
	})

	h.expectRefusal("recover-store", "--accept-data-loss")
	h.run("recover-store --accept-data-loss --confirm-stopped home,east", "may be lost")
	if value, err := h.connect().Read(h.ctx, "GET", "replicated").ToString(); value != "value" || err != nil {
		t.Errorf("GET replicated = %q, %v", value, err)
	}
	h.run("remove-node s0-voter1 s0-voter2 s0-voter3")
	h.check(h.WaitUntilHealthy(h.ctx))
	h.expectFailover()
	h.run("verify", "all 4 replicas match")
}

func TestOperationSurvivesDeadAndPausedControllers(t *testing.T) {
	h := startHarness(t, devcluster.Options{})
	finishPayments := h.startPayments()
	getLeader := func() string {
		status, err := h.Admin.GetStatus(h.ctx)
		h.check(err)
		return status.Leader
	}

	h.run("drain s0-voter2")
	h.check(h.Kill("s0-voter2"))
	h.run("undrain s0-voter2 --no-wait --id undrain", "running")
	h.run("operations", "undrain target=s0-voter2")
	leader := getLeader()
	h.destroy(leader)
	h.check(h.StartProcesses("s0-voter2"))
	h.run("operations wait undrain", "undrain s0-voter2")

	// The destroyed controller rejoins with an empty disk, and completes a quorum.
	h.check(h.StartProcesses(leader))
	controller, err := h.Config.FindController(leader)
	h.check(err)
	h.waitForController(controller)
	h.check(h.Pause(getLeader()))
	h.run("switchover 0")
	h.run("events", "undrain", "bootstrap")
	h.check(h.Resume(controllerIDs...))
	finishPayments()
}

func TestPausedShardDoesNotFailOver(t *testing.T) {
	h := startHarness(t, devcluster.Options{})
	before := h.getShard(0)
	h.run("pause 0")
	h.run("verify") // Every node has seen the pause by the time this returns.
	h.check(h.Kill(before.Primary))
	h.expectRefusal("drain "+before.Primary, "automatic failover is paused")
	// The audit log reports a node after planner.RepairDelay, ten failure timeouts.
	h.waitForEvent(adminapi.EventNodeUnreachable)
	if shard := h.getShard(0); shard.Epoch != before.Epoch {
		t.Errorf("the paused shard failed over to epoch=%d", shard.Epoch)
	}
	h.run("resume 0")
	h.waitForShard(0, func(shard adminapi.ShardStatus) bool { return shard.Writable })
}

func TestStoreRecoveryDoesNotWaitForNodeWithoutStorage(t *testing.T) {
	t.Parallel()
	const readerID = "s0-reader1"
	h := startHarness(t, devcluster.Options{HasNoDelay: true})
	h.run("verify")
	h.check(h.Stop(readerID))
	process, err := h.GetProcess(readerID)
	h.check(err)
	paths, err := filepath.Glob(filepath.Join(process.DataDirectory, "storage", "MANIFEST-*"))
	h.check(err)
	for _, path := range paths {
		h.check(os.WriteFile(path, []byte(strings.Repeat("damaged", 100)), 0o600))
	}
	h.check(h.Partition([]string{readerID}, []string{"s0-relay1", "s0-reader2", "s0-voter1", "s0-voter2", "s0-voter3", "s0-voter4", "s0-voter5"}))
	h.check(h.StartProcesses(readerID))
	h.waitForNode(readerID, "has no storage", func(status nodeapi.NodeStatus) bool { return status.IsLogUnopened })
	h.destroy(controllerIDs...)
	h.startControllers()
	h.run("recover-store --timeout 1m", "stays the primary")
	h.check(h.Heal())
	h.waitForLayout(readerID)
	h.check(h.WaitUntilHealthy(h.ctx))
}
