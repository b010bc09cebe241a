package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/adminapi"
)

func newHoldFormatCommand() *cobra.Command {
	return runAsFormatHold(&cobra.Command{
		Use:   "hold-format",
		Short: "Keep shards at their format version, so that an upgrade can be rolled back",
		Long: `A shard activates a new format version as soon as its nodes and all controllers
support it, and earlier builds cannot run it afterwards. This command prevents
that until cascade release-format. Run it after upgrading the controllers, and
before upgrading the nodes.`,
	}, adminapi.FormatHold{Held: true}, "held: every shard keeps the format version that `cascade status` shows")
}

func newReleaseFormatCommand() *cobra.Command {
	return runAsFormatHold(&cobra.Command{
		Use:   "release-format",
		Short: "Let upgraded shards activate the new format version, which ends rollbacks",
	}, adminapi.FormatHold{}, "released: each shard activates the new format version once all its processes support it")
}

func runAsFormatHold(command *cobra.Command, hold adminapi.FormatHold, result string) *cobra.Command {
	flags := addAdminFlags(command)
	command.Args = cobra.NoArgs
	command.RunE = flags.runWithClient(func(command *cobra.Command, _ []string, client *adminapi.Client) error {
		if err := client.SetFormatHold(command.Context(), hold); err != nil {
			return err
		}
		if flags.isJSON {
			return writeJSON(command.OutOrStdout(), hold)
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), result)
		return err
	})
	return command
}

// printVersions counts the processes of each build and the shards of each format version.
func printVersions(output io.Writer, status adminapi.Status) {
	controllers, nodes, formats, detail := map[string]int{}, map[string]int{}, map[string]int{}, ""
	for _, controller := range status.Controllers {
		controllers[controller.Version]++
	}
	for _, shard := range slices.Backward(status.Shards) {
		formats[fmt.Sprint("format version ", shard.FormatVersion)]++
		for _, node := range shard.Nodes {
			nodes[node.Version]++
		}
		if shard.FormatDetail != "" {
			detail = fmt.Sprintf("shard %d keeps its format version: %s", shard.ID, shard.FormatDetail)
		}
	}
	summary := fmt.Sprintf("controllers: %s; nodes: %s; shards: %s", formatVersionCounts(controllers), formatVersionCounts(nodes), formatVersionCounts(formats))
	if status.FormatHeld {
		summary += " (held)"
	}
	fmt.Fprintln(output, replaceControlCharacters(summary))
	if detail != "" {
		fmt.Fprintln(output, replaceControlCharacters(detail))
	}
}

func formatVersionCounts(counts map[string]int) string {
	var parts []string
	for _, version := range slices.Sorted(maps.Keys(counts)) {
		if version == "" {
			parts = append(parts, fmt.Sprintf("%d unknown", counts[version]))
		} else {
			parts = append(parts, fmt.Sprintf("%d at %s", counts[version], version))
		}
	}
	return strings.Join(parts, ", ")
}
