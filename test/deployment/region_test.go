//go:build faults

package deployment_test

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
)

const twoRegions = "--voter home/a/db1=@11,home/b/db2=@12,home/c/db3=@13 --reader east/d/read1=@31,east/e/read2=@32 "

// The runbook for a lost region is followed, and then that region's power returns:
// its controller and voters start with their old disks and the old cluster file.
func TestReturningHomeRegionDoesNotElect(t *testing.T) { returnHomeRegion(t, false) }

// Only the signature of the new controller, whose ID the old cluster file lacks, can fence the removed voters.
func TestRemovedHomeRegionDoesNotElect(t *testing.T) { returnHomeRegion(t, true) }

func returnHomeRegion(t *testing.T, isRemoved bool) {
	t.Parallel()
	const observedDuration = 12 * time.Second // Twice a restarted voter's wait for mark stores, and more.
	subnet := chooseSubnet()
	d := deployMachines(t, subnet, twoRegions+"--controller home/a/k1=@21")
	d.createKey(t, "before")
	d.waitUntilHealthy(t)
	d.run(t, "verify", "all 5 replicas match")
	for _, reader := range d.cluster.Nodes[3:] { // A forced failover keeps only what a survivor has written.
		waitUntil(t, reader.ID+" has written its log", func() bool {
			var status nodeapi.NodeStatus
			requireNoError(t, json.Unmarshal([]byte(d.readURL(t, reader.Admin.Address+"/v1/status")), &status))
			log, err := wal.OpenReadOnly(wal.Options{FS: vfs.Default, Directory: filepath.Join(reader.DataDirectory, "log")})
			return err == nil && log.Last().Sequence >= status.History.Last().Sequence
		})
	}
	d.killMatching(t, "")
	oldPath := filepath.Join(d.directory, "old.yaml")
	contents, err := os.ReadFile(d.getConfigPath())
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(oldPath, contents, 0o600))

	d.editFile(t, "id: c1\n    host: k1\n    zone: a\n    region: home", "id: c2\n    host: k2\n    zone: d\n    region: east", subnet+"21", subnet+"22")
	d.startMatching(t, "east")
	waitUntil(t, "the survivors answer", func() bool {
		output, _ := runCascade(t, "recover-store", "--dry-run", "--dir", d.directory)
		return strings.Contains(output, "change s0-reader1, s0-reader2 to voter")
	})
	d.run(t, "recover-store --accept-data-loss --confirm-stopped home", "may be lost")
	d.createKey(t, "during", "before")
	if isRemoved {
		d.run(t, "remove-node s0-voter1 s0-voter2 s0-voter3", "")
		d.killMatching(t, "k2")
	}

	startCascade(t, "controller", "--config", oldPath, "--id", "c1")
	for _, id := range d.listMatching([]string{"db"}) {
		d.processes[id] = startCascade(t, "node", "--config", oldPath, "--id", id)
	}
	authorities, err := network.LoadAuthorities(network.NewFiles(d.cluster.Security.TLSDirectory, "").Authority)
	requireNoError(t, err)
	d.anonymousTLS = &tls.Config{RootCAs: authorities}
	for _, node := range d.cluster.Nodes[:3] {
		waitUntil(t, node.ID+" has opened its log", func() bool { return strings.Contains(d.readURL(t, node.Admin.Address+"/v1/status"), ":1-") })
	}
	for deadline := time.Now().Add(observedDuration); time.Now().Before(deadline); time.Sleep(pollInterval) {
		for _, node := range d.cluster.Nodes[:3] {
			d.expectWriteRefused(t, node)
		}
	}
	if isRemoved {
		return
	}

	d.killMatching(t, "db")
	d.startMatching(t, "db")
	d.run(t, "set-role s0-voter1 s0-voter2 s0-voter3 voter", "")
	d.run(t, "switchover 0 --to s0-voter1", "")
	d.createKey(t, "after", "before", "during")
}

// expectWriteRefused fails the test if node leads, or does not refuse a write. Fencing restarts
// a replica, so a connection may end, but only if the node then has another store identity.
func (d *deployment) expectWriteRefused(t *testing.T, node config.Node) {
	readStoreID := func() string {
		var status nodeapi.NodeStatus
		waitUntil(t, node.ID+" has opened its data directory", func() bool {
			status = nodeapi.NodeStatus{}
			requireNoError(t, json.Unmarshal([]byte(d.readURL(t, node.Admin.Address+"/v1/status")), &status))
			return status.Durable.StoreID != ""
		})
		if status.Role == shard.RolePrimary {
			t.Fatalf("old voter=%s is a primary with state=%s", node.ID, status.State)
		}
		return status.Durable.StoreID
	}
	storeID := readStoreID()
	reply, err := d.tryCommands(node.Client.Address, "AUTH application "+d.readPassword(t, config.DefaultUser), "SET lost 1 NX")
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		t.Fatalf("old voter=%s did not answer a write: %v", node.ID, err)
	case err != nil:
		if readStoreID() == storeID {
			t.Fatalf("old voter=%s ended a connection, and was not fenced: %v", node.ID, err)
		}
	case !strings.HasPrefix(reply, "-") || strings.HasPrefix(reply, "-NO"):
		t.Fatalf("old voter=%s replied %q to a write", node.ID, reply)
	}
}

func TestNodesRestartWithoutControllers(t *testing.T) {
	t.Parallel()
	d := deployMachines(t, chooseSubnet(), twoRegions+"--shards 2 --controller home/a/k1=@21")
	d.createKey(t, "a")
	d.createKey(t, "b")
	waitUntil(t, "every replica is current", func() bool {
		output, _ := runCascade(t, "verify", "--dir", d.directory)
		return strings.Contains(output, "all 10 replicas match")
	})
	d.killMatching(t, "")
	d.startMatching(t, "s0-", "s1-")
	for _, node := range d.cluster.Nodes {
		waitUntil(t, node.ID+" serves", func() bool {
			state := d.readURL(t, node.Admin.Address+"/readyz")
			return state == "streaming\n" || state == "leading\n"
		})
	}
	d.createKey(t, "c", "a", "b")
}
