package health

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// scenario is a shard with the voters a1, a2, b1, b2 and c1, in the zones that their IDs
// start with, and the reader r1. The primary is a1.
type scenario struct {
	// ackSet defaults to every voter. previous is an unfinished change's old electors.
	ackSet, previous, down string
	rule                   durability.Rule
	// areDownStopped makes the nodes that are down refuse connections.
	isStoreDown, areDownStopped bool
	edit                        func(id string, status *nodeapi.NodeStatus)
	editStored                  func(*topology.Shard)
	configuredNodes             []config.Node
}

func parseMembers(ids string) (members []durability.Member) {
	for id := range strings.FieldsSeq(ids) {
		members = append(members, durability.Member{ID: id, Incarnation: "first", Zone: id[:1]})
	}
	return members
}

func (s scenario) buildStatus() adminapi.Status {
	const voters = "a1 a2 b1 b2 c1"
	configuration := durability.Configuration{Primary: "a1", AckSet: parseMembers(cmp.Or(s.ackSet, voters)), Rule: cmp.Or(s.rule, durability.Majority)}
	view := planner.Shard{MinAckSetSize: 2, Health: map[string]planner.Health{}}
	view.Record = shard.Record{Revision: 1, StoreID: "store", Epoch: 8, PrimaryEpoch: 8, Configuration: configuration}
	view.Layout = topology.NewLayout(nil, configuration.Rule)
	view.Layout.Revision = 1
	configuration.IsPrimaryOptional = configuration.Rule == durability.Majority
	view.Record.Origin, view.Layout.FormatVersion = &shard.Origin{}, shard.FormatVersion2
	membership := durability.Membership{Epoch: 8, Current: configuration}
	if s.previous != "" {
		membership.Previous = []durability.Electors{parseMembers(s.previous)}
	}
	for _, member := range parseMembers(voters + " r1") {
		node := topology.NodeSpec{ID: member.ID, Host: "host-" + member.ID, Zone: member.Zone, Role: shard.RoleVoter, Promotable: true}
		if node.ID == "r1" {
			node.Role, node.Promotable = shard.RoleReader, false
		}
		status := nodeapi.NodeStatus{ID: node.ID, Build: shard.CurrentBuild, Status: shard.Status{
			Role: node.Role, State: shard.StateStreaming, Parent: "a1", Primary: "a1", PrimaryEpoch: 8, Membership: membership,
			Durable: shard.DurableState{Incarnation: "first", StoreID: "store"},
		}}
		if node.ID == "a1" {
			status.Role, status.State, status.Parent = shard.RolePrimary, shard.StateLeading, ""
		}
		if s.edit != nil {
			s.edit(node.ID, &status)
		}
		view.Layout.Nodes[node.ID], view.Health[node.ID] = node, planner.Health{
			Reachable: !strings.Contains(s.down, node.ID), IsStopped: s.areDownStopped, Status: status, HeardAt: time.Unix(980, 0),
		}
	}
	if s.editStored != nil {
		s.editStored(&view.Shard)
	}
	return Observation{Cluster: &config.Cluster{ShardCount: 1, Nodes: s.configuredNodes}, HasStore: !s.isStoreDown, Shards: []planner.Shard{view}, Time: time.Unix(1000, 0)}.BuildStatus()
}

func restartVoter(inherited ...string) func(string, *nodeapi.NodeStatus) {
	return func(id string, status *nodeapi.NodeStatus) {
		if id == "b1" {
			status.Durable.Incarnation, status.Inherited = "second", inherited
		}
	}
}

