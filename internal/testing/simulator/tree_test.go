package simulator

import (
	"cmp"
	"testing"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
	"example.com/cascade/internal/replication/protocol"
	"example.com/cascade/internal/replication/tree"
)

func TestFailoverReconnectsNoSurvivingStream(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*scenario){
		"crash":      func(s *scenario) { s.primary.kill() },
		"power_loss": func(s *scenario) { s.primary.powerOffIndefinitely() },
		"switchover": func(s *scenario) { s.requestSwitchover("") },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				replicas := removeNodes(s.nodes, s.listVoters()...)
				s.findNode("relay1").reparent(s.others[0].id)
				s.findNode("relay2").reparent(s.others[1].id)
				s.expectRecovery()
				for _, n := range replicas {
					n.openedStreamCount = 0
				}
				fail(s)
				s.runFor(5 * time.Second)
				for _, n := range replicas {
					s.expect(n.openedStreamCount == 0, "node="+n.id+" opens no stream (T2)")
					s.expect(n.process.log.Last().Epoch > s.epoch, "node="+n.id+" receives the new epoch")
				}
			})
		})
	}
}

func TestMoveUnderDeeperParentCompletes(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		// The new parent is two distant hops further from the primary, so it
		// receives every frame after its new child does.
		child := s.others[0]
		s.store.updatePlan(func(plan *shard.Plan) { plan.Peers[child.index].Role = shard.RoleReader })
		s.waitUntilAckSetHas(4)
		s.runFor(2 * time.Second)
		s.findNode("relay1").reparent(s.others[1].id)
		child.reparent("reader1")
		s.waitUntil("the child streams from reader1", func() bool { return child.getStatus().Parent == "reader1" })
	}, func(c *config) { c.requestInterval = time.Millisecond })
}

func TestMoveUnderLaggingParentKeepsOldStream(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		reader, relay := s.findNode("reader1"), s.findNode("relay2")
		s.separate(relay, removeNodes(s.nodes, reader)...)
		s.separate(s.findNode("reader2"), reader)
		s.runFor(100 * time.Millisecond)
		s.expectNoEvent(shard.EventDivergence, func() {
			reader.reparent(relay.id)
			s.runFor(500 * time.Millisecond)
		})
		s.expect(reader.getStatus().Parent == "relay1", "the reader keeps its old parent (T3)")
		s.expect(reader.process.progress.Commit > relay.process.progress.Commit, "the reader keeps receiving frames")
		s.expectRecovery()
	})
}

func TestReparentingStallsNoWrite(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{3, 5} {
		runScenario(t, (*scenario).checkReparenting, func(c *config) { c.voterCount = voterCount })
	}
}

func TestReplicaBeyondRetentionNeedsOneSnapshot(t *testing.T) {
	t.Parallel()
	// With three voters and min_ack_set_size=3, the voter cannot leave the ack set first.
	for _, minAckSetSize := range []int{2, 3} {
		runScenario(t, func(s *scenario) {
			s.findNode("relay1").reparent(s.others[1].id)
			s.findNode("relay2").reparent(s.others[1].id)
			s.expectRecovery()
			s.others[0].powerOffIndefinitely()
			s.findNode("reader1").powerOffIndefinitely()
			s.runFor(5 * time.Second)
			s.expectRecovery()
			s.expect(s.statistics[string(shard.EventRebuild)] == 2, "each of the two nodes fetches one snapshot")
		}, useThreeVoters, func(c *config) { c.retentionSize, c.minAckSetSize = 8192, minAckSetSize })
	}
}

func TestFailoverRebuildsVoterThatItNeeds(t *testing.T) {
	t.Parallel()
	for name, promotableIndex := range map[string]int{"as_candidate": 0, "as_follower": 1} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.allowPromotionOf(s.others[promotableIndex])
				for _, n := range removeNodes(s.nodes, s.primary, s.others[1]) {
					n.powerOffIndefinitely()
				}
				s.separateFromStore(s.primary) // The dead voter stays in the ack set.
				s.runFor(5 * time.Second)
				s.primary.powerOffIndefinitely()
				s.others[0].restorePower()
				s.expectWrites()
				s.expect(s.statistics[string(shard.EventRebuild)] == 1, "the voter was behind the retained log")
			}, useThreeVoters, func(c *config) { c.retentionSize = 8192 })
		})
	}
}

