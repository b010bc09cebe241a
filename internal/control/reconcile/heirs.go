package reconcile

import (
	"slices"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/split"
)

// HeirLoss is a part of a channel's repair that Shard lacks. That is an heir (X15), or the destination if only an heir has it (X16).
type HeirLoss struct {
	Shard int
	// Required is nil for the destination.
	Required *channel.HeirRange
	Loss
}

// Family is what the store says of the shards around a channel.
type Family struct {
	// Splits lists those that have forked, in the order of their children.
	Splits           []split.Split
	DestinationEpoch gtid.Epoch
	// ReadState returns the present state of a shard.
	ReadState func(shard int) (channel.State, error)
}

// ListHeirLosses compares both ends of the channel id, whose cut shows no loss, with what their heirs have applied.
func (f Family) ListHeirLosses(id channel.ID, cut Cut) (losses []HeirLoss, err error) {
	if losses, err = f.listLossesOfDestination(id, cut); err != nil || len(losses) > 0 {
		return losses, err
	}
	for _, required := range cut.HeirRanges {
		half := HalfDebit
		if required.IsCredit {
			half = HalfCredit
		}
		for _, heir := range f.listHeirs(required.Child) {
			state, err := f.ReadState(heir)
			if err != nil {
				return nil, err
			}
			if missing, found := state.HeirRanges.FindMissing(required); found { // The destination's journal has the final outcomes.
				losses = append(losses, HeirLoss{heir, &required, Loss{Half: half, Range: Range{ID: id, IsInbound: true, After: missing.After, Last: missing.Last}}})
			}
		}
	}
	return losses, nil
}

// listLossesOfDestination returns the first heir's entries that both ends lack, if there are any.
func (f Family) listLossesOfDestination(id channel.ID, cut Cut) ([]HeirLoss, error) {
	for _, forked := range f.Splits {
		if forked.Source != id.Destination || !forked.MayHaveLostRepair(f.DestinationEpoch) || cut.Inbound.AgreedEpoch.Generation() >= forked.ChildEpoch.Generation() {
			continue
		}
		for _, heir := range f.listHeirs(forked.Child) {
			state, err := f.ReadState(heir)
			if err != nil {
				return nil, err
			}
			if last := state.HeirRanges.Find(channel.HeirRange{Child: forked.Child, ID: id, IsCredit: true}).Last; last > cut.Inbound.Applied.Number {
				entries := Range{ID: id, IsInbound: true, After: cut.Inbound.Applied.Number, Last: last, Heir: heir}
				return []HeirLoss{{Shard: id.Destination, Loss: Loss{Half: HalfCredit, Range: entries}}}, nil
			}
		}
	}
	return nil, nil
}

// listHeirs returns child and its descendants.
func (f Family) listHeirs(child int) []int {
	heirs := []int{child}
	for _, forked := range f.Splits {
		if slices.Contains(heirs, forked.Source) {
			heirs = append(heirs, forked.Child)
		}
	}
	return heirs
}

// selectHeirRanges returns the ranges with entries that shard, whose state is given, requires for its end of the channel id.
func selectHeirRanges(id channel.ID, shard int, state channel.State) channel.HeirRanges {
	return slices.DeleteFunc(slices.Clone(state.HeirRanges), func(r channel.HeirRange) bool { return r.ID != id || r.GetShard() != shard || r.After >= r.Last })
}
