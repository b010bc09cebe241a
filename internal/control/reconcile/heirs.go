package reconcile

import (
	"fmt"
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

// CheckInheritedCredits returns an error if the heir has applied credits of applied that both ends of their channel have lost since.
// cut must show no loss. Only the heir then has them, and it keeps no journal from which to restore their debits.
func CheckInheritedCredits(heir int, applied channel.HeirRange, cut Cut) error {
	if required := cut.HeirRanges.Find(applied); required.Last < applied.Last {
		return fmt.Errorf("shard=%d has credits from the entries after number=%d up to number=%d of channel=%s, which forced failovers have since taken from both of its ends; "+
			"those payments may lack their debits, or be credited twice; restore the shards to one time", heir, max(required.Last, applied.After), applied.Last, applied.ID)
	}
	return nil
}

// SelectInheritedCredits returns the ranges of credits that shard, whose state is given, has applied as an heir.
func SelectInheritedCredits(shard int, state channel.State) channel.HeirRanges {
	return slices.DeleteFunc(slices.Clone(state.HeirRanges), func(r channel.HeirRange) bool { return !r.IsCredit || r.GetShard() == shard })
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
