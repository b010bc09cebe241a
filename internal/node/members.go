package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// memberTimeout bounds one request to another member's admin API.
const memberTimeout = 2 * time.Second

func (h *Host) newMemberClient() *nodeapi.Client {
	return nodeapi.NewClient(h.Network.HTTPClient(), h.Network.URL)
}

// getRole returns the node's current role. The cluster file has only its first one.
func (h *Host) getRole() shard.Role {
	if member, found := h.getMembers()[h.NodeID]; found {
		return member.Role
	}
	return h.spec.Role
}

// listOtherMembers returns the rest of the shard, the node's own region first.
func (h *Host) listOtherMembers() (members []topology.NodeSpec) {
	var distant []topology.NodeSpec
	for id, member := range h.getMembers() {
		if member.Region != h.spec.Region {
			distant = append(distant, member)
		} else if id != h.NodeID {
			members = append(members, member)
		}
	}
	return append(members, distant...)
}

// pollOtherVoters returns a status for each. That of a silent voter has only its ID.
func (h *Host) pollOtherVoters(ctx context.Context) []nodeapi.NodeStatus {
	voters := slices.DeleteFunc(h.listOtherMembers(), func(member topology.NodeSpec) bool { return member.Role != shard.RoleVoter })
	return queryMembers(ctx, voters, func(ctx context.Context, voter topology.NodeSpec) nodeapi.NodeStatus {
		status, _ := h.newMemberClient().PollStatus(ctx, voter.AdminAddress, time.Now())
		status.ID = voter.ID
		return status
	})
}

// queryMembers returns the result of query for each of members, from concurrent calls.
func queryMembers[Result any](ctx context.Context, members []topology.NodeSpec, query func(context.Context, topology.NodeSpec) Result) []Result {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	results := make([]Result, len(members))
	var requests sync.WaitGroup
	for index, member := range members {
		requests.Go(func() { results[index] = query(ctx, member) })
	}
	requests.Wait()
	return results
}
