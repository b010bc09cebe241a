package health

import (
	"fmt"
	"maps"
	"slices"

	"example.com/cascade/internal/control/adminapi"
)

// describeSpares returns the state of each spare node, and a warning about those that a replacement could not use.
func (o Observation) describeSpares() (statuses []adminapi.SpareStatus, warnings []string) {
	isFree, wasRemoved, silentHosts, shards := make(map[string]bool), make(map[string]bool), make(map[string]bool), o.Spares.IndexMembers()
	for _, node := range o.Spares.ListFreeSpares() {
		isFree[node.ID] = true
	}
	for _, view := range o.Spares.Shards {
		for id := range view.Layout.MinIssueTimes {
			wasRemoved[id] = true
		}
	}
	defectiveHosts := make(map[string]bool)
	for _, spare := range o.Spares.Spares {
		node := spare.Node
		status := adminapi.SpareStatus{ID: node.ID, Host: node.Host, Zone: node.Zone, Region: node.Region, State: adminapi.SpareUnusable}
		status.IsRunning, status.StartedAt = spare.Reachable, spare.Status.StartedAt
		switch shard, isMember := shards[node.ID]; {
		case isMember:
			status.State, status.Shard = adminapi.SpareMember, &shard.ID
		case wasRemoved[node.ID]:
			status.Detail = "its removal from a shard has revoked its certificate; give it a new id"
		case !spare.Reachable:
			status.State, silentHosts[node.Host] = adminapi.SpareUnreachable, true
		case isFree[node.ID]:
			status.State = adminapi.SpareFree
		case spare.Status.Assignment != nil:
			status.Detail = fmt.Sprintf("it holds data of shard=%d, which does not list it; if this lasts, stop it and empty its data directory", spare.Status.Assignment.Shard)
		case spare.DescribeDefect() != "":
			status.Detail, defectiveHosts[node.Host] = spare.DescribeDefect(), true
		default:
			status.Detail = "its host has a drained node, or a shard has yet to give it back"
		}
		statuses = append(statuses, status)
	}
	if len(silentHosts) > 0 {
		warnings = []string{"spare nodes are unreachable on " + joinNames(slices.Sorted(maps.Keys(silentHosts)))}
	}
	if len(defectiveHosts) > 0 {
		warnings = append(warnings, "spare nodes on "+joinNames(slices.Sorted(maps.Keys(defectiveHosts)))+
			" run an earlier release or cannot write to their data directories, and get no shard; `cascade status --json` has the causes under spares")
	}
	return statuses, warnings
}
