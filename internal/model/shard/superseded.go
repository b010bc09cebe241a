package shard

import (
	"strconv"
	"strings"

	"example.com/cascade/internal/model/gtid"
)

const supersededPrefix = "superseded-by-epoch-"

// FormatSupersededStoreID returns the DurableState.StoreID of a node that has fenced
// itself, because a forced failover that it missed has led to epoch (S3).
func FormatSupersededStoreID(epoch gtid.Epoch) string {
	return supersededPrefix + strconv.FormatUint(uint64(epoch), 10)
}

// GetSupersedingEpoch returns the argument of FormatSupersededStoreID, or 0 for any other StoreID.
func (s DurableState) GetSupersedingEpoch() gtid.Epoch {
	text, found := strings.CutPrefix(s.StoreID, supersededPrefix)
	if epoch, err := strconv.ParseUint(text, 10, 64); found && err == nil {
		return gtid.Epoch(epoch)
	}
	return 0
}

// IsSuperseded reports whether the node has met an epoch of a forced failover, on a stream, but still has
// the origin from before it. Such a node must take part in no election (S3).
func (s DurableState) IsSuperseded() bool {
	return s.Election != nil && s.PromisedEpoch.Generation() > s.Election.Origin.Epoch.Generation()
}
