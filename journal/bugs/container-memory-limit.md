# A container's memory limit was ignored

**Found** by a reviewer, which is a model, by reading.

**Cause.** The node lowered `memory_budget` only to fit `MemTotal`, and dereferenced that field without a check.

**Fix.** The budget is also at most seven eighths of the control group's limit, which `automemlimit` reads, and a missing `MemTotal` sets no limit.

**Tests.** `TestBudgetFitsContainer` and `TestMeminfoWithoutTotalSetsNoLimit`. They use the new parameters, so they cannot run on the old code. No node was run in a real container.

**Cost.** One dependency. The Go heap still has no hard limit, and connections are outside the budget.
