package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/controller"
	"example.com/cascade/internal/model/config"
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
		Long:  "Add NEW_NODE, as the cluster file in --dir describes it, wait for it to catch up, and then remove OLD_NODE.\nA spare node takes the shard and the role of OLD_NODE.",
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
	if err == nil && node.Shard == config.NoShard {
		err = copyShardAndRole(request, flags)
	}
	return err
}

// copyShardAndRole gives the spare node of request the shard and the role of the node that it replaces.
func copyShardAndRole(request *adminapi.Request, flags *adminFlags) error {
	if len(request.Nodes) == 0 {
		return fmt.Errorf("node=%s is a spare node, and has no shard; use `cascade replace-node`, or list it under nodes in the cluster file", request.Node.ID)
	}
	urls, httpClient, err := flags.resolveControllers()
	if err != nil {
		return err
	}
	status, err := adminapi.NewClient(adminapi.Options{URLs: urls, HTTPClient: httpClient}).GetStatus(context.Background())
	if err != nil {
		return err
	}
	for _, spare := range status.Spares {
		if spare.ID == request.Node.ID && spare.State == adminapi.SpareUnusable {
			return fmt.Errorf("spare node=%s is unusable: %s", spare.ID, spare.Detail)
		}
	}
	for _, shardStatus := range status.Shards {
		if old, found := shardStatus.FindNode(request.Nodes[0]); found {
			if request.Node.Shard, request.Node.Role, request.Node.Promotable = shardStatus.ID, old.Role, old.Promotable; old.Role == shard.RolePrimary {
				request.Node.Role = shard.RoleVoter
			}
			return nil
		}
	}
	return fmt.Errorf("the cluster has no node=%q", request.Nodes[0])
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
