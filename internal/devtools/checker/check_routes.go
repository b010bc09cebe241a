package checker

import (
	"maps"
	"slices"
	"sort"
	"time"

	"example.com/cascade/internal/model/gtid"
)

const (
	// maxHoldTime is how long a node may hold a request during an election.
	maxHoldTime = time.Second
	// A gateway's timeout also fails the connection's requests of the next 250 ms. maxBurstTime adds the gateway's own delays.
	maxBurstTime = 500 * time.Millisecond
)

// findSoleExecution returns the GTID of a committed payment that only attempt can have executed.
func (c *checker) findSoleExecution(attempt *Operation) (id gtid.GTID, isFound bool) {
	if attempt.Kind != KindTransfer {
		return id, false
	}
	payment := &c.record.Payments[attempt.Payment]
	return payment.GTID, payment.isCommitted() && c.executions[attempt.Payment] == attempt && c.attemptCounts[attempt.Payment] == 1
}

// checkPipelineOrder covers the payments whose replies, unlike those in checkOrder, do not say when they executed.
func (c *checker) checkPipelineOrder() {
	latest := map[int]gtid.GTID{}
	for _, write := range c.operations {
		id, isFound := c.findSoleExecution(write)
		if write.IsAcknowledgement() {
			id = write.GTID
		} else if !isFound {
			continue
		}
		if previous := latest[write.Connection]; id.Sequence <= previous.Sequence {
			c.addViolation(PromiseOrder, "%s executed at gtid=%s, but the previous write of its connection at gtid=%s", write, id, previous)
		}
		latest[write.Connection] = id
	}
}

// checkUncertainPayments checks that no payment executes after a write that its gateway received after replying UNCERTAIN, on any connection.
func (c *checker) checkUncertainPayments() {
	// lowest holds, for each gateway, its acknowledged writes that precede all later-sent ones in the history, latest first.
	lowest := map[string][]*Operation{}
	for _, write := range slices.Backward(c.operations) {
		later := lowest[write.Node]
		if write.IsAcknowledgement() && (len(later) == 0 || write.GTID.Sequence < later[len(later)-1].GTID.Sequence) {
			lowest[write.Node] = append(later, write)
		}
		id, isFound := c.findSoleExecution(write)
		if !isFound || write.Route != RouteGateway || write.Error != "UNCERTAIN" {
			continue
		}
		if count := sort.Search(len(later), func(index int) bool { return later[index].Start <= write.End }); count > 0 && later[count-1].GTID.Sequence < id.Sequence {
			c.addViolation(PromiseOrder, "%s executed at gtid=%s, after %s", write, id, later[count-1])
		}
	}
}

// checkAbandonedPayments checks that a gateway sends no payment to a node that became the primary after the client had disconnected.
func (c *checker) checkAbandonedPayments() {
	// epochStarts holds the time of the first acknowledgement in each epoch.
	epochStarts := map[gtid.Epoch]time.Duration{}
	for _, write := range c.operations {
		if start, isKnown := epochStarts[write.GTID.Epoch]; write.IsAcknowledgement() && (!isKnown || write.End < start) {
			epochStarts[write.GTID.Epoch] = write.End
		}
	}
	epochs := slices.Sorted(maps.Keys(epochStarts))
	for _, attempt := range c.operations {
		id, isFound := c.findSoleExecution(attempt)
		if !isFound || attempt.Route != RouteAbandoned || epochStarts[id.Epoch] <= attempt.End+maxHoldTime {
			continue
		}
		var recipients []string
		for _, epoch := range epochs {
			if epochStarts[epoch] <= attempt.Start {
				recipients = nil
			}
			if epochStarts[epoch] <= attempt.End+maxHoldTime {
				recipients = append(recipients, c.Primaries[epoch])
			}
		}
		if !slices.Contains(recipients, c.Primaries[id.Epoch]) {
			c.addViolation(PromiseGateway, "%s executed at gtid=%s, whose epoch began at %v, after its client had disconnected", attempt, id, epochStarts[id.Epoch])
		}
	}
}

// checkGatewayErrors checks that a gateway fails a request only if the direct clients had an outage meanwhile.
func (c *checker) checkGatewayErrors() {
	for _, address := range c.record.Gateways {
		if !slices.ContainsFunc(c.operations, func(o *Operation) bool { return o.Node == address && o.Route == RouteGateway && o.IsAcknowledgement() }) {
			c.addViolation(PromiseGateway, "gateway=%s acknowledged no write", address)
		}
	}
	if c.limits.MinGatewayOutage == 0 {
		return
	}
	outages := slices.DeleteFunc(c.record.ListWriteGaps(), func(gap Interval) bool { return gap.Duration() < c.limits.MinGatewayOutage })
	hadFullDisk := slices.ContainsFunc(c.operations, func(o *Operation) bool { return o.Route == RouteDirect && o.Error == "DISKFULL" })
	// timeouts holds, for each connection, the end of the last burst of requests that an outage failed.
	timeouts := map[int]time.Duration{}
	for _, operation := range c.operations {
		isOverlapping := func(outage Interval) bool {
			return outage.intersect(Interval{operation.Start, operation.End}).Duration() > 0
		}
		switch {
		case operation.Route != RouteGateway, operation.Error == "", operation.Error == expiredCode, operation.Error == issueTimeCode, operation.Error == formCode,
			operation.Error == "DISKFULL" && hadFullDisk:
		case slices.ContainsFunc(outages, isOverlapping):
			timeouts[operation.Connection] = min(operation.End, operation.Start+maxBurstTime)
		case operation.Start >= timeouts[operation.Connection]:
			c.addViolation(PromiseGateway, "%s got error=%s outside any write gap of %v", operation, operation.Error, c.limits.MinGatewayOutage)
		}
	}
}
