package simulator

import (
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/protocol"
)

func useDistantZones(c *config) { c.hasDistantZones = true }

// forceFailoverTo separates survivors from the other nodes, lets only them reach the controller, and forces a failover.
func (s *scenario) forceFailoverTo(survivors ...*node) {
	s.network.heal()
	for _, n := range removeNodes(s.nodes, survivors...) {
		s.separate(n, survivors...)
		s.separateFromStore(n)
	}
	s.runFor(3 * time.Second)
	branchCount := len(s.checker.branches)
	s.controller.submitRecovery(adminapi.Request{Kind: adminapi.KindForceFailover, AcceptDataLoss: true})
	s.waitUntil("the survivors commit", func() bool { return len(s.checker.branches) > branchCount && s.checker.commitEpoch != 0 })
}

// The old voter sends a pre-vote to a survivor, whose reply has the new origin.
func TestOldVoterThatAdoptsOriginServesNoLostWrite(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.startController()
		survivors := []*node{s.findNode("voter2"), s.findNode("voter3")}
		s.forceFailoverTo(survivors...)
		follower, oldVoter := removeNodes(survivors, s.getPrimary())[0], s.findNode("voter4")
		s.separate(oldVoter, s.primary)
		s.network.cutUntil[oldVoter.index][follower.index], s.network.cutUntil[follower.index][oldVoter.index] = 0, 0
		s.waitUntil("the old voter adopts the store", func() bool { return oldVoter.getStatus().Durable.StoreID == s.store.record.StoreID })
		progress := oldVoter.process.progress
		s.expect(!progress.Readable && !progress.CanDonate && !progress.Verified, "the old voter serves no read, snapshot or child")
		s.network.heal()
		s.controller.checkRecovery()
	})
}

func TestWriteThatSecondForcedFailoverRestoresIsNotListedAsLost(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.startController()
		replicas, voters := removeNodes(s.nodes, s.listVoters()...), s.listVoters()
		s.forceFailoverTo(replicas...)
		voters[0].powerOffIndefinitely()
		voters[1].powerOffIndefinitely()
		s.network.heal()
		s.waitUntil("an old voter keeps its log for audit", func() bool {
			paths, _ := voters[2].getLayout().ListErrantLogs()
			return len(paths) > 0
		})
		for _, n := range s.nodes {
			n.powerOff()
		}
		voters[0].restorePower()
		voters[1].restorePower()
		s.forceFailoverTo(voters[:2]...)
		s.repairMachines()
		s.controller.checkRecovery()
	}, useThreeVoters, useDistantZones)
}

func TestForcedFailoverContinuesFromLogWithDamagedAppliedFrames(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.startController()
		source, lagging := s.others[0], s.others[1]
		lagging.powerOffIndefinitely()
		s.runFor(1500 * time.Millisecond)
		s.primary.powerOffIndefinitely()
		s.runFor(2 * maintenanceInterval)
		// This is what a start does with such damage.
		state := source.process.directory.State()
		state.HasUnverifiedBase = true
		// With its verified commit, the source would win an ordinary election.
		state.Election = new(*state.Election)
		state.Election.VerifiedCommit, source.hostMarks[0].VerifiedCommit = gtid.GTID{}, gtid.GTID{}
		s.expect(source.process.directory.SaveState(state) == nil, "the state can be saved")
		s.expect(source.getStatus().LogBase > lagging.lastBooted.log.Last().Sequence, "the source cannot read the other log's last frame")
		source.kill()
		source.eraseSealedCommit()
		source.start()
		lagging.restorePower()
		s.forceFailoverTo(source, lagging)
	}, useThreeVoters, useOnlyVoters, func(c *config) { c.segmentSize, c.retentionSize = 512, 1024 })
}

// The former primary's own log still names it as a member, but the leader permits it no uncommitted frames.
func TestDemotedVoterFindsForkPointInSummary(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.startController()
		s.separate(s.primary, s.others...)
		s.extendLog(s.primary, 5)
		s.runFor(10 * time.Millisecond)
		s.primary.powerOffIndefinitely()
		for range 4 {
			s.runFor(time.Second)
			s.requestSwitchover("")
		}
		s.runFor(time.Second)
		s.controller.submitRequest(adminapi.Request{Kind: adminapi.KindSetRole, Nodes: []string{s.primary.id}, Role: shard.RoleReader})
		s.waitUntil("the role changes", func() bool { return s.statistics["completed_set_role"] > 0 })
		s.network.heal()
		s.primary.restorePower()
		s.controller.checkRecovery()
	}, useOnlyVoters, func(c *config) { c.recentEpochCount = 1 })
}