func TestErrantReplicaIsRebuilt(t *testing.T) {
	t.Parallel()
	for _, role := range []shard.Role{shard.RoleVoter, shard.RoleRelay, shard.RoleReader} {
		t.Run(string(role), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				errant := s.others[0]
				if role != shard.RoleVoter {
					errant = s.findNode(string(role) + "1")
				}
				errant.kill()
				s.expect(errant.appendForgedFrames(5, s.drawChance(0.5)), "frames can be forged")
				s.runFor(time.Second)
				s.expectRecovery()
				logs, err := errant.getLayout().ListErrantLogs()
				s.expect(err == nil && len(logs) == 1, "the errant log is kept for audit")
				s.expect(s.statistics[string(shard.EventErrant)] == 1 && s.checker.adoptedFrameCount == 0, "the errant frames do not spread")
			})
		})
	}
}

func TestDeposedPrimaryDeclaresNobodyErrant(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.separate(s.primary, s.others...)
		s.separateFromStore(s.primary)
		reader := s.findNode("reader1")
		s.waitUntil("the reader has the new epoch", func() bool { return reader.process.log.Last().Epoch > s.epoch })
		reader.reparent(s.primary.id)
		s.runFor(2 * time.Second)
		s.expect(reader.getStatus().ParentError == string(tree.RefusalConflict), "the deposed primary refuses the reader")
		s.expectRecovery()
	})
}

func TestStandbyStreamHidesLossOfRelayParent(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		relay, reader := s.findNode("relay1"), s.findNode("reader1")
		s.runFor(time.Second)
		s.separate(relay, s.listVoters()...)
		for range 20 {
			s.runFor(100 * time.Millisecond)
			committed := s.checker.getLastCommitted().Sequence
			s.runFor(150 * time.Millisecond)
			s.expect(reader.process.progress.Commit >= committed, "the reader receives each frame through the other relay")
		}
		s.expectRecovery()
	})
}

func TestReadersWaitForTheirStartingRelay(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		relay, reader := s.findNode("relay1"), s.findNode("reader1")
		relay.kill()
		reader.kill()
		s.network.cutBothWays(relay.index, s.network.getStoreIndex(), 400*time.Millisecond)
		s.network.cutBothWays(relay.index, s.findNode("voter2").index, 400*time.Millisecond)
		relay.start()
		s.waitUntil("the relay listens", func() bool { return relay.getRunningProcess() != nil })
		reader.openedStreamCount = 0
		s.expectRecovery()
		s.expect(reader.openedStreamCount == 1, "the reader asks no other node")
	})
}

func TestReturningVoterCatchesUpFromAnotherNode(t *testing.T) {
	t.Parallel()
	for name, reachesOthers := range map[string]bool{"another_voter": true, "primary_as_last_resort": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				voter := s.others[0]
				voter.powerOffIndefinitely()
				s.waitUntil("the voter leaves the ack set", func() bool { return len(s.store.record.AckSet) == 4 })
				if !reachesOthers {
					s.separate(voter, removeNodes(s.nodes, s.primary)...)
				}
				var firstParent string
				s.observeEvent = func(n *node, event shard.Event) {
					if n == voter && event.Kind == shard.EventReparented {
						s.schedule(0, func() { firstParent = cmp.Or(firstParent, voter.getStatus().Parent) })
					}
				}
				s.expectNoEvent(shard.EventEstablished, func() {
					voter.restorePower()
					s.waitUntil("the voter is a member again", func() bool { return len(s.store.record.AckSet) == 5 })
				})
				s.expect((firstParent != s.primary.id) == reachesOthers, "the backlog comes from the primary only as a last resort (T5)")
			})
		})
	}
}

func TestStalenessIgnoresWallClockOfPrimary(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		for _, offset := range []time.Duration{time.Hour, -15 * time.Second, 0} {
			s.primary.clockOffset = offset
			s.runFor(2 * time.Second)
			for _, n := range s.nodes {
				age := n.getWallTime().Sub(n.getStatus().CurrentAt)
				s.expect(age >= 0 && age < time.Second, "node="+n.id+" was current within the last second, not age="+age.String()+" ago")
			}
		}
	})
}

