package devcluster

import (
	"cmp"
	"fmt"
	"time"

	"example.com/cascade/internal/devtools/emulation"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

// The built-in topologies.
const (
	// TopologySmall has 5 voters in zones home-a, home-b and home-c (2/2/1),
	// and 1 relay and 2 readers in region east.
	TopologySmall = "small"
	// TopologyFull has the same voters, and 2 relays, 10 readers and a standby controller in each of
	// the regions east and west.
	TopologyFull = "full"
	// TopologyRegions has the rule region_majority, and 5 voters (2/2/1) and 3 controllers
	// in the regions home, east and west, which are 16 ms apart. West also has 1 reader.
	TopologyRegions = "regions"
)

// Topology says where the nodes of each shard, and the controllers, are.
type Topology struct {
	// Rule, unless empty, replaces the default durability rule.
	Rule          durability.Rule `yaml:"rule"`
	ZoneRoundTrip time.Duration   `yaml:"zone_round_trip"`
	Regions       []Region        `yaml:"regions"`
}

// Region is a group of zones.
type Region struct {
	Name string `yaml:"name"`
	// RoundTrip and LossPercent describe the link to nearer regions.
	RoundTrip   time.Duration `yaml:"round_trip"`
	LossPercent float64       `yaml:"loss_percent"`
	Zones       []Zone        `yaml:"zones"`
}

// Zone holds the number of nodes per shard in each role, and of controllers.
type Zone struct {
	Name            string `yaml:"name"`
	VoterCount      int    `yaml:"voters"`
	RelayCount      int    `yaml:"relays"`
	ReaderCount     int    `yaml:"readers"`
	ControllerCount int    `yaml:"controllers"`
	// StandbyControllerCount is for a region without controllers.
	StandbyControllerCount int `yaml:"standby_controllers"`
}

// LoadTopology returns the built-in topology with the given name, or else the
// one in the YAML file at that path.
func LoadTopology(nameOrPath string) (Topology, error) {
	topology := Topology{ZoneRoundTrip: time.Millisecond}
	home := Region{Name: "home", Zones: []Zone{
		{Name: "home-a", VoterCount: 2, ControllerCount: 1},
		{Name: "home-b", VoterCount: 2, ControllerCount: 1},
		{Name: "home-c", VoterCount: 1, ControllerCount: 1},
	}}
	newDistantRegion := func(name string, roundTrip time.Duration, zoneCount, readersPerZone int) Region {
		region := Region{Name: name, RoundTrip: roundTrip, LossPercent: 0.1}
		for index := range zoneCount {
			region.Zones = append(region.Zones, Zone{Name: fmt.Sprintf("%s-%c", name, 'a'+index), RelayCount: 1, ReaderCount: readersPerZone})
		}
		return region
	}
	switch nameOrPath {
	case TopologySmall:
		topology.Regions = []Region{home, newDistantRegion("east", 70*time.Millisecond, 1, 2)}
	case TopologyFull:
		topology.Regions = []Region{home, newDistantRegion("east", 70*time.Millisecond, 2, 5), newDistantRegion("west", 140*time.Millisecond, 2, 5)}
		for _, region := range topology.Regions[1:] {
			region.Zones[0].StandbyControllerCount = 1
		}
	case TopologyRegions:
		topology.Rule, topology.Regions = durability.RegionMajority, []Region{
			newNearbyRegion("home", Zone{VoterCount: 1}), newNearbyRegion("east", Zone{VoterCount: 1}), newNearbyRegion("west", Zone{ReaderCount: 1}),
		}
	default:
		if err := config.DecodeFile(nameOrPath, &topology); err != nil {
			return Topology{}, fmt.Errorf("topology=%q is not small, full, regions or a valid file: %w", nameOrPath, err)
		}
		if err := topology.validate(); err != nil {
			return Topology{}, fmt.Errorf("%s: %w", nameOrPath, err)
		}
	}
	return topology, nil
}

// newNearbyRegion returns a region with a voter and a controller in its first zone.
func newNearbyRegion(name string, second Zone) Region {
	second.Name = name + "-b"
	return Region{Name: name, RoundTrip: 16 * time.Millisecond, LossPercent: 0.1, Zones: []Zone{{Name: name + "-a", VoterCount: 1, ControllerCount: 1}, second}}
}

func (t Topology) validate() error {
	if t.ZoneRoundTrip < 0 {
		return fmt.Errorf("zone_round_trip=%s: expected at least 0s", t.ZoneRoundTrip)
	}
	// Faults select by name, so no two locations may share one.
	isTaken := map[string]bool{"": true, TargetAll: true, TargetControllers: true, TargetNodes: true}
	for regionIndex, region := range t.Regions {
		key := fmt.Sprintf("regions[%d]", regionIndex)
		if isTaken[region.Name] {
			return fmt.Errorf("%s.name=%q: expected a unique name", key, region.Name)
		}
		isTaken[region.Name] = true
		if region.RoundTrip < 0 || region.LossPercent < 0 || region.LossPercent >= 100 {
			return fmt.Errorf("%s has round_trip=%s and loss_percent=%g: expected at least 0s, and 0 to below 100", key, region.RoundTrip, region.LossPercent)
		}
		for zoneIndex, zone := range region.Zones {
			if isTaken[zone.Name] {
				return fmt.Errorf("%s.zones[%d].name=%q: expected a unique name", key, zoneIndex, zone.Name)
			}
			isTaken[zone.Name] = true
			if count := min(zone.VoterCount, zone.RelayCount, zone.ReaderCount, zone.ControllerCount, zone.StandbyControllerCount); count < 0 {
				return fmt.Errorf("%s.zones[%d] has a count of %d: expected at least 0", key, zoneIndex, count)
			}
		}
	}
	return nil
}

func (t Topology) buildGeography() emulation.Geography {
	geography := emulation.Geography{ZoneDelay: t.ZoneRoundTrip / 2, RegionLinks: make(map[string]Link)}
	for _, region := range t.Regions {
		geography.RegionLinks[region.Name] = Link{Delay: region.RoundTrip / 2, LossPercent: region.LossPercent}
	}
	return geography
}

// addProcesses fills in the cluster's rule, and its controllers and nodes without addresses.
// Controllers are c1, c2... and standby1...; nodes are s0-voter1, s0-relay1, s0-reader1...;
// hosts are home-a1, home-a2..., each with one node of every shard.
func (t Topology) addProcesses(cluster *config.Cluster) {
	cluster.Rule = cmp.Or(t.Rule, cluster.Rule)
	var shardTemplate []config.Node
	roleCounts := make(map[shard.Role]int)
	for _, region := range t.Regions {
		for _, zone := range region.Zones {
			hostCount := 0
			newProcess := func(id string) config.Process {
				hostCount++
				return config.Process{ID: id, Host: fmt.Sprint(zone.Name, hostCount), Zone: zone.Name, Region: region.Name}
			}
			addNodes := func(role shard.Role, count int) {
				for range count {
					roleCounts[role]++
					shardTemplate = append(shardTemplate, config.Node{Process: newProcess(fmt.Sprintf("%s%d", role, roleCounts[role])), Role: role})
				}
			}
			addNodes(shard.RoleVoter, zone.VoterCount)
			addNodes(shard.RoleRelay, zone.RelayCount)
			addNodes(shard.RoleReader, zone.ReaderCount)
			for range zone.ControllerCount {
				cluster.Controllers = append(cluster.Controllers, config.Controller{Process: newProcess(fmt.Sprint("c", len(cluster.Controllers)+1))})
			}
			for range zone.StandbyControllerCount {
				id := fmt.Sprint("standby", len(cluster.StandbyControllers)+1)
				cluster.StandbyControllers = append(cluster.StandbyControllers, config.Controller{Process: newProcess(id)})
			}
		}
	}
	for _, shard := range cluster.ListShards() {
		for _, node := range shardTemplate {
			node.ID, node.Shard = fmt.Sprintf("s%d-%s", shard, node.ID), shard
			cluster.Nodes = append(cluster.Nodes, node)
		}
	}
}
