package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/controller"
	"example.com/cascade/internal/model/config"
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
	}, &adminapi.Request{Kind: adminapi.KindReaddress}, setMembers)
}

// setMembers selects the cluster file's nodes on hosts, or all without hosts.
func setMembers(request *adminapi.Request, hosts []string, flags *adminFlags) error {
	cluster, err := flags.loadCluster()
	if err != nil {
		return err
	}
	for _, host := range hosts {
		if !slices.ContainsFunc(cluster.Nodes, func(node config.Node) bool { return node.Host == host }) {
			return fmt.Errorf("the cluster file has no node on host=%q", host)
		}
	}
	for _, node := range cluster.Nodes {
		if len(hosts) == 0 || slices.Contains(hosts, node.Host) {
			request.Members = append(request.Members, controller.ConvertNode(node))
		}
	}
	if len(request.Members) > adminapi.MaxMemberCount {
		return fmt.Errorf("node_count=%d exceeds the limit of %d for one operation; name fewer hosts", len(request.Members), adminapi.MaxMemberCount)
	}
	return nil
}
