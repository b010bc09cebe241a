// Package health turns what a controller has observed into the status. The command
// line, the web page and the metrics show its verdicts and compute none of their own.
package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shard"
)

// Observation is one controller's view of the cluster.
type Observation struct {
	Cluster *config.Cluster
	// ControllerID is the observer, and LeaderID the leading controller, if any.
	ControllerID, LeaderID          string
	Controllers, StandbyControllers []adminapi.ControllerStatus
	// HasStore is false if the stored part of Shards is from an earlier read.
	HasStore     bool
	IsFormatHeld bool
	Shards       []planner.Shard
	Time         time.Time
	// Spares has every shard, even if Shards does not.
	Spares planner.SpareView
}

// BuildStatus returns the status of the observed shards and of the store.
func (o Observation) BuildStatus() adminapi.Status {
	status := adminapi.Status{
		ClusterID: o.Cluster.ID, InitialShardCount: o.Cluster.ShardCount, Controller: o.ControllerID, Leader: o.LeaderID,
		Controllers: o.Controllers, StandbyControllers: o.StandbyControllers, FormatHeld: o.IsFormatHeld,
	}
	var highestVersion shard.FormatVersion
	slots := planner.BuildSlotMap(o.Cluster.ShardCount, planner.ListForks(slices.Concat(o.Shards, o.Spares.Shards)))
	for _, view := range o.Shards {
		view = view.ApplyReports()
		shardStatus := o.describeShard(view)
		shardStatus.Slots, shardStatus.Replacements = append(hashslot.Ranges{}, slots.ListRanges(view.ID)...), o.describeReplacements(view)
		status.Shards, highestVersion = append(status.Shards, shardStatus), max(highestVersion, shardStatus.FormatVersion)
	}
	status.Store, status.Warnings = o.describeStore()
	spares, spareWarnings := o.describeSpares()
	status.Spares, status.Splits = spares, o.describeSplits()
	status.Warnings = slices.Concat(status.Warnings, o.listUnsharedHistories(), o.listHiddenChildren(), spareWarnings, planner.ListControllerConflicts(o.Controllers, highestVersion),
		listSpaceWarnings(status.Shards), listBackupWarnings(status.Shards), listClockWarnings(status.Shards, o.ControllerID))
	return status
}

// describeSplits returns the unfinished splits from or to the observed shards.
func (o Observation) describeSplits() (statuses []adminapi.SplitStatus) {
	shards := make(map[int]planner.Shard)
	for _, view := range o.Spares.Shards {
		shards[view.ID] = view
	}
	for _, id := range slices.Sorted(maps.Keys(shards)) {
		state := shards[id].Layout.Split
		if state == nil {
			continue
		}
		status, isListed := planner.SplitView{Source: shards[state.Source], Child: shards[id], Now: o.Time}.Describe()
		if isListed && slices.ContainsFunc(o.Shards, func(view planner.Shard) bool { return view.ID == id || view.ID == state.Source }) {
			statuses = append(statuses, status)
		}
	}
	return statuses
}

// listUnsharedHistories warns of each split between observed shards whose sides have different transactions from before the fork.
func (o Observation) listUnsharedHistories() (warnings []string) {
	for _, child := range o.Shards {
		if child.Layout.Split == nil {
			continue
		}
		if index := slices.IndexFunc(o.Shards, func(view planner.Shard) bool { return view.ID == child.Layout.Split.Source }); index >= 0 {
			if unshared, _ := (planner.SplitView{Source: o.Shards[index], Child: child}).FindUnsharedHistory(); unshared != nil {
				warnings = append(warnings, unshared.Error())
			}
		}
	}
	return warnings
}

// listSpaceWarnings names hosts and not nodes, since the nodes of many shards share a disk.
func listSpaceWarnings(shards []adminapi.ShardStatus) []string {
	hosts := make(map[string]bool)
	for _, shardStatus := range shards {
		for _, node := range shardStatus.Nodes {
			if node.Disk.Space == nodeapi.SpaceLow {
				hosts[node.Host+node.Disk.FormatSpaceLimit()] = true
			}
		}
	}
	if len(hosts) == 0 {
		return nil
	}
	return []string{"disk space is low on " + joinNames(slices.Sorted(maps.Keys(hosts)))}
}

// joinNames keeps a warning about a whole fleet on one line.
func joinNames(names []string) string {
	const maxNameCount = 8
	if len(names) > maxNameCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNameCount], ", "), len(names)-maxNameCount)
	}
	return strings.Join(names, ", ")
}
