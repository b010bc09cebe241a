package command

import (
	"fmt"
	"slices"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/split"
)

// An heir can be the only shard that still has a credit: further forced failovers may take its entry from both ends of the
// channel, which then agree. So an heir journals the entries that it applies, and its receipts say how far it has come.
// A source that may have lost its repair lets no channel agree before its end has all that its heirs have (X16).

// checkHeirs takes this shard's end of a channel. isBehind says that an heir has applied more of it, and refusal that one has not answered yet.
func (e *execution) checkHeirs(head *channel.Inbound) (isBehind bool, refusal error) {
	splits := e.primary.getSplits()
	for _, fork := range splits.ownership.ListForks() {
		// A log with an agreement from after the fork has the whole repair.
		if !fork.IsImposed || fork.Source != e.primary.Shard || !fork.MayHaveLostRepair(e.gtid.Epoch) || head.AgreedEpoch.Generation() >= fork.ChildEpoch.Generation() {
			continue
		}
		for _, heir := range splits.listHeirs(fork) {
			applied, hasAnswered := splits.heirCredits[heir]
			if !hasAnswered {
				return false, fmt.Errorf("shard=%d has not told shard=%d which credits it has from before its split", heir, e.primary.Shard)
			}
			isBehind = isBehind || applied.Find(channel.HeirRange{Child: fork.Child, ID: head.ID, IsCredit: true}).Last > head.Applied.Number
		}
	}
	return isBehind, nil
}

// listHeirs returns the child of fork, and its known descendants.
func (s *splitState) listHeirs(fork split.Fork) []int {
	heirs := []int{fork.Child}
	for shard := fork.Child + 1; s.slots != nil && shard < s.slots.ShardCount(); shard++ {
		if ranges := s.slots.Splits[shard]; len(ranges) > 0 && fork.Slots.Contains(ranges[0].First) {
			heirs = append(heirs, shard)
		}
	}
	return heirs
}

// observeHeirCredits takes a receipt for a delivery of the present epoch.
func (p *primaryState) observeHeirCredits(receipt *channel.Receipt) {
	splits := p.getSplits()
	if splits.heirCredits == nil {
		splits.heirCredits = map[int]channel.HeirRanges{}
	}
	splits.heirCredits[receipt.Destination] = receipt.HeirCredits
}

// listHeirCredits returns Receipt.HeirCredits for the shard source.
func (e *execution) listHeirCredits(source int) (channel.HeirRanges, error) {
	if fork := e.primary.getSplits().ownership.FindAncestorFork(source); fork == nil || !fork.IsImposed {
		return nil, nil
	}
	ranges, err := readHeirRanges(e.reader)
	return slices.DeleteFunc(ranges, func(r channel.HeirRange) bool { return !r.IsCredit || r.Destination != source }), err
}
