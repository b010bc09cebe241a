package cli

import (
	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/adminapi"
)

func newDrainCommand() *cobra.Command {
	return runAsOperation(&cobra.Command{
		Use:   "drain HOST|ZONE|REGION|NODE",
		Short: "Move primaries, children and clients off a host or zone",
		Long: `Move primaries, ack set membership, children and clients off the target's nodes,
in every shard, and return when it can be switched off. It is refused if any
shard could not commit without the target, or if the store would lose its quorum
because other controllers are down or drained.`,
		Args: cobra.ExactArgs(1),
	}, &adminapi.Request{Kind: adminapi.KindDrain}, setTarget)
}

func newUndrainCommand() *cobra.Command {
	return runAsOperation(&cobra.Command{
		Use:   "undrain HOST|ZONE|REGION|NODE",
		Short: "Put a drained host or zone back in service",
		Long: `Put the target's nodes back in service, and return when they have caught up and
the voters are in their ack sets. Primaries move back after rebalance_after, or with cascade rebalance.`,
		Args: cobra.ExactArgs(1),
	}, &adminapi.Request{Kind: adminapi.KindUndrain}, setTarget)
}

func setTarget(request *adminapi.Request, arguments []string, _ *adminFlags) error {
	request.Target = arguments[0]
	return nil
}
