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

func (n *node) newMemberClient() *nodeapi.Client {
	return nodeapi.NewClient(n.Network.HTTPClient(), n.Network.URL)
}

// getRole returns the node's current role. The cluster file has only its first one.
func (n *node) getRole() shard.Role {
	if member, found := n.getMembers()[n.NodeID]; found {
		return member.Role
	}
	return n.spec.Role
}

// listOtherMembers returns the rest of the shard, the node's own region first.
func (n *node) listOtherMembers() (members []topology.NodeSpec) {
	var distant []topology.NodeSpec
	for id, member := range n.getMembers() {
		if member.Region != n.spec.Region {
			distant = append(distant, member)
		} else if id != n.NodeID {
			members = append(members, member)
		}
	}
	return append(members, distant...)
}

// pollOtherVoters returns a status for each. That of a silent voter has only its ID.
func (n *node) pollOtherVoters(ctx context.Context) []nodeapi.NodeStatus {
	return queryOtherVoters(ctx, n, func(ctx context.Context, voter topology.NodeSpec) nodeapi.NodeStatus {
		status, _ := n.newMemberClient().PollStatus(ctx, voter.AdminAddress, time.Now())
		status.ID = voter.ID
		return status
	})
}

// queryOtherVoters returns the result of query for each, from concurrent calls.
func queryOtherVoters[Result any](ctx context.Context, n *node, query func(context.Context, topology.NodeSpec) Result) []Result {
	voters := slices.DeleteFunc(n.listOtherMembers(), func(member topology.NodeSpec) bool { return member.Role != shard.RoleVoter })
	return queryMembers(ctx, voters, query)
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
