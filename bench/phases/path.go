package main

import (
	"cmp"
	"math"
	"slices"

	"example.com/cascade/internal/base/tracepoint"
)

// phase is the time between two points of a payment's path.
type phase int

const (
	phaseSchedule phase = iota
	phaseClientSend
	phaseGatewayQueue
	phaseResend
	phaseRequestLink
	phaseExecute
	phaseFrameWait
	phaseFrameLink
	phaseSyncWait
	phaseFirstSync
	phaseSecondSync
	phaseAckLink
	phaseCommit
	// phaseChannel is 0 within a shard.
	phaseChannel
	phaseReplyLink
	phaseGatewayReply
	phaseClientReceive
	// phaseUntraced is the last attempt of a payment without a whole path on one primary, such as a duplicate after a failover.
	phaseUntraced
	phaseCount
)

var phaseNames = [phaseCount]string{
	"generator: schedule to send", "client library to gateway", "queue for the primary", "earlier attempts (failover)", "link to the primary, read and parse",
	"executor's queue and execution", "wait for the frame", "ship and link to the voter", "voter: wait for the sync", "write and first fsync", "second fsync",
	"acknowledgement and link", "commit and release", "other shards: credit and settlement", "reply and link", "gateway's reply", "gateway to application", "last attempt, untraced",
}

// path is what one payment went through. Times are in microseconds.
type path struct {
	paymentKey
	scheduledAt, total int64
	phases             [phaseCount]int64
	// voter is the one whose acknowledgement completed the quorum.
	client, primary, voter string
	// ackDelays holds the time from the seal to each other voter's acknowledgement, in ascending order.
	ackDelays []int64
}

// getSlowestPhase returns the phase that took longest.
func (p *path) getSlowestPhase() phase {
	return phase(slices.Index(p.phases[:], slices.Max(p.phases[:])))
}

// buildPath leaves the difference of two machines' clocks in the phases of links.
func buildPath(records []record) (p path, isComplete bool) {
	scheduled := findFirst(records, tracepoint.Scheduled, "", 0)
	getClientTime := func(point tracepoint.Point) int64 {
		return findFirst(records, point, scheduled.source, scheduled.at).at
	}
	sent, firstSent, lastSent := getClientTime(tracepoint.ClientSent), getClientTime(tracepoint.FirstSent), getClientTime(tracepoint.LastSent)
	replied, completed := getClientTime(tracepoint.ReplyReceived), getClientTime(tracepoint.Completed)
	if min(scheduled.at, sent, firstSent, lastSent, replied, completed) == 0 {
		return p, false
	}
	received, delivered := cmp.Or(getClientTime(tracepoint.GatewayReceived), sent), cmp.Or(getClientTime(tracepoint.GatewayReplied), replied)
	p = path{paymentKey: scheduled.paymentKey, scheduledAt: scheduled.at, total: completed - scheduled.at, client: scheduled.source}
	p.setPhases(phaseSchedule, scheduled.at, sent, received, firstSent, lastSent)
	p.setPhases(phaseGatewayReply, replied, delivered, completed)
	if !p.addCommit(records, lastSent, replied) {
		p.phases[phaseUntraced] = replied - lastSent
	}
	return p, true
}

// setPhases sets the phases from first on to the differences of times.
func (p *path) setPhases(first phase, times ...int64) {
	for index := range times[1:] {
		p.phases[int(first)+index] = times[index+1] - times[index]
	}
}

// addCommit sets the phases between the client's times sent and replied, unless a record is missing.
func (p *path) addCommit(records []record, sent, replied int64) bool {
	released := findFirst(records, tracepoint.Released, "", 0)
	primary := released.source
	committed := findLast(records, tracepoint.Committed, primary, released.at).at
	sealed := findLast(records, tracepoint.Sealed, primary, committed).at
	executed := findLast(records, tracepoint.Executed, primary, sealed).at
	submitted := findLast(records, tracepoint.Submitted, primary, executed).at
	ack := findLast(records, tracepoint.Acknowledged, primary, committed)
	synced := findLast(records, tracepoint.SealSynced, ack.detail, math.MaxInt64).at
	framesSynced := findLast(records, tracepoint.FramesSynced, ack.detail, synced).at
	syncStarted := findLast(records, tracepoint.SyncStarted, ack.detail, framesSynced).at
	frameReceived := findLast(records, tracepoint.FrameReceived, ack.detail, syncStarted).at
	decided := max(released.at, findFirst(records, tracepoint.Decided, primary, released.at).at)
	if min(submitted, frameReceived) == 0 || decided-submitted > replied-sent || synced-frameReceived > ack.at-sealed {
		return false
	}
	p.primary, p.voter = primary, ack.detail
	p.setPhases(phaseRequestLink, sent, submitted, executed, sealed, frameReceived, syncStarted, framesSynced, synced, ack.at, released.at, decided, replied)
	for _, r := range records {
		if r.point == tracepoint.Acknowledged && r.source == primary && r.at >= sealed {
			p.ackDelays = append(p.ackDelays, r.at-sealed)
		}
	}
	return true
}

// removeClockOffsets corrects the phases outbound and inbound of a round trip between the machines that getPair names.
// It assumes that the fastest packets of each direction within a window took equally long.
func removeClockOffsets(paths []path, outbound, inbound phase, getPair func(*path) [2]string) {
	const windowMicroseconds = 5e6
	type window struct {
		pair  [2]string
		index int64
	}
	windows := map[window][]*path{}
	for index := range paths {
		if p := &paths[index]; p.primary != "" {
			key := window{getPair(p), p.scheduledAt / windowMicroseconds}
			windows[key] = append(windows[key], p)
		}
	}
	for _, members := range windows {
		minOutbound, minInbound := int64(math.MaxInt64), int64(math.MaxInt64)
		for _, p := range members {
			minOutbound, minInbound = min(minOutbound, p.phases[outbound]), min(minInbound, p.phases[inbound])
		}
		for _, p := range members {
			p.phases[outbound] -= (minOutbound - minInbound) / 2
			p.phases[inbound] += (minOutbound - minInbound) / 2
		}
	}
}

// listPaths returns the payments that were scheduled from minTime on, in that order.
func (t *trace) listPaths(minTime int64) (paths []path) {
	for _, records := range t.payments {
		if p, isComplete := buildPath(records); isComplete && p.scheduledAt >= minTime {
			paths = append(paths, p)
		}
	}
	removeClockOffsets(paths, phaseRequestLink, phaseReplyLink, func(p *path) [2]string { return [2]string{p.client, p.primary} })
	removeClockOffsets(paths, phaseFrameLink, phaseAckLink, func(p *path) [2]string { return [2]string{p.primary, p.voter} })
	slices.SortFunc(paths, func(a, b path) int { return cmp.Compare(a.scheduledAt, b.scheduledAt) })
	return paths
}