func TestToleranceFollowsQuorums(t *testing.T) {
	for name, testCase := range map[string]struct {
		scenario
		expectedNodeCount int
		isZoneExpected    bool
	}{
		"five voters":                   {scenario{}, 2, true},
		"no store":                      {scenario{isStoreDown: true}, 2, true},
		"one of five is down":           {scenario{down: "b2"}, 1, false},
		"four members":                  {scenario{ackSet: "a1 a2 b1 c1", down: "b2"}, 1, true},
		"two of five are down":          {scenario{down: "a2 b2"}, 0, false},
		"three members":                 {scenario{ackSet: "a1 b1 c1", down: "a2 b2"}, 1, true},
		"unfinished change to three":    {scenario{ackSet: "a1 b1 c1", previous: "a1 a2 b1 b2 c1", down: "a2 b2"}, 0, false},
		"three members in two zones":    {scenario{ackSet: "a1 a2 c1", down: "b1 b2"}, 0, false},
		"two members and spare voters":  {scenario{ackSet: "a1 b1"}, 0, false},
		"rule all drops failed members": {scenario{rule: durability.All}, 2, true},
		"new incarnation":               {scenario{edit: restartVoter()}, 1, false},
		"inherited incarnation":         {scenario{edit: restartVoter("first")}, 2, true},
	} {
		status := testCase.buildStatus().Shards[0]
		if status.Tolerance.NodeCount != testCase.expectedNodeCount || status.Tolerance.Zone != testCase.isZoneExpected {
			t.Errorf("%s: tolerance=%+v; expected node_count=%d and zone=%t", name, status.Tolerance, testCase.expectedNodeCount, testCase.isZoneExpected)
		}
		if !status.Writable || status.Healthy && testCase.expectedNodeCount == 0 {
			t.Errorf("%s: writable=%t healthy=%t warnings=%q", name, status.Writable, status.Healthy, status.Warnings)
		}
	}
}

func TestReaderFaultsAreReported(t *testing.T) {
	for expectedWarning, testCase := range map[string]struct {
		edit           func(*nodeapi.NodeStatus)
		expectedHealth adminapi.NodeHealth
	}{
		"r1 is streaming with lag_ms=31000":      {func(s *nodeapi.NodeStatus) { s.LagMs = 31_000 }, adminapi.NodeDegraded},
		"r1 is connecting":                       {func(s *nodeapi.NodeStatus) { s.State = shard.StateConnecting }, adminapi.NodeDegraded},
		"r1 is errant":                           {func(s *nodeapi.NodeStatus) { s.State = shard.StateErrant }, adminapi.NodeFailed},
		"the disk of r1 is full":                 {func(s *nodeapi.NodeStatus) { s.Disk.Space = nodeapi.SpaceFull }, adminapi.NodeDegraded},
		"the storage of r1 is damaged: checksum": {func(s *nodeapi.NodeStatus) { s.Disk.Damage = "checksum" }, adminapi.NodeDegraded},
		"disk space is low on host-r1":           {func(s *nodeapi.NodeStatus) { s.Disk.Space = nodeapi.SpaceLow }, adminapi.NodeCurrent},
		"the backup is more than 5 minutes old for shard 0": {
			func(s *nodeapi.NodeStatus) { s.Backup = &nodeapi.BackupProgress{CurrentAt: time.Unix(600, 0)} }, adminapi.NodeCurrent,
		},
	} {
		status := scenario{edit: func(id string, status *nodeapi.NodeStatus) {
			if id == "r1" {
				testCase.edit(status)
			}
		}}.buildStatus()
		reader, _ := status.Shards[0].FindNode("r1")
		if warnings := slices.Concat(status.Warnings, status.Shards[0].Warnings); reader.Health != testCase.expectedHealth || !slices.Equal(warnings, []string{expectedWarning}) {
			t.Errorf("health=%s and warnings=%q; expected %s and %q", reader.Health, warnings, testCase.expectedHealth, expectedWarning)
		}
	}
}

func TestShardWithoutValidRecordShowsItsPrimary(t *testing.T) {
	for expectedErr, editStored := range map[error]func(*topology.Shard){
		topology.ErrNoShardRecord: func(stored *topology.Shard) { stored.Record, stored.Layout.FormatVersion = shard.Record{}, 0 },
		topology.ErrRestoredStore: func(stored *topology.Shard) {
			stored.Restored, stored.Record.Primary, stored.Record.PrimaryEpoch = true, "b1", 7
		},
	} {
		status := scenario{editStored: editStored}.buildStatus().Shards[0]
		if !status.Writable || status.Primary != "a1" || status.Converged || !slices.Equal(status.Warnings, []string{expectedErr.Error()}) {
			t.Errorf("writable=%t primary=%q converged=%t warnings=%q; expected a degraded shard with warning %q",
				status.Writable, status.Primary, status.Converged, status.Warnings, expectedErr)
		}
		if (scenario{editStored: editStored, down: "a1"}).buildStatus().Shards[0].Writable {
			t.Errorf("writable=true with an unreachable primary and warning %q", expectedErr)
		}
	}
}

