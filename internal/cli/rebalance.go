package cli

import (
	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/adminapi"
)

func newRebalanceCommand() *cobra.Command {
	return runAsOperation(&cobra.Command{
		Use:   "rebalance [SHARD]",
		Short: "Spread primaries over zones and readers over relays",
		Long: `Spread primaries evenly over zones and hosts, relays over voters, and readers over
relays. Pinned nodes stay, and so do paused shards unless one is named.`,
		Args: cobra.MaximumNArgs(1),
	}, &adminapi.Request{Kind: adminapi.KindRebalance}, setShard)
}
