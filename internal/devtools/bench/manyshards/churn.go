package manyshards

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"example.com/cascade/internal/devtools/bench"
	"example.com/cascade/internal/devtools/bench/load"
)

// prepareChurn gives each generator the re-parents of a share of the shards, and the first one the faults and switchovers.
func (g *Generator) prepareChurn(ctx context.Context) (*bench.Disruptor, error) {
	churn, options := *g.options.Churn, bench.Options{Admin: g.options.Admin, Seed: g.options.Seed, Log: g.options.Log}
	for index, shard := range g.client.ListShards() {
		if index%g.options.GeneratorCount == g.options.Index {
			options.Shards = append(options.Shards, shard)
		}
	}
	if g.options.Index > 0 {
		churn.FaultCount, churn.SwitchoverCount = 0, 0
	}
	return bench.NewDisruptor(ctx, g.client, options, bench.Schedule{Start: g.options.Start, Duration: g.options.Duration, Churn: &churn})
}

// primaryChange is a new epoch. Its offset is when the first token of that epoch arrived.
type primaryChange struct {
	shard  int
	offset time.Duration
}

// listPrimaryChanges returns those after the warm-up, in order of time.
func (r *Report) listPrimaryChanges() (changes []primaryChange) {
	for shard, epochs := range r.Epochs {
		for _, epoch := range slices.Sorted(maps.Keys(epochs))[1:] {
			if offset := epochs[epoch]; offset >= 0 {
				changes = append(changes, primaryChange{shard, offset})
			}
		}
	}
	slices.SortFunc(changes, func(a, b primaryChange) int { return cmp.Compare(a.offset, b.offset) })
	return changes
}

// listUnplannedChanges lets a switchover explain one change of its shard, and a fault one of each shard.
func (r *Report) listUnplannedChanges() []primaryChange {
	changes := r.listPrimaryChanges()
	for _, disruption := range r.Disruptions {
		isExplained := map[int]bool{}
		changes = slices.DeleteFunc(changes, func(change primaryChange) bool {
			if isExplained[change.shard] || disruption.Kind == bench.EventSwitchover && disruption.Shard != change.shard {
				return false
			}
			isExplained[change.shard] = r.overlaps(disruption, change.offset, change.offset)
			return isExplained[change.shard]
		})
	}
	return changes
}

func (r *Report) overlaps(disruption bench.Disruption, start, end time.Duration) bool {
	return end >= disruption.Time.Sub(r.Start) && start <= disruption.End.Sub(r.Start)
}

// reparentSummary leaves out the seconds of the Disruptions.
type reparentSummary struct {
	during, without Tally
	longestGapMs    float64
}

func (r *Report) summarizeReparents() (summary reparentSummary) {
	for offset := time.Duration(0); offset < r.Plan.Duration; offset += time.Second {
		if slices.ContainsFunc(r.Disruptions, func(d bench.Disruption) bool { return r.overlaps(d, offset, offset+time.Second) }) {
			continue
		}
		second := int(offset / time.Second)
		summary.during.add(r.Reparents.During[second])
		summary.without.add(r.Reparents.Without[second])
		summary.longestGapMs = max(summary.longestGapMs, load.ToMilliseconds(r.Reparents.LongestGaps[second]))
	}
	return summary
}
