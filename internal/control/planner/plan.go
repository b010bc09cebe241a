package planner

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/topology"
)

// fullCopyVoterCount is the smallest ack set with which Majority keeps three copies of a write.
const fullCopyVoterCount = 4

// NoToleranceWarning starts the entry of Step.Changes that names the voters which a shard can no longer spare.
const NoToleranceWarning = "warning: writes will stop on the failure of "

// SelectShards returns the shards of fleet that a valid request concerns, in order.
func SelectShards(request adminapi.Request, fleet map[int]topology.Shard) ([]int, error) {
	shardsByNode := make(map[string]int)
	selected := make(map[int]bool)
	for id, shard := range fleet {
		for _, node := range shard.Layout.Nodes {
			shardsByNode[node.ID] = id
			if matchNamed(request)(node) || request.Target != "" && matchTarget(request.Target)(node) {
				selected[id] = true
			}
		}
	}
	if request.Host != "" && len(selected) == 0 {
		return nil, fmt.Errorf("the cluster has no node on host=%q", request.Host)
	}
	for _, id := range request.Nodes {
		shard, found := shardsByNode[id]
		if !found {
			return nil, fmt.Errorf("the cluster has no node=%q", id)
		}
		if request.Node != nil && shard != request.Node.Shard {
			return nil, fmt.Errorf("node=%s is in shard=%d and its replacement in shard=%d", id, shard, request.Node.Shard)
		}
	}
	switch {
	case len(request.ListMembers()) > 0:
		if err := checkMembers(request.ListMembers(), fleet); err != nil {
			return nil, err
		}
		for _, id := range slices.Sorted(maps.Keys(selected)) {
			if request.Kind == adminapi.KindReplaceHost && !slices.ContainsFunc(request.Members, func(member topology.NodeSpec) bool { return member.Shard == id }) {
				return nil, fmt.Errorf("host=%s has a node of shard=%d, and its replacement has none; add one to the cluster file, or use `cascade remove-node`", request.Host, id)
			}
			if err := checkVoterReplacement(request, id, fleet[id].Layout); err != nil {
				return nil, err
			}
		}
		for _, member := range request.ListMembers() {
			selected[member.Shard] = true
		}
	case request.Shard != nil:
		selected[*request.Shard] = true
	case request.Target != "" && len(selected) == 0:
		return nil, fmt.Errorf("the cluster has no host, zone, region or node named target=%q", request.Target)
	case request.Target == "" && request.Host == "" && len(request.Nodes) == 0:
		return slices.Sorted(maps.Keys(fleet)), nil
	}
	for id := range selected {
		if _, found := fleet[id]; !found {
			return nil, fmt.Errorf("the cluster has no shard=%d", id)
		}
	}
	return slices.Sorted(maps.Keys(selected)), nil
}

// PlanSteps returns a step for each of the shards that request concerns. It
// runs the request's stages on a model in which nodes comply at once, and
// refuses the whole request if any stage is unsafe on any shard.
func PlanSteps(request adminapi.Request, shards []Shard, fleet map[int]topology.Shard) ([]adminapi.Step, error) {
	var successors map[int]string
	if GetOperation(request).balancesPrimaries {
		if request.Shard == nil {
			shards = slices.DeleteFunc(slices.Clone(shards), func(shard Shard) bool { return shard.Layout.Paused })
		}
		successors = balancePrimaries(shards, countPrimaries(fleet))
	}
	load := countPrimaries(fleet)
	steps := make([]adminapi.Step, 0, len(shards))
	var refusals []error
	for _, shard := range shards {
		step := adminapi.Step{Shard: shard.ID, State: adminapi.StatePlanned, Epoch: shard.Record.PrimaryEpoch, Primary: shard.Record.Primary, Successor: successors[shard.ID]}
		step.StoreID = shard.Record.StoreID
		result, err := simulateStep(request, &step, shard, load.getCost)
		if err != nil {
			refusals = append(refusals, fmt.Errorf("shard=%d: %w", shard.ID, err))
			continue
		}
		if result.Record.Primary != shard.Record.Primary {
			step.Successor = result.Record.Primary
			load.add(shard.Layout.Nodes[shard.Record.Primary], -1)
			load.add(shard.Layout.Nodes[step.Successor], 1)
		}
		step.Changes = DescribeChanges(shard, result)
		if tolerance := result.predictTolerance(); tolerance.NodeCount == 0 && len(tolerance.CriticalNodes) > 0 &&
			(GetOperation(request).PreparesShutdown && len(step.Changes) > 0 || shard.predictTolerance().NodeCount > 0) {
			step.Changes = append(step.Changes, NoToleranceWarning+strings.Join(tolerance.CriticalNodes, " or "))
		}
		if count := len(result.listAvailableVoters()); count < min(len(shard.listAvailableVoters()), fullCopyVoterCount) {
			step.Changes = append(step.Changes, fmt.Sprintf("warning: only %d voters remain in the ack set, so each write has fewer copies", count))
		}
		step.Changes = append(step.Changes, listRegionWarnings(request, shard, result)...)
		steps = append(steps, step)
	}
	if len(refusals) > 0 {
		return nil, JoinErrors(refusals)
	}
	return steps, nil
}

// JoinErrors returns the first few of a list with one error for each shard.
func JoinErrors(errs []error) error {
	const maxCount = 3
	if len(errs) > maxCount {
		errs = append(errs[:maxCount:maxCount], fmt.Errorf("and %d more shards", len(errs)-maxCount))
	}
	return errors.Join(errs...)
}

// simulateStep prepares step, and returns the shard after it.
func simulateStep(request adminapi.Request, step *adminapi.Step, shard Shard, getCost successorCost) (Shard, error) {
	if prepare := GetOperation(request).prepareStep; prepare != nil {
		if err := prepare(request, shard, step); err != nil {
			return shard, err
		}
	}
	result, err := simulate(shard, buildStages(request, *step, getCost))
	if err != nil {
		return result, err
	}
	return result, cmp.Or(checkRegionRule(shard, result), checkRegionLag(shard, result))
}

// simulate returns the shard after stages, assuming that no node fails.
func simulate(shard Shard, stages []Stage) (Shard, error) {
	if err := shard.CheckRecord(); err != nil {
		return shard, err
	}
	for _, stage := range stages {
		before := shard
		var err error
		if shard.Layout, err = stage.Apply(shard); err != nil {
			return shard, err
		}
		if stage.checkRequest != nil {
			if err := stage.checkRequest(before, shard); err != nil {
				return shard, err
			}
		}
		if stage.chooseSuccessor != nil {
			successor, err := stage.chooseSuccessor(shard)
			if outage := shard.DescribeOutage(); outage != "" && (err != nil || successor != "") {
				return shard, fmt.Errorf("a switchover needs a working primary: %s", outage)
			}
			if err != nil {
				return shard, err
			}
			if successor != "" {
				shard.Record.Primary = successor
			}
		}
		shard = shard.predictOutcome(before)
	}
	return shard, nil
}
