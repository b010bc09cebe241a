package command

import (
	"cmp"
	"errors"
	"fmt"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
)

// CheckSplit returns the reason why the shard's payments forbid a fork after the state of reader, which the primary of epoch has built.
func (i *Interpreter) CheckSplit(reader Reader, epoch gtid.Epoch) error {
	i.state.enterEpoch(epoch)
	e := &execution{reader: reader, gtid: gtid.GTID{Epoch: epoch}, primary: &i.state, shard: i.state.Shard}
	// The payer of a blocked amount learns of its end only through the channel on which it was blocked.
	held, heldErr := readHeld(reader, e.shard)
	isBlocked := held.BlockedCount > 0
	err := reader.IterateElements([]byte{prefixBlockedLeg}, []byte{prefixBlockedLeg + 1}, false, func(_, _ []byte) bool {
		isBlocked = true
		return false
	})
	if err := cmp.Or(heldErr, err); err != nil {
		return err
	}
	if isBlocked {
		return errors.New(`a payment of this shard waits for an account that cannot take its amount; "cascade status" names the shard of that account`)
	}
	// A repair changes the accounts of lost entries, so the shard must still own them.
	refusal, err := e.checkAgreement()
	return cmp.Or(err, refusal)
}

// checkAgreement returns a refusal while a forced failover or restore may have left this shard without an entry of some channel.
func (e *execution) checkAgreement() (refusal, err error) {
	const format = `the channels with shard=%d have not agreed since the last forced failover or restore; run "cascade reconcile --repair"`
	splits, history := e.primary.getSplits(), e.getHistory()
	if splits.hasAgreedEverywhere || !history.HasRecoveryAfter(0) {
		return nil, nil
	}
	if fork, err := e.findUnrepairedFork(); fork != nil {
		return fmt.Errorf(format, fork.Source), err
	}
	for _, peer := range e.primary.listPeers() {
		outbound, outboundErr := readOutbound(e.reader, channel.ID{Source: e.shard, Destination: peer})
		inbound, err := readInbound(e.reader, channel.ID{Source: peer, Destination: e.shard})
		if err := cmp.Or(outboundErr, err); err != nil {
			return nil, err
		}
		if history.HasRecoveryAfter(outbound.AgreedEpoch) || history.HasRecoveryAfter(inbound.AgreedEpoch) {
			return fmt.Errorf(format, peer), nil
		}
	}
	splits.hasAgreedEverywhere = true
	return nil, nil
}
