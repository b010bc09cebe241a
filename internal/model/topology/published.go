package topology

import "example.com/cascade/internal/model/gtid"

// GetPublishedEpoch implements channel.PublishedEpochs. r may be nil.
func (r *Routes) GetPublishedEpoch(shard int) gtid.Epoch {
	if r == nil || shard < 0 || shard >= len(r.Shards) {
		return 0
	}
	return r.Shards[shard].Epoch
}
