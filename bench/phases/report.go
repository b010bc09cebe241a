package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"example.com/cascade/internal/base/tracepoint"
	"example.com/cascade/internal/devtools/bench/load"
	"example.com/cascade/internal/model/shard"
)

func writeReport(output io.Writer, t *trace, minTime int64, listsLate bool) error {
	paths := t.listPaths(minTime)
	if len(paths) == 0 {
		return errors.New("the trace has no payment of an open loop")
	}
	late := slices.DeleteFunc(slices.Clone(paths), func(p path) bool { return p.total <= load.LateThreshold.Microseconds() })
	var text strings.Builder
	printf := func(format string, arguments ...any) { fmt.Fprintf(&text, format+"\n", arguments...) }
	printf("%d sampled payments, %d late (%.3f%%)", len(paths), len(late), 100*float64(len(late))/float64(len(paths)))
	printPhases(printf, paths, late)
	printEntryPhases(printf, t, minTime)
	printAcknowledgements(printf, paths)
	printMachines(printf, paths)
	printFailovers(printf, t.events, minTime)
	if listsLate {
		printf("\nSCHEDULED\tSHARD\tCLIENT\tPRIMARY\tVOTER\tMS\tSLOWEST PHASE\tEACH PHASE (MS)")
		for _, p := range late {
			for index := range p.phases {
				p.phases[index] /= 1000
			}
			printf("%s\t%d\t%s\t%s\t%s\t%d\t%s\t%v", time.UnixMicro(p.scheduledAt).UTC().Format("15:04:05.000"),
				p.shard, p.client, p.primary, p.voter, p.total/1000, phaseNames[p.getSlowestPhase()], p.phases)
		}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	_, err := io.WriteString(table, text.String())
	return errors.Join(err, table.Flush())
}

type printFunction func(format string, arguments ...any)

const distributionHeader = "P50 MS\tP90\tP99\tMAX\tMEAN"

func formatDistribution(microseconds []int64) string {
	slices.Sort(microseconds)
	getPercentile := func(percent int) float64 { return float64(microseconds[(len(microseconds)-1)*percent/100]) / 1000 }
	return fmt.Sprintf("%.2f\t%.2f\t%.1f\t%.0f\t%.2f", getPercentile(50), getPercentile(90), getPercentile(99), getPercentile(100), computeMeanMs(microseconds))
}

func computeMeanMs(microseconds []int64) (mean float64) {
	for _, value := range microseconds {
		mean += float64(value) / 1000 / float64(len(microseconds))
	}
	return mean
}

func collect[P any](paths []P, getValue func(*P) int64) (values []int64) {
	for index := range paths {
		values = append(values, getValue(&paths[index]))
	}
	return values
}

func printPhases(printf printFunction, paths, late []path) {
	var lateCounts [phaseCount]int
	for _, p := range late {
		lateCounts[p.getSlowestPhase()]++
	}
	slowest := slices.SortedFunc(slices.Values(paths), func(a, b path) int { return cmp.Compare(a.total, b.total) })[len(paths)*99/100:]
	printf("\nPHASE\t%s\tMEAN IN SLOWEST 1%%\tMEAN IF LATE\tSLOWEST IN %% OF LATE", distributionHeader)
	printRow := func(name string, lateCount int, getValue func(*path) int64) {
		printf("%s\t%s\t%.1f\t%.1f\t%.1f", name, formatDistribution(collect(paths, getValue)), computeMeanMs(collect(slowest, getValue)),
			computeMeanMs(collect(late, getValue)), 100*float64(lateCount)/float64(max(len(late), 1)))
	}
	for index, name := range phaseNames {
		printRow(name, lateCounts[index], func(p *path) int64 { return p.phases[index] })
	}
	printRow("total", len(late), func(p *path) int64 { return p.total })
}

func printAcknowledgements(printf printFunction, paths []path) {
	printf("\nSEAL TO ACKNOWLEDGEMENT NUMBER\t%s", distributionHeader)
	for rank := 0; ; rank++ {
		if paths = slices.DeleteFunc(slices.Clone(paths), func(p path) bool { return len(p.ackDelays) <= rank }); len(paths) == 0 {
			return
		}
		printf("%d\t%s", rank+1, formatDistribution(collect(paths, func(p *path) int64 { return p.ackDelays[rank] })))
	}
}

func printMachines(printf printFunction, paths []path) {
	totals := map[string][]int64{}
	for _, p := range paths {
		totals[p.client] = append(totals[p.client], p.total)
		if p.primary != "" {
			totals[p.primary] = append(totals[p.primary], p.total)
		}
	}
	printf("\nCLIENT OR PRIMARY\tPAYMENTS\t%s\tLATE %%", distributionHeader)
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		values := totals[name]
		distribution := formatDistribution(values)
		onTimeCount, _ := slices.BinarySearch(values, load.LateThreshold.Microseconds()+1)
		printf("%s\t%d\t%s\t%.3f", name, len(values), distribution, 100*float64(len(values)-onTimeCount)/float64(len(values)))
	}
}

// printFailovers times each change of primary by the clock of its winner.
func printFailovers(printf printFunction, events []record, minTime int64) {
	durations := map[string][]int64{}
	for index, published := range events {
		if published.at < minTime || published.detail != string(shard.EventFailover) && published.detail != string(shard.EventSwitchover) {
			continue
		}
		times := map[string]int64{}
		for _, earlier := range events[:index] {
			if earlier.source == published.source {
				times[earlier.detail] = earlier.at
			}
		}
		heard := times[tracepoint.PrimaryHeard]
		established := max(heard, times[string(shard.EventEstablished)])
		suspected := min(max(heard, times[string(shard.EventPrimaryLost)]), established)
		if heard == 0 {
			continue
		}
		for name, duration := range map[string]int64{
			"1. last heartbeat to a quorum's suspicion": suspected - heard, "2. election": established - suspected,
			"3. first commit": published.at - established, "total": published.at - heard,
		} {
			durations[published.detail+": "+name] = append(durations[published.detail+": "+name], duration)
		}
	}
	printf("\nCHANGE OF PRIMARY\tCOUNT\t%s", distributionHeader)
	for _, name := range slices.Sorted(maps.Keys(durations)) {
		printf("%s\t%d\t%s", name, len(durations[name]), formatDistribution(durations[name]))
	}
}
