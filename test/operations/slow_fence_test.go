//go:build faults

package operations

import (
	"path/filepath"
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
)

// startRecoveryWithSlowFence returns while the operation "recovery" waits for the frozen disk of s0-voter1, and has fenced the other nodes.
func startRecoveryWithSlowFence(t *testing.T) *harness {
	h := startHarness(t, devcluster.Options{Topology: filepath.Join("testdata", "one_reader.yaml")})
	h.writeKey("acknowledged")
	h.run("verify")
	h.destroy(controllerIDs...)
	h.check(h.Partition(homeVoterIDs[:1], homeVoterIDs[1:]))
	h.check(h.Partition(homeVoterIDs[1:2], homeVoterIDs[2:]))
	h.startControllers()
	h.waitForLosslessPlan()

	h.check(h.SetDisk("s0-voter1", devcluster.Disk{IsFrozen: true}))
	h.run("recover-store --no-wait --id recovery")
	h.waitForOperation("node=s0-voter1 is opening")
	return h
}

// The fence of one voter outlasts the recovery's first attempt, so the next one polls replicas that have restarted.
func TestStoreRecoveryNeedsNoConsentAfterSlowFence(t *testing.T) {
	t.Parallel()
	h := startRecoveryWithSlowFence(t)
	h.check(h.SetDisk("s0-voter1", devcluster.Disk{}))
	h.check(h.Heal())
	h.run("operations wait recovery", "no acknowledged write is lost")
	h.expectKey("acknowledged")
}

func TestStoreRecoveryNeedsNoConsentAfterCanceledOne(t *testing.T) {
	t.Parallel()
	h := startRecoveryWithSlowFence(t)
	h.run("operations cancel recovery")
	h.check(h.SetDisk("s0-voter1", devcluster.Disk{}))
	h.check(h.Heal())
	h.waitForLosslessPlan()
	h.run("recover-store", "no acknowledged write is lost")
	h.expectKey("acknowledged")
}

func (h *harness) waitForLosslessPlan() {
	h.waitForShard(0, func(adminapi.ShardStatus) bool {
		output, err := h.try("recover-store --dry-run")
		return err == nil && strings.Contains(output, "no acknowledged write is lost")
	})
}
