package simulator

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// runOnStoppedShard calls prepare on a stopped shard of format version 1, starts its nodes, and runs script.
func runOnStoppedShard(t *testing.T, prepare, script func(*scenario)) {
	t.Helper()
	for seed := range *scenarioSeedCount {
		s := &scenario{simulation: newSimulation(newScenarioConfig(), newRandom(seed), getTrace())}
		s.writeShardOfVersion1()
		prepare(s)
		if err := s.run(func() { script(s) }); err != nil {
			t.Fatalf("seed=%d: %v", seed, err)
		}
	}
}

// writeShardOfVersion1 leaves a shard that stopped in the middle of a failover. The last
// committed frame is only on the primary and the first two others, of which the second was the candidate.
func (s *scenario) writeShardOfVersion1() {
	voters := slices.Clone(s.listVoters())
	s.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	s.primary, s.others, s.epoch = voters[0], voters[1:], 1

	extend := func(log []frame.Frame, kind frame.Kind, epoch gtid.Epoch) []frame.Frame {
		var last gtid.Position
		if len(log) > 0 {
			last = log[len(log)-1].Position()
		}
		added := frame.Build(last, frame.Header{Kind: kind, Epoch: epoch, Count: 1, Time: s.primary.getWallTime()}, []byte("version 1"))
		s.checker.previous[added.Position()] = last
		return append(slices.Clip(log), added)
	}
	started := extend(nil, frame.KindEpochStart, 1)
	committed := extend(started, frame.KindTransactions, 1)
	logs := [][]frame.Frame{extend(committed, frame.KindTransactions, 1), committed, extend(committed, frame.KindEpochStart, 2), started, started}

	record := &s.store.record
	record.Epoch, record.PrimaryEpoch, record.Primary, s.store.watermarks = 2, 1, s.primary.id, shard.Watermarks{}
	for _, n := range s.nodes {
		log := started
		if index := slices.Index(voters, n); index >= 0 {
			log = logs[index]
			record.AckSet = append(record.AckSet, durability.Member{ID: n.id, Incarnation: n.id, Zone: s.store.plan.Peers[n.index].Zone, Region: n.region})
			s.store.watermarks[n.id] = shard.Watermark{Incarnation: n.id, Epoch: 1, Sequence: gtid.Sequence(min(len(log), len(committed)))}
		}
		s.store.boots[n.index] = shard.BootRecord{Incarnation: n.id, BootCounter: 1}
		n.writeDiskOfVersion1(log[:1])
		n.image = &diskImage{root: n.disk.root.clone()}
		n.writeDiskOfVersion1(log[1:])
	}
	s.checker.commit(s.primary.id, committed[len(committed)-1].Position())
	s.checker.configuration, s.checker.commitEpoch = record.Configuration, 1
}

// writeDiskOfVersion1 appends frames to the log of a stopped node, whose incarnation is its ID.
func (n *node) writeDiskOfVersion1(frames []frame.Frame) {
	directory, err := datadir.Open(datadir.Options{FS: n.disk, Path: n.getLayout().Path, ClusterID: clusterID, NodeID: n.id, MachineID: n.machineID})
	if err != nil {
		panic(err)
	}
	log, err := lifecycle.OpenLog(directory, gtid.Checkpoint{}, n.config.getLogOptions(), nil)
	for _, f := range frames {
		err = errors.Join(err, log.Append(f))
	}
	state := shard.DurableState{Incarnation: n.id, BootCounter: 1, PromisedEpoch: log.Last().Epoch, StoreID: n.store.record.StoreID}
	if err := errors.Join(err, log.Sync(), log.Close(), directory.SaveState(state)); err != nil {
		panic(err)
	}
	n.checker.logs[incarnationKey{n.id, n.id}] = log
}

func TestStoppedShardOfVersion1Opens(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*scenario){
		"whole":           func(*scenario) {},
		"without_primary": func(s *scenario) { s.primary.powerOffIndefinitely() },
		"without_two_voters_and_reader": func(s *scenario) {
			for _, n := range []*node{s.others[0], s.others[1], s.findNode("reader1")} {
				n.powerOffIndefinitely()
			}
		},
		"with_empty_voter": func(s *scenario) { s.others[0].emptyDisk(0) },
	} {
		t.Run(name, func(t *testing.T) {
			runOnStoppedShard(t, prepare, func(s *scenario) {
				s.expectWriteWithin(time.Second)
				s.expectRecovery()
			})
		})
	}
}

func TestStoppedShardOfVersion1WaitsForHolderOfLastCommit(t *testing.T) {
	t.Parallel()
	for name, loseCommit := range map[string]func(*node){
		"empty_disk":       func(n *node) { n.emptyDisk(0) },
		"behind_watermark": func(n *node) { n.replaceDisk(n.image.root, 0) },
		"longer_log_without_watermark": func(n *node) {
			n.replaceDisk(n.image.root, 0)
			stale := frame.Build(n.checker.history[1], frame.Header{Kind: frame.KindEpochStart, Epoch: 2, Count: 1, Time: n.getWallTime()}, nil)
			n.checker.previous[stale.Position()] = stale.Previous()
			original := n.checker.logs[incarnationKey{n.id, n.id}]
			n.writeDiskOfVersion1([]frame.Frame{stale})
			n.checker.logs[incarnationKey{n.id, n.id}] = original
		},
		"earlier_boot": func(n *node) {
			n.replaceDisk(n.image.root, 0)
			n.store.watermarks, n.store.boots[n.index].BootCounter = nil, 2
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnStoppedShard(t, func(s *scenario) {
				s.primary.powerOffIndefinitely()
				s.others[1].powerOffIndefinitely()
				loseCommit(s.others[0])
			}, func(s *scenario) {
				s.expectNoWriteFor(3 * time.Second)
				s.expect(s.store.record.Origin == nil, "the shard has no origin")
				s.expectRecovery()
			})
		})
	}
}

func TestRestoredStoreIsRefused(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]func(*scenario){
		"new_identity":  func(s *scenario) { s.store.record.StoreID += "+" },
		"same_identity": func(s *scenario) { s.store.record = newStore(s.simulation, s.store.plan).record },
	} {
		t.Run(name, func(t *testing.T) {
			runOnStoppedShard(t, restore, func(s *scenario) {
				s.expectNoEvent(shard.EventBooted, func() { s.runFor(3 * time.Second) })
			})
		})
	}
}
