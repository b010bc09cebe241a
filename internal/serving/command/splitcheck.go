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
	history := e.getHistory()
	if !history.HasRecoveryAfter(0) {
		return nil
	}
	for _, peer := range i.state.listPeers() {
		outbound, outboundErr := readOutbound(reader, channel.ID{Source: e.shard, Destination: peer})
		inbound, err := readInbound(reader, channel.ID{Source: peer, Destination: e.shard})
		if err := cmp.Or(outboundErr, err); err != nil {
			return err
		}
		if history.HasRecoveryAfter(outbound.AgreedEpoch) || history.HasRecoveryAfter(inbound.AgreedEpoch) {
			return fmt.Errorf(`the channels with shard=%d have not agreed since the last forced failover or restore; run "cascade reconcile --repair"`, peer)
		}
	}
	return nil
}
