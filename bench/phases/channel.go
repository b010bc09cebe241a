package main

import (
	"cmp"
	"slices"

	"example.com/cascade/internal/base/tracepoint"
)

// entryKey names an entry of a channel. Its shard is the source, and its sequence the entry's number.
type entryKey struct {
	paymentKey
	destination string
}

var entryPhaseNames = [...]string{
	"source: debit committed to delivery sent", "both links, with their queues and parsing", "destination: executor's queue and credit",
	"destination: commit of the credit", "source: receipt to settlement executed", "source: commit of the settlement",
}

// entryPath is what one entry went through. Times are in microseconds, and each is the difference of readings of one clock.
type entryPath struct {
	total               int64
	phases              [len(entryPhaseNames)]int64
	source, destination string
}

// buildEntryPath needs all points on one primary of each shard.
func buildEntryPath(records []record, minTime int64) (p entryPath, isComplete bool) {
	find := func(point tracepoint.ChannelPoint, previous record) record {
		return findFirst(records, tracepoint.Point(point), previous.source, previous.at)
	}
	committed := find(tracepoint.EntryCommitted, record{})
	sent := find(tracepoint.DeliverySent, committed)
	received := find(tracepoint.DeliveryReceived, record{})
	credited := find(tracepoint.CreditExecuted, received)
	creditCommitted := find(tracepoint.CreditCommitted, credited)
	answered := find(tracepoint.ReceiptReceived, sent)
	settled := find(tracepoint.SettlementExecuted, answered)
	finished := find(tracepoint.SettlementCommitted, settled)
	p = entryPath{total: finished.at - committed.at, source: committed.source, destination: received.source, phases: [...]int64{
		sent.at - committed.at, answered.at - sent.at - (creditCommitted.at - received.at), credited.at - received.at,
		creditCommitted.at - credited.at, settled.at - answered.at, finished.at - settled.at,
	}}
	return p, committed.at >= minTime && slices.Min(p.phases[:]) >= 0 &&
		min(committed.at, sent.at, received.at, credited.at, creditCommitted.at, answered.at, settled.at, finished.at) > 0
}

// listEntryPaths returns the entries that were committed from minTime on, the slowest last.
func (t *trace) listEntryPaths(minTime int64) (paths []entryPath, incompleteCount int) {
	for _, records := range t.entries {
		if p, isComplete := buildEntryPath(records, minTime); isComplete {
			paths = append(paths, p)
		} else if records[0].at >= minTime {
			incompleteCount++
		}
	}
	slices.SortFunc(paths, func(a, b entryPath) int { return cmp.Compare(a.total, b.total) })
	return paths, incompleteCount
}

func printEntryPhases(printf printFunction, t *trace, minTime int64) {
	paths, incompleteCount := t.listEntryPaths(minTime)
	if len(paths) == 0 {
		return
	}
	slowest := paths[len(paths)*99/100:]
	printf("\n%d sampled entries between shards; %d more lack a point, as after a change of primary", len(paths), incompleteCount)
	printf("PHASE OF AN ENTRY\t%s\tMEAN IN SLOWEST 1%%", distributionHeader)
	printRow := func(name string, getValue func(*entryPath) int64) {
		printf("%s\t%s\t%.1f", name, formatDistribution(collect(paths, getValue)), computeMeanMs(collect(slowest, getValue)))
	}
	for index, name := range entryPhaseNames {
		printRow(name, func(p *entryPath) int64 { return p.phases[index] })
	}
	printRow("total", func(p *entryPath) int64 { return p.total })
	printSlowestEnds(printf, paths, slowest)
}

// printSlowestEnds lists the primaries that take part in most of the slowest entries.
func printSlowestEnds(printf printFunction, paths, slowest []entryPath) {
	const maxListedCount = 8
	totals, slowCounts := map[string][]int64{}, map[string]int{}
	var names []string
	for index, p := range paths {
		for _, name := range []string{"from " + p.source, "to " + p.destination} {
			if totals[name] = append(totals[name], p.total); len(totals[name]) == 1 {
				names = append(names, name)
			}
			if index >= len(paths)-len(slowest) {
				slowCounts[name]++
			}
		}
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(cmp.Compare(slowCounts[b], slowCounts[a]), cmp.Compare(a, b)) })
	printf("\nENTRIES OF A PRIMARY\tCOUNT\t%s\t%% OF SLOWEST 1%%", distributionHeader)
	for _, name := range names[:min(len(names), maxListedCount)] {
		printf("%s\t%d\t%s\t%.0f", name, len(totals[name]), formatDistribution(totals[name]), 100*float64(slowCounts[name])/float64(len(slowest)))
	}
}
