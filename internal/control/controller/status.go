package controller

import (
	"context"
	"net/http"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/shard"
)

// statusReadTimeout outlasts an etcd election. It also exceeds the delay after
// which a client asks another controller, which may still reach the store.
const statusReadTimeout = 1500 * time.Millisecond

// getStatus polls the nodes of one shard, or of all if shardID is nil. Without
// the store it describes the shards as they were last read (S2).
func (c *controller) getStatus(ctx context.Context, shardID *int) (adminapi.Status, error) {
	status := adminapi.Status{ClusterID: c.Cluster.ID, Controller: c.self.ID, Leader: c.election.getLeader()}
	readContext, cancel := context.WithTimeout(ctx, statusReadTimeout)
	defer cancel()
	stored, err := c.fleet.readAll(readContext)
	if err != nil {
		if c.fleet.latest.Load() == nil {
			return status, err
		}
		stored = c.fleet.getLatest()
		status.Warnings = append(status.Warnings, "the store is unreachable from "+c.self.ID+
			": failovers and operations wait, and primaries and ack sets are as last read")
	}
	if shardID != nil {
		if stored = selectShards(stored, *shardID); len(stored) == 0 {
			return status, jsonhttp.Errorf(http.StatusNotFound, "the cluster has no shard=%d", *shardID)
		}
	}
	shards := c.observer.observe(ctx, stored, 0)
	for _, shard := range shards {
		status.Shards = append(status.Shards, buildShardStatus(shard))
	}
	c.addVersions(&status, shards)
	return status, ctx.Err()
}

func buildShardStatus(shard planner.Shard) adminapi.ShardStatus {
	status := adminapi.ShardStatus{
		ID: shard.ID, Epoch: shard.Record.PrimaryEpoch, Primary: shard.Record.Primary, AckSet: []string{}, Rule: shard.Record.Rule,
		Writable: shard.IsWritable(), Paused: shard.Layout.Paused, Warnings: planner.ListWarnings(shard),
	}
	status.Healthy = len(status.Warnings) == 0
	for _, member := range shard.Record.AckSet {
		status.AckSet = append(status.AckSet, member.ID)
	}
	for _, node := range shard.Layout.ListNodes() {
		status.Nodes = append(status.Nodes, buildNodeStatus(shard, node))
	}
	return status
}

func buildNodeStatus(shardView planner.Shard, node metadata.NodeSpec) adminapi.NodeStatus {
	health := shardView.Health[node.ID]
	report := health.Status
	status := adminapi.NodeStatus{
		ID: node.ID, Role: node.Role, Host: node.Host, Zone: node.Zone, Region: node.Region,
		Address: node.ClientAddress, AdminAddress: node.AdminAddress, Drained: node.Drained, Promotable: node.Promotable,
		State: report.State, Parent: report.Parent, PlannedParent: shardView.GetPlannedParent(node.ID),
		GTIDSet: report.History, AppliedGTID: report.AppliedGTID.String(), LagMs: report.LagMs,
		PID: report.PID, DataDirectory: report.DataDirectory, Counters: report.Counters, Detail: report.Detail,
	}
	_, status.Pinned = shardView.Layout.Pins[node.ID]
	if status.Detail == "" {
		status.Detail = report.ParentError
	}
	if node.ID == shardView.Record.Primary {
		status.Role = shard.RolePrimary
	}
	if !health.Reachable {
		status.State, status.Parent, status.Detail = adminapi.StateUnreachable, status.PlannedParent, health.Error
	}
	return status
}
