package config

import (
	"cmp"
	"fmt"
	"net"
	"path/filepath"
	"strconv"

	"example.com/cascade/internal/model/shard"
)

// Each kind of a Host's listeners has its own range of ports above its base port.
const (
	DefaultBasePort = 7000
	PeerPortOffset  = 1000
	AdminPortOffset = 2000
)

// Host stands for one node of each shard on one machine. Load replaces it by those nodes.
type Host struct {
	Name   string     `yaml:"host"`
	Zone   string     `yaml:"zone"`
	Region string     `yaml:"region"`
	Role   shard.Role `yaml:"role"`
	// NeverPrimary excludes the host's voters from promotion.
	NeverPrimary bool `yaml:"never_primary,omitempty"`
	// NodeName, by default Name, ends each node's id: s0-NAME, s1-NAME and so on.
	NodeName string `yaml:"node_name,omitempty"`
	// Address, by default Name, is the host name or IP address that others connect to.
	Address string `yaml:"address,omitempty"`
	// Listen, by default as in NewHostEndpoint, is the address to bind.
	Listen string `yaml:"listen,omitempty"`
	// BasePort, by default DefaultBasePort, is the client port of shard 0.
	BasePort int `yaml:"base_port,omitempty"`
	// DataDirectory gets one subdirectory for each node.
	DataDirectory string `yaml:"data_directory,omitempty"`
	// Shards, unless nil, limits the host to these shards.
	Shards []int `yaml:"shards,omitempty,flow"`
}

// NewHostEndpoint returns the endpoint at a port of host. For a host name it binds
// every interface, because a machine often resolves its own name to a loopback address.
func NewHostEndpoint(host string, port int) Endpoint {
	endpoint := NewEndpoint(net.JoinHostPort(host, strconv.Itoa(port)))
	if net.ParseIP(host) == nil && !IsLoopback(endpoint.Address) {
		endpoint.Listen = net.JoinHostPort("0.0.0.0", strconv.Itoa(port))
	}
	return endpoint
}

// BuildNode returns the host's node of one shard.
func (h Host) BuildNode(shardID int) Node {
	buildEndpoint := func(portOffset int) Endpoint {
		port := cmp.Or(h.BasePort, DefaultBasePort) + portOffset + shardID
		endpoint := NewHostEndpoint(cmp.Or(h.Address, h.Name), port)
		if h.Listen != "" {
			endpoint.Listen = net.JoinHostPort(h.Listen, strconv.Itoa(port))
		}
		return endpoint
	}
	node := Node{
		Process: Process{ID: fmt.Sprintf("s%d-%s", shardID, cmp.Or(h.NodeName, h.Name)), Host: h.Name, Zone: h.Zone, Region: h.Region},
		Shard:   shardID, Role: h.Role, NeverPrimary: h.NeverPrimary,
		Client: buildEndpoint(0), Peer: buildEndpoint(PeerPortOffset), Admin: buildEndpoint(AdminPortOffset),
	}
	if h.DataDirectory != "" {
		node.DataDirectory = filepath.Join(h.DataDirectory, node.ID)
	}
	return node
}

// expandHosts replaces c.Hosts by their nodes.
func (c *Cluster) expandHosts(path string, lines map[string]int) error {
	allShards := c.ListShards()
	for index, host := range c.Hosts {
		key := fmt.Sprintf("hosts[%d]", index)
		if host.Shards == nil {
			host.Shards = allShards
		} else if len(host.Shards) == 0 {
			return &keyError{path, lines[key+".shards"], key + ".shards", "[]", "expected at least one shard; omit the key for all shards"}
		}
		for _, shardID := range host.Shards {
			node := host.BuildNode(shardID)
			node.hostKey = key
			c.Nodes = append(c.Nodes, node)
		}
	}
	c.Hosts = nil
	return nil
}

// getNodeKey returns the key in the cluster file that describes c.Nodes[index].
func (c *Cluster) getNodeKey(index int) string {
	return cmp.Or(c.Nodes[index].hostKey, fmt.Sprintf("nodes[%d]", index))
}