// TestDemotedVoterFindsForkPointInSummary is the same case with a reachable store.
func TestDemotedVoterWithOldForkRejoinsWithoutStore(t *testing.T) {
	t.Parallel()
	script := func(s *scenario) {
		s.startController()
		s.separate(s.primary, s.others...)
		s.extendLog(s.primary, 5)
		s.runFor(10 * time.Millisecond)
		s.primary.powerOffIndefinitely()
		for range 4 {
			s.runFor(time.Second)
			s.requestSwitchover("")
		}
		s.runFor(time.Second)
		s.controller.submitRequest(adminapi.Request{Kind: adminapi.KindSetRole, Nodes: []string{s.primary.id}, Role: shard.RoleReader})
		s.waitUntil("the role changes", func() bool { return s.statistics["completed_set_role"] > 0 })
		s.network.heal()
		s.separateFromStore(s.primary)
		s.primary.restorePower()
		s.waitUntil("the demoted voter serves reads", func() bool {
			p := s.primary.getRunningProcess()
			return p != nil && p.progress.Readable
		})
	}
	runScenario(t, script, useOnlyVoters, func(c *config) { c.recentEpochCount = 32 })
	runScenario(t, script, useOnlyVoters, func(c *config) { c.recentEpochCount = 1 })
}

// TestOperationSeeds has found a bug with each of these seeds.
func TestFixedOperationSeeds(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{780001176, 780001870, 780005568, 1400001156, 1400010516, 1400022496, 1400030481, 1400041425, 2200009291, 2330014557} {
		if _, err := RunOperations(seed, getTrace()); err != nil {
			t.Errorf("seed=%d: %v", seed, err)
		}
	}
}

// The survivors of the first failover lose their disks while the old voters are errant, and have no snapshot yet.
func TestSecondForcedFailoverKeepsPrefixOfErrantLog(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.startController()
		replicas, voters := removeNodes(s.nodes, s.listVoters()...), s.listVoters()
		s.forceFailoverTo(replicas...)
		errant := s.interruptAtEvent(shard.EventRebuild, func() {
			voters[1].powerOffIndefinitely()
			voters[2].powerOffIndefinitely()
			s.network.heal()
		}, func(*node) {
			for _, n := range replicas {
				n.emptyDisk(time.Second)
			}
		})
		s.runFor(3 * time.Second)
		s.expect(errant == voters[0] && errant.getStatus().State == shard.StateErrant, "the old voter is errant")
		last := errant.process.log.Last()
		s.forceFailoverTo(append(replicas, errant)...)
		s.expect(s.checker.contains(last), "the history has the errant log")
		voters[1].restorePower()
		voters[2].restorePower()
		s.repairMachines()
		s.controller.checkRecovery()
	}, useThreeVoters, useDistantZones)
}

// The reader still follows the old voters, and no controller reaches it.
func TestAddedNodeServesNoLostWrite(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.startController()
		c, reader := s.controller, s.findNode("reader1")
		s.forceFailoverTo(s.findNode("voter2"), s.findNode("voter3"))
		c.submitRequest(adminapi.Request{Kind: adminapi.KindRemoveNode, Nodes: []string{reader.id}})
		s.waitUntil("the reader is removed", func() bool { return !c.isMember(reader.id) })
		s.runFor(3 * monitorInterval)
		c.submitRequest(adminapi.Request{Kind: adminapi.KindAddNode, Node: &c.specs[reader.index]})
		s.waitUntil("the reader is added", func() bool { return c.isMember(reader.id) })
		s.runFor(time.Second)
		s.network.heal()
		c.checkRecovery()
	})
}

// The reader restarts on a copy of its disk from before the fence. It reaches the old voters, and the store or one survivor.
func TestRolledBackFencedNodeServesNoLostWrite(t *testing.T) {
	t.Parallel()
	for _, reachesStore := range []bool{true, false} {
		runScenario(t, func(s *scenario) {
			s.startController()
			reader, witness := s.findNode("reader1"), s.findNode("voter2")
			survivors := []*node{witness, s.findNode("voter3"), reader}
			s.captureImage(reader)
			image, plan, record, filter := reader.image, reader.savedPlan, reader.savedRecord, reader.viewFilter
			s.forceFailoverTo(survivors...)
			s.runFor(time.Second)
			s.expect(s.controller.isRouted(reader.id), "the reader is in the routes")
			reader.replaceDisk(image.root, time.Second)
			reader.savedPlan, reader.savedRecord, reader.viewFilter = plan, record, filter
			for _, n := range removeNodes(s.nodes, survivors...) {
				s.network.cutUntil[reader.index][n.index], s.network.cutUntil[n.index][reader.index] = 0, 0
			}
			if s.separate(reader, survivors[1]); reachesStore {
				s.separate(reader, witness)
			} else {
				s.separateFromStore(reader)
			}
			s.runFor(5 * time.Second)
			s.network.heal()
			s.controller.checkRecovery()
		})
	}
}

