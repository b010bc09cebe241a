package checker

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/shard"
)

const reparentTimeout = 10 * time.Second

// ReparentRandomNode moves a random relay or reader of the shard under any other
// node, or back to the planner's choice, and marks that time in the record. The
// controller refuses some moves, such as cycles.
func (r *Recorder) ReparentRandomNode(ctx context.Context, admin *adminapi.Client, random *rand.Rand) (nodeID string, err error) {
	status, err := admin.GetShardStatus(ctx, r.options.Shard)
	if err != nil {
		return "", err
	}
	children := slices.DeleteFunc(slices.Clone(status.Nodes), func(node adminapi.NodeStatus) bool {
		return node.Role != shard.RoleRelay && node.Role != shard.RoleReader
	})
	if len(children) == 0 {
		return "", nil
	}
	nodeID = children[random.IntN(len(children))].ID
	request := adminapi.Request{Kind: adminapi.KindReparent, Nodes: []string{nodeID}, TimeoutMs: reparentTimeout.Milliseconds()}
	if request.To = status.Nodes[random.IntN(len(status.Nodes))].ID; request.To == nodeID {
		request.To = adminapi.ToAuto
	}
	r.MarkReparent(func() { _, err = admin.Execute(ctx, request, nil) })
	return nodeID, err
}
