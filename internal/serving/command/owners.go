package command

import (
	"cmp"
	"slices"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/split"
)

// A primary takes the owner of a payee from its routes, its own log and the receipts that it has settled. Each shows only
// committed splits, or one that precedes the open transaction in the log. An outdated owner costs a round trip (reroute.go).

// splitState is what a primary knows of splits.
type splitState struct {
	// slots merges routedSlots, ownership and the splits of receipts.
	slots, routedSlots *hashslot.Map
	ownership          *split.Ownership
	// cededSlots is that of a channel.Delivery.
	cededSlots hashslot.Ranges
	// knowsAllDestinations says that slots has the destination of every stored head.
	knowsAllDestinations bool
	// isTakeoverDone says that every inherited entry is taken over.
	isTakeoverDone bool
	// heirCredits has the last Receipt.HeirCredits of each shard that has answered this epoch.
	heirCredits map[int]channel.HeirRanges
	// isRepaired and hasAgreedEverywhere cache the final results of findUnrepairedFork and checkAgreement.
	isRepaired, hasAgreedEverywhere bool
}

// GetSlotOwner returns the owner of slot in the routes.
func (s *Settings) GetSlotOwner(slot int) int {
	if s.GetSlots != nil {
		if slots := s.GetSlots(); slots != nil {
			return slots.GetOwner(slot)
		}
	}
	return s.Shard
}

// getSplits returns the state at the open transaction. Its slots are nil while the routes are unknown.
func (p *primaryState) getSplits() *splitState {
	var routedSlots *hashslot.Map
	var ownership *split.Ownership
	if p.GetSlots != nil {
		routedSlots = p.GetSlots()
	}
	if p.GetOwnership != nil {
		ownership = p.GetOwnership()
	}
	s := &p.splits
	if routedSlots == s.routedSlots && ownership == s.ownership {
		return s
	}
	s.slots, s.routedSlots, s.ownership, s.cededSlots = s.slots.Merge(routedSlots), routedSlots, ownership, nil
	for _, fork := range ownership.ListForks() {
		s.addSplit(fork.Child, fork.Slots)
		if fork.Source == p.Shard {
			s.cededSlots = append(s.cededSlots, fork.Slots...)
		}
	}
	slices.SortFunc(s.cededSlots, func(a, b hashslot.Range) int { return a.First - b.First })
	return s
}

func (s *splitState) addSplit(child int, ranges hashslot.Ranges) {
	if s.slots != nil && child >= s.slots.InitialShardCount && child < hashslot.Count && ranges.Validate() == nil {
		s.slots = s.slots.Assign(child, ranges)
	}
}

// addSplits takes Receipt.Splits, and reports whether one is new.
func (p *primaryState) addSplits(splits map[int]hashslot.Ranges) bool {
	s := p.getSplits()
	known := s.slots
	for child, ranges := range splits {
		s.addSplit(child, ranges)
	}
	return s.slots != known
}

func (s *splitState) isChild(shard int) bool {
	return s.slots != nil && shard >= s.slots.InitialShardCount
}

// GetSlotOwner returns the shard that owns slot.
func (p *primaryState) GetSlotOwner(slot int) int {
	if slots := p.getSplits().slots; slots != nil {
		return slots.GetOwner(slot)
	}
	return p.Shard
}

// GetKeyOwner returns the shard that owns key.
func (p *primaryState) GetKeyOwner(key []byte) int { return p.GetSlotOwner(hashslot.Compute(key)) }

// isForeign reports whether a split has left key, which this shard or an ancestor has owned, with another shard.
func (p *primaryState) isForeign(key []byte) bool {
	ownership := p.getSplits().ownership
	return ownership != nil && ownership.Excludes(hashslot.Compute(key))
}

// listAncestorForks returns the forks that lead to this shard, newest first.
func (p *primaryState) listAncestorForks() (forks []*split.Fork) {
	ownership := p.getSplits().ownership
	for fork := ownership.FindFork(p.Shard); fork != nil; fork = ownership.FindFork(fork.Source) {
		forks = append(forks, fork)
	}
	return forks
}

// listPeers returns the other shards that own slots or have owned some.
func (p *primaryState) listPeers() (peers []int) {
	if slots := p.getSplits().slots; slots != nil {
		for shard := range slots.ShardCount() {
			if shard != p.Shard && (shard < slots.InitialShardCount || slots.Splits[shard] != nil) {
				peers = append(peers, shard)
			}
		}
	}
	return peers
}

// isNewChannelOpen reports whether a channel without a head needs no first receipt. That is so if no
// recovery can have removed its entries, and a split shows that destination has format version 5.
func (e *execution) isNewChannelOpen(destination int) (bool, error) {
	if e.getHistory().HasRecoveryAfter(0) {
		return false, nil
	}
	for _, fork := range e.primary.listAncestorForks() {
		if head, err := readOutbound(e.reader, channel.ID{Source: fork.Source, Destination: destination}); err != nil || head.AgreedEpoch != 0 || fork.Source == destination {
			return err == nil, err
		}
	}
	return e.primary.getSplits().isChild(destination), nil
}

