package cli

import (
	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/adminapi"
)

func newRebalanceCommand() *cobra.Command {
	return runAsOperation(&cobra.Command{
		Use:   "rebalance [SHARD]",
		Short: "Spread primaries over hosts and readers over relays",
		Long: `Spread primaries evenly over hosts and zones, relays over voters, and readers over
relays. Pinned nodes stay, and so do paused shards unless one is named. Primaries also
spread by themselves, one at a time, after rebalance_after.`,
		Args: cobra.MaximumNArgs(1),
	}, &adminapi.Request{Kind: adminapi.KindRebalance}, setShard)
}
