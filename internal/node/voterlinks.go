package node

import (
	"context"
	"slices"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

const voterLinkInterval = time.Second

// runVoterLinkMonitor finds the voters of other regions that this voter cannot reach. While
// a primary works nothing else uses those links, and an election after a region's loss needs them.
func (r *ReplicaRuntime) runVoterLinkMonitor(ctx context.Context) error {
	h := r.host
	for wakeup.Sleep(ctx, voterLinkInterval) {
		voters := slices.DeleteFunc(h.listOtherMembers(), func(member topology.NodeSpec) bool {
			return member.Role != shard.RoleVoter || member.Region == h.spec.Region || h.getRole() != shard.RoleVoter
		})
		ids := queryMembers(ctx, voters, func(ctx context.Context, voter topology.NodeSpec) string {
			if _, err := h.newMemberClient().PollStatus(ctx, voter.AdminAddress, time.Now()); err != nil {
				return voter.ID
			}
			return ""
		})
		r.unreachableVoters.Store(new(slices.DeleteFunc(ids, func(id string) bool { return id == "" })))
	}
	return nil
}