// getPayeeChannel returns the channel to the owner of slot, which is another shard, and the reason why it takes no new entry.
// A recovery may have removed an entry for the same payment from the channel to an earlier owner, so that must agree too.
func (e *execution) getPayeeChannel(slot int) (end *outboundEnd, refusal *ChannelError, err error) {
	if end, err = e.getOutbound(e.primary.GetSlotOwner(slot)); err != nil {
		return nil, nil, err
	}
	if end.Stop != "" {
		return end, &ChannelError{ID: end.ID, Stop: end.Stop}, nil
	}
	if fork, err := e.findUnrepairedFork(); fork != nil || err != nil {
		return end, &ChannelError{ID: end.ID, Stop: channel.StopImposedSplit}, err
	}
	if splits := e.primary.getSplits(); splits.isChild(end.Destination) && !end.hasAgreedAncestors {
		for _, owner := range splits.slots.ListOwners(slot) {
			if owner == e.primary.Shard {
				continue
			}
			former, err := e.getOutbound(owner)
			if err != nil {
				return nil, nil, err
			}
			if e.getHistory().HasRecoveryAfter(former.AgreedEpoch) {
				return end, &ChannelError{ID: former.ID, Stop: cmp.Or(former.Stop, channel.StopUnconfirmed)}, nil
			}
		}
		end.hasAgreedAncestors = true
	}
	return end, nil, nil
}

// findWriter returns the shard that has executed the transaction id of this log.
func (p *primaryState) findWriter(id gtid.GTID) int {
	writer := p.Shard
	for _, fork := range p.listAncestorForks() {
		if id.Sequence <= fork.Last.Sequence {
			writer = fork.Source
		}
	}
	return writer
}

// getCreditToken returns a token that follows the credits of shard that this log has made or settled. Its GTID is zero if there are none.
func (e *execution) getCreditToken(shard int) (gtid.Token, error) {
	if shard == e.primary.Shard {
		return gtid.Token{Shard: shard, GTID: e.getLatestGTID()}, nil
	}
	end, err := e.getOutbound(shard)
	if err != nil {
		return gtid.Token{}, err
	}
	token := gtid.Token{Shard: shard, GTID: end.CreditedAt}
	for _, fork := range e.primary.listAncestorForks() {
		inherited := channel.Outbound{CreditedAt: fork.Last}
		if fork.Source != shard {
			if inherited, err = readOutbound(e.reader, channel.ID{Source: fork.Source, Destination: shard}); err != nil {
				return token, err
			}
		}
		if inherited.CreditedAt.Compare(token.GTID) > 0 {
			token.GTID = inherited.CreditedAt
		}
	}
	return token, nil
}

// findCreditToken returns a token for the credit of a paid payment to slot. The slot's present owner accepts it.
func (e *execution) findCreditToken(payment paymentKeyState, slot int) (gtid.Token, error) {
	splits := e.primary.getSplits()
	switch {
	case payment.isImported:
		return e.getCreditToken(e.primary.GetSlotOwner(slot))
	case payment.route.number == 0:
		return e.getCreditToken(e.primary.findWriter(payment.paidAt))
	case splits.slots == nil:
		return e.getCreditToken(e.primary.Shard)
	case payment.route.isGroup(): // A finished group leaves no route for each leg.
		if err := e.checkDestinationsAreKnown(); err != nil {
			return gtid.Token{}, err
		}
	}
	// A token of any later owner covers the credit. After an imposed fork no other does.
	owners := []int{splits.slots.GetOwner(slot)}
	if splits.isChild(owners[0]) {
		owners = splits.slots.ListOwners(slot)
	}
	for _, owner := range slices.Backward(owners) {
		if owner <= payment.route.Destination {
			break
		}
		if token, err := e.getCreditToken(owner); err != nil || token.GTID != (gtid.GTID{}) {
			return token, err
		}
	}
	return e.getCreditToken(payment.route.Destination)
}

// checkDestinationsAreKnown returns a *ChannelError while the routes lack a split that an earlier primary has acted on.
func (e *execution) checkDestinationsAreKnown() error {
	splits := e.primary.getSplits()
	if splits.knowsAllDestinations {
		return nil
	}
	heads, err := listHeads(e.reader, prefixOutbound, decodeOutbound)
	for _, head := range heads {
		if splits.isChild(head.Destination) && splits.slots.Splits[head.Destination] == nil {
			return &ChannelError{ID: channel.ID{Source: e.primary.Shard, Destination: head.Destination}, Stop: channel.StopUnconfirmed}
		}
	}
	splits.knowsAllDestinations = err == nil
	return err
}
