package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/slotload"
)

func newTopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "top [SHARD]",
		Short: "Show the busiest shards, slots and hash tags",
		Long: `Count the requests that the primaries receive for a moment, and print the busiest shards, slots and hash tags.
A payment counts for its payer's slot and for its payee's. A key without a hash tag appears whole.
The rates of slots are exact, and those of hash tags come from a sample. Only operators see hash tags.`,
		Example: "  cascade top\n  cascade top 3 --duration 10s --limit 20",
		Args:    cobra.MaximumNArgs(1),
	}
	flags := addAdminFlags(command)
	duration := command.Flags().Duration("duration", slotload.DefaultDuration, "how long to count")
	limit := command.Flags().Int("limit", adminapi.DefaultLoadLimit, "`number` of rows in each table")
	command.RunE = flags.runWithClient(func(command *cobra.Command, arguments []string, client *adminapi.Client) error {
		if *duration < time.Millisecond || *duration > slotload.MaxDuration {
			return fmt.Errorf("--duration=%v: expected 1ms to %v", *duration, slotload.MaxDuration)
		}
		if *limit < 1 {
			return fmt.Errorf("--limit=%d: expected at least 1", *limit)
		}
		shard, err := parseOptionalShard(arguments)
		if err != nil {
			return err
		}
		load, err := client.MeasureLoad(command.Context(), shard, *duration, *limit)
		if err != nil {
			return err
		}
		var failures []error
		for _, shard := range load.Shards {
			if shard.Error != "" {
				failures = append(failures, fmt.Errorf("shard=%d was not measured: %s", shard.Shard, shard.Error))
			}
		}
		if flags.isJSON {
			return errors.Join(writeJSON(command.OutOrStdout(), load), planner.JoinErrors(failures))
		}
		return errors.Join(printLoad(command.OutOrStdout(), load, *limit), planner.JoinErrors(failures))
	})
	return command
}

// loadRow is a line of one of the tables of `cascade top`.
type loadRow struct {
	rate  float64
	cells string
}

func printLoad(output io.Writer, load adminapi.Load, limit int) error {
	var shards, slots, tags []loadRow
	for _, shard := range slices.DeleteFunc(load.Shards, func(shard adminapi.ShardLoad) bool { return shard.Error != "" }) {
		buildRow := func(load slotload.SlotLoad) loadRow {
			rate := shard.GetRate(load.RequestCount)
			return loadRow{rate, fmt.Sprintf("%d\t%d\t%.0f\t%.1f%%", load.Slot, shard.Shard, rate, 100*float64(load.RequestCount)/float64(shard.RequestCount))}
		}
		shards = append(shards, loadRow{shard.GetRate(shard.RequestCount), fmt.Sprintf("%d\t%.0f", shard.Shard, shard.GetRate(shard.RequestCount))})
		for _, slot := range shard.Slots {
			slots = append(slots, buildRow(slot))
		}
		for _, tag := range shard.Tags {
			row := buildRow(tag.SlotLoad)
			tags = append(tags, loadRow{row.rate, row.cells + "\t" + strconv.Quote(tag.Tag)})
		}
	}
	const slotColumns = "SLOT\tSHARD\tREQUESTS/S\tOF ITS SHARD"
	var tables []string
	addTable := func(header string, rows []loadRow) {
		slices.SortStableFunc(rows, func(a, b loadRow) int { return cmp.Compare(b.rate, a.rate) })
		for _, row := range rows[:min(len(rows), limit)] {
			header += "\n" + row.cells
		}
		if len(rows) > 0 {
			tables = append(tables, header+"\n")
		}
	}
	addTable("SHARD\tREQUESTS/S", shards)
	addTable(slotColumns, slots)
	addTable(slotColumns+"\tHASH TAG", tags)
	table := newTable(output)
	fmt.Fprint(table, strings.Join(tables, "\n"))
	return table.Flush()
}
