package manyshards

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"example.com/cascade/internal/devtools/bench/load"
)

const tallyHeader = "OFFERED\tFAILED\tP50 MS\tP99 MS\tLATE %"

type printer func(format string, arguments ...any)

func computePercent(part, whole int64) float64 { return 100 * float64(part) / float64(max(whole, 1)) }

func (t *Tally) formatColumns() string {
	t = cmp.Or(t, new(Tally))
	return fmt.Sprintf("%d\t%d\t%.1f\t%.1f\t%.3f", t.OfferedCount, t.FailedCount,
		t.Latency.GetPercentileMs(50), t.Latency.GetPercentileMs(99), computePercent(t.LateCount, t.OfferedCount))
}

// WriteText prints the report for a person.
func (r *Report) WriteText(output io.Writer) error {
	var text strings.Builder
	printf := func(format string, arguments ...any) { fmt.Fprintf(&text, format+"\n", arguments...) }
	r.printSummary(printf)
	printf("\nKIND\t%s", tallyHeader)
	for _, kind := range slices.Sorted(maps.Keys(r.ByKind)) {
		printf("%s\t%s", kind, r.ByKind[kind].formatColumns())
	}
	if shards := r.Plan.WatchedShards; len(shards) > 0 {
		printf("involving shards %v\t%s", shards, r.Watched.computeTotal().formatColumns())
		printf("not involving them\t%s", r.Unwatched.computeTotal().formatColumns())
	}
	r.printShards(printf)
	r.printSeries(printf)
	printf("\nGENERATOR\tSEND DELAY P50 MS\tP99 MS\tMAX IN FLIGHT\tBALANCES CORRECT\tRECORDS CORRECT\tCHECK S")
	for _, g := range r.Generators {
		printf("%d\t%.2f\t%.2f\t%d\t%d\t%d\t%.1f", g.Index, g.SendDelay.GetPercentileMs(50), g.SendDelay.GetPercentileMs(99),
			g.MaxInFlightCount, g.CheckedAccountCount, g.CheckedRecordCount, g.CheckSeconds)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(table, text.String()); err != nil {
		return err
	}
	return table.Flush()
}

func (r *Report) printSummary(printf printer) {
	total, seconds := r.ByKind.computeTotal(), r.Plan.Duration.Seconds()
	printf("%d of %d generators offered %.0f/s for %.0f s: delivered %.3f%%, failed %d, p50 %.2f ms, p99 %.2f ms, late %.3f%%; completed within the run %.0f/s",
		len(r.Generators), r.Plan.GeneratorCount, float64(total.OfferedCount)/seconds, seconds,
		computePercent(total.OfferedCount-total.FailedCount, total.OfferedCount), total.FailedCount, total.Latency.GetPercentileMs(50),
		total.Latency.GetPercentileMs(99), computePercent(total.LateCount, total.OfferedCount), r.computeThroughput(0, r.Plan.Duration))
	r.printWarnings(printf)
	for _, cause := range slices.Sorted(maps.Keys(r.FailedCounts)) {
		printf("failed as %s: %d, such as %.200q", cause, r.FailedCounts[cause], r.FailureExamples[cause])
	}
	if r.Plan.OverloadRate > 0 {
		printf("%s", r.summarizeOverload())
	}
	r.printChurn(printf)
}

// printWarnings names the generators because of which the figures are not the cluster's.
func (r *Report) printWarnings(printf printer) {
	var interrupted, delayed []int
	for _, generator := range r.Generators {
		if generator.IsInterrupted {
			interrupted = append(interrupted, generator.Index)
		}
		if generator.SendDelay.GetPercentileMs(99) > load.ToMilliseconds(load.LateThreshold) {
			delayed = append(delayed, generator.Index)
		}
	}
	if len(interrupted) > 0 {
		printf("warning: generators %v were interrupted, so the rates are too low", interrupted)
	}
	if len(delayed) > 0 {
		printf("warning: generators %v sent over 1%% of their payments more than %s after their scheduled time", delayed, load.LateThreshold)
	}
}

func formatList(descriptions []string) string {
	const maxListedCount = 12
	if len(descriptions) > maxListedCount {
		descriptions = append(descriptions[:maxListedCount:maxListedCount], "...")
	}
	return "[" + strings.Join(descriptions, ", ") + "]"
}

func (r *Report) printChurn(printf printer) {
	for _, d := range r.Disruptions {
		printf("%s", strings.Join(strings.Fields(fmt.Sprintf("%s at %.1f s: shard %d %s %s %s", d.Kind, d.Time.Sub(r.Start).Seconds(), d.Shard, d.Target, d.Detail, d.Err)), " "))
	}
	var changes, gaps []string
	for _, change := range r.listUnplannedChanges() {
		changes = append(changes, fmt.Sprintf("shard %d at %.1f s", change.shard, change.offset.Seconds()))
	}
	printf("changes of primary: %d, of which %d unplanned %s", len(r.listPrimaryChanges()), len(changes), formatList(changes))
	shards := slices.SortedFunc(maps.Keys(r.LongestGaps), func(a, b int) int { return cmp.Compare(r.LongestGaps[b].Duration, r.LongestGaps[a].Duration) })
	for _, shard := range shards {
		gaps = append(gaps, fmt.Sprintf("%d ms on shard %d at %.1f s", r.LongestGaps[shard].Duration.Milliseconds(), shard, r.LongestGaps[shard].Offset.Seconds()))
	}
	if len(shards) > 0 {
		printf("longest write gap of a shard: median %d ms %s", r.LongestGaps[shards[len(shards)/2]].Duration.Milliseconds(), formatList(gaps))
	}
	if moves := r.Reparents; len(moves.During)+len(moves.Without) > 0 {
		summary := r.summarizeReparents()
		printf("re-parents: %d succeeded, %d refused as invalid, %d failed; p99 %.2f ms during, %.2f ms without; longest write gap during one %.0f ms",
			moves.SucceededCount, len(moves.Refusals), len(moves.Failures), summary.during.Latency.GetPercentileMs(99), summary.without.Latency.GetPercentileMs(99), summary.longestGapMs)
		for _, reason := range slices.Concat(moves.Failures, moves.Refusals) {
			printf("  %s", reason)
		}
	}
}

// printShards lists the shards with the most payments, and those with the highest medians.
func (r *Report) printShards(printf printer) {
	const listedCount = 4
	var listed []int
	for _, getRank := range []func(*Tally) float64{
		func(t *Tally) float64 { return float64(t.OfferedCount) },
		func(t *Tally) float64 { return t.Latency.GetPercentileMs(50) },
	} {
		shards := slices.SortedFunc(maps.Keys(r.ByShard), func(a, b int) int { return cmp.Compare(getRank(r.ByShard[b]), getRank(r.ByShard[a])) })
		shards = slices.DeleteFunc(shards, func(shard int) bool { return slices.Contains(listed, shard) })
		listed = append(listed, shards[:min(len(shards), listedCount)]...)
	}
	printf("\nINVOLVED SHARD (BUSIEST, SLOWEST)\t%s", tallyHeader)
	for _, shard := range listed {
		printf("%d\t%s", shard, r.ByShard[shard].formatColumns())
	}
}

func (r *Report) printSeries(printf printer) {
	isWatching := len(r.Plan.WatchedShards) > 0
	if isWatching {
		printf("\nSECOND\tCOMPLETED\tOTHERS: %s\tWATCHED: %[1]s", tallyHeader)
	} else {
		printf("\nSECOND\tCOMPLETED\t%s", tallyHeader)
	}
	for second := range int(r.Plan.Duration / time.Second) {
		columns := r.Unwatched[second].formatColumns()
		if isWatching {
			columns += "\t" + r.Watched[second].formatColumns()
		}
		printf("%d\t%d\t%s", second, r.CompletedCounts[second], columns)
	}
}
