package config

import (
	"cmp"
	"fmt"
	"path/filepath"
	"time"
)

const (
	// NoShard is the Shard of a spare node, which gets one only from a controller.
	NoShard = -1
	// DefaultReplaceAfter outlasts a reboot and most repairs, since a replacement copies a whole replica.
	DefaultReplaceAfter = 30 * time.Minute
	// DefaultSpareReplicaCount is the number of replicas that `cascade init` gives a spare host at least.
	DefaultSpareReplicaCount = 4
)

// SpareHost stands for ReplicaCount spare nodes on one machine. Load replaces it by those nodes.
type SpareHost struct {
	Name   string `yaml:"host"`
	Zone   string `yaml:"zone"`
	Region string `yaml:"region"`
	// ReplicaCount is the number of shards of which the machine can hold a replica.
	ReplicaCount int `yaml:"replica_count"`
	// NodeName, by default Name, starts each node's id: NAME-1, NAME-2 and so on.
	NodeName string `yaml:"node_name,omitempty"`
	// The remaining fields are those of a Host. BasePort is the client port of the first node.
	Address       string `yaml:"address,omitempty"`
	Listen        string `yaml:"listen,omitempty"`
	BasePort      int    `yaml:"base_port,omitempty"`
	DataDirectory string `yaml:"data_directory,omitempty"`
}

// SpareNode is a node without a shard or a role. It waits until a controller makes it a member of one shard.
type SpareNode struct {
	Process `yaml:",inline"`
	Client  Endpoint `yaml:"client"`
	Peer    Endpoint `yaml:"peer"`
	Admin   Endpoint `yaml:"admin"`
	// hostKey is the key of the SpareHost that the node came from, if any.
	hostKey string
}

// ConvertToNode returns the spare as a node with NoShard.
func (s SpareNode) ConvertToNode() Node {
	return Node{Process: s.Process, Shard: NoShard, Client: s.Client, Peer: s.Peer, Admin: s.Admin}
}

// GetReplaceAfter returns ReplaceAfter or its default.
func (s Settings) GetReplaceAfter() time.Duration { return cmp.Or(s.ReplaceAfter, DefaultReplaceAfter) }

// BuildNodes returns the host's spare nodes.
func (h SpareHost) BuildNodes() []SpareNode {
	ports := Host{Name: h.Name, Address: h.Address, Listen: h.Listen, BasePort: h.BasePort}
	nodes := make([]SpareNode, h.ReplicaCount)
	for index := range nodes {
		process := Process{ID: fmt.Sprintf("%s-%d", cmp.Or(h.NodeName, h.Name), index+1), Host: h.Name, Zone: h.Zone, Region: h.Region}
		if h.DataDirectory != "" {
			process.DataDirectory = filepath.Join(h.DataDirectory, process.ID)
		}
		node := ports.BuildNode(index)
		nodes[index] = SpareNode{Process: process, Client: node.Client, Peer: node.Peer, Admin: node.Admin}
	}
	return nodes
}

// expandSpareHosts replaces c.SpareHosts by their nodes.
func (c *Cluster) expandSpareHosts(path string, lines map[string]int) error {
	for index, host := range c.SpareHosts {
		key := fmt.Sprintf("spare_hosts[%d]", index)
		if host.ReplicaCount < 1 || host.ReplicaCount > PeerPortOffset {
			countKey := key + ".replica_count"
			return &keyError{path, cmp.Or(lines[countKey], lines[key]), countKey, fmt.Sprint(host.ReplicaCount), fmt.Sprintf("expected 1 to %d", PeerPortOffset)}
		}
		for _, node := range host.BuildNodes() {
			node.hostKey = key
			c.SpareNodes = append(c.SpareNodes, node)
		}
	}
	c.SpareHosts = nil
	return nil
}

// getSpareKey returns the key in the cluster file that describes c.SpareNodes[index].
func (c *Cluster) getSpareKey(index int) string {
	return cmp.Or(c.SpareNodes[index].hostKey, fmt.Sprintf("spare_nodes[%d]", index))
}

func (v *validator) checkSpares(c *Cluster) {
	v.check(c.Settings.GetReplaceAfter() >= time.Second, "settings.replace_after", c.Settings.ReplaceAfter, "expected at least 1s")
	for index, spare := range c.SpareNodes {
		v.checkProcess(c.getSpareKey(index), spare.Process)
	}
}
