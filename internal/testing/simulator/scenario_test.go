package simulator

import (
	"errors"
	"flag"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

var scenarioSeedCount = flag.Uint64("scenario-seed-count", 10, "number of timings under which each scenario runs")

// forever outlasts every scenario.
const forever = time.Hour

// scenario is a simulation that a test scripts. It has every check of a random
// run, so many scripts only set up the state in which a broken rule fails one.
type scenario struct {
	*simulation
	// primary is the first primary, and others the remaining voters.
	primary *node
	others  []*node
	// epoch is that of primary.
	epoch gtid.Epoch
}

// newScenarioConfig returns the product's small topology, with a second relay.
func newScenarioConfig() config {
	return config{
		voterCount: 5, relayCount: 2, readerCount: 2, rule: durability.Majority, minAckSetSize: 2, formatVersion: shard.MaxFormatVersion,
		segmentSize: 2048, cacheSize: 4096, retentionSize: 1 << 20, maxAppendSize: 4096, recentEpochCount: gtid.RecentEpochCount,
		requestInterval: 20 * time.Millisecond, syncLatency: time.Millisecond,
		zoneLatency: time.Millisecond, regionLatency: 20 * time.Millisecond,
	}
}

func useThreeVoters(c *config) { c.voterCount = 3 }

func useOnlyVoters(c *config) { c.relayCount, c.readerCount = 0, 0 }

// runScenario runs script on a converged shard.
func runScenario(t *testing.T, script func(*scenario), edits ...func(*config)) {
	t.Helper()
	for seed := range *scenarioSeedCount {
		if err := runScenarioSeed(seed, script, edits...); err != nil {
			t.Fatalf("seed=%d: %v", seed, err)
		}
	}
}

func runScenarioSeed(seed uint64, script func(*scenario), edits ...func(*config)) error {
	config := newScenarioConfig()
	for _, edit := range edits {
		edit(&config)
	}
	s := &scenario{simulation: newSimulation(config, newRandom(seed), getTrace())}
	err := s.run(func() {
		s.expectRecovery()
		s.primary, s.epoch = s.getPrimary(), s.checker.commitEpoch
		s.others = removeNodes(s.listVoters(), s.primary)
		script(s)
	})
	if s.statistics["unmarked_rollback"] > 0 {
		return errors.New("the script ended early, since a voter inherited on an old disk")
	}
	return err
}

func removeNodes(nodes []*node, removed ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(removed, n) })
}

func (s *scenario) getPrimary() *node { return s.findPrimary() }

func (n *node) getStatus() shard.Status { return n.process.replica.GetStatus() }

func (s *scenario) expect(condition bool, expectation string) {
	if !condition {
		s.failf("scenario", "expected that %s%s", expectation, s.describeShard())
	}
}

func (s *scenario) waitUntil(expectation string, isDone func() bool) {
	s.expect(s.runUntil(resumeTimeout, isDone), expectation)
}

// expectWrites is stricter than P4: it accepts no reason for refusing writes.
func (s *scenario) expectWrites() { s.expect(s.checkWritesResume(), "writes resume") }

// expectRecovery ends all faults, and expects writes and the planned tree.
func (s *scenario) expectRecovery() {
	s.observeEvent = nil
	s.stopFaults()
	for _, n := range s.nodes {
		n.restorePower()
	}
	s.expectWrites()
	s.expect(s.checkConvergence(), "the shard follows the plan")
}

// expectNoEvent runs action, and expects no event of kind on any node meanwhile.
func (s *scenario) expectNoEvent(kind shard.EventKind, action func()) {
	count := s.statistics[string(kind)]
	action()
	s.expect(s.statistics[string(kind)] == count, "no event of kind="+string(kind)+" occurs")
}

// interruptAtEvent runs trigger, and then the simulation up to the next event of
// kind. It calls interrupt on that node before anything it then sent can arrive.
func (s *scenario) interruptAtEvent(kind shard.EventKind, trigger func(), interrupt func(*node)) *node {
	var interrupted *node
	s.observeEvent = func(n *node, event shard.Event) {
		if event.Kind == kind && interrupted == nil {
			interrupted = n
			s.schedule(0, func() { interrupt(n) })
		}
	}
	trigger()
	s.waitUntil("an event of kind="+string(kind)+" occurs", func() bool { return interrupted != nil })
	return interrupted
}

// separate cuts every link between n and others, in both directions.
func (s *scenario) separate(n *node, others ...*node) {
	for _, other := range others {
		s.network.cutBothWays(n.index, other.index, forever)
	}
}

func (s *scenario) separateFromStore(nodes ...*node) {
	for _, n := range nodes {
		s.network.cutBothWays(n.index, s.network.getStoreIndex(), forever)
	}
}

// extendLog makes the primary append frames at once.
func (s *scenario) extendLog(primary *node, frameCount int) {
	for range frameCount {
		primary.process.step(func() { s.clients.sendWrite(primary.process) })
	}
}

func (s *scenario) waitUntilBooted(nodes ...*node) {
	for _, n := range nodes {
		s.waitUntil("node="+n.id+" boots", func() bool {
			return n.getRunningProcess() != nil && n.getStatus().State != shard.StateStarting
		})
	}
}

// waitUntilIdle returns at a moment when every live voter has the primary's
// whole log, and the primary has committed it.
func (s *scenario) waitUntilIdle(primary *node) {
	s.waitUntil("no write is in flight", func() bool {
		last := primary.process.progress.Last
		return primary.process.progress.Commit == last && !slices.ContainsFunc(s.listVoters(), func(n *node) bool {
			return n.process != nil && n.process.progress.Synced < last
		})
	})
}

// leaveBehind cuts voter off from the primary, and commits a write without it.
func (s *scenario) leaveBehind(voter *node) {
	s.separate(s.getPrimary(), voter)
	s.expectWrites()
}

func (s *scenario) captureImage(n *node) {
	n.image = nil
	s.waitUntil("the disk is idle", func() bool {
		n.captureImage()
		return n.image != nil
	})
}

// allowPromotionOf makes candidate the only promotable voter.
func (s *scenario) allowPromotionOf(candidate *node) {
	s.store.updatePlan(func(plan *shard.Plan) {
		for index := range plan.Peers {
			plan.Peers[index].Promotable = index == candidate.index
		}
	})
	s.runFor(10 * time.Millisecond)
}

func (s *scenario) findVoterInOtherZone(n *node) *node {
	peers := s.store.plan.Peers
	return s.others[slices.IndexFunc(s.others, func(other *node) bool { return peers[other.index].Zone != peers[n.index].Zone })]
}
