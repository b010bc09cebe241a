package cli

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/base/tracepoint"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/node"
	"example.com/cascade/internal/replication/hostmark"
)

func newNodeCommand() *cobra.Command {
	var options node.Options
	command := addServeFlags(&cobra.Command{
		Use:   "node --id ID",
		Short: "Run one replica of one shard",
		Long:  "Run one replica of one shard. On SIGINT or SIGTERM a primary hands over its role, then exits.",
	}, func(ctx context.Context, process serveContext) error {
		return serveNode(ctx, process, options)
	})
	command.Flags().BoolVar(&options.HasOwnMemoryLimit, "own-memory-limit", false, "do not divide the container's memory limit among the nodes of this host")
	command.Flags().StringVar(&options.StoppedMachineIDs, "confirm-stopped", "",
		"state that the machine with this `machine_id`, from which the disk has moved, will never run the node again")
	return command
}

func serveNode(ctx context.Context, process serveContext, options node.Options) error {
	options.Cluster, options.NodeID, options.Network, options.Logger = process.cluster, process.id, process.network, process.logger
	options.FS, options.HostMarkPath = vfs.Default, hostmark.GetPath(process.cluster.ID, process.id)
	options.LoadCluster = func() (*config.Cluster, error) {
		cluster, err := config.Load(process.configPath)
		if err != nil {
			return nil, err
		}
		if cluster.ID != process.cluster.ID || cluster.Security.TLSDirectory != process.cluster.Security.TLSDirectory {
			return nil, fmt.Errorf("%s has another cluster id or tls_directory than at the start of this process; start it again", process.configPath)
		}
		return cluster, cluster.CheckExposure(process.id)
	}
	if process.emulation != nil {
		emulatedFS := process.emulation.NewFS(process.id)
		emulatedFS.HandlePowerLoss(process.logger)
		options.FS = emulatedFS
	}
	if spec, err := process.cluster.FindNode(process.id); err == nil && spec.Role == shard.RoleVoter { // node.Run reports the error.
		if err := tracepoint.Start(process.id, spec.Shard); err != nil {
			return err
		}
	}
	go network.GrowDescriptorTable(process.cluster.Settings.MaxConnections)
	return node.Run(ctx, options)
}
