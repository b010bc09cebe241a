package simulator

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/replication/protocol"
)

func TestSplitSeeds(t *testing.T) {
	t.Parallel()
	runClusterSeeds(t, RunSplits, "split_done", "split_canceled", "started_split_of_child", "lossy_recovery", "checked_pause",
		"snapshot_of_source", "reply_moved", "duplicate_across_fork", "checked_increment")
}

func TestForkLossSeeds(t *testing.T) {
	t.Parallel()
	runClusterSeeds(t, RunForkLosses, "committed_fork", "imposed_fork", "shared_frames_of_source", "shared_frames_of_child", "joint_recovery", "fork_imposed_without_store")
}

func TestSplitSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	requireExactReplays(t, addBubble(t, RunSplits), (*scenarioSeedCount+2)/3)
}

// A scenario's logs hold a few seconds of writes, or all.
const shortRetention, ampleRetention = 8 << 10, 1 << 20

// runSplitScenario calls test with the split of a healthy shard, whose controller stops once the child is ready.
func runSplitScenario(t *testing.T, retentionSize int64, test func(sp *splitter)) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(newEnvironment(newRandom(1), getTrace()))
		config := drawConfig(c.random)
		config.voterCount, config.rule, config.hasRemoteVoter, config.formatVersion = 3, durability.Majority, false, shard.MaxFormatVersion
		config.minAckSetSize, config.retentionSize, config.requestInterval = 2, retentionSize, 40*time.Millisecond
		config.relayCount, config.readerCount, config.hasDistantZones, config.maxAppendSize = 1, 1, true, 1
		c.addShard(config).startController()
		if err := c.run(func() {
			sp := c.startReadySplit(c.shards[0])
			sp.stoppedUntil = time.Hour
			test(sp)
			c.finishSplits()
		}); err != nil {
			t.Fatal(err)
		}
	})
}

// waitForResult repeats call on the primary of s until it has a result or an error.
func waitForResult(s *simulation, call func(*protocol.Replica, split.Split) (*split.Result, error), request split.Split) (result *split.Result, err error) {
	s.runUntil(resumeTimeout, func() bool {
		p := s.findPrimary().process
		p.step(func() { result, err = call(p.replica, request) })
		return result != nil || err != nil
	})
	return result, err
}

func (sp *splitter) requireFork() {
	if result, err := waitForResult(sp.source, (*protocol.Replica).RequestFork, sp.request); err != nil || result == nil || result.Fork == nil {
		sp.failf("H1", "result=%+v, error=%v; expected a fork", result, err)
	}
}

// separateFromOwnShard leaves n only its links to the store and to the other shards.
func (n *node) separateFromOwnShard(duration time.Duration) {
	for _, other := range n.nodes {
		n.network.cutBothWays(n.index, other.index, duration)
	}
}

func TestLateNodeOfChildIsNotCurrentWithTheSource(t *testing.T) {
	for _, sourceDuration := range []time.Duration{0, 300 * time.Millisecond} {
		runSplitScenario(t, ampleRetention, func(sp *splitter) {
			late := sp.child.listVoters()[2]
			late.kill()
			sp.requireFork()
			sp.runFor(sourceDuration)
			sp.source.clients.isStopped = true
			sp.runFor(2 * time.Second) // The child's history passes the source's.
			late.separateFromOwnShard(4 * time.Second)
			late.start()
			if sp.runFor(3900 * time.Millisecond); late.process.log.Last() != sp.oracle.fork {
				sp.failf("H2", "node=%s has last=%s; expected fork=%s", late.id, late.process.log.Last(), sp.oracle.fork)
			}
			sp.source.clients.isStopped = false
			sp.source.clients.sendRequests()
		})
	}
}

func TestChildTakesNoSnapshotFromAfterTheFork(t *testing.T) {
	runSplitScenario(t, shortRetention, func(sp *splitter) {
		sp.runFor(10 * time.Second) // The source purges its log.
		sp.requireFork()
		sp.runFor(time.Second)
		emptied := sp.child.nodes[0]
		emptied.emptyDisk(0)
		emptied.separateFromOwnShard(2 * resumeTimeout)
		isRebuilding := func() bool {
			p := emptied.getRunningProcess()
			return p != nil && p.replica.GetStatus().State == shard.StateRebuilding
		}
		sp.runUntil(resumeTimeout, isRebuilding) // Each silent node that its random search asks first costs a timeout.
		if sp.runFor(7 * time.Second); !isRebuilding() || emptied.process.log.Last().Sequence > 0 {
			sp.failf("H2", "node=%s has last=%s; expected it to wait for a snapshot", emptied.id, emptied.process.log.Last())
		}
	})
}

