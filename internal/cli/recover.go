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

With --accept-data-loss it is refused while unreachable nodes could still acknowledge
writes. Stop them and the old controllers, and name the nodes with --confirm-stopped.

A lost store takes its members from the controllers' cluster file. The command warns
of each one that may have been removed since.

With --region, the controllers of that region take over from those in charge.`,
		Args: cobra.MaximumNArgs(1),
	}, request, func(request *adminapi.Request, arguments []string, flags *adminFlags) error {
		flags.region = request.Region
		return setShard(request, arguments, flags)
	})
	command.Flags().StringVar(&request.Region, "region", "", "the `region` whose controllers get the store (default: those in charge)")
	command.Flags().BoolVar(&request.AcceptDataLoss, "accept-data-loss", false, "go on without that proof, although acknowledged writes may be lost")
	addRecoveryFlags(command, request)
	return command
}

func newForceFailoverCommand() *cobra.Command {
	request := &adminapi.Request{Kind: adminapi.KindForceFailover}
	command := runAsOperation(&cobra.Command{
		Use:   "force-failover SHARD --accept-data-loss [--confirm-stopped NODE|ZONE|REGION] [--to NODE] [--rule RULE]",
		Short: "Promote surviving replicas when the voters are gone; may lose writes",
		Long: `Continue a shard from its most advanced reachable replica, when too few voters are
left for a safe failover. Acknowledged writes that only the lost voters hold are
lost: --dry-run says which. Survivors are promoted to voters as needed, and the
lost voters are fenced and become readers when they return.

The command is refused while the unreachable voters could still acknowledge writes.
Stop them, and name them with --confirm-stopped. A paused or isolated process is not
stopped, and whatever it acknowledges later is lost.`,
		Args: cobra.ExactArgs(1),
	}, request, setShard)
	command.Flags().BoolVar(&request.AcceptDataLoss, "accept-data-loss", false, "consent to the loss of acknowledged writes")
	command.Flags().StringVar(&request.To, "to", "", "the `node` to make the primary (default: the most advanced)")
	addRecoveryFlags(command, request)
	return command
}

func newFailoverRegionCommand() *cobra.Command {
	request := &adminapi.Request{Kind: adminapi.KindFailoverRegion}
	command := runAsOperation(&cobra.Command{
		Use:   "failover-region REGION --accept-data-loss --confirm-stopped OLD_REGION",
		Short: "Continue every shard in another region, when its own is lost; may lose writes",
		Long: `Continue every shard that has no primary from its most advanced surviving log, in any
region, with voters and a primary in REGION. The standby controllers of REGION take
over, and no surviving node is restarted. Acknowledged writes that had not left the
old region are lost: --dry-run says which.

Stop the old region's nodes and controllers first. A paused or isolated process is
not stopped, and whatever it acknowledges later is lost. If the command is
interrupted, repeat it.`,
		Args: cobra.ExactArgs(1),
	}, request, func(request *adminapi.Request, arguments []string, flags *adminFlags) error {
		request.Region, flags.region = arguments[0], arguments[0]
		return nil
	})
	command.Flags().BoolVar(&request.AcceptDataLoss, "accept-data-loss", false, "consent to the loss of acknowledged writes")
	addRecoveryFlags(command, request)
	return command
}

func addRecoveryFlags(command *cobra.Command, request *adminapi.Request) {
	command.Flags().StringSliceVar(&request.ConfirmStopped, "confirm-stopped", nil,
		"`nodes`, hosts, zones or regions that you have stopped, and keep stopped until they reach the survivors")
	command.Flags().BoolVar(&request.AllowUnshared, "allow-unshared", false, "consent to shards whose histories may not fit together, as when the two sides of a split cannot keep the same transactions from before it")
	command.Flags().StringVar((*string)(&request.Rule), "rule", "", "durability `rule` in place of one that the survivors cannot meet")
}
