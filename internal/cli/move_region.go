package cli

import (
	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/adminapi"
)

func newMoveRegionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "move-region REGION",
		Short: "Move the voters and primaries to another region, without loss",
		Long: `Move the voters and primaries to another region while the shards commit, and make it their
primary region. Each shard promotes readers there, switches over, and makes relays and readers
of its old voters. Under region_majority and cross_region only the primaries move.

An interrupted move is safe. Repeat it to finish, or move to the old region to go back.`,
		Example: "  cascade move-region east --dry-run\n  cascade move-region east --shard 0",
		Args:    cobra.ExactArgs(1),
	}
	shard := command.Flags().String("shard", "", "move only the shard with this `number`")
	return runAsOperation(command, &adminapi.Request{Kind: adminapi.KindMoveRegion}, func(request *adminapi.Request, arguments []string, flags *adminFlags) error {
		if request.Region = arguments[0]; !command.Flags().Changed("shard") {
			return nil
		}
		return setShard(request, []string{*shard}, flags)
	})
}
