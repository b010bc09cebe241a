package simulator

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

// maxFaultDuration is longer than every timeout of the protocol.
const maxFaultDuration = 6 * time.Second

// fault is something that can happen to a node, for a duration if it has one.
type fault struct {
	name   string
	inject func(n *node, duration time.Duration)
}

var faults = []fault{
	{"kill", func(n *node, duration time.Duration) { n.kill(); n.schedule(duration, n.start) }},
	{"power_loss", (*node).losePower},
	{"power_loss_everywhere", (*node).losePowerEverywhere},
	{"pause", (*node).pause},
	{"slow_processor", (*node).throttleProcessor},
	{"clock_jump", func(n *node, duration time.Duration) {
		n.clockOffset += drawElement(n.random, -600*duration, -duration, duration, 600*duration)
	}},

	{"isolate", (*node).isolate},
	{"partition", (*node).partition},
	{"cut_link", func(n *node, duration time.Duration) { n.network.cut(n.index, n.drawNode().index, duration) }},
	{"slow_link", (*node).throttleLink},
	{"break_connection", (*node).breakConnection},
	{"store_link", func(n *node, duration time.Duration) {
		ends := []int{n.index, n.network.getStoreIndex()}
		direction := n.random.IntN(2)
		n.network.cut(ends[direction], ends[1-direction], duration)
	}},
	{"store_outage", func(n *node, duration time.Duration) { n.store.disconnect(duration) }},
	{"store_restore", (*node).restoreStore},

	{"disk_stall", func(n *node, duration time.Duration) { n.diskStalledUntil = n.now + duration }},
	{"apply_stall", func(n *node, duration time.Duration) { n.applyStalledUntil = n.now + duration }},
	{"slow_reads", func(n *node, duration time.Duration) {
		n.service.ReadLatency = duration / 10
		n.schedule(duration, func() { n.service.ReadLatency = 0 })
	}},
	{"disk_full", func(n *node, duration time.Duration) {
		n.disk.isFull = true
		n.schedule(duration, func() { n.disk.isFull = false })
	}},
	{"fsync_error", func(n *node, _ time.Duration) { n.disk.isSyncFailing = true }},
	{"empty_disk", guardDataLoss((*node).emptyDisk)},
	{"old_disk", guardDataLoss((*node).restoreOldDisk)},
	{"copied_disk", guardDataLoss((*node).copyDisk)},
	{"moved_disk", (*node).moveDisk},
	{"running_clone", (*node).runClone},
	{"bit_flip", guardDataLoss((*node).flipBit)},
	{"zeroed_log_tail", guardDataLoss((*node).zeroLogTail)},
	{"errant_frames", guardDataLoss(func(n *node, duration time.Duration) bool { return n.forgeFrames(duration, false) })},
	{"unsealed_frames", guardDataLoss(func(n *node, duration time.Duration) bool { return n.forgeFrames(duration, true) })},

	{"reparent", func(n *node, _ time.Duration) { n.reparentAtRandom() }},
	{"switchover", func(n *node, _ time.Duration) { n.requestSwitchover(drawElement(n.random, "", n.drawNode().id)) }},
	{"change_rule", (*node).changeRule},
	{"change_peer", (*node).changePeer},
}

// injectFaults runs the faulty part of a seed. Each seed enables its own subset
// of the faults, since a fault that is always on can hide the effects of another.
func (s *simulation) injectFaults() {
	for range drawElement(s.random, 0, 0, 1, 3) {
		drawElement(s.random, s.listVoters()...).reparent(drawElement(s.random, s.listVoters()...).id)
	}
	s.schedule(s.drawDuration(0, 8*time.Second), s.activateFormat)
	s.runFor(s.drawDuration(0, time.Second))
	if s.drawChance(0.04) {
		s.checkReparenting()
		return
	}
	s.runFaults(s.drawFaults(faults), 8*time.Second)
}

func (s *simulation) drawFaults(choices []fault) []fault {
	share := drawElement(s.random, 0.15, 0.3, 0.6)
	enabled := slices.DeleteFunc(slices.Clone(choices), func(fault) bool { return !s.drawChance(share) })
	return append(enabled, drawElement(s.random, choices...))
}

