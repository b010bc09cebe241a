package cli

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/hashslot"
)

func newSplitShardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "split-shard SHARD|all",
		Short: "Give some of a shard's slots to a new shard on spare hosts",
		Long: `Give some of a shard's slots to a new shard, while both serve. The new shard gets spare nodes in the
same zones and roles, copies the shard, and takes over at one transaction. Only the moved slots pause.

By default it takes the upper slots that had half of the requests in the last second, or half
of the slots of an idle shard. "all" splits every shard that way, eight at a time.

"cascade operations cancel" undoes a split until the log forks. Shards cannot be merged afterwards.`,
		Example: "  cascade split-shard 3 --dry-run\n  cascade split-shard 3 --slots 900-1023\n  cascade split-shard 3 --hash-tag merchant42\n  cascade split-shard all --no-wait",
		Args:    cobra.ExactArgs(1),
	}
	request := &adminapi.Request{Kind: adminapi.KindSplitShard}
	command.Flags().StringVar(&request.Slots, "slots", "", "the `ranges` that move, such as 0-99,4000")
	hashTags := command.Flags().StringArray("hash-tag", nil, "move the slot of this hash `tag`, or of this key if it has one in braces; may be repeated")
	return runAsOperation(command, request, func(request *adminapi.Request, arguments []string, flags *adminFlags) error {
		var parts []string
		if command.Flags().Changed("slots") {
			parts = append(parts, request.Slots)
		}
		for _, hashTag := range *hashTags {
			if hashTag == "" {
				return errors.New("--hash-tag is empty")
			}
			parts = append(parts, strconv.Itoa(hashslot.Compute([]byte(hashTag))))
		}
		if len(parts) > 0 {
			slots, err := hashslot.ParseRanges(strings.Join(parts, ","))
			if err != nil {
				return fmt.Errorf("--slots: %w", err)
			}
			request.Slots = slots.String()
		}
		if arguments[0] == "all" {
			return nil
		}
		return setShard(request, arguments, flags)
	})
}

// describeSplit says how plan, which may be nil, divides the load that was measured for it.
func describeSplit(request adminapi.Request, plan *adminapi.Split) []string {
	const unevenPercent = 75
	switch {
	case plan == nil || request.Slots != "":
		return nil
	case plan.LoadPercent == nil:
		return []string{"the shard was idle, so half of its slots move"}
	case max(*plan.LoadPercent, 100-*plan.LoadPercent) > unevenPercent:
		return []string{fmt.Sprintf("warning: the moved slots had %d%% of the requests, since one slot is much busier than the others; see `cascade top`", *plan.LoadPercent)}
	}
	return []string{fmt.Sprintf("the moved slots had %d%% of the requests", *plan.LoadPercent)}
}

// printSplits prints a line for each unfinished split.
func printSplits(output io.Writer, status adminapi.Status) {
	for _, split := range status.Splits {
		fmt.Fprintf(output, "split of shard %d into shard %d (operation %s): %s; %s\n", split.Source, split.Child, split.Operation, split.Phase, replaceControlCharacters(split.Detail))
	}
}
