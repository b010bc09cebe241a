package node

import (
	"context"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/shard"
)

// groupCheckInterval is how often a node checks which controller group has the store that it has adopted.
const groupCheckInterval = 100 * time.Millisecond

// followControllerGroup keeps the store's client connected to the group of the adopted store, until ctx ends.
// The client starts with connectedGroup.
func (h *Host) followControllerGroup(ctx context.Context, connectedGroup string) {
	for isRunning := len(h.Cluster.StandbyControllers) > 0; isRunning; isRunning = wakeup.Sleep(ctx, groupCheckInterval) {
		group := h.getControllerGroup()
		if group == connectedGroup {
			continue
		}
		endpoints := h.Cluster.SelectControllerGroup(group).ListStoreAddresses()
		h.Logger.Info("following another controller group", "group", group, "endpoints", endpoints)
		if err := h.store.SetEndpoints(ctx, endpoints); err != nil {
			h.Logger.Warn("cannot connect to the store; retrying", "error", err)
			continue
		}
		connectedGroup = group
	}
}

// getControllerGroup returns the group of the adopted store. An empty node of a split takes that of its assignment,
// since another group's store may still have a canceled child with its shard's number.
func (h *Host) getControllerGroup() string {
	if storeID := h.directory.State().StoreID; storeID != "" {
		return shard.GetControllerGroup(storeID)
	}
	return h.spare.getControllerGroup()
}
