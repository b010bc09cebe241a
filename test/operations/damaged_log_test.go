//go:build faults

package operations

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
)

// Only one old voter returns with its disk, and one bit of the lost write is flipped in its log.
func TestInspectReportsLostWriteOfDamagedLog(t *testing.T) {
	t.Parallel()
	const key = "lost-write"
	h := startTwoRegions(t, false)
	h.run("verify")
	holder, err := h.Config.FindNode(h.getShard(0).Primary)
	h.check(err)
	h.check(h.Partition(homeVoterIDs, eastNodeIDs))
	h.writeKey(key)
	h.waitForReplication(holder.ID)
	h.check(h.Stop(holder.ID)) // This syncs its log.
	h.destroy(slices.DeleteFunc(slices.Clone(homeVoterIDs), func(id string) bool { return id == holder.ID })...)
	h.waitForShard(0, func(status adminapi.ShardStatus) bool { return !status.Writable })
	h.run("force-failover 0 --accept-data-loss --confirm-stopped home,east")

	paths, err := filepath.Glob(filepath.Join(holder.DataDirectory, "log", "*.log"))
	h.check(err)
	damagedCount := 0
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		h.check(err)
		if offset := bytes.Index(contents, []byte(key)); offset >= 0 {
			contents[offset] ^= 1
			h.check(os.WriteFile(path, contents, 0o600))
			damagedCount++
		}
	}
	if damagedCount == 0 {
		t.Fatalf("no segment of node=%s has key=%s", holder.ID, key)
	}
	h.check(h.Heal())
	h.check(h.StartProcesses(homeVoterIDs...))
	var output string
	h.waitForShard(0, func(adminapi.ShardStatus) bool { // Other errors mean that a node has not rejoined yet.
		output, err = h.try("inspect --shard 0")
		return err == nil || strings.Contains(err.Error(), "damaged") || strings.Contains(err.Error(), "purged")
	})
	if err == nil && !strings.Contains(output, key) || err != nil && !strings.Contains(err.Error(), "node="+holder.ID) {
		t.Fatalf("inspect printed output=%q with error=%v, expected key=%s or a failure that names node=%s", output, err, key, holder.ID)
	}
}
