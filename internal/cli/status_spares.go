package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"example.com/cascade/internal/control/adminapi"
)

// printSpares prints the free spare nodes of each zone, and a line for each automatic replacement.
func printSpares(output io.Writer, status adminapi.Status) {
	freeCounts := make(map[string]int)
	for _, spare := range status.Spares {
		if freeCounts[spare.Zone] += 0; spare.State == adminapi.SpareFree {
			freeCounts[spare.Zone]++
		}
	}
	var counts []string
	for _, zone := range slices.Sorted(maps.Keys(freeCounts)) {
		counts = append(counts, fmt.Sprintf("%d in %s", freeCounts[zone], zone))
	}
	if len(counts) > 0 {
		fmt.Fprintln(output, "free spare nodes:", strings.Join(counts, ", "))
	}
	for _, shard := range status.Shards {
		for _, replacement := range shard.Replacements {
			subject := replacement.Node
			if replacement.Spare != "" {
				subject += " by " + replacement.Spare
			}
			fmt.Fprintf(output, "replacement of %s: %s; %s\n", subject, replacement.State, replaceControlCharacters(replacement.Detail))
		}
	}
}
