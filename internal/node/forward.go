package node

import (
	"time"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/snapshot"
)

// forwardHoldTime is how long a relay's search for a donor keeps its region's readers from crossing the long link.
const forwardHoldTime = 30 * time.Second

func (h *Host) newForwarder() *snapshot.Forwarder {
	return snapshot.NewForwarder(snapshot.ForwarderOptions{
		DonorOptions: snapshot.DonorOptions{
			FS: h.FS, Directory: h.directory.ForwardedPath(), ClusterID: h.Cluster.ID, Shard: h.spec.Shard, Limiter: h.limiter, Logger: h.Logger,
		},
		NodeID: h.NodeID, GetHoldTime: h.getForwardHoldTime,
		FindDonor: func() *snapshot.Donor {
			if r := h.runtime.Load(); r != nil && r.ctx.Err() == nil && r.getProgress().CanDonate {
				return r.donor
			}
			return nil
		},
	})
}

// getFollowerID returns the node's ID if it takes the snapshot that a nearby one is receiving, or else "". Nodes of format version 4 forward none.
// A reader that is still in the ack set waits for no other node, since writes may be waiting for it.
func (h *Host) getFollowerID() string {
	if r := h.runtime.Load(); r != nil && r.getProgress().IsVoter {
		return ""
	}
	if view := h.view.Load(); view == nil || view.Plan.FormatVersion < shard.FormatVersion5 || h.getRole() != shard.RoleReader {
		return ""
	}
	return h.NodeID
}

// getForwardHoldTime lets a relay hold every reader, and a reader those after it by ID. Each holds longer than the one
// before it, so that they cross the long link one at a time.
func (h *Host) getForwardHoldTime(followerID string) time.Duration {
	switch role := h.getRole(); {
	case h.diskReport.get().RebuildError != "", role == shard.RoleVoter, role == shard.RoleReader && followerID < h.NodeID:
		return 0
	case role == shard.RoleRelay:
		return forwardHoldTime
	}
	holdTime := 2 * forwardHoldTime
	for id, member := range h.getMembers() {
		if member.Role == shard.RoleReader && member.Region == h.spec.Region && id < h.NodeID {
			holdTime += forwardHoldTime
		}
	}
	return holdTime
}