func TestVoterBeyondRetentionWaitsOnceForUnreachableNodes(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		voter := s.others[0]
		for _, n := range removeNodes(s.nodes, s.primary, s.others[1]) {
			n.powerOffIndefinitely()
		}
		s.runFor(5 * time.Second)
		voter.restorePower()
		s.waitUntilBooted(voter)
		s.runFor(1500 * time.Millisecond)
		s.expect(s.statistics[string(shard.EventRebuild)] == 1, "the voter has requested a snapshot")
	}, useThreeVoters, func(c *config) { c.retentionSize = 8192 })
}

func TestErrantReaderWithHigherEpochIsRebuilt(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		reader := s.findNode("reader1")
		reader.kill()
		s.expect(reader.appendForgedFramesInEpoch(s.epoch+100_000, 5, s.drawChance(0.5)), "frames can be forged")
		s.expectRecovery()
		s.expect(s.statistics[string(shard.EventErrant)] == 1, "the reader is declared errant")
		s.expect(s.checker.commitEpoch == s.epoch, "the primary keeps its epoch")
	})
}

func TestReaderCannotUseUpEpochs(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		state := s.primary.getStatus().Durable
		for _, distance := range []gtid.Epoch{1000, 1} {
			suspicion := &election.PreVote{Ballot: election.Ballot{Epoch: s.epoch.NextGeneration() - distance}}
			s.expectNoEvent(shard.EventDeposed, func() {
				s.primary.deliverMessage("reader1", protocol.Message{StoreID: state.StoreID, Origin: &state.Election.Origin, PreVote: suspicion})
				s.runFor(time.Second)
			})
		}
	})
}

// slowCursor gives one frame at each interval.
type slowCursor struct {
	tree.Cursor
	simulation      *simulation
	interval, dueAt time.Duration
}

func (c *slowCursor) Next(limit gtid.Sequence, _ int) ([]frame.Frame, error) {
	if c.simulation.now < c.dueAt {
		return nil, nil
	}
	c.dueAt = c.simulation.now + c.interval
	return c.Cursor.Next(limit, 1)
}

func TestRelayLeavesSlowParent(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		relay := s.findNode("relay1")
		slowParent := s.findNode(relay.getStatus().Parent)
		for _, c := range slowParent.process.downstreams {
			if c.child.node == relay {
				c.shipper.Cursor = &slowCursor{Cursor: c.shipper.Cursor, simulation: s.simulation, interval: 200 * time.Millisecond}
			}
		}
		s.runFor(10 * time.Second)
		expected := s.checker.getLastCommitted().Sequence
		s.runFor(time.Second)
		s.expect(relay.process.log.Last().Sequence >= expected, "the relay has caught up")
		s.expectRecovery()
		s.expect(relay.getStatus().Parent == slowParent.id, "the relay returns to its planned parent")
	}, func(c *config) { c.relayCount = 1 })
}

// The rule needs a member that the plan has made a reader again. Its relay's snapshot never arrives.
func TestNeededVoterAwaitsNoSnapshotOfRelay(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		reader, relay, remote := s.findNode("reader1"), s.findNode("relay1"), s.findNode("voter3")
		setRole := func(role shard.Role) {
			s.store.updatePlan(func(plan *shard.Plan) { plan.Peers[reader.index].Role = role })
		}
		relay.powerOffIndefinitely()
		setRole(shard.RoleVoter)
		s.waitUntilAckSetHas(4)
		s.runFor(5 * time.Second)
		s.interruptAtEvent(shard.EventRebuild, relay.restorePower, func(*node) { s.separate(relay, s.nodes...) })
		reader.powerOffIndefinitely()
		s.extendLog(s.primary, 200)
		s.runFor(time.Second)
		remote.powerOffIndefinitely()
		setRole(shard.RoleReader)
		s.runFor(2 * maintenanceInterval)
		s.network.heal()
		s.separate(relay, s.listVoters()...)
		isRebuilt := false
		s.observeEvent = func(n *node, event shard.Event) {
			isRebuilt = isRebuilt || n == reader && event.Kind == shard.EventRebuild
		}
		reader.restorePower()
		s.expectWriteWithin(resumeTimeout)
		s.expect(isRebuilt, "the reader was behind the retained log")
	}, useThreeVoters, func(c *config) {
		c.rule, c.hasRemoteVoter, c.relayCount, c.readerCount, c.retentionSize = durability.CrossRegion, true, 1, 1, 2048
	})
}
