//go:build faults

package operations

import (
	"errors"
	"fmt"
	"testing"

	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/nodeapi"
)

// With TLS the later member cannot read the old copy, whose layout revision the commands raise beyond its own.
func TestRecoveryFromChangedOldCopyKeepsLaterWrites(t *testing.T) {
	t.Parallel()
	const addedID = "s0-reader3"
	laggingIDs := []string{"s0-relay1", "s0-reader1", "s0-reader2"}
	for _, isRemovalKnown := range []bool{false, true} {
		t.Run(fmt.Sprint("is_removal_known=", isRemovalKnown), func(t *testing.T) {
			h := startTwoRegions(t, true)
			h.run("verify")
			h.run("remove-node " + addedID)
			if !isRemovalKnown {
				h.forgetRemoval(addedID)
			}
			h.waitForLayout(laggingIDs...)
			h.check(h.Stop(laggingIDs...))
			restoreStore := h.copyStore()
			h.run("add-node " + addedID)
			finishPayments := h.startPayments()
			h.waitForLayout(addedID)
			finishPayments()
			h.waitForReplication(addedID)
			var added nodeapi.NodeStatus
			h.waitForNode(addedID, "answers", func(status nodeapi.NodeStatus) bool {
				added = status
				return true
			})
			h.check(h.Kill("home"))
			h.check(h.Partition([]string{addedID}, laggingIDs)) // They must not copy its log before the recovery.
			restoreStore()
			h.check(h.StartProcesses(laggingIDs...))
			h.waitForLogs(laggingIDs...)
			for store := h.waitForController(h.Config.Controllers[0]); ; {
				stored, err := store.ReadShard(h.ctx, 0)
				if h.check(err); stored.Layout.Revision > added.LayoutRevision {
					break
				}
				h.run("pause 0")
				h.run("resume 0")
			}

			h.expectRefusal("force-failover 0 --accept-data-loss --confirm-stopped home", "cascade add-node "+addedID+" --no-wait")
			h.run("add-node " + addedID + " --no-wait")
			h.waitForLogs(addedID)
			h.run("force-failover 0 --accept-data-loss --confirm-stopped home --no-wait --id forced", "continue from "+addedID)
			h.check(h.Heal())
			h.run("operations wait forced")
			h.waitForNode(laggingIDs[0], "has the later member's log", func(status nodeapi.NodeStatus) bool {
				return status.History.Contains(added.History.Last())
			})
		})
	}
}

// forgetRemoval makes the store one that has never listed node id.
func (h *harness) forgetRemoval(id string) {
	h.Helper()
	for store := h.waitForController(h.Config.Controllers[0]); ; {
		stored, err := store.ReadShard(h.ctx, 0)
		h.check(err)
		delete(stored.Layout.MinIssueTimes, id)
		if err := store.SwapLayout(h.ctx, 0, stored.Layout); !errors.Is(err, metadata.ErrConflict) {
			h.check(err)
			return
		}
	}
}
