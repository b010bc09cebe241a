package node

import (
	"context"
	"net/http"
	"slices"
	"strconv"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/lineage"
	"example.com/cascade/internal/replication/protocol"
)

// This file lets a voter that has missed a change of members learn it from the other members, without the store (G6).

func (h *Host) serveView(request *http.Request) (topology.ShardView, error) {
	view := h.view.Load()
	if view == nil {
		return topology.ShardView{}, errOpening
	}
	if revision, err := strconv.ParseInt(request.URL.Query().Get(nodeapi.AfterRevisionParameter), 10, 64); err == nil && view.Plan.LayoutRevision <= revision {
		return topology.ShardView{}, nil
	}
	return *view, nil
}

// watchPeerViews asks every other voter, and a sample of the other members, for a later view while this node's may be outdated, until ctx ends.
func (h *Host) watchPeerViews(ctx context.Context) {
	for sampleIndex := 0; wakeup.Sleep(ctx, lineage.PollInterval); {
		if !h.mayLackMembers() {
			continue
		}
		view := h.view.Load()
		queryMembers(ctx, lineage.ChooseViewSources(view, h.NodeID, &sampleIndex), func(ctx context.Context, member topology.NodeSpec) bool {
			later, err := h.newMemberClient().GetLaterView(ctx, member.AdminAddress, view.Plan.LayoutRevision)
			return err == nil && h.offerView(func(filter *lineage.ViewFilter) bool {
				return filter.OfferPeerView(h.NodeID, member.ID, later, h.newVerifier(""))
			})
		})
	}
}

// mayLackMembers reports whether this node is a voter that does not follow the store, that has no primary, or
// whose log names a member that its view does not. The log shows no change of an address or a role.
func (h *Host) mayLackMembers() bool {
	r, members := h.runtime.Load(), h.getMembers()
	if r == nil || members == nil || !r.getProgress().IsVoter {
		return false
	}
	if evidence := h.evidence.get(); !evidence.HasReadStore(new(h.directory.State())) || h.store.GetWatchError() != nil {
		return true
	}
	var memberIDs []string
	r.step(func(replica *protocol.Replica) { memberIDs = replica.ListMemberIDs() })
	return r.getProgress().PrimaryLost || slices.ContainsFunc(memberIDs, func(id string) bool { return members[id].ID == "" })
}
