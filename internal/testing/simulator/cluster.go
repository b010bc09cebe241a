package simulator

import (
	"fmt"
	"io"
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/executor"
)

// cluster is several shards on one clock. Each node also runs the production executor and commands.
type cluster struct {
	*environment
	shards []*simulation
	// slots is replaced when a slot changes its owner.
	slots, initialSlots *hashslot.Map
	requiresTimedKeys   bool
	maxBacklogSize      int
	// sizeDivisor and queueSize, unless 0, lower the limits of the executors and the dispatchers.
	sizeDivisor, queueSize int
	// afterFaults, unless nil, precedes the checks of the payments.
	afterFaults func()

	// minClockOffset and maxClockOffset are the extremes of any node so far.
	minClockOffset, maxClockOffset time.Duration
	// unorderedTimes lists the frame times at which a cut need not be consistent.
	unorderedTimes []timeRange
	routes         map[*node]*cachedRoutes
	// lastHeardAt holds when a shard last got a message from each history of another.
	lastHeardAt map[listener]time.Duration
	// firstReceiptAt holds when a source first got a receipt from each epoch of a destination, once the links had healed.
	firstReceiptAt map[listener]time.Duration
	// journalIndexes stands for that of each shard's primary.
	journalIndexes map[int]*command.JournalIndex

	// splits lists those that have started.
	splits []*splitter
	// needsSurvivors gives runSplits two first shards, whose other region can take over.
	needsSurvivors bool
	// onForkRequest, unless nil, is called whenever a controller calls the source of a split, and may delay that call.
	onForkRequest func(*splitter) (delay time.Duration)
	links         shardLinks
	payers        payers
	// scripts holds the coroutine of each shard's faults and checks that has not ended.
	scripts []*script
}

// RunCluster is Run for two to four shards with payments. Each shard has the faults and checks of Run or RunOperations.
// The product's serving code reads the time itself, so the caller must be in a bubble of testing/synctest.
func RunCluster(seed uint64, trace io.Writer) (Statistics, error) {
	c := newCluster(newEnvironment(newRandom(seed), trace))
	c.payers.retention = drawMilliseconds(c.random, 0, 0, 0, 0, 50, 1000, 5000)
	operationsShare := drawElement(c.random, 0, 0, 0.6)
	return c.runShards(c.drawShardCount(), func(config config) func() {
		if c.drawChance(operationsShare) {
			return c.addShardWithController(config).runOperationsScript
		}
		return c.addShard(config).runFaultScript
	})
}

// RunLosses is RunCluster with forced failovers that lose acknowledged writes, on one end of a channel or on both.
func RunLosses(seed uint64, trace io.Writer) (Statistics, error) {
	c := newCluster(newEnvironment(newRandom(seed), trace))
	if c.drawChance(0.15) { // Most repairs would find their journals expired.
		c.payers.retention = drawMilliseconds(c.random, 1000, 5000)
	}
	return c.runLosses()
}

func (c *cluster) runLosses() (Statistics, error) {
	return c.runShards(c.drawShardCount(), func(config config) func() {
		if len(c.shards) == 0 || c.drawChance(0.4) {
			config.voterCount, config.rule, config.minAckSetSize = 5, durability.Majority, 2
			return c.addShardWithController(config).runLossScript
		}
		config.formatVersion = shard.MaxFormatVersion
		return c.addShard(config).stopFaults
	})
}

func (c *cluster) drawShardCount() int { return drawElement(c.random, 2, 2, 2, 3, 4) }

