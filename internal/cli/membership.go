package cli

import (
	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/controller"
	"example.com/cascade/internal/model/shard"
)

func newAddNodeCommand() *cobra.Command {
	return runAsOperation(&cobra.Command{
		Use:   "add-node NODE",
		Short: "Add a node of the cluster file to its shard",
		Long: `Add a node, as the cluster file in --dir describes it, to its shard, and return when
it has caught up. Its process may start before or after this command.`,
		Args: cobra.ExactArgs(1),
	}, &adminapi.Request{Kind: adminapi.KindAddNode}, setAddedNode)
}

func newRemoveNodeCommand() *cobra.Command {
	return runAsOperation(&cobra.Command{
		Use:   "remove-node NODE...",
		Short: "Drain nodes and remove them from their shards",
		Long:  "Drain nodes, remove them from their shards and revoke their certificates. Delete them from the cluster file afterwards.",
		Args:  cobra.MinimumNArgs(1),
	}, &adminapi.Request{Kind: adminapi.KindRemoveNode}, setNodes)
}

func newReplaceNodeCommand() *cobra.Command {
	return runAsOperation(&cobra.Command{
		Use:   "replace-node OLD_NODE NEW_NODE",
		Short: "Add a node, and remove another once it has caught up",
		Long:  "Add NEW_NODE, as the cluster file in --dir describes it, wait for it to catch up, and then remove OLD_NODE.",
		Args:  cobra.ExactArgs(2),
	}, &adminapi.Request{Kind: adminapi.KindReplaceNode}, setAddedNode)
}

// setAddedNode looks up the last argument in the cluster file. Any argument before it is the node to replace.
func setAddedNode(request *adminapi.Request, arguments []string, flags *adminFlags) error {
	cluster, err := flags.loadCluster()
	if err != nil {
		return err
	}
	node, err := cluster.FindNode(arguments[len(arguments)-1])
	request.Node, request.Nodes = new(controller.ConvertNode(node)), arguments[:len(arguments)-1]
	return err
}

func newSetRoleCommand() *cobra.Command {
	return runAsOperation(&cobra.Command{
		Use:   "set-role NODE... voter|relay|reader",
		Short: "Change the role of running nodes",
		Long:  "Change the role of running nodes. A primary hands over first, and a new voter is promotable unless it was a never_primary voter before.",
		Args:  cobra.MinimumNArgs(2),
	}, &adminapi.Request{Kind: adminapi.KindSetRole}, func(request *adminapi.Request, arguments []string, _ *adminFlags) error {
		request.Nodes, request.Role = arguments[:len(arguments)-1], shard.Role(arguments[len(arguments)-1])
		return nil
	})
}
