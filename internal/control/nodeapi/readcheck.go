package nodeapi

import (
	"sync/atomic"

	"example.com/cascade/internal/model/shard"
)

// ReadCheck keeps a process from serving reads of a history that a forced failover has replaced (D4). Its disk
// may be a copy from before its fence, while the routes list it. ReadCheck is safe for concurrent use.
type ReadCheck struct {
	// record is the last that this process has read from a store.
	record    atomic.Pointer[shard.Record]
	hasPassed atomic.Bool
}

// ObserveRecord takes a record from the store, whatever its identity.
func (c *ReadCheck) ObserveRecord(record shard.Record) { c.record.Store(&record) }

// ObserveRoutes takes the reports of all other members, which stand in for a store that does not answer.
func (c *ReadCheck) ObserveRoutes(origin shard.Origin, reports []RouteReport) {
	if !HasWitness(origin, reports) {
		c.hasPassed.Store(true)
	}
}

// HasPassed reports whether the store or the members have once known no later recovery.
func (c *ReadCheck) HasPassed() bool { return c.hasPassed.Load() }

// PermitsReads reports whether a replica that follows storeID and has origin may serve reads.
func (c *ReadCheck) PermitsReads(storeID string, origin *shard.Origin) bool {
	switch record := c.record.Load(); {
	case record == nil || origin == nil:
	case record.StoreID == storeID:
		c.hasPassed.CompareAndSwap(false, true)
	case record.Primary != "" && record.PrimaryEpoch.Generation() > origin.Epoch.Generation():
		return false
	}
	return c.HasPassed()
}
