package provision

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"strings"

	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
)

// Each kind of listener has its own range of ports above Layout.BasePort.
const (
	clientPortOffset     = 0
	peerPortOffset       = 1000
	adminPortOffset      = 2000
	controllerPortOffset = 3000
)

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
	ShardCount  int
	Machines    map[shard.Role][]Machine
	Controllers []Machine
	BasePort    int
	// DataDirectory gets one subdirectory per process. Empty means "data" beside the cluster file.
	DataDirectory string
}

// BuildCluster returns the layout as a cluster file with a new id and no security section.
func (l Layout) BuildCluster() *config.Cluster {
	cluster := config.NewCluster()
	cluster.ID, cluster.ShardCount = GenerateClusterID("cascade"), l.ShardCount

	type portRange struct {
		address string
		offset  int
	}
	usedPortCounts := make(map[portRange]int)
	allocate := func(machine Machine, offset int) config.Endpoint {
		key := portRange{machine.Address, offset}
		port := strconv.Itoa(l.BasePort + offset + usedPortCounts[key])
		usedPortCounts[key]++
		endpoint := config.NewEndpoint(net.JoinHostPort(machine.Address, port))
		if net.ParseIP(machine.Address) == nil && !config.IsLoopback(endpoint.Address) {
			// A machine often resolves its own name to a loopback address.
			endpoint.Listen = net.JoinHostPort("0.0.0.0", port)
		}
		return endpoint
	}
	for index, machine := range l.Controllers {
		cluster.Controllers = append(cluster.Controllers, config.Controller{
			Process:     l.newProcess(fmt.Sprintf("c%d", index+1), machine),
			Admin:       allocate(machine, controllerPortOffset),
			StoreClient: allocate(machine, controllerPortOffset),
			StorePeer:   allocate(machine, controllerPortOffset),
		})
	}
	for shardID := range l.ShardCount {
		for _, role := range []shard.Role{shard.RoleVoter, shard.RoleRelay, shard.RoleReader} {
			for index, machine := range l.Machines[role] {
				cluster.Nodes = append(cluster.Nodes, config.Node{
					Process: l.newProcess(fmt.Sprintf("s%d-%s%d", shardID, role, index+1), machine),
					Shard:   shardID,
					Role:    role,
					Client:  allocate(machine, clientPortOffset),
					Peer:    allocate(machine, peerPortOffset),
					Admin:   allocate(machine, adminPortOffset),
				})
			}
		}
	}
	return cluster
}

func (l Layout) newProcess(id string, machine Machine) config.Process {
	process := config.Process{ID: id, Host: machine.Name, Zone: machine.Zone, Region: machine.Region}
	if l.DataDirectory != "" {
		process.DataDirectory = filepath.Join(l.DataDirectory, id)
	}
	return process
}

// GenerateClusterID returns prefix with a random suffix.
func GenerateClusterID(prefix string) string {
	return prefix + "-" + strings.ToLower(rand.Text()[:10])
}
