package controller

import (
	"context"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/planner"
)

// procedure carries out a planner.Procedure. Its functions are nil for planner.ProcedureNone.
type procedure struct {
	planStep stepPlanner
	// planSteps replaces planStep if the steps depend on each other.
	planSteps func(c *controller, ctx context.Context, request adminapi.Request, steps []adminapi.Step, shards []planner.Shard) error
	run       func(*task, context.Context) error
	// describeResult, unless nil, replaces the list of changes as the operation's result.
	describeResult func([]adminapi.Step) string
	// pollsUnreachable is true if a node that has just returned may hold the only copy of the shard.
	pollsUnreachable bool
}

type stepPlanner func(c *controller, ctx context.Context, request adminapi.Request, step *adminapi.Step, shard planner.Shard) error

func getProcedure(request adminapi.Request) procedure {
	switch planner.GetOperation(request).Procedure {
	case planner.ProcedureBootstrap:
		return procedure{
			planStep: func(c *controller, _ context.Context, _ adminapi.Request, step *adminapi.Step, shard planner.Shard) error {
				return c.planBootstrap(step, shard)
			},
			run:              func(t *task, ctx context.Context) error { return t.repeat(ctx, t.createShard) },
			pollsUnreachable: true,
		}
	case planner.ProcedureVerify:
		return procedure{
			planStep: func(_ *controller, _ context.Context, _ adminapi.Request, step *adminapi.Step, shard planner.Shard) error {
				return planVerification(step, shard)
			},
			run:            (*task).verifyShard,
			describeResult: describeVerified,
		}
	case planner.ProcedureReconcile:
		return procedure{
			planStep: func(_ *controller, _ context.Context, _ adminapi.Request, _ *adminapi.Step, shard planner.Shard) error {
				return shard.CheckRecord()
			},
			run:            (*task).reconcileShard,
			describeResult: describeReconciled,
		}
	case planner.ProcedureSplit:
		return procedure{planSteps: (*controller).planSplits, run: (*task).splitShard, describeResult: describeSplits}
	case planner.ProcedureRecovery:
		return procedure{
			planSteps:        (*controller).planRecoveries,
			run:              func(t *task, ctx context.Context) error { return t.repeat(ctx, t.recoverShard) },
			pollsUnreachable: true,
		}
	}
	return procedure{}
}
