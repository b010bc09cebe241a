package cli

import (
	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/adminapi"
)

func newMoveRegionCommand() *cobra.Command {
	request := &adminapi.Request{Kind: adminapi.KindMoveRegion}
	return runOnFleet(&cobra.Command{
		Use:   "move-region REGION",
		Short: "Move the voters and primaries to another region, without loss",
		Long: `Move the voters and primaries to another region while the shards commit, and make it their
primary region. Each shard promotes readers there, makes relays and readers of its old voters,
and switches over. Under region_majority and cross_region only the primaries move.

An interrupted move is safe. Repeat it to finish, or move to the old region to go back.`,
		Example: "  cascade move-region east --dry-run\n  cascade move-region east --shard 0",
	}, request, &request.Region)
}

func newSetRegionLagCommand() *cobra.Command {
	request := &adminapi.Request{Kind: adminapi.KindSetRegionLag}
	return runOnFleet(&cobra.Command{
		Use:   "set-region-lag DURATION|off|default",
		Short: "Change or lift the bound on what a region's loss can lose",
		Long: `Replace the setting max_region_lag of running shards. "off" lets them acknowledge writes while no
other region works, and "default" returns to the value in the nodes' cluster file.`,
	}, request, &request.MaxRegionLag)
}

// runOnFleet is runAsOperation for a command that takes --shard and one argument, which it stores in field.
func runOnFleet(command *cobra.Command, request *adminapi.Request, field *string) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	shard := command.Flags().String("shard", "", "change only the shard with this `number`")
	return runAsOperation(command, request, func(request *adminapi.Request, arguments []string, flags *adminFlags) error {
		if *field = arguments[0]; !command.Flags().Changed("shard") {
			return nil
		}
		return setShard(request, []string{*shard}, flags)
	})
}
