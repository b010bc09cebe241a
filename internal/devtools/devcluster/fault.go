package devcluster

import (
	"context"
	"net/http"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/devtools/emulation"
)

// Action names a fault, or the end of one.
type Action string

// The actions. Each has a method on Cluster that describes it.
const (
	ActionKill      Action = "kill"
	ActionStop      Action = "stop"
	ActionPowerLoss Action = "power-loss"
	ActionStart     Action = "start"
	ActionPause     Action = "pause"
	ActionResume    Action = "resume"
	ActionPartition Action = "partition"
	ActionHeal      Action = "heal"
	ActionLink      Action = "link"
	ActionSlowDisk  Action = "slow-disk"
)

// Besides ids, hosts, zones and regions, a target may be one of these groups.
const (
	TargetAll         = emulation.SelectAll
	TargetControllers = "controllers"
	TargetNodes       = "nodes"
)

type (
	// Link is the impairment of one direction of a path.
	Link = emulation.Link
	// Disk is the impairment of a node's disk.
	Disk = emulation.Disk
)

// Fault is a request to the supervisor.
type Fault struct {
	Action  Action   `json:"action"`
	Targets []string `json:"targets"`
	// Peers is the other end of a partition or link. Empty means everything
	// that is not in Targets.
	Peers []string `json:"peers,omitempty"`
	// IsOneWay restricts a partition or link to what Targets send to Peers.
	IsOneWay bool `json:"one_way,omitempty"`
	Link     Link `json:"link,omitzero"`
	Disk     Disk `json:"disk,omitzero"`
}

// Inject applies fault and returns the ids of the processes that its targets
// name. The fault is in effect when Inject returns. An action skips processes
// that are in its resulting state already.
func (c *Cluster) Inject(fault Fault) ([]string, error) {
	return jsonhttp.Call[[]string](context.Background(), c.supervisorClient, http.MethodPost, c.supervisorURL+"/faults", fault)
}

func (c *Cluster) inject(fault Fault) error {
	_, err := c.Inject(fault)
	return err
}

// Kill sends SIGKILL. Peers see their connections close; unsynced writes survive.
func (c *Cluster) Kill(targets ...string) error {
	return c.inject(Fault{Action: ActionKill, Targets: targets})
}

// Stop sends SIGTERM and waits for the exit. A primary hands over its role first.
func (c *Cluster) Stop(targets ...string) error {
	return c.inject(Fault{Action: ActionStop, Targets: targets})
}

// PowerLoss drops the unsynced writes of nodes, and silences nodes and
// controllers: nobody sees a connection close before StartProcesses.
func (c *Cluster) PowerLoss(targets ...string) error {
	return c.inject(Fault{Action: ActionPowerLoss, Targets: targets})
}

// StartProcesses starts processes that are down, from whatever their data
// directories hold. It does not wait for them to be ready.
func (c *Cluster) StartProcesses(targets ...string) error {
	return c.inject(Fault{Action: ActionStart, Targets: targets})
}

// Pause sends SIGSTOP.
func (c *Cluster) Pause(targets ...string) error {
	return c.inject(Fault{Action: ActionPause, Targets: targets})
}

// Resume continues paused processes.
func (c *Cluster) Resume(targets ...string) error {
	return c.inject(Fault{Action: ActionResume, Targets: targets})
}

// Partition silently holds back the traffic between targets and peers, or
// between targets and everything else if peers is empty. Partitions add up.
func (c *Cluster) Partition(targets, peers []string) error {
	return c.inject(Fault{Action: ActionPartition, Targets: targets, Peers: peers})
}

// PartitionOneWay is Partition for only what senders send to receivers.
func (c *Cluster) PartitionOneWay(senders, receivers []string) error {
	return c.inject(Fault{Action: ActionPartition, Targets: senders, Peers: receivers, IsOneWay: true})
}

// Heal ends the partitions that name one of targets, or all without targets.
// Link and disk impairments stay.
func (c *Cluster) Heal(targets ...string) error {
	return c.inject(Fault{Action: ActionHeal, Targets: targets})
}

// SetLink adds link to each direction between targets and peers, on top of the
// topology's delay and loss. It replaces an earlier call with the same targets
// and peers, so a zero link removes the impairment.
func (c *Cluster) SetLink(targets, peers []string, link Link) error {
	return c.inject(Fault{Action: ActionLink, Targets: targets, Peers: peers, Link: link})
}

// SetDisk slows or freezes the disks of the nodes in target, also across their
// restarts. A zero disk removes the impairment.
func (c *Cluster) SetDisk(target string, disk Disk) error {
	return c.inject(Fault{Action: ActionSlowDisk, Targets: []string{target}, Disk: disk})
}
