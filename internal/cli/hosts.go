package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/controller"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
)

func newAddHostCommand() *cobra.Command {
	return runAsOperation(&cobra.Command{
		Use:   "add-host HOST...",
		Short: "Add all nodes of machines in the cluster file to their shards",
		Long: `Add the nodes that the cluster file in --dir puts on each HOST, and return when they
have caught up. Their processes may start before or after this command.`,
		Args: cobra.MinimumNArgs(1),
	}, &adminapi.Request{Kind: adminapi.KindAddHost}, setMembers)
}

func newRemoveHostCommand() *cobra.Command {
	return runAsOperation(&cobra.Command{
		Use:   "remove-host HOST",
		Short: "Drain a machine's nodes and remove them from their shards",
		Args:  cobra.ExactArgs(1),
	}, &adminapi.Request{Kind: adminapi.KindRemoveHost}, func(request *adminapi.Request, arguments []string, _ *adminFlags) error {
		request.Host = arguments[0]
		return nil
	})
}

func newReplaceHostCommand() *cobra.Command {
	return runAsOperation(&cobra.Command{
		Use:   "replace-host OLD_HOST NEW_HOST",
		Short: "Add a machine's nodes, and remove another's once they have caught up",
		Long: `In each shard, add the node that the cluster file in --dir puts on NEW_HOST, wait for it
to catch up, and then remove the node on OLD_HOST, which may be dead.`,
		Args: cobra.ExactArgs(2),
	}, &adminapi.Request{Kind: adminapi.KindReplaceHost}, func(request *adminapi.Request, arguments []string, flags *adminFlags) error {
		request.Host = arguments[0]
		return setMembers(request, arguments[1:], flags)
	})
}

func newReaddressCommand() *cobra.Command {
	return runAsOperation(&cobra.Command{
		Use:   "readdress [HOST...]",
		Short: "Tell the cluster the new addresses of nodes that have moved",
		Long: `Copy the addresses of the nodes on each HOST, or of all nodes, from the cluster file in
--dir to the store. The nodes keep their data and roles. Restart them with the new
file first. The shards need not be working.`,
	}, &adminapi.Request{Kind: adminapi.KindReaddress}, setMovedMembers)
}

// setMovedMembers is setMembers with the spare nodes that have a shard.
func setMovedMembers(request *adminapi.Request, hosts []string, flags *adminFlags) error {
	cluster, err := flags.loadCluster()
	if err != nil {
		return err
	}
	if len(cluster.SpareNodes) == 0 {
		return selectMembers(request, hosts, cluster.Nodes)
	}
	urls, httpClient, err := flags.resolveControllers()
	if err != nil {
		return err
	}
	status, err := adminapi.NewClient(adminapi.Options{URLs: urls, HTTPClient: httpClient}).GetStatus(context.Background())
	if err != nil {
		return err
	}
	nodes, shards := slices.Clone(cluster.Nodes), make(map[string]*int)
	for _, process := range status.ListProcesses() {
		shards[process.ID] = process.Shard
	}
	for _, spare := range cluster.SpareNodes {
		if shardID := shards[spare.ID]; shardID != nil {
			node := spare.ConvertToNode()
			node.Shard, node.Role = *shardID, shard.RoleReader // The operation keeps the node's role.
			nodes = append(nodes, node)
		}
	}
	return selectMembers(request, hosts, nodes)
}

// setMembers selects the cluster file's nodes on hosts, or all without hosts.
func setMembers(request *adminapi.Request, hosts []string, flags *adminFlags) error {
	cluster, err := flags.loadCluster()
	if err != nil {
		return err
	}
	return selectMembers(request, hosts, cluster.Nodes)
}

func selectMembers(request *adminapi.Request, hosts []string, nodes []config.Node) error {
	for _, host := range hosts {
		if !slices.ContainsFunc(nodes, func(node config.Node) bool { return node.Host == host }) {
			return fmt.Errorf("the cluster file has no node of a shard on host=%q", host)
		}
	}
	for _, node := range nodes {
		if len(hosts) == 0 || slices.Contains(hosts, node.Host) {
			request.Members = append(request.Members, controller.ConvertNode(node))
		}
	}
	if len(request.Members) > adminapi.MaxMemberCount {
		return fmt.Errorf("node_count=%d exceeds the limit of %d for one operation; name fewer hosts", len(request.Members), adminapi.MaxMemberCount)
	}
	return nil
}
