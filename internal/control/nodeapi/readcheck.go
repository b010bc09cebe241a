package nodeapi

import (
	"sync/atomic"

	"example.com/cascade/internal/model/shard"
)

// ReadCheck keeps a process from serving reads of a history that a forced failover has replaced (D4). Its disk
// may be a copy from before its fence, while the routes list it. ReadCheck is safe for concurrent use.
type ReadCheck struct {
	// record is the last that this process has read from a store.
	record atomic.Pointer[shard.Record]
	// replacedOrigin is the last origin for which a member has known a later recovery.
	replacedOrigin                 atomic.Pointer[shard.Origin]
	hasReadStore, hasPolledMembers atomic.Bool
}

// ObserveRecord takes a record from the store, whatever its identity.
func (c *ReadCheck) ObserveRecord(record shard.Record) { c.record.Store(&record) }

// ObserveRoutes takes reports of other members, which stand in for a store that does not answer. The first
// call must have those of all. A silent member may be a witness, so calls must go on until HasReadStore.
func (c *ReadCheck) ObserveRoutes(origin shard.Origin, reports []RouteReport) {
	if HasWitness(origin, reports) {
		c.replacedOrigin.Store(&origin)
	}
	c.hasPolledMembers.Store(true)
}

// HasReadStore reports whether the process has read the store that its replica followed then.
func (c *ReadCheck) HasReadStore() bool { return c.hasReadStore.Load() }

// PermitsReads reports whether a replica that follows storeID and has origin may serve reads.
func (c *ReadCheck) PermitsReads(storeID string, origin *shard.Origin) bool {
	switch record := c.record.Load(); {
	case origin == nil:
		return c.HasReadStore()
	case record == nil:
	case record.StoreID == storeID:
		c.hasReadStore.CompareAndSwap(false, true)
	case record.Primary != "" && record.PrimaryEpoch.Generation() > origin.Epoch.Generation():
		return false
	}
	return c.HasReadStore() || c.hasPolledMembers.Load() && !origin.IsSame(c.replacedOrigin.Load())
}
