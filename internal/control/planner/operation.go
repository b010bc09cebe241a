package planner

import (
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// Procedure names the requests to nodes and the store with which a step begins, before its stages.
type Procedure int

// An operation that only changes layouts has ProcedureNone.
const (
	ProcedureNone Procedure = iota
	ProcedureBootstrap
	ProcedureVerify
	ProcedureReconcile
	ProcedureRecovery
	ProcedureSplit
)

// Operation defines what one kind of request does. Package adminapi defines its fields and its timeout.
type Operation struct {
	Procedure Procedure
	// PreparesShutdown is true if success tells the operator that the target's machines may stop.
	PreparesShutdown bool
	// StartsAllSteps is true if the shards may all be down until their steps start.
	StartsAllSteps bool
	// MovesOnlyNamedNodes is true if the health of other nodes, which may be distant or silent, need not be polled.
	MovesOnlyNamedNodes bool
	// balancesPrimaries is true if the plan assigns each shard its primary, which no other voter can replace.
	balancesPrimaries bool
	// reportsSuccessor is true if the step's result is the new primary, even if a failover has chosen it.
	reportsSuccessor bool
	// Any function may be nil. prepareStep records the choices that the stages must keep when another controller resumes them.
	prepareStep func(adminapi.Request, Shard, *adminapi.Step) error
	buildStages func(stageInput) []Stage
	addIntents  func(adminapi.Request, *intents)
}

// stageInput is what the stages of one step are built from.
type stageInput struct {
	adminapi.Request
	step    adminapi.Step
	getCost successorCost
	// isNamed selects the nodes that the request names by ID or by host.
	isNamed selector
}

// GetOperation returns the definition of a valid request's kind.
func GetOperation(request adminapi.Request) Operation { return operations[request.Kind] }

var operations = map[adminapi.Kind]Operation{
	adminapi.KindBootstrap:      {Procedure: ProcedureBootstrap},
	adminapi.KindVerify:         {Procedure: ProcedureVerify},
	adminapi.KindRecoverStore:   recoveryOperation,
	adminapi.KindForceFailover:  recoveryOperation,
	adminapi.KindFailoverRegion: regionFailoverOperation,
	adminapi.KindAddNode:        additionOperation,
	adminapi.KindAddHost:        additionOperation,
	adminapi.KindRemoveNode:     removalOperation,
	adminapi.KindRemoveHost:     removalOperation,
	adminapi.KindReplaceNode:    replacementOperation,
	adminapi.KindReplaceHost:    replacementOperation,
	adminapi.KindMoveRegion:     regionMoveOperation,
	adminapi.KindSetRegionLag:   regionLagOperation,
	adminapi.KindPause:          definePause(true),
	adminapi.KindResume:         definePause(false),
	adminapi.KindReconcile:      {Procedure: ProcedureReconcile},
	adminapi.KindSplitShard:     {Procedure: ProcedureSplit},
	adminapi.KindReparent: {
		MovesOnlyNamedNodes: true,
		buildStages:         func(in stageInput) []Stage { return []Stage{buildReparent(in.isNamed, in.To)} },
		addIntents:          func(request adminapi.Request, i *intents) { i.setOnNodes(matchNamed(request), "parent", request.To) },
	},
	adminapi.KindSwitchover: {
		reportsSuccessor: true,
		buildStages:      func(in stageInput) []Stage { return []Stage{buildSwitchover(in.To, in.step, in.getCost)} },
		addIntents: func(request adminapi.Request, i *intents) {
			if request.To != "" {
				i.setOnShard("primary", request.To)
			}
		},
	},
	adminapi.KindDrain: {
		PreparesShutdown: true,
		buildStages:      func(in stageInput) []Stage { return []Stage{buildDrain(matchTarget(in.Target), in.getCost)} },
		addIntents:       func(request adminapi.Request, i *intents) { i.setOnNodes(matchTarget(request.Target), "drained", true) },
	},
	adminapi.KindUndrain: {
		buildStages: func(in stageInput) []Stage { return []Stage{buildUndrain(matchTarget(in.Target))} },
		addIntents: func(request adminapi.Request, i *intents) {
			i.setOnNodes(matchTarget(request.Target), "drained", false)
		},
	},
	adminapi.KindRebalance: {
		balancesPrimaries: true,
		buildStages: func(in stageInput) []Stage {
			if in.step.Successor == "" {
				return []Stage{buildRebalance()}
			}
			return []Stage{buildSwitchover(in.step.Successor, in.step, in.getCost), buildRebalance()}
		},
	},
	adminapi.KindReaddress: {
		StartsAllSteps: true,
		buildStages:    func(in stageInput) []Stage { return buildReaddress(in.Members) },
	},
	adminapi.KindSetRole: {
		buildStages: func(in stageInput) []Stage {
			isDemoted := func(node topology.NodeSpec) bool { return in.isNamed(node) && in.Role != shard.RoleVoter }
			return []Stage{{chooseSuccessor: replacePrimary(isDemoted, in.getCost)}, buildRoleChange(in.isNamed, in.Role)}
		},
		addIntents: func(request adminapi.Request, i *intents) { i.setOnNodes(matchNamed(request), "role", request.Role) },
	},
	adminapi.KindSetRule: {
		buildStages: func(in stageInput) []Stage { return []Stage{buildRuleChange(in.Rule)} },
		addIntents:  func(request adminapi.Request, i *intents) { i.setOnShard("rule", request.Rule) },
	},
}

var recoveryOperation = Operation{
	Procedure: ProcedureRecovery,
	buildStages: func(in stageInput) []Stage {
		if in.Shard != nil && *in.Shard != in.step.Shard { // It is a partner of the requested shard.
			return nil
		}
		return buildRecoveryStages(in.To, in.getCost)
	},
	addIntents: func(request adminapi.Request, i *intents) { i.setOnShard("store", request.ID) },
}

var additionOperation = Operation{buildStages: func(in stageInput) []Stage { return []Stage{buildAddition(in.ListMembers())} }}

var removalOperation = Operation{
	buildStages: func(in stageInput) []Stage {
		return []Stage{buildDrain(in.isNamed, in.getCost), buildRemoval(in.isNamed)}
	},
	addIntents: func(request adminapi.Request, i *intents) {
		i.setOnNodes(matchNamed(request), "drained", true)
		i.setOnNodes(matchNamed(request), "member", nil)
	},
}

var replacementOperation = Operation{
	buildStages: func(in stageInput) []Stage {
		return append([]Stage{buildReplacement(in.ListMembers())}, removalOperation.buildStages(in)...)
	},
	addIntents: removalOperation.addIntents,
}

func definePause(isPaused bool) Operation {
	edit := func(shard *Shard) error {
		shard.Layout.Paused = isPaused
		return nil
	}
	return Operation{
		buildStages: func(stageInput) []Stage { return []Stage{{edit: edit}} },
		addIntents:  func(_ adminapi.Request, i *intents) { i.setOnShard("paused", isPaused) },
	}
}
