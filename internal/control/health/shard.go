package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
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
		Unknown: view.IsStateUnknown(), Backup: describeBackup(view, o.Time), PrimaryRegion: view.Layout.GetPrimaryRegion(),
	}
	status.RemovedOldVoters = view.Layout.ListRemovedOldVoters()
	if _, delay := planner.PlanFormat(stored, o.Controllers, o.IsFormatHeld); delay != nil && stored.Exists() {
		status.FormatDetail = delay.Error()
	}
	var diskFaults []string
	for _, node := range view.Layout.ListNodes() {
		nodeStatus := o.describeNode(view, node)
		status.Nodes, diskFaults = append(status.Nodes, nodeStatus), append(diskFaults, listDiskFaults(nodeStatus)...)
	}
	if status.Writable {
		assessWrites(view, &status, o.knowsLayout(stored), o.Time)
	}
	faults := slices.Concat(o.listAddressFaults(view), planner.ListWarnings(stored), diskFaults)
	status.Warnings, status.Converged = slices.Concat(status.Warnings, faults, listBudgetWarnings(status.Nodes), o.listStoreAccessWarnings(view)), len(faults) == 0
	status.Healthy = len(status.Warnings) == 0
	return status
}

// knowsLayout reports whether stored has the drains, pauses and members that are in force.
func (o Observation) knowsLayout(stored planner.Shard) bool {
	return o.HasStore || stored.Layout.Revision != 0 && !stored.IsLayoutOutdated()
}

// assessWrites completes the status of a shard with a working primary.
func assessWrites(view planner.Shard, status *adminapi.ShardStatus, knowsLayout bool, now time.Time) {
	primary, loss := view.Health[status.Primary].Status, view.AssessRegionLoss(now)
	if primary.RegionWait != "" {
		status.Warnings = append(status.Warnings, "writes are refused: "+primary.RegionWait+"; bring one back, or run `cascade set-region-lag off`")
	}
	if primary.SpaceRefusal != "" {
		status.Warnings = append(status.Warnings, "writes are refused: "+primary.SpaceRefusal)
	}
	status.Writable, status.RegionLoss = len(status.Warnings) == 0, &loss
	if loss.Survives && (!status.Writable || !knowsLayout) {
		loss.Survives, loss.Unknown = false, true
	}
	switch {
	case !status.Writable:
	case !knowsLayout:
		status.Tolerance.Unknown = true
		status.Warnings = []string{"which failures the shard survives is unknown: this controller cannot read its drains and pauses from the store"}
	default:
		status.Tolerance = view.GetTolerance()
		status.Warnings = listRisks(*status)
	}
	status.Warnings = slices.Concat(status.Warnings, view.ListLinkWarnings(), listOutboxWarnings(primary.Outbox))
}

// describeReplacements gives no reason from a layout that may be outdated.
func (o Observation) describeReplacements(view planner.Shard) []adminapi.ReplacementStatus {
	if !o.knowsLayout(view) {
		return nil
	}
	return o.Spares.DescribeReplacements(view)
}

// listRisks says why a single failure would stop the writes of a writable shard.
func listRisks(status adminapi.ShardStatus) []string {
	critical := status.Tolerance.CriticalNodes
	switch {
	case status.Paused:
		return []string{fmt.Sprintf("no failover is possible: automation is paused until `cascade resume %d`", status.ID)}
	case status.Tolerance.NodeCount > 0 && status.Rule == durability.RegionMajority && len(status.RegionLoss.CriticalRegions) > 0:
		return []string{"writes stop if region " + strings.Join(status.RegionLoss.CriticalRegions, " or ") + " is lost"}
	case status.Tolerance.NodeCount > 0:
		return nil
	case len(critical) == 0 || slices.Contains(critical, status.Primary):
		return []string{"no failover is possible: too few voters work"}
	}
	return []string{"writes stop if " + strings.Join(critical, " or ") + " fails"}
}

