package node

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/topology"
)

// congestedProbeTimeout replaces memberTimeout while a snapshot may saturate the node's link.
const congestedProbeTimeout = 6 * time.Second

// probePrimary answers a nodeapi.ProbeRequest. It needs no runtime, and so works in every state of the node.
func (h *Host) probePrimary(httpRequest *http.Request) (nodeapi.ProbeResult, error) {
	request, err := jsonhttp.Decode[nodeapi.ProbeRequest](httpRequest)
	if err != nil {
		return nodeapi.ProbeResult{}, err
	}
	timeout := memberTimeout
	if h.rebuilder.IsFetching() {
		timeout = congestedProbeTimeout
	}
	ctx, cancel := context.WithTimeout(httpRequest.Context(), timeout)
	defer cancel()
	members := slices.DeleteFunc(h.listOtherMembers(), func(member topology.NodeSpec) bool { return slices.Contains(request.ReachableIDs, member.ID) })
	results := make([]nodeapi.ProbeResult, len(members))
	var polls sync.WaitGroup
	for index, member := range members {
		polls.Go(func() {
			status, err := h.newMemberClient().PollStatus(ctx, member.AdminAddress, time.Now())
			isMember := status.ID == member.ID && status.Shard == h.spec.Shard && cmp.Or(status.ClusterID, h.Cluster.ID) == h.Cluster.ID
			if err == nil && isMember && status.IsCurrent() && request.MatchesPrimary(status) {
				results[index] = nodeapi.ProbeResult{Primary: status.Primary, Witness: member.ID}
				cancel()
			}
		})
	}
	polls.Wait()
	return cmp.Or(results...), nil
}
