package devcluster

import (
	"fmt"

	"example.com/cascade/internal/model/config"
)

const maxSpareHostCount = 32

// addSpareHosts gives each zone hostCount spare hosts, without addresses: home-a-spare1 with the nodes
// home-a-spare1-1, home-a-spare1-2 and so on. Each can take a replica of every shard after each has split once.
func (t Topology) addSpareHosts(cluster *config.Cluster, hostCount int) {
	for _, region := range t.Regions {
		for _, zone := range region.Zones {
			for index := range hostCount {
				host := config.SpareHost{
					Name: fmt.Sprintf("%s-spare%d", zone.Name, index+1), Zone: zone.Name, Region: region.Name,
					ReplicaCount: max(2*cluster.ShardCount, config.DefaultSpareReplicaCount),
				}
				cluster.SpareNodes = append(cluster.SpareNodes, host.BuildNodes()...)
			}
		}
	}
}

// countSpareHosts returns the number of spare hosts in the zone of the first one.
func countSpareHosts(cluster *config.Cluster) int {
	hosts := make(map[string]bool)
	for _, spare := range cluster.SpareNodes {
		if spare.Zone == cluster.SpareNodes[0].Zone {
			hosts[spare.Host] = true
		}
	}
	return len(hosts)
}