func (s *simulation) runFaults(enabled []fault, maxDuration time.Duration) {
	s.network.lossProbability = drawElement(s.random, 0, 0, 0.02, 0.2)
	s.network.duplicateProbability = drawElement(s.random, 0, 0.05, 0.3)
	s.network.delayProbability = drawElement(s.random, 0, 0, 0.002, 0.02)

	isInjecting := true
	inject := func(n *node) {
		if isInjecting {
			chosen, duration := drawElement(s.random, enabled...), s.drawSkewedDuration(maxFaultDuration)
			s.tracef("FAULT", "%s node=%s duration=%s", chosen.name, n.id, duration)
			s.statistics["fault_"+chosen.name]++
			chosen.inject(n, duration)
		}
	}
	// Faults aimed at a node that has just taken a step reach the short
	// windows of a failover far more often than faults at random times.
	aimProbability := drawElement(s.random, 0, 0.05, 0.2)
	s.observeEvent = func(n *node, event shard.Event) {
		if event.Kind != shard.EventReparented && s.drawChance(aimProbability) {
			s.schedule(s.drawSkewedDuration(4*s.config.syncLatency), func() { inject(n) })
		}
	}
	interval := drawMilliseconds(s.random, 200, 600, 1500)
	for end := s.now + s.drawDuration(2*time.Second, maxDuration); s.now < end; s.runFor(s.drawDuration(0, interval)) {
		s.drawNode().captureImage()
		inject(s.drawNode())
	}
	isInjecting, s.observeEvent = false, nil
}

// drawNode favours the primary, and then the voters.
func (s *simulation) drawNode() *node {
	if primary := s.findPrimary(); primary != nil && s.drawChance(0.3) {
		return primary
	}
	return drawElement(s.random, drawElement(s.random, s.nodes, s.listVoters())...)
}

// findPrimary returns the node that committed last, or nil.
func (s *simulation) findPrimary() *node { return s.findNode(s.checker.configuration.Primary) }

// listVoters returns the nodes that the first plan makes voters.
func (s *simulation) listVoters() []*node { return s.nodes[len(s.nodes)-s.config.voterCount:] }

// stopFaults ends every fault, and leaves a plan that the shard can follow.
func (s *simulation) stopFaults() {
	s.repairMachines()
	s.repairPlan()
}

func (s *simulation) repairMachines() {
	s.tracef("FAULT", "all faults stop")
	s.network.heal()
	for _, n := range s.nodes {
		n.diskStalledUntil, n.applyStalledUntil, n.disk.isFull, n.disk.isSyncFailing = 0, 0, false, false
		n.slowLinkUntil, n.slowProcessorUntil, n.service = 0, 0, election.Service{}
		n.pause(0)
		n.start()
	}
}

func (n *node) losePower(duration time.Duration) {
	n.powerOff()
	n.schedule(duration, n.start)
}

func (n *node) losePowerEverywhere(duration time.Duration) {
	for _, other := range n.nodes {
		other.losePower(n.drawDuration(0, duration))
	}
}

func (n *node) throttleLink(duration time.Duration) { n.slowLinkUntil = n.now + duration }

// throttleProcessor lets the process run only briefly between pauses.
func (n *node) throttleProcessor(duration time.Duration) {
	n.slowProcessorUntil = n.now + duration
	var preempt func()
	preempt = func() {
		if n.now < n.slowProcessorUntil {
			pauseDuration := n.drawSkewedDuration(failureTimeout)
			n.pause(pauseDuration)
			n.schedule(pauseDuration+pauseDuration/10, preempt)
		}
	}
	preempt()
}

// isolate cuts n off from the other nodes, in one direction or both.
func (n *node) isolate(duration time.Duration) {
	n.cutOff(duration, func(index int) bool { return index == n.index })
}

// partition cuts n and a random half of the endpoints off from the rest.
func (n *node) partition(duration time.Duration) {
	side := n.random.Uint64() | 1<<n.index
	n.cutOff(duration, func(index int) bool { return side>>index&1 == 1 })
}

func (n *node) cutOff(duration time.Duration, isInside func(index int) bool) {
	const outbound, inbound = 1, 2
	directions := drawElement(n.random, outbound, inbound, outbound|inbound, outbound|inbound)
	endpointCount := len(n.nodes) + n.random.IntN(2) // With or without the store.
	for inside := range endpointCount {
		for outside := range endpointCount {
			if isInside(inside) && !isInside(outside) {
				n.network.cut(inside, outside, duration*time.Duration(directions&outbound))
				n.network.cut(outside, inside, duration*time.Duration(directions/inbound))
			}
		}
	}
}

// breakConnection resets one of n's connections. Each end learns of it at its own time.
func (n *node) breakConnection(duration time.Duration) {
	if p := n.process; p != nil && len(p.streams)+len(p.downstreams) > 0 {
		c := drawElement(n.random, slices.Concat(p.streams, p.downstreams)...)
		first := drawElement(n.random, &c.child, &c.parent)
		first.reset()
		n.schedule(duration/8, first.peer.reset)
	}
}
