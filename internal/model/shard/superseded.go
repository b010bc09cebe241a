package shard

import (
	"fmt"
	"strconv"
	"strings"

	"example.com/cascade/internal/model/gtid"
)

const (
	supersededPrefix = "superseded-by-epoch-"
	conflictFormat   = "conflicting-origin-%d-%s"
)

// FormatSupersededStoreID returns the DurableState.StoreID of a node that has fenced
// itself, because a forced failover that it missed has led to epoch (S3).
func FormatSupersededStoreID(epoch gtid.Epoch) string {
	return supersededPrefix + strconv.FormatUint(uint64(epoch), 10)
}

// GetSupersedingEpoch returns the later of SupersededBy and the argument of FormatSupersededStoreID. Either may be 0.
func (s DurableState) GetSupersedingEpoch() gtid.Epoch {
	text, found := strings.CutPrefix(s.StoreID, supersededPrefix)
	if epoch, err := strconv.ParseUint(text, 10, 64); found && err == nil {
		return max(gtid.Epoch(epoch), s.SupersededBy)
	}
	return s.SupersededBy
}

// RecordSupersession must precede a change of StoreID to that of a record with origin, which may be nil.
// It keeps what the node knows of a forced failover, so that the node stays a witness and an older store cannot take it back.
func (s *DurableState) RecordSupersession(origin *Origin) {
	s.SupersededBy, s.FormerOriginEpoch = s.GetSupersedingEpoch(), s.GetOriginEpoch()
	if origin != nil && s.PromisedEpoch != 0 && origin.Epoch.Generation() > s.PromisedEpoch.Generation() {
		s.SupersededBy = max(s.SupersededBy, origin.Epoch)
	}
}

// GetOriginEpoch returns the epoch of the node's origin, or after a fence FormerOriginEpoch.
func (s DurableState) GetOriginEpoch() gtid.Epoch {
	if s.Election != nil {
		return s.Election.Origin.Epoch
	}
	return s.FormerOriginEpoch
}

// IsSuperseded reports whether the node has met an epoch of a forced failover, on a stream, but still has
// the origin from before it. Such a node must take part in no election (S3).
func (s DurableState) IsSuperseded() bool {
	return s.Election != nil && s.PromisedEpoch.Generation() > s.Election.Origin.Epoch.Generation()
}

// FormatConflictStoreID returns the DurableState.StoreID of a node that has fenced itself,
// because a conflicting history replaces its own.
func FormatConflictStoreID(own Origin) string {
	return fmt.Sprintf(conflictFormat, uint64(own.Epoch), own.StoreID)
}

// GetConflictingOrigin returns the argument of FormatConflictStoreID without its Configuration, or nil for any other StoreID.
func (s DurableState) GetConflictingOrigin() *Origin {
	var origin Origin
	if _, err := fmt.Sscanf(s.StoreID, conflictFormat, &origin.Epoch, &origin.StoreID); err != nil {
		return nil
	}
	return &origin
}

// HasStore is false if StoreID is empty, or only records that the node has fenced itself.
func (s DurableState) HasStore() bool {
	return s.StoreID != "" && !strings.HasPrefix(s.StoreID, supersededPrefix) && s.GetConflictingOrigin() == nil
}