func TestForcedFailoverOfSourceTakesOnlySharedFramesFromChild(t *testing.T) {
	runSplitScenario(t, ampleRetention, func(sp *splitter) {
		sp.source.cutOffDistantRegion(8 * time.Second)
		sp.runFor(300 * time.Millisecond)
		sp.requireFork()
		sp.runFor(time.Second)
		for _, s := range sp.shards {
			s.config.maxAppendSize = 4096 // One message has the fork and the child's own frames.
		}
		sp.source.loseRegion(8 * time.Second)
		if sp.runFor(6 * time.Second); len(sp.source.checker.branches) != 2 || !sp.source.checker.contains(sp.oracle.fork) || !sp.source.observeOwnShard().IsWritable() {
			sp.failf("H8", "the source has not continued from fork=%s%s", sp.oracle.fork, sp.source.describeShard())
		}
	})
}

func TestFencedNodeReportsItsForks(t *testing.T) {
	runSplitScenario(t, ampleRetention, func(sp *splitter) {
		sp.requireFork()
		sp.runFor(time.Second)
		fenced := sp.source.nodes[0]
		fenced.process.restartWithStore("recovery", nil)
		if sp.runFor(100 * time.Millisecond); fenced.process.replica.GetStatus().Ownership.FindFork(sp.request.Child) == nil {
			sp.failf("H6", "node=%s has status=%+v; expected the fork", fenced.id, fenced.process.replica.GetStatus())
		}
		fenced.emptyDisk(0)
	})
}

func TestChildThatIsDownAtTheForkTakesItLater(t *testing.T) {
	runSplitScenario(t, shortRetention, func(sp *splitter) {
		for _, n := range sp.child.nodes {
			n.powerOff()
		}
		sp.requireFork()
		sp.runFor(20 * time.Second) // The source writes several times its retention.
	})
}

func TestAbortEndsDelayedFork(t *testing.T) {
	runSplitScenario(t, ampleRetention, func(sp *splitter) {
		for _, call := range []func(*protocol.Replica, split.Split) (*split.Result, error){(*protocol.Replica).RequestSplitAbort, (*protocol.Replica).RequestFork} {
			if result, err := waitForResult(sp.source, call, sp.request); err != nil || result.Fork != nil {
				sp.failf("H4", "result=%+v, error=%v; expected no fork", result, err)
			}
			sp.source.findPrimary().losePower(time.Second)
			sp.runFor(2 * time.Second)
		}
	})
}

func TestImpossibleSplitDoesNotFork(t *testing.T) {
	runSplitScenario(t, ampleRetention, func(sp *splitter) {
		sp.stoppedUntil = 0
		sp.runUntil(resumeTimeout, func() bool { return !sp.getState().IsUnfinished() })
		valid := split.Split{ID: "second", Source: 1, Child: 2, Slots: sp.request.Slots[:1], SourceRevision: 9, ChildEpoch: sp.request.ChildEpoch.ComputeForkEpoch(0)}
		for name, change := range map[string]func(*split.Split){
			"foreign slots":      func(s *split.Split) { s.Slots = sp.slots.ListRanges(0)[:1] },
			"earlier generation": func(s *split.Split) { s.ChildEpoch = sp.request.ChildEpoch },
			"later generation":   func(s *split.Split) { s.ChildEpoch = s.ChildEpoch.ComputeForkEpoch(0) },
			"other source":       func(s *split.Split) { s.Source = 0 },
		} {
			request := valid
			change(&request)
			if result, err := waitForResult(sp.child, (*protocol.Replica).RequestFork, request); err == nil && (result == nil || result.Fork != nil) {
				sp.failf("H4", "%s: result=%+v; expected a refusal", name, result)
			}
		}
	})
}

func TestSplitNeedsFormatVersion5(t *testing.T) {
	config := drawConfig(newRandom(1))
	config.formatVersion = shard.FormatVersion4
	s := newSimulation(config, newRandom(1), getTrace())
	if err := s.run(func() {
		s.runUntil(resumeTimeout, func() bool { return s.clients.lastWriteSentAt > 0 })
		request := split.Split{ID: "split", Child: 1, Slots: hashslot.Ranges{{}}, ChildEpoch: gtid.Epoch(0).ComputeForkEpoch(0)}
		if _, err := waitForResult(s, (*protocol.Replica).RequestSplitAbort, request); err == nil || !strings.Contains(err.Error(), "format_version=5") {
			s.failf("H1", "error=%v; expected one that names the format version", err)
		}
	}); err != nil {
		t.Fatal(err)
	}
}
