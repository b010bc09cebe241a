package reconcile

import (
	"maps"
	"slices"

	"example.com/cascade/internal/model/channel"
)

// HeirLoss is a part of a channel's repair that the shard Heir has yet to apply, or has lost again (X15).
type HeirLoss struct {
	Heir     int
	Required channel.HeirRange
	// Loss is in the destination's journal, which has the final outcomes.
	Loss
}

// ListHeirLosses compares what both ends of the channel id require of their heirs with what those have applied. sources holds
// the source of each child that has forked, which has the lower number. readState returns the present state of a shard.
func ListHeirLosses(id channel.ID, cut Cut, sources map[int]int, readState func(shard int) (channel.State, error)) (losses []HeirLoss, err error) {
	for _, required := range cut.HeirRanges {
		half := HalfDebit
		if required.IsCredit {
			half = HalfCredit
		}
		for _, heir := range listFamily(required.Child, sources) {
			state, err := readState(heir)
			if err != nil {
				return nil, err
			}
			if missing, found := state.HeirRanges.FindMissing(required); found {
				losses = append(losses, HeirLoss{heir, required, Loss{Half: half, Range: Range{id, true, missing.After, missing.Last}}})
			}
		}
	}
	return losses, nil
}

// selectHeirRanges returns the ranges with entries that shard, whose state is given, requires for its end of the channel id.
func selectHeirRanges(id channel.ID, shard int, state channel.State) channel.HeirRanges {
	return slices.DeleteFunc(slices.Clone(state.HeirRanges), func(r channel.HeirRange) bool { return r.ID != id || r.GetShard() != shard || r.After >= r.Last })
}

// listFamily returns shard and its descendants.
func listFamily(shard int, sources map[int]int) []int {
	family := []int{shard}
	for _, child := range slices.Sorted(maps.Keys(sources)) {
		if slices.Contains(family, sources[child]) {
			family = append(family, child)
		}
	}
	return family
}
