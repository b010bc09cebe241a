package controller

import (
	"slices"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

const (
	// maxHealthAge lets the planning of an operation and its first stage share one poll.
	maxHealthAge = 50 * time.Millisecond
	// monitoredHealthAge is met by the monitor's own polls, on any controller.
	monitoredHealthAge = 30 * time.Second
)

// phase is how far an operation has come.
type phase int

const (
	phasePlanning phase = iota
	phaseApplying
	phaseChecking
	// phaseCopying is phaseChecking while new nodes catch up.
	phaseCopying
)

// limitHealthAge returns how old each node's health may be in a phase of request. A re-parent
// polls only the nodes on which that phase depends, since others may be distant or silent.
func limitHealthAge(request adminapi.Request, current phase, shards fleet) func(topology.NodeSpec) time.Duration {
	return func(node topology.NodeSpec) time.Duration {
		isVoter := func(id string) bool { return shards[node.Shard].Layout.Nodes[id].Role == shard.RoleVoter }
		isMoved := slices.Contains(request.Nodes, node.ID)
		switch {
		case current == phaseCopying && !slices.ContainsFunc(request.ListMembers(), func(member topology.NodeSpec) bool { return member.ID == node.ID }):
			return monitoredHealthAge // Every shard may be in this phase for hours.
		case !planner.GetOperation(request).MovesOnlyNamedNodes,
			current == phasePlanning && (isMoved || node.ID == request.To),
			current != phaseChecking && isVoter(node.ID) && slices.ContainsFunc(request.Nodes, isVoter):
			return maxHealthAge
		case current == phaseChecking && isMoved:
			return 0
		}
		return monitoredHealthAge
	}
}
