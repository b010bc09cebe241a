package cli

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/adminapi"
)

func newEventsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "events [SHARD]",
		Short:   "Print the audit log: who changed what, why, and how long it took",
		Example: "  cascade events 3 --kind failover,switchover",
		Args:    cobra.MaximumNArgs(1),
	}
	flags := addAdminFlags(command)
	var filter adminapi.EventFilter
	command.Flags().StringSliceVar(&filter.Kinds, "kind", nil, "print only events of these `kinds`")
	command.Flags().IntVar(&filter.Limit, "limit", 100, "print at most this many of the newest events")
	maxAge := command.Flags().Duration("since", 0, "print only the events of the last `duration`, such as 1h")
	command.RunE = flags.runWithClient(func(command *cobra.Command, arguments []string, client *adminapi.Client) (err error) {
		if filter.Limit < 1 {
			return fmt.Errorf("--limit=%d: expected at least 1", filter.Limit)
		}
		if *maxAge < 0 {
			return fmt.Errorf("--since=%v: expected a positive duration", *maxAge)
		} else if *maxAge > 0 {
			filter.Since = time.Now().Add(-*maxAge)
		}
		if filter.Shard, err = parseOptionalShard(arguments); err != nil {
			return err
		}
		events, err := client.ListEvents(command.Context(), filter)
		if err != nil {
			return err
		}
		if flags.isJSON {
			return writeJSON(command.OutOrStdout(), adminapi.EventList{Events: events})
		}
		return printEvents(command.OutOrStdout(), events)
	})
	return command
}

func printEvents(output io.Writer, events []adminapi.Event) error {
	table := newTable(output)
	fmt.Fprintln(table, "TIME (UTC)\tSHARD\tKIND\tACTOR\tDURATION\tDETAIL")
	for _, event := range events {
		shards, kind, duration, detail := "-", event.Kind, "-", event.Detail
		if len(event.Shards) == 1 {
			shards = strconv.Itoa(event.Shards[0])
		} else if len(event.Shards) > 1 {
			shards = fmt.Sprintf("%d shards", len(event.Shards))
		}
		if event.Outcome != "" && event.Outcome != adminapi.StateSucceeded {
			kind += " " + string(event.Outcome)
		}
		if event.DurationMs > 0 {
			duration = formatMilliseconds(event.DurationMs)
		}
		if event.Reason != "" {
			detail += " (reason: " + event.Reason + ")"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", event.Time.UTC().Format("2006-01-02 15:04:05.000"),
			shards, kind, event.Actor, duration, replaceControlCharacters(detail))
	}
	return table.Flush()
}

// replaceControlCharacters keeps text that others wrote on one line, and from
// driving the terminal.
func replaceControlCharacters(text string) string {
	return strings.Map(func(character rune) rune {
		if !strconv.IsPrint(character) {
			return ' '
		}
		return character
	}, text)
}

func formatMilliseconds(milliseconds float64) string {
	if milliseconds < 1000 {
		return fmt.Sprintf("%.0fms", milliseconds)
	}
	return time.Duration(milliseconds * float64(time.Millisecond)).Round(100 * time.Millisecond).String()
}
