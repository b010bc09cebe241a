package provision

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
)

// controllerPortOffset separates the controllers' ports from the nodes'.
const controllerPortOffset = 3000

// Machine is a host and its location.
type Machine struct {
	Region, Zone string
	// Name is the host's label, and Address the name or IP address to connect to.
	Name, Address string
}

// ParseMachine parses "REGION/ZONE/HOST", or "REGION/ZONE/HOST=ADDRESS" when the
// host's label is not its address.
func ParseMachine(text string) (Machine, error) {
	location, address, _ := strings.Cut(text, "=")
	parts := strings.Split(location, "/")
	if len(parts) != 3 {
		return Machine{}, fmt.Errorf("machine=%q: expected REGION/ZONE/HOST or REGION/ZONE/HOST=ADDRESS", text)
	}
	return Machine{Region: parts[0], Zone: parts[1], Name: parts[2], Address: cmp.Or(address, parts[2])}, nil
}

// Layout is a uniform deployment: each machine of a role runs one node of every shard.
type Layout struct {
	ShardCount                      int
	SplitShards                     []int
	Machines                        map[shard.Role][]Machine
	Controllers, StandbyControllers []Machine
	// Spares each get a spare node for every shard, and config.DefaultSpareReplicaCount at least.
	Spares   []Machine
	BasePort int
	// DataDirectory gets one subdirectory per process. Empty means "data" beside the cluster file.
	DataDirectory string
	// IsByHost gives the file one entry for each machine, not for each node.
	IsByHost bool
}

// BuildCluster returns the layout as a cluster file with a new id and no security section.
func (l Layout) BuildCluster() *config.Cluster {
	cluster := config.NewCluster()
	cluster.ID, cluster.ShardCount, cluster.SplitShards = GenerateClusterID("cascade"), l.ShardCount, l.SplitShards

	controllerPortCounts := make(map[string]int)
	for index, machine := range slices.Concat(l.Controllers, l.StandbyControllers) {
		allocate := func() config.Endpoint {
			controllerPortCounts[machine.Address]++
			return config.NewHostEndpoint(machine.Address, l.BasePort+controllerPortOffset+controllerPortCounts[machine.Address]-1)
		}
		process := config.Process{ID: fmt.Sprintf("c%d", index+1), Host: machine.Name, Zone: machine.Zone, Region: machine.Region}
		if l.DataDirectory != "" {
			process.DataDirectory = filepath.Join(l.DataDirectory, process.ID)
		}
		cluster.Controllers = append(cluster.Controllers, config.Controller{Process: process, Admin: allocate(), StoreClient: allocate(), StorePeer: allocate()})
	}
	cluster.Controllers, cluster.StandbyControllers = slices.Clip(cluster.Controllers[:len(l.Controllers)]), cluster.Controllers[len(l.Controllers):]
	hosts, spareHosts := l.buildHosts()
	cluster.SpareHosts = spareHosts
	if l.IsByHost {
		cluster.Hosts = hosts
		return cluster
	}
	for _, shardID := range cluster.ListShards() {
		for _, host := range hosts {
			cluster.Nodes = append(cluster.Nodes, host.BuildNode(shardID))
		}
	}
	return cluster
}

// buildHosts gives the machines that share an address consecutive ranges of ports.
func (l Layout) buildHosts() (hosts []config.Host, spareHosts []config.SpareHost) {
	usedPortCounts := make(map[string]int)
	for _, role := range []shard.Role{shard.RoleVoter, shard.RoleRelay, shard.RoleReader} {
		for index, machine := range l.Machines[role] {
			hosts = append(hosts, config.Host{
				Name: machine.Name, Zone: machine.Zone, Region: machine.Region, Role: role, NodeName: fmt.Sprintf("%s%d", role, index+1),
				Address: machine.Address, BasePort: l.BasePort + usedPortCounts[machine.Address], DataDirectory: l.DataDirectory,
			})
			usedPortCounts[machine.Address] += slices.Max(append([]int{l.ShardCount - 1}, l.SplitShards...)) + 1
		}
	}
	for _, machine := range l.Spares {
		replicaCount := max(l.ShardCount, config.DefaultSpareReplicaCount)
		spareHosts = append(spareHosts, config.SpareHost{
			Name: machine.Name, Zone: machine.Zone, Region: machine.Region, ReplicaCount: replicaCount,
			Address: machine.Address, BasePort: l.BasePort + usedPortCounts[machine.Address], DataDirectory: l.DataDirectory,
		})
		usedPortCounts[machine.Address] += replicaCount
	}
	return hosts, spareHosts
}

// GenerateClusterID returns prefix with a random suffix.
func GenerateClusterID(prefix string) string {
	return prefix + "-" + strings.ToLower(rand.Text()[:10])
}
