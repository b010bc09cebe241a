package health

import (
	"fmt"
	"slices"

	"example.com/cascade/internal/control/planner"
)

// listHiddenChildren warns of each shard that has slots by a log, and whose split the store calls canceled.
func (o Observation) listHiddenChildren() (warnings []string) {
	forks := planner.ListForks(o.Shards)
	for _, view := range o.Spares.Shards {
		if fork := planner.FindFork(forks, view.ID); fork != nil && view.Layout.Split.IsCanceled() {
			warnings = append(warnings, fmt.Sprintf("shard %d has slots %s, and is not listed because the store is an old copy in which its split is canceled; run `cascade recover-store`", view.ID, fork.Slots))
		}
	}
	slices.Sort(warnings)
	return warnings
}
