package cli

import (
	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/adminapi"
)

func newRecoverStoreCommand() *cobra.Command {
	request := &adminapi.Request{Kind: adminapi.KindRecoverStore}
	command := runAsOperation(&cobra.Command{
		Use:   "recover-store [SHARD]",
		Short: "Rebuild a lost or restored store from the nodes",
		Long: `Rebuild the record of each shard that the store lacks, or that its voters refuse.
A shard with a working primary keeps serving. Any other is fenced and continues from
its most advanced log. That is refused unless the voters prove that nothing is lost:
all must answer, and those that have restarted must be in one zone.

A lost store takes its members from the controllers' cluster file. The command warns
of each one that may have been removed since.`,
		Args: cobra.MaximumNArgs(1),
	}, request, setShard)
	command.Flags().BoolVar(&request.AcceptDataLoss, "accept-data-loss", false, "go on without that proof, although acknowledged writes may be lost")
	return command
}

func newForceFailoverCommand() *cobra.Command {
	request := &adminapi.Request{Kind: adminapi.KindForceFailover}
	command := runAsOperation(&cobra.Command{
		Use:   "force-failover SHARD --accept-data-loss [--to NODE]",
		Short: "Promote surviving replicas when the voters are gone; may lose writes",
		Long: `Continue a shard from its most advanced reachable replica, when too few voters are
left for a safe failover. Acknowledged writes that only the lost voters hold are
lost: --dry-run says which. Survivors are promoted to voters as needed, and the
lost voters are fenced and become readers when they return.

--dry-run also says whether those voters could still acknowledge writes behind a
partition. If so, keep clients away from them first.`,
		Args: cobra.ExactArgs(1),
	}, request, setShard)
	command.Flags().BoolVar(&request.AcceptDataLoss, "accept-data-loss", false, "consent to the loss of acknowledged writes")
	command.Flags().StringVar(&request.To, "to", "", "the `node` to make the primary (default: the most advanced)")
	return command
}
