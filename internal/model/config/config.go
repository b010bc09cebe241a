// Package config reads, validates and writes the cluster file: the one YAML
// document that describes every process of a deployment.
package config

import (
	"fmt"
	"net"
	"path/filepath"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

// FormatVersion is the version of the cluster file that this package handles.
const FormatVersion = 1

// FileName is the name of the cluster file in a directory that `cascade init`
// or `cascade dev` created.
const FileName = "cluster.yaml"

// Cluster is the contents of a cluster file. Load makes its paths absolute.
type Cluster struct {
	Version int `yaml:"version"`
	// ID distinguishes this cluster's disks and streams from any other's.
	ID         string `yaml:"cluster_id"`
	ShardCount int    `yaml:"shard_count"`
	// SplitShards lists the further shards of a cluster that is restored from a backup with splits.
	SplitShards []int `yaml:"split_shards,omitempty,flow"`
	// Rule is the durability rule that shards are created with.
	Rule     durability.Rule `yaml:"rule"`
	Settings Settings        `yaml:"settings"`
	Security Security        `yaml:"security,omitempty"`
	// ExternalStore lists the client addresses of an external etcd cluster.
	// When it is empty, every controller embeds an etcd member.
	ExternalStore []string     `yaml:"external_store,omitempty"`
	Controllers   []Controller `yaml:"controllers"`
	// StandbyControllers take over if the region of Controllers is lost. Those of one region share a store of their own.
	StandbyControllers []Controller `yaml:"standby_controllers,omitempty"`
	// Hosts is empty after Load.
	Hosts []Host `yaml:"hosts,omitempty"`
	Nodes []Node `yaml:"nodes,omitempty"`
	// SpareHosts is empty after Load.
	SpareHosts []SpareHost `yaml:"spare_hosts,omitempty"`
	SpareNodes []SpareNode `yaml:"spare_nodes,omitempty"`
}

// Settings are the tunable limits and timeouts of every node.
type Settings struct {
	// MemoryBudget bounds a node's process under ordinary load.
	MemoryBudget Size `yaml:"memory_budget"`
	// LogRetention is the size of the log that a node keeps for replicas.
	LogRetention Size `yaml:"log_retention"`
	// CatchUpBandwidth is the size per second that a node may send to
	// replicas that are catching up or fetching a snapshot.
	CatchUpBandwidth Size `yaml:"catch_up_bandwidth"`
	// MaxStaleness is how long a replica serves reads without contact with
	// the primary's history.
	MaxStaleness time.Duration `yaml:"max_staleness"`
	// FailureTimeout is the silence after which voters suspect the primary.
	// Zero selects the defaults.
	FailureTimeout time.Duration `yaml:"failure_timeout,omitempty"`
	// MinAckSetSize is the size below which the ack set never shrinks (A1).
	MinAckSetSize int `yaml:"min_ack_set_size"`
	// PrimaryRegion is where the primaries of new shards belong. Empty means the region with most voters.
	PrimaryRegion string `yaml:"primary_region,omitempty"`
	// MaxRegionLag, unless 0, bounds the acknowledged writes that the loss of the primary's region loses. It is off by default, because
	// replies then depend on another region, and each failover waits for one. Turn it on if the loss must be bounded (journal/region-lag.md).
	MaxRegionLag time.Duration `yaml:"max_region_lag,omitempty"`
	// MaxConnections bounds the client connections of a node.
	MaxConnections int `yaml:"max_connections"`
	// ClientBufferSize bounds the requests and replies that a node holds for all
	// its clients. One reply may take a quarter of it.
	ClientBufferSize Size `yaml:"client_buffer_size"`
	// FrameInterval is the least time between a busy primary's frames. It trades
	// commit latency for the voters' processor time and fsyncs.
	FrameInterval time.Duration `yaml:"frame_interval"`
	// SingleFsync commits with one fsync in place of two, which saves up to a millisecond. It is off by default, because after a power loss
	// of most voters the shard may then wait for all of them. Turn it on if latency matters more (journal/single-fsync.md).
	SingleFsync bool `yaml:"single_fsync,omitempty"`
	// PaymentRetention is the age at which a payment's record expires. 0 keeps records for ever.
	PaymentRetention Retention `yaml:"payment_retention,omitempty"`
	// PaymentIDs is the form of new payment keys. Empty means PaymentIDsAny.
	PaymentIDs PaymentIDs `yaml:"payment_ids,omitempty"`
	// ReplaceAfter is how long a node is unreachable before a spare node replaces it. 0 means DefaultReplaceAfter.
	ReplaceAfter time.Duration `yaml:"replace_after,omitempty"`
	// RebalanceAfter is how long a voter works before a controller moves a primary to it. 0 means DefaultRebalanceAfter.
	RebalanceAfter time.Duration `yaml:"rebalance_after,omitempty"`
	// StoreElectionTimeout is the silence after which the embedded etcd members
	// elect a leader. It bounds the write gap when that leader dies with a
	// primary, and needs to be five round trips between controllers or more.
	StoreElectionTimeout time.Duration `yaml:"store_election_timeout"`
}

// PaymentIDs is a form of payment keys.
type PaymentIDs string

// With PaymentIDsUUIDv7, a key must end in a UUIDv7, and leaves no digest when it expires.
const (
	PaymentIDsAny    PaymentIDs = "any"
	PaymentIDsUUIDv7 PaymentIDs = "uuidv7"
)

// NewCluster returns a cluster that has the default of every optional key.
func NewCluster() *Cluster {
	return &Cluster{
		Version:    FormatVersion,
		ShardCount: 1,
		Rule:       durability.Majority,
		Settings: Settings{
			MemoryBudget:     4 * GiB,
			LogRetention:     64 * GiB,
			CatchUpBandwidth: 200 * MiB,
			MaxStaleness:     10 * time.Second,
			MinAckSetSize:    2,
			MaxConnections:   20_000,
			ClientBufferSize: 256 * MiB,
			FrameInterval:    3 * time.Millisecond,

			StoreElectionTimeout: 400 * time.Millisecond,
		},
	}
}

// Process is what nodes and controllers have in common.
type Process struct {
	// ID is unique among the cluster's nodes and controllers.
	ID            string `yaml:"id"`
	Host          string `yaml:"host"`
	Zone          string `yaml:"zone"`
	Region        string `yaml:"region"`
	DataDirectory string `yaml:"data_directory,omitempty"`
}

// Node describes one replica of one shard.
type Node struct {
	Process `yaml:",inline"`
	Shard   int        `yaml:"shard"`
	Role    shard.Role `yaml:"role"`
	// NeverPrimary excludes a voter from promotion.
	NeverPrimary bool `yaml:"never_primary,omitempty"`
	// Client serves the Redis Cluster protocol.
	Client Endpoint `yaml:"client"`
	// Peer serves replication.
	Peer Endpoint `yaml:"peer"`
	// Admin serves status, snapshots, metrics and health over HTTP.
	Admin Endpoint `yaml:"admin"`
	// hostKey is the key of the Host that the node came from, if any.
	hostKey string
}

// Controller describes one controller and its embedded etcd member.
type Controller struct {
	Process `yaml:",inline"`
	// Admin serves the admin API and the web page.
	Admin Endpoint `yaml:"admin"`
	// StoreClient and StorePeer are unused with an external store.
	StoreClient Endpoint `yaml:"store_client,omitempty"`
	StorePeer   Endpoint `yaml:"store_peer,omitempty"`
}

// Endpoint is one listener. In YAML it is either "host:port" or a mapping with
// both fields.
type Endpoint struct {
	// Address is the "host:port" that other processes connect to.
	Address string `yaml:"address"`
	// Listen is the "host:port" to bind. Load sets it to Address if it is empty.
	Listen string `yaml:"listen"`
}

// NewEndpoint returns an endpoint that binds the address it advertises.
func NewEndpoint(address string) Endpoint {
	return Endpoint{Address: address, Listen: address}
}

// MarshalYAML writes the short form when it is equivalent.
func (e Endpoint) MarshalYAML() (any, error) {
	if e.Listen == e.Address {
		return e.Address, nil
	}
	type longForm Endpoint
	return longForm(e), nil
}

// IsLoopback reports whether address, a "host:port", is reachable only from
// the local machine. It resolves no name other than "localhost".
func IsLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// FindNode returns the node with the given id. A spare node has NoShard.
func (c *Cluster) FindNode(id string) (Node, error) {
	for _, node := range c.Nodes {
		if node.ID == id {
			return node, nil
		}
	}
	for _, spare := range c.SpareNodes {
		if spare.ID == id {
			return spare.ConvertToNode(), nil
		}
	}
	return Node{}, fmt.Errorf("cluster_id=%s has no node with id=%q", c.ID, id)
}

// FindController returns the controller with the given id.
func (c *Cluster) FindController(id string) (Controller, error) {
	for _, controller := range c.ListAllControllers() {
		if controller.ID == id {
			return controller, nil
		}
	}
	return Controller{}, fmt.Errorf("cluster_id=%s has no controller with id=%q", c.ID, id)
}

// FindProcess returns the node or controller with the given id.
func (c *Cluster) FindProcess(id string) (Process, error) {
	for _, process := range c.ListProcesses() {
		if process.ID == id {
			return process, nil
		}
	}
	return Process{}, fmt.Errorf("cluster_id=%s has no node or controller with id=%q", c.ID, id)
}

// ListProcesses returns the controllers, then the nodes.
func (c *Cluster) ListProcesses() []Process {
	processes := make([]Process, 0, len(c.Controllers)+len(c.Nodes))
	for _, controller := range c.ListAllControllers() {
		processes = append(processes, controller.Process)
	}
	return append(processes, c.ListNodeProcesses()...)
}

// ListNodeProcesses returns the nodes, then the spare nodes.
func (c *Cluster) ListNodeProcesses() []Process {
	processes := make([]Process, 0, len(c.Nodes)+len(c.SpareNodes))
	for _, node := range c.Nodes {
		processes = append(processes, node.Process)
	}
	for _, spare := range c.SpareNodes {
		processes = append(processes, spare.Process)
	}
	return processes
}

// ListControllerIDs returns the ids of ListAllControllers.
func (c *Cluster) ListControllerIDs() (ids []string) {
	for _, controller := range c.ListAllControllers() {
		ids = append(ids, controller.ID)
	}
	return ids
}

// ListStoreIdentities returns the identities in the certificates of the etcd
// members, or nil for an external store, whose certificates are its own matter.
func (c *Cluster) ListStoreIdentities() []string {
	if len(c.ExternalStore) > 0 {
		return nil
	}
	return c.ListControllerIDs()
}

// ListStoreAddresses returns the "host:port" of every etcd member's client listener.
func (c *Cluster) ListStoreAddresses() []string {
	if len(c.ExternalStore) > 0 {
		return c.ExternalStore
	}
	addresses := make([]string, len(c.Controllers))
	for index, controller := range c.Controllers {
		addresses[index] = controller.StoreClient.Address
	}
	return addresses
}

// resolvePaths makes every path absolute, relative to baseDirectory, and gives
// processes without a data directory the default one.
func (c *Cluster) resolvePaths(baseDirectory string) {
	resolve := func(path string) string {
		if path == "" || filepath.IsAbs(path) {
			return path
		}
		return filepath.Join(baseDirectory, path)
	}
	resolveProcess := func(process *Process) {
		if process.DataDirectory == "" {
			process.DataDirectory = filepath.Join("data", process.ID)
		}
		process.DataDirectory = resolve(process.DataDirectory)
	}
	c.Security.TLSDirectory = resolve(c.Security.TLSDirectory)
	for index := range c.Controllers {
		resolveProcess(&c.Controllers[index].Process)
	}
	for index := range c.StandbyControllers {
		resolveProcess(&c.StandbyControllers[index].Process)
	}
	for index := range c.Nodes {
		resolveProcess(&c.Nodes[index].Process)
	}
	for index := range c.SpareNodes {
		resolveProcess(&c.SpareNodes[index].Process)
	}
}
