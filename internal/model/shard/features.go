package shard

// Features is what a running shard does only from some format version on. All
// that MinFormatVersion has is unconditional, since no shard runs below it.
type Features struct {
	// HasAtomic is true if ATOMIC is accepted.
	HasAtomic bool
	// HasAccounts is true if accounts, holds and statements may be stored.
	HasAccounts bool
	// HasChannels is true if a payment may leave its slot.
	HasChannels bool
	// RequiresWriteIdentity is true if the role payments refuses WATCH, a MULTI that writes, and each write without an identity.
	RequiresWriteIdentity bool
	// KeepsDamagedVote is true if a voter whose log has lost a known range of frames keeps its incarnation.
	KeepsDamagedVote bool
	// HasSingleSync is true if every voter understands a ballot's TornEnd, and no rollback meets a log segment of version 2.
	HasSingleSync bool
	// RequiresSignedRecovery is true if only a controller's signature proves a forced failover.
	RequiresSignedRecovery bool
	// HasRegionRules is true if every node knows the rule region_majority, and reports its log for max_region_lag.
	HasRegionRules bool
	// HasSplits is true if every node keeps the ownership of slots in its configuration frames.
	HasSplits bool
	// HasMonotonicHolds is true if no primary raises the hold horizon to the time of the voters' clocks.
	HasMonotonicHolds bool
	// HasImportBlocks is true if an account may be blocked until its import ends.
	HasImportBlocks bool
	// HasRejectionCheckpoints is true if every primary updates the hashes that some rejections of a channel hold.
	HasRejectionCheckpoints bool
	// HasDelayedCreditSteps is true if every node's feed omits a blocked credit or refund until it arrives.
	HasDelayedCreditSteps bool
	// HasRequestRoutes is true if every primary reads the route in the record of an ATOMIC, and marks each group that it refunds.
	HasRequestRoutes bool
	// HasPackedLegs is true if every primary can restore a group from packed legs.
	HasPackedLegs bool
	// HasInboundRewinds is true if every primary keeps the count of rewinds in the head of an inbound end.
	HasInboundRewinds bool
}

// GetFeatures returns the features of a shard at version v.
func (v FormatVersion) GetFeatures() Features {
	isVersion5 := v >= FormatVersion5
	return Features{
		HasAtomic: isVersion5, HasChannels: isVersion5, RequiresWriteIdentity: isVersion5, KeepsDamagedVote: isVersion5, RequiresSignedRecovery: isVersion5,
		HasRegionRules: isVersion5, HasSingleSync: isVersion5, HasAccounts: isVersion5, HasSplits: isVersion5,
		HasMonotonicHolds: v >= FormatVersion6, HasImportBlocks: v >= FormatVersion6, HasRejectionCheckpoints: v >= FormatVersion6,
		HasDelayedCreditSteps: v >= FormatVersion6, HasRequestRoutes: v >= FormatVersion6, HasPackedLegs: v >= FormatVersion6, HasInboundRewinds: v >= FormatVersion6,
	}
}