func TestNodesWithoutStoreDegradeAConvergedShard(t *testing.T) {
	status := scenario{edit: func(_ string, status *nodeapi.NodeStatus) { status.StoreError = "connection refused" }}.buildStatus().Shards[0]
	if status.Healthy || !status.Converged || !strings.Contains(strings.Join(status.Warnings, ""), "the store is unreachable from a1, a2,") {
		t.Errorf("healthy=%t converged=%t warnings=%q; expected a converged shard with a warning", status.Healthy, status.Converged, status.Warnings)
	}
}

func losePrimary(_ string, status *nodeapi.NodeStatus) { status.State = shard.StateConnecting }

func TestOutageIsClaimedOnlyWithEvidence(t *testing.T) {
	const all, unknown = "a1 a2 b1 b2 c1 r1", "cannot tell whether writes commit"
	copyDisks := func(_ string, status *nodeapi.NodeStatus) {
		status.State, status.Durable.Incarnation = shard.StateConnecting, "second"
	}
	moved := []config.Node{{Process: config.Process{ID: "a1"}, Admin: config.NewEndpoint("new:9000")}}
	for name, testCase := range map[string]struct {
		scenario
		isUnknownExpected bool
		expectedWarning   string
	}{
		"isolated controller":            {scenario{down: all, isStoreDown: true}, true, unknown},
		"rejecting firewall":             {scenario{down: all, areDownStopped: true}, true, unknown},
		"isolated with a zone":           {scenario{down: "b1 b2 c1 r1", edit: losePrimary}, true, unknown},
		"cut off from the primary":       {scenario{down: "a1"}, true, unknown},
		"three stopped voters":           {scenario{down: "a1 a2 b1", areDownStopped: true, edit: losePrimary}, false, "missing voters: a1, a2, b1; start them"},
		"copies of all data directories": {scenario{edit: copyDisks}, false, "put the originals back"},
		"new addresses":                  {scenario{down: all, configuredNodes: moved}, true, "`cascade readdress`"},
	} {
		status := testCase.buildStatus().Shards[0]
		if status.Writable || status.Unknown != testCase.isUnknownExpected || !strings.Contains(status.Warnings[0], testCase.expectedWarning) {
			t.Errorf("%s: writable=%t unknown=%t warnings=%q; expected unknown=%t and %q",
				name, status.Writable, status.Unknown, status.Warnings, testCase.isUnknownExpected, testCase.expectedWarning)
		}
	}
}

func TestUnreachableNodeLagsByItsSilence(t *testing.T) {
	if reader, _ := (scenario{down: "r1"}).buildStatus().Shards[0].FindNode("r1"); reader.LagMs != 20_000 {
		t.Errorf("lag_ms=%v after 20 s without an answer", reader.LagMs)
	}
}

func TestDrainIsPendingWhileTheNodeIsNeeded(t *testing.T) {
	drain := func(stored *topology.Shard) {
		node := stored.Layout.Nodes["b2"]
		node.Drained = true
		stored.Layout.Nodes["b2"] = node
	}
	feedReader := func(id string, status *nodeapi.NodeStatus) {
		if id == "r1" {
			status.Parent = "b2"
		}
	}
	for expected, testCase := range map[string]scenario{
		"":                            {ackSet: "a1 a2 b1 c1"},
		"b2 still feeds r1":           {ackSet: "a1 a2 b1 c1", edit: feedReader},
		"b2 has not left the ack set": {},
		"no working primary confirms that the shard can spare b2": {ackSet: "a1 a2 b1 c1", down: "a1"},
	} {
		testCase.editStored = drain
		if node, _ := testCase.buildStatus().Shards[0].FindNode("b2"); node.DrainPending != expected {
			t.Errorf("drain_pending=%q; expected %q", node.DrainPending, expected)
		}
	}
}
