// Package simulator runs shards of the production protocol, disk, start-up and
// recovery planning code on a simulated network, disks, store and clock, and checks the promises
// P1 to P5 of docs/guarantees.md. A seed decides the topology, the workload,
// every delay and every fault, so a run replays exactly. See docs/simulator.md.
package simulator

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cascade/internal/model/shard"
)

// Statistics counts what happened in one or more runs, by name.
type Statistics map[string]int

// ViolationError is a promise or an invariant that a run has broken.
type ViolationError struct {
	// Check names the promise ("P1") or the protocol rule ("C5").
	Check  string
	Time   time.Duration
	Detail string
}

func (v *ViolationError) Error() string {
	return fmt.Sprintf("%s violated at time=%s: %s", v.Check, v.Time, v.Detail)
}

// IsSafety is false if the shard only failed to make progress in time.
func (v *ViolationError) IsSafety() bool {
	return !slices.Contains([]string{"P4", "P5", "convergence", "settlement"}, v.Check)
}

// Run simulates seed, and writes each step to trace unless that is nil. The
// error, if any, is a *ViolationError.
func Run(seed uint64, trace io.Writer) (Statistics, error) {
	random := newRandom(seed)
	s := newSimulation(drawConfig(random), random, trace)
	return s.statistics, s.run(s.runFaultScript)
}

func (s *simulation) runFaultScript() {
	s.injectFaults()
	s.checkAfterFaults()
}

// checkAfterFaults ends the faults, and checks P4 and convergence.
func (s *simulation) checkAfterFaults() {
	s.stopFaults()
	s.checkRecoveryWithDeadNodes()
	if !s.checkRecovery() {
		s.checkBlockedShard()
		return
	}
	// Damage that no node has found yet is a fault still to come.
	if !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.hasDamagedLog }) && s.drawChance(0.25) {
		s.checkMarksSpread()
		s.checkFaultTolerance()
	}
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0x63617363616465)) }

// simulation is a shard with its machines, network and store.
type simulation struct {
	*environment
	config config
	// clusterShard is nil unless the shard is part of a cluster.
	clusterShard *clusterShard

	nodes   []*node
	clones  []*node
	network network
	store   store
	// standbyStores holds the stores of the other controller groups.
	standbyStores []*store
	clients       clients
	checker       checker
	// controller is nil while the operator edits the plan directly. Among several groups, it is that of the last recovery.
	controller *controller

	// observeEvent, if not nil, sees each protocol event. It must not call a Replica.
	observeEvent func(*node, shard.Event)
}

func newSimulation(config config, random *rand.Rand, trace io.Writer) *simulation {
	return newShard(newEnvironment(random, trace), config, nil)
}

func newShard(e *environment, config config, clusterShard *clusterShard) *simulation {
	s := &simulation{environment: e, config: config, clusterShard: clusterShard}
	s.tracef("config", "%+v", config)
	plan := config.buildPlan()
	for index, peer := range plan.Peers {
		s.nodes = append(s.nodes, newNode(s, index, peer))
	}
	s.network = newNetwork(s)
	s.store = newStore(s, plan)
	s.clients = clients{simulation: s}
	s.checker = newChecker(s)
	return s
}

// run starts the nodes and the clients, calls script, and returns the first violation.
func (s *simulation) run(script func()) error {
	defer s.stopMachines()
	return s.catchViolation(func() {
		s.startMachines()
		script()
	})
}

func (s *simulation) startMachines() {
	for _, n := range s.nodes {
		n.start()
	}
	s.clients.sendRequests()
}

func (s *simulation) stopMachines() {
	for _, n := range s.listMachines() {
		if n.process != nil {
			n.process.stopWorkers()
		}
	}
}

func (s *simulation) failf(check, format string, arguments ...any) {
	if s.clusterShard != nil {
		format = fmt.Sprintf("shard=%d: %s", s.clusterShard.shardIndex, format)
	}
	s.environment.failf(check, format, arguments...)
}

func (s *simulation) tracef(subject, format string, arguments ...any) {
	if s.trace != nil && s.clusterShard != nil {
		subject = fmt.Sprintf("s%d-%s", s.clusterShard.shardIndex, subject)
	}
	s.environment.tracef(subject, format, arguments...)
}

func (s *simulation) findNode(id string) *node {
	for _, n := range s.nodes {
		if n.id == id {
			return n
		}
	}
	return nil
}
