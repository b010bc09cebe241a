package executor

import (
	"math"
	"slices"
)

// executeStoredPayments answers the queued retries of payments, and must precede the first write of the ledger's clock after a stall.
// They need no clock. Behind its frame they would wait for one more commit, which a slow disk makes as late as that of their first attempt.
func (p *pipeline) executeStoredPayments() {
	var retries groupQueue
	p.deferred.scanCount++
	p.queued.requests = slices.DeleteFunc(p.queued.requests, func(group *Group) bool {
		if group.Stream.lastScan == p.deferred.scanCount || p.shouldDefer(group) || !group.collectDiskReads() || !p.hasOnlyStoredPayments(group) {
			group.Stream.lastScan = p.deferred.scanCount // The later groups of its stream stay behind it.
			return false
		}
		retries = append(retries, group)
		return true
	})
	p.deferred.scanCount++
	p.executeQueue(&retries, math.MaxInt)
	p.queued.addFirst(retries)
}

// hasOnlyStoredPayments reports whether each request of group is a TRANSFER whose payment_key has a record, and so reads no balance and no hold.
func (p *pipeline) hasOnlyStoredPayments(group *Group) bool {
	reader := layeredReader{[]*layer{p.overlay.active, p.overlay.retiring}, p.engine}
	return !slices.ContainsFunc(group.requests, func(r request) bool { return !r.call.IsStoredTransfer(&reader) })
}