// runShards calls addShard for each shard, runs the scripts that it returns beside the payers, and then checks the payments.
func (c *cluster) runShards(shardCount int, addShard func(config) (script func())) (Statistics, error) {
	var scripts []func()
	for range shardCount {
		config := drawConfig(c.random)
		config.relayCount, config.readerCount = min(config.relayCount, 1), min(config.readerCount, 1)
		config.formatVersion = shard.MaxFormatVersion
		if c.drawChance(0.15) && c.payers.holders == nil {
			config.formatVersion = shard.MinFormatVersion
		}
		scripts = append(scripts, addShard(config))
	}
	err := c.run(func() {
		for _, run := range scripts {
			c.startScript(run)
		}
		c.links.startFaults()
		c.payers.start()
		if c.drawChance(0.3) {
			c.startScript(c.fillDisks)
		}
		if c.drawChance(0.3) {
			c.startScript(func() { c.reconcileDuringFaults(c.drawChance(0.5)) })
		}
		c.runUntil(time.Hour, func() bool { return len(c.scripts) == 0 })
		if c.links.heal(); c.afterFaults != nil {
			c.afterFaults()
		}
		c.checkPayments()
	})
	return c.statistics, err
}

func newCluster(e *environment) *cluster {
	time.Sleep(time.Until(startTime))
	e.advanceClock = time.Sleep
	c := &cluster{environment: e, requiresTimedKeys: e.drawChance(0.3), maxBacklogSize: drawElement(e.random, 0, 0, 0, 500)}
	c.routes, c.lastHeardAt, c.firstReceiptAt = map[*node]*cachedRoutes{}, map[listener]time.Duration{}, map[listener]time.Duration{}
	c.journalIndexes = map[int]*command.JournalIndex{}
	c.links, c.payers = shardLinks{cluster: c, cutUntil: map[[2]int]time.Duration{}}, payers{cluster: c, atomicShare: 0.25, tagCount: 2, hasFullAccounts: true}
	return c
}

// addShard returns a shard whose nodes have not started. It owns no slot until slots is replaced.
func (c *cluster) addShard(config config) *simulation {
	s := newShard(c.environment, config, newClusterShard(c, len(c.shards)))
	maxClockOffset := drawMilliseconds(c.random, 0, 5, 2000, 20_000)
	for _, n := range s.nodes {
		n.clockOffset = c.drawDuration(-maxClockOffset, maxClockOffset)
	}
	c.shards = append(c.shards, s)
	return s
}

func (c *cluster) addShardWithController(config config) *simulation {
	s := c.addShard(config.addSpareVoters())
	s.startControllerWithSpares()
	return s
}

// run gives each shard an even share of the slots, starts them, calls script, and returns the first violation.
func (c *cluster) run(script func()) error {
	c.slots = hashslot.NewEvenMap(len(c.shards))
	c.initialSlots = c.slots
	defer func() {
		for _, running := range c.scripts {
			running.stop()
		}
		for _, s := range c.shards {
			s.stopMachines()
		}
	}()
	return c.catchViolation(func() {
		for _, s := range c.shards {
			s.startMachines()
		}
		script()
	})
}

// fillDisks is a script in which the primaries of one shard at a time refuse new data.
func (c *cluster) fillDisks() {
	for end := c.now + paymentDuration/2; c.now < end; {
		c.runFor(c.drawDuration(0, 3*time.Second))
		s, duration := drawElement(c.random, c.shards...), c.drawSkewedDuration(2*time.Second)
		s.tracef("FAULT", "low_space duration=%s", duration)
		c.statistics["fault_low_space"]++
		s.clusterShard.lowSpaceUntil, s.clusterShard.spaceError = c.now+duration, drawElement(c.random, errLowSpace, executor.ErrNoSpaceForRemovals)
		c.runFor(duration)
	}
}

// findTag returns a hash tag whose slot belongs to the shard.
func (c *cluster) findTag(shardIndex int) string {
	for number := 0; ; number++ {
		if tag := fmt.Sprintf("{%d}", number); c.slots.GetKeyOwner(tag) == shardIndex {
			return tag
		}
	}
}

// drawReceiver returns the node to which a router sends a request for the shard: mostly one that acts as a primary, deposed or not.
func (c *cluster) drawReceiver(shardIndex int) *node {
	nodes := c.shards[shardIndex].nodes
	primaries := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.process == nil || n.process.progress.LeaderEpoch == 0 })
	if len(primaries) > 0 && c.drawChance(0.95) {
		nodes = primaries
	}
	return drawElement(c.random, nodes...)
}
