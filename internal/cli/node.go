package cli

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"example.com/cascade/internal/node"
	"example.com/cascade/internal/replication/hostmark"
)

func newNodeCommand() *cobra.Command {
	var hasOwnMemoryLimit bool
	command := addServeFlags(&cobra.Command{
		Use:   "node --id ID",
		Short: "Run one replica of one shard",
		Long:  "Run one replica of one shard. On SIGINT or SIGTERM a primary hands over its role, then exits.",
	}, func(ctx context.Context, process serveContext) error {
		return serveNode(ctx, process, hasOwnMemoryLimit)
	})
	command.Flags().BoolVar(&hasOwnMemoryLimit, "own-memory-limit", false, "do not divide the container's memory limit among the nodes of this host")
	return command
}

func serveNode(ctx context.Context, process serveContext, hasOwnMemoryLimit bool) error {
	options := node.Options{Cluster: process.cluster, NodeID: process.id, Network: process.network, FS: vfs.Default, Logger: process.logger}
	options.HostMarkPath, options.HasOwnMemoryLimit = hostmark.GetPath(process.cluster.ID, process.id), hasOwnMemoryLimit
	if process.emulation != nil {
		emulatedFS := process.emulation.NewFS(process.id)
		emulatedFS.HandlePowerLoss(process.logger)
		options.FS = emulatedFS
	}
	return node.Run(ctx, options)
}
