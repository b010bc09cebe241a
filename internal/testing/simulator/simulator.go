// Package simulator runs one shard of the production protocol, disk, start-up and
// recovery planning code on a simulated network, disks, store and clock, and checks the promises
// P1 to P5 of docs/guarantees.md. A seed decides the topology, the workload,
// every delay and every fault, so a run replays exactly. See docs/simulator.md.
package simulator

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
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
	return v.Check != "P4" && v.Check != "P5" && v.Check != "convergence"
}

// Run simulates seed, and writes each step to trace unless that is nil. The
// error, if any, is a *ViolationError.
func Run(seed uint64, trace io.Writer) (Statistics, error) {
	random := newRandom(seed)
	s := newSimulation(drawConfig(random), random, trace)
	err := s.run(func() {
		s.injectFaults()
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
	})
	return s.statistics, err
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0x63617363616465)) }

// simulation is a shard and its environment. Only one goroutine runs at a time.
type simulation struct {
	config     config
	random     *rand.Rand
	trace      io.Writer
	statistics Statistics

	now    time.Duration
	events eventQueue
	// runningWorker is the coroutine that has control, or nil.
	runningWorker *worker

	nodes   []*node
	clones  []*node
	network network
	store   store
	clients clients
	checker checker
	// controller is nil while the operator edits the plan directly.
	controller *controller

	// observeEvent, if not nil, sees each protocol event. It must not call a Replica.
	observeEvent func(*node, shard.Event)
}

func newSimulation(config config, random *rand.Rand, trace io.Writer) *simulation {
	s := &simulation{config: config, random: random, trace: trace, statistics: Statistics{}}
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
func (s *simulation) run(script func()) (err error) {
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case unmarkedRollback:
			s.statistics["unmarked_rollback"]++
		case *ViolationError:
			err = recovered
		default:
			err = &ViolationError{"panic", s.now, fmt.Sprintf("%v\n%s", recovered, debug.Stack())}
		}
		if err != nil {
			s.tracef("checker", "%v", err)
		}
		for _, n := range s.listMachines() {
			if n.process != nil {
				n.process.stopWorkers()
			}
		}
		s.statistics["simulated_ms"] = int(s.now.Milliseconds())
		s.statistics["steps"] = int(s.events.pushCount)
	}()
	for _, n := range s.nodes {
		n.start()
	}
	s.clients.sendRequests()
	script()
	return nil
}

// failf ends the run with a violation of check.
func (s *simulation) failf(check, format string, arguments ...any) {
	panic(&ViolationError{check, s.now, fmt.Sprintf(format, arguments...)})
}

func (s *simulation) schedule(delay time.Duration, action func()) {
	s.events.push(event{time: s.now + delay, action: action})
}

func (s *simulation) runFor(duration time.Duration) {
	deadline := s.now + duration
	for s.events.getNextTime() <= deadline {
		next := s.events.pop()
		s.now = next.time
		if next.process != nil {
			next.process.step(next.action)
		} else {
			next.action()
		}
	}
	s.now = deadline
}

// runUntil reports whether isDone becomes true within timeout.
func (s *simulation) runUntil(timeout time.Duration, isDone func() bool) bool {
	const pollInterval = 20 * time.Millisecond
	for deadline := s.now + timeout; !isDone(); s.runFor(pollInterval) {
		if s.now >= deadline {
			return false
		}
	}
	return true
}

func (s *simulation) findNode(id string) *node {
	for _, n := range s.nodes {
		if n.id == id {
			return n
		}
	}
	return nil
}

func (s *simulation) tracef(subject, format string, arguments ...any) {
	if s.trace != nil {
		_, _ = fmt.Fprintf(s.trace, "%10.6f %-8s %s\n", s.now.Seconds(), subject, fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) drawChance(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

// drawDuration returns a uniform duration from low to high.
func (s *simulation) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

// drawSkewedDuration returns a duration up to high in which each of the seven
// highest binary orders of magnitude is equally likely.
func (s *simulation) drawSkewedDuration(high time.Duration) time.Duration {
	high = cmp.Or(high>>s.random.IntN(7), high)
	return s.drawDuration(high/2, high)
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func drawMilliseconds(random *rand.Rand, counts ...int) time.Duration {
	return time.Duration(drawElement(random, counts...)) * time.Millisecond
}
