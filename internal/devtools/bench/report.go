package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"example.com/cascade/internal/devtools/bench/load"
)

// ReportVersion is the version of a Report's JSON form.
const ReportVersion = 1

// Report is everything that one invocation of `cascade bench` measured.
type Report struct {
	Version     int              `json:"version"`
	Scenario    string           `json:"scenario"`
	Operation   Operation        `json:"operation"`
	Library     Library          `json:"library"`
	Seed        uint64           `json:"seed"`
	Environment load.Environment `json:"environment"`
	ShardCount  int              `json:"shards"`
	// AccountCount and ConnectionCount are per shard.
	AccountCount      int `json:"accounts"`
	ConnectionCount   int `json:"connections"`
	MaxBatchSize      int `json:"batch_size"`
	CrossShardPercent int `json:"cross_shard_percent,omitempty"`

	Runs []Result `json:"runs"`
	// HighestRate is the result of a search, per shard.
	HighestRate float64 `json:"highest_rate,omitempty"`
	Check       Check   `json:"check"`
	CheckError  string  `json:"check_error,omitempty"`
}

// NewReport returns a report that describes b and has no runs yet.
func (b *Bench) NewReport(scenario string, environment load.Environment) *Report {
	return &Report{
		Version:           ReportVersion,
		Scenario:          scenario,
		Operation:         b.options.Operation,
		Library:           b.options.Library,
		Seed:              b.options.Seed,
		Environment:       environment,
		ShardCount:        len(b.options.Shards),
		AccountCount:      b.options.AccountCount,
		ConnectionCount:   b.options.Client.ConnectionCount,
		MaxBatchSize:      b.options.MaxBatchSize,
		CrossShardPercent: b.options.CrossShardPercent,
	}
}

// WriteText prints the result for a person.
func (r *Result) WriteText(output io.Writer) error {
	var text strings.Builder
	printf := func(format string, arguments ...any) { fmt.Fprintf(&text, format+"\n", arguments...) }
	printf("%s", r.Result)
	if r.LastError != "" {
		printf("last error: %s", r.LastError)
	}
	for _, transactions := range r.Transactions {
		if printf("%s transactions: %s", transactions.Kind, transactions.Result); transactions.LastError != "" {
			printf("last error: %s", transactions.LastError)
		}
	}
	if r.Overload != nil {
		printf("%s", r.Overload)
	}
	r.printEvents(printf)
	r.printSplits(printf)
	if len(r.LateCauses) > 0 {
		printf("\nCAUSE\tPERIODS\tLATE\tLONGEST WAIT MS")
	}
	for _, cause := range r.LateCauses {
		printf("%s\t%d\t%d\t%.0f", cause.Cause, cause.PeriodCount, cause.LateCount, cause.MaxMs)
	}
	for _, echo := range r.Echoes {
		printf("echo of %s: p50 %.2f ms, late %.3f%%", echo.Host, echo.P50Ms, 100*echo.LateFraction)
	}
	if moves := r.Reparents; moves != nil {
		printf("\nre-parents: %v, %d refused as invalid, %d failed, median %.0f ms, longest %.0f ms; p99 %.2f ms during, %.2f ms without, ratio %.2f",
			strings.TrimPrefix(fmt.Sprint(moves.CountByRole), "map"), len(moves.Refusals), len(moves.Failures), moves.MedianDurationMs, moves.MaxDurationMs,
			moves.During.P99Ms, moves.Without.P99Ms, moves.P99Ratio)
		for _, reason := range slices.Concat(moves.Refusals, moves.Failures) {
			printf("  %s", reason)
		}
	}
	if len(r.TokenReads) > 0 {
		printf("\nREGION\tREADERS\tTOKEN READS\tREFUSED\tFLOOR MS\tP50 MS\tP99 MS\tP99 BEYOND FLOOR")
	}
	for _, reads := range r.TokenReads {
		printf("%s\t%d\t%d\t%d\t%.1f\t%.1f\t%.1f\t%.1f", reads.Region, reads.ReaderCount, reads.Latency.Count,
			reads.RefusedCount, reads.FloorMs, reads.Latency.P50Ms, reads.Latency.P99Ms, reads.LagP99Ms)
	}
	if r.Resources != nil && len(r.Resources.Roles) > 0 {
		printf("\nROLE\tCORES\tEGRESS MB/S\tMAX RSS MB\tMAX LAG MS\tSTREAM OPENS")
		for _, role := range r.Resources.Roles {
			printf("%s\t%.2f\t%.1f\t%d\t%.0f\t%d", role.Role, role.CPUCores, role.EgressBytesPerSecond/1e6,
				role.MaxRSSBytes/1e6, role.MaxLagMs, role.StreamOpenCount)
		}
		printf("snapshots: %d", r.Resources.SnapshotCount)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(table, text.String()); err != nil {
		return err
	}
	return table.Flush()
}

func (r *Result) printEvents(printf func(format string, arguments ...any)) {
	if len(r.Events) > 0 {
		printf("\nAT S\tSHARD\tEVENT\tTARGET\tGAP MS\tLATE\tNEW EPOCH\tEGRESS\tRECONNECTS\tNOTE")
	}
	gapsByKind := map[EventKind][]float64{}
	for _, event := range r.Events {
		printf("%.1f\t%d\t%s\t%s\t%.1f\t%d\t%d\t%.2fx\t%d\t%s", event.Time.Sub(r.Start).Seconds(), event.Shard, event.Kind,
			event.Target, event.GapMs, event.LateCount, event.NewEpoch, event.EgressRatio, event.ReconnectCount, event.Detail+" "+event.Err)
		if event.Err == "" {
			gapsByKind[event.Kind] = append(gapsByKind[event.Kind], event.GapMs)
		}
	}
	if len(gapsByKind) > 0 {
		printf("\nEVENT\tCOUNT\tMEDIAN GAP MS\tWORST GAP MS")
	}
	for _, kind := range slices.Sorted(maps.Keys(gapsByKind)) {
		gaps := gapsByKind[kind]
		printf("%s\t%d\t%.1f\t%.1f", kind, len(gaps), computeMedian(gaps), slices.Max(gaps))
	}
	printf("changes of primary: %d, of which %d unplanned", r.PrimaryChangeCount, len(gapsByKind[EventUnplanned]))
	r.printOtherGaps(printf)
}

// printOtherGaps lists the longest gaps that did not end with a new epoch.
func (r *Result) printOtherGaps(printf func(format string, arguments ...any)) {
	const maxListedCount = 8
	gaps := slices.DeleteFunc(slices.Clone(r.Gaps), func(gap load.Gap) bool { return gap.NewEpoch != 0 })
	slices.SortFunc(gaps, func(a, b load.Gap) int { return cmp.Compare(b.DurationMs, a.DurationMs) })
	var descriptions []string
	for _, gap := range gaps[:min(len(gaps), maxListedCount)] {
		descriptions = append(descriptions, fmt.Sprintf("%.0f ms at %.1f s", gap.DurationMs, gap.Start.Sub(r.Start).Seconds()))
	}
	if len(gaps) > 0 {
		printf("longest of %d gaps without a new epoch: %s", len(gaps), strings.Join(descriptions, ", "))
	}
}
