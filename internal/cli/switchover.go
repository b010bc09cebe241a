package cli

import (
	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/adminapi"
)

func newSwitchoverCommand() *cobra.Command {
	request := &adminapi.Request{Kind: adminapi.KindSwitchover}
	command := runAsOperation(&cobra.Command{
		Use:   "switchover SHARD [--to NODE]",
		Short: "Hand a shard's primary role to another voter",
		Long:  "Hand a shard's primary role to another voter. Requests are held briefly and redirected; none fails.",
		Args:  cobra.ExactArgs(1),
	}, request, setShard)
	command.Flags().StringVar(&request.To, "to", "", "the `voter` to promote (default: one in the zone with the fewest primaries)")
	return command
}
