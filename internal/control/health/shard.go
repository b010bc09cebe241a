package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

// inferRecord replaces a lost or restored record by what the voters report, since they work without it.
func inferRecord(view planner.Shard) planner.Shard {
	if view.Restored = false; view.Exists() {
		return view.ApplyReports()
	}
	view, _ = view.InferFromReports()
	return view
}

func (o Observation) describeShard(stored planner.Shard) adminapi.ShardStatus {
	view := inferRecord(stored)
	status := adminapi.ShardStatus{
		ID: view.ID, Epoch: view.Record.PrimaryEpoch, Primary: view.Record.Primary, AckSet: durability.ListIDs(view.Record.AckSet),
		Rule: view.Record.Rule, Writable: view.IsWritable(), Paused: view.Layout.Paused, FormatVersion: view.GetFormatVersion(),
		Tolerance: &adminapi.Tolerance{}, Backup: describeBackup(view, o.Time),
	}
	if _, delay := planner.PlanFormat(stored, o.Controllers, o.IsFormatHeld); delay != nil && stored.Exists() {
		status.FormatDetail = delay.Error()
	}
	var diskFaults []string
	for _, node := range view.Layout.ListNodes() {
		nodeStatus := describeNode(view, node)
		status.Nodes, diskFaults = append(status.Nodes, nodeStatus), append(diskFaults, listDiskFaults(nodeStatus)...)
	}
	if status.Writable {
		*status.Tolerance = view.GetTolerance(o.HasStore)
		status.Warnings = o.listRisks(status)
	}
	faults := append(planner.ListWarnings(stored), diskFaults...)
	status.Warnings, status.Converged = slices.Concat(status.Warnings, faults, listBudgetWarnings(status.Nodes), o.listStoreAccessWarnings(view)), len(faults) == 0
	status.Healthy = len(status.Warnings) == 0
	return status
}

// listRisks says why a single failure would stop the writes of a writable shard.
func (o Observation) listRisks(status adminapi.ShardStatus) []string {
	critical := status.Tolerance.CriticalNodes
	switch {
	case status.Paused:
		return []string{fmt.Sprintf("no failover is possible: automation is paused until `cascade resume %d`", status.ID)}
	case status.Tolerance.NodeCount > 0:
		return nil
	case !o.HasStore && status.FormatVersion < shard.FormatVersion2:
		return []string{"no failover is possible: format version 1 needs the store"}
	case len(critical) == 0 || slices.Contains(critical, status.Primary):
		return []string{"no failover is possible: too few voters work"}
	}
	return []string{"writes stop if " + strings.Join(critical, " or ") + " fails"}
}

func describeNode(view planner.Shard, node metadata.NodeSpec) adminapi.NodeStatus {
	observed := view.Health[node.ID]
	report := observed.Status
	status := adminapi.NodeStatus{
		ID: node.ID, Role: node.Role, Host: node.Host, Zone: node.Zone, Region: node.Region,
		Address: node.ClientAddress, AdminAddress: node.AdminAddress, Drained: node.Drained, Promotable: node.Promotable,
		State: report.State, Parent: report.Parent, PlannedParent: view.GetPlannedParent(node.ID),
		GTIDSet: report.History, AppliedGTID: report.AppliedGTID.String(), LagMs: report.LagMs,
		PID: report.PID, DataDirectory: report.DataDirectory, Counters: report.Counters, StartedAt: report.StartedAt,
		Detail: cmp.Or(report.Detail, report.ParentError, report.ClientError), Disk: report.Disk,
		ElectionTimeoutMs: report.ElectionTimeout.Milliseconds(),
	}
	if observed.Reachable {
		status.ClockOffsetMs, status.SteadyClockOffsetMs = report.ClockOffset.Milliseconds(), report.Clock.Steady.Sub(report.Clock.Wall).Milliseconds()
	}
	_, status.Pinned = view.Layout.Pins[node.ID]
	if report.ID != "" {
		status.Build = report.ApplyDefaults()
	}
	if node.ID == view.Record.Primary {
		status.Role = shard.RolePrimary
	}
	if !observed.Reachable {
		status.State, status.Parent, status.Detail, status.Disk = adminapi.StateUnreachable, status.PlannedParent, observed.Error, nodeapi.DiskStatus{}
	}
	status.Health = adminapi.NodeDegraded
	switch status.State {
	case adminapi.StateUnreachable, shard.StateErrant, shard.StateBlocked:
		status.Health = adminapi.NodeFailed
	case shard.StateLeading, shard.StateStreaming:
		if !view.IsFarBehind(node.ID) && report.ClientError == "" && len(listDiskFaults(status)) == 0 {
			status.Health = adminapi.NodeCurrent
		}
	}
	return status
}

func listDiskFaults(node adminapi.NodeStatus) (faults []string) {
	if node.Disk.Space == nodeapi.SpaceFull && node.Role == shard.RolePrimary {
		faults = append(faults, fmt.Sprintf("writes other than deletions are refused: the disk of %s is full", node.ID))
	} else if node.Disk.Space == nodeapi.SpaceFull {
		faults = append(faults, fmt.Sprintf("the disk of %s is full", node.ID))
	}
	if node.Disk.Damage != "" {
		faults = append(faults, fmt.Sprintf("the storage of %s is damaged: %s", node.ID, node.Disk.Damage))
	}
	if node.Disk.RebuildError != "" {
		faults = append(faults, fmt.Sprintf("%s cannot rebuild: %s", node.ID, node.Disk.RebuildError))
	}
	return faults
}
