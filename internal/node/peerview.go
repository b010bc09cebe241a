package node

import (
	"context"
	"net/http"
	"slices"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/protocol"
)

// This file lets a voter that has missed a change of members learn it from the other voters, without the store (S2).

const peerViewInterval = time.Second

func (n *node) serveView(*http.Request) (topology.ShardView, error) {
	if view := n.view.Load(); view != nil {
		return *view, nil
	}
	return topology.ShardView{}, errOpening
}

// watchPeerViews sends the other voters' views to views while this node's may be outdated, until ctx ends.
// It asks no relay or reader, whose key must not be able to name a member.
func (n *node) watchPeerViews(ctx context.Context, views chan<- *topology.ShardView) {
	for wakeup.Sleep(ctx, peerViewInterval) {
		if !n.mayLackMembers() {
			continue
		}
		queryOtherVoters(ctx, n, func(ctx context.Context, voter topology.NodeSpec) error {
			view, err := n.newMemberClient().GetView(ctx, voter.AdminAddress)
			if _, isMember := view.Nodes[n.NodeID]; err == nil && isMember {
				select {
				case views <- &view:
				case <-ctx.Done():
				}
			}
			return err
		})
	}
}

// mayLackMembers reports whether this node is a voter that does not follow the store, that has no primary, or
// whose log names a member that its view does not. The log shows no change of an address or a role.
func (n *node) mayLackMembers() bool {
	i, members := n.instance.Load(), n.getMembers()
	if i == nil || members == nil || !i.getProgress().IsVoter {
		return false
	}
	if !n.readCheck.HasReadStore() || n.store.GetWatchError() != nil {
		return true
	}
	var memberIDs []string
	i.step(func(replica *protocol.Replica) { memberIDs = replica.ListMemberIDs() })
	return i.getProgress().PrimaryLost || slices.ContainsFunc(memberIDs, func(id string) bool { return members[id].ID == "" })
}