func (o Observation) describeNode(view planner.Shard, node topology.NodeSpec) adminapi.NodeStatus {
	observed := view.Health[node.ID]
	report := observed.Status
	status := adminapi.NodeStatus{
		ID: node.ID, Role: node.Role, Host: node.Host, Zone: node.Zone, Region: node.Region,
		Address: node.ClientAddress, AdminAddress: node.AdminAddress, Drained: node.Drained, Promotable: node.Promotable,
		State: report.State, Parent: report.Parent, PlannedParent: view.GetPlannedParent(node.ID),
		GTIDSet: report.History, AppliedGTID: report.AppliedGTID.String(), LagMs: report.LagMs,
		PID: report.PID, DataDirectory: report.DataDirectory, Counters: report.Counters, StartedAt: report.StartedAt,
		Detail: cmp.Or(report.Detail, report.ParentError, report.ClientError), Disk: report.Disk,
		ElectionTimeoutMs: report.ElectionTimeout.Milliseconds(), Build: report.Build,
	}
	if observed.Reachable {
		status.ClockOffsetMs, status.SteadyClockOffsetMs = report.ClockOffset.Milliseconds(), report.Clock.Steady.Sub(report.Clock.Wall).Milliseconds()
	}
	if report.IsSyncStalled {
		status.Detail = cmp.Or(status.Detail, "its disk does not sync the log")
	}
	_, status.Pinned = view.Layout.Pins[node.ID]
	if node.Drained {
		status.DrainPending = o.describePendingDrain(view, node)
	}
	if node.ID == view.Record.Primary && (!observed.Reachable || report.Role == shard.RolePrimary) {
		status.Role = shard.RolePrimary
	}
	if !observed.Reachable {
		status.State, status.Parent, status.Detail, status.Disk = adminapi.StateUnreachable, status.PlannedParent, observed.Error, nodeapi.DiskStatus{}
		status.LagMs, status.ElectionTimeoutMs = float64(o.Time.Sub(observed.HeardAt).Milliseconds()), 0
	}
	status.Health = adminapi.NodeDegraded
	switch status.State {
	case adminapi.StateUnreachable, shard.StateErrant, shard.StateBlocked:
		status.Health = adminapi.NodeFailed
	case shard.StateLeading, shard.StateStreaming:
		if !view.IsFarBehind(node.ID) && !report.IsSyncStalled && report.ClientError == "" && len(listDiskFaults(status)) == 0 {
			status.Health = adminapi.NodeCurrent
		}
	}
	return status
}

func (o Observation) describePendingDrain(view planner.Shard, node topology.NodeSpec) string {
	switch {
	case !view.IsWritable() && node.Role == shard.RoleVoter:
		return "no working primary confirms that the shard can spare " + node.ID
	case !o.HasStore:
		return cmp.Or(view.DescribePendingDrain(node), "the drain of "+node.ID+" cannot be confirmed without the store")
	}
	return view.DescribePendingDrain(node)
}

// listAddressFaults names the unreachable nodes that the cluster file has moved, but the store has not.
func (o Observation) listAddressFaults(view planner.Shard) []string {
	var ids []string
	for _, configured := range o.Cluster.Nodes {
		if stored, found := view.Layout.Nodes[configured.ID]; found && !view.Health[stored.ID].Reachable && stored.AdminAddress != configured.Admin.Address {
			ids = append(ids, stored.ID)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the store and the cluster file of %s have different addresses for %s; if the file is right, run `cascade readdress`",
		o.ControllerID, joinNames(ids))}
}

func listDiskFaults(node adminapi.NodeStatus) (faults []string) {
	if node.Disk.Space == nodeapi.SpaceFull && node.Role == shard.RolePrimary {
		faults = append(faults, fmt.Sprintf("writes other than deletions are refused: the disk of %s is full%s", node.ID, node.Disk.FormatSpaceLimit()))
	} else if node.Disk.Space == nodeapi.SpaceFull {
		faults = append(faults, fmt.Sprintf("the disk of %s is full%s", node.ID, node.Disk.FormatSpaceLimit()))
	}
	if node.Disk.Damage != "" {
		faults = append(faults, fmt.Sprintf("the storage of %s is damaged: %s", node.ID, node.Disk.Damage))
	}
	if node.Disk.RebuildError != "" {
		faults = append(faults, fmt.Sprintf("%s cannot rebuild: %s", node.ID, node.Disk.RebuildError))
	}
	return faults
}
