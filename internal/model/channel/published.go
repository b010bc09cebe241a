package channel

import (
	"fmt"

	"example.com/cascade/internal/model/gtid"
)

// PublishedEpochs returns the epoch that the store has published for shard, or 0 for none.
// All results are of one revision of the store, which may be old. A nil PublishedEpochs knows no epoch.
type PublishedEpochs func(shard int) gtid.Epoch

// CheckPeer returns an error if the primary of ownEpoch must ignore a message from the primary of peerEpoch.
//
// Voters that a forced failover has replaced may still run. The store orders the forced failovers of both shards, so
// routes that show the later one show the earlier one too. At most one shard thus acts on the other's replaced voters,
// which a repair treats as lost writes. If both did, each of the two exchanges could give one payment another outcome.
func (p PublishedEpochs) CheckPeer(ownShard int, ownEpoch gtid.Epoch, peerShard int, peerEpoch gtid.Epoch) error {
	if p == nil {
		return nil
	}
	if published := p(ownShard); published != 0 && published.Generation() < ownEpoch.Generation() {
		return fmt.Errorf("the routes of this node have epoch=%d for shard=%d, and lack the recovery before epoch=%d", published, ownShard, ownEpoch)
	}
	if published := p(peerShard); peerEpoch.Generation() < published.Generation() {
		return fmt.Errorf("a recovery has replaced epoch=%d of shard=%d by epoch=%d", peerEpoch, peerShard, published)
	}
	return nil
}