// A controller fences the voter, which cannot read that controller's store. The old store then returns, beside the other old voters.
func TestOldStoreTakesNoFencedVoterBack(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.startController()
		voter, record := s.others[0], s.store.record
		later := shard.Origin{StoreID: "later", Epoch: record.Epoch.NextGeneration()}
		s.controller.requestAdoption(voter, nodeapi.AdoptStoreRequest{StoreID: later.StoreID, Origin: &later})
		isFenced := func() bool {
			return voter.getRunningProcess() == nil || voter.getStatus().Durable.GetSupersedingEpoch() == later.Epoch && voter.getStatus().State == shard.StateStarting
		}
		s.waitUntil("the voter adopts the later store", func() bool {
			return voter.getRunningProcess() != nil && voter.getStatus().Durable.StoreID == later.StoreID
		})
		s.expectThroughout(3*time.Second, "the voter stays fenced", func() bool {
			return voter.getRunningProcess() == nil || voter.getStatus().Durable.StoreID == later.StoreID
		})

		// A controller of an earlier release does not know the reason.
		s.controller.requestAdoption(voter, nodeapi.AdoptStoreRequest{StoreID: record.StoreID, Origin: record.Origin})
		s.expectThroughout(3*time.Second, "the voter refuses the old store", isFenced)
	}, useOnlyVoters)
}

// A second recovery fences the survivors and never ends. The old voters reach only them.
func TestSurvivorThatIsFencedAgainStaysWitness(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.startController()
		replicas, voters := removeNodes(s.nodes, s.listVoters()...), s.listVoters()
		s.forceFailoverTo(replicas...)
		for _, n := range replicas {
			s.controller.requestAdoption(n, nodeapi.AdoptStoreRequest{StoreID: "unfinished"})
		}
		s.separateFromStore(replicas...)
		s.runFor(time.Second)
		s.network.heal()
		s.separateFromStore(s.nodes...)
		s.waitUntil("the old voters fence themselves", func() bool {
			return !slices.ContainsFunc(voters, func(n *node) bool {
				return n.getRunningProcess() == nil || n.getStatus().Durable.GetSupersedingEpoch() == 0
			})
		})
	}, useThreeVoters, useDistantZones)
}

// stallSnapshot leaves n fetching a snapshot until isSnapshotStalled is cleared. It needs useShortRetention.
func (s *scenario) stallSnapshot(n *node) {
	n.powerOffIndefinitely()
	s.runFor(5 * time.Second)
	n.isSnapshotStalled = true
	n.restorePower()
	s.waitUntilBooted(n)
	s.waitUntil("node="+n.id+" fetches a snapshot", func() bool { return n.getRunningProcess() != nil && n.getStatus().State == shard.StateRebuilding })
}

func useShortRetention(c *config) { c.retentionSize = c.segmentSize }

// The source and the first other voter would form the first ack set, of which every later epoch needs a quorum.
func TestForcedFailoverAwaitsNoSnapshotBesideCurrentSurvivors(t *testing.T) {
	t.Parallel()
	const voteDelay = time.Second
	runScenario(t, func(s *scenario) {
		s.startController()
		survivors, lagging := removeNodes(s.nodes, s.listVoters()...), s.findNode("reader1")
		s.stallSnapshot(lagging)
		var firstVoteAt time.Duration
		s.schedule(time.Second, func() {
			s.network.interceptMessage = func(from, _ *node, message protocol.Message) bool {
				if message.Vote == nil || !slices.Contains(survivors, from) {
					return false
				}
				if from == lagging && firstVoteAt == 0 {
					firstVoteAt = s.now
				}
				return from != lagging && (firstVoteAt == 0 || s.now < firstVoteAt+voteDelay)
			}
		})
		s.forceFailoverTo(survivors...)
		s.expect(firstVoteAt > 0 && lagging.getStatus().History.Last().Epoch == s.epoch, "the lagging survivor has voted first, and is still behind")
		lagging.isSnapshotStalled = false
		s.network.heal()
		s.controller.checkRecovery()
	}, useDistantZones, useShortRetention)
}
