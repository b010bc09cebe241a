package simulator

import (
	"io"
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

var voterRegions = []string{homeRegion, "east", "west"}

// regionFaults take the whole region of a node away.
var regionFaults = []fault{
	{"region_power_loss", injectInRegion((*node).losePower)},
	{"region_kill", injectInRegion(func(n *node, duration time.Duration) { n.kill(); n.schedule(duration, n.start) })},
	{"region_pause", injectInRegion((*node).pause)},
	{"region_partition", func(n *node, duration time.Duration) {
		n.cutOff(duration, func(index int) bool { return index < len(n.nodes) && n.nodes[index].region == n.region })
	}},
}

func injectInRegion(inject func(*node, time.Duration)) func(*node, time.Duration) {
	return func(n *node, duration time.Duration) {
		for _, other := range n.listRegion(n.region) {
			inject(other, duration)
		}
	}
}

func (s *simulation) listRegion(region string) []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.region != region })
}

// RunRegions is Run for a shard under region_majority, which loses one region after another.
func RunRegions(seed uint64, trace io.Writer) (Statistics, error) {
	random := newRandom(seed)
	config := drawConfig(random)
	config.voterCount, config.hasThreeRegions, config.hasRemoteVoter = drawElement(random, 3, 5, 5, 5, 6, 7), true, false
	config.rule, config.formatVersion = durability.RegionMajority, shard.MaxFormatVersion
	s := newSimulation(config, random, trace)
	err := s.run(func() {
		if s.runFor(s.drawDuration(0, time.Second)); s.drawChance(0.5) {
			s.runFaults(slices.Concat(s.drawFaults(faults), s.drawFaults(regionFaults)), 8*time.Second)
		}
		s.stopFaults()
		s.store.updatePlan(func(plan *shard.Plan) { plan.Rule = durability.RegionMajority })
		// A packet that a fault has delayed, or damage that no node has found yet, is a fault still to come.
		if s.runFor(maxMessageDelay); !s.checkRecovery() || slices.ContainsFunc(s.nodes, func(n *node) bool { return n.hasDamagedLog }) {
			return
		}
		for range 2 + s.random.IntN(3) {
			s.checkRegionLoss()
		}
		s.checkRecovery()
		s.checkPrimaryReturns()
	})
	return s.statistics, err
}

// RunRegionOperations is RunOperations for a shard that starts under region_majority.
func RunRegionOperations(seed uint64, trace io.Writer) (Statistics, error) {
	random := newRandom(seed)
	config := drawConfig(random).addSpareVoters()
	config.rule, config.hasThreeRegions, config.hasRemoteVoter = durability.RegionMajority, true, false
	s := newSimulation(config, random, trace)
	s.startControllerWithSpares()
	return s.statistics, s.run(s.runOperationsScript)
}

// isSurplusVoter reports whether region_majority keeps voter n out of the ack set, since its region would have half of it.
func (c *checker) isSurplusVoter(n *node) bool {
	others := slices.DeleteFunc(slices.Clone(c.configuration.AckSet), func(member durability.Member) bool { return member.Region == n.region })
	_, isMember := c.configuration.FindMember(n.id)
	return c.configuration.Rule == durability.RegionMajority && !isMember && 2*len(others) <= len(c.configuration.AckSet)+1
}

// checkRegionLoss takes one region away until a write has been acknowledged without it, and for a random time after that.
// It accepts no reason for refusing writes. The next loss may begin as soon as the region's machines run again.
func (s *simulation) checkRegionLoss() {
	lost, chosen := s.drawNode(), drawElement(s.random, regionFaults...)
	s.tracef("FAULT", "%s region=%s", chosen.name, lost.region)
	s.statistics["fault_"+chosen.name]++
	if lost.region == s.findPrimary().region {
		s.statistics["primary_region_loss"]++
	}
	chosen.inject(lost, time.Hour)
	s.store.disconnect(s.drawDuration(0, 2*time.Second)) // Its leader may have been there.
	lostAt := s.now
	if !s.runUntil(resumeTimeout, func() bool { return s.clients.lastWriteSentAt > lostAt }) {
		s.failf("P4", "no write was acknowledged within timeout=%s of the loss of region=%s%s", resumeTimeout, lost.region, s.describeShard())
	}
	s.runFor(s.drawSkewedDuration(maxFaultDuration))
	s.repairMachines()
	s.runFor(s.drawSkewedDuration(2 * time.Second))
}

func (s *simulation) checkPrimaryReturns() {
	if s.findPrimary().region == homeRegion {
		return
	}
	if !s.runUntil(resumeTimeout, func() bool { return s.findPrimary().region == homeRegion }) {
		s.failf("convergence", "the primary has not returned to region=%s within timeout=%s%s", homeRegion, resumeTimeout, s.describeShard())
	}
	s.statistics["returned_primary"]++
}

// checkRegionsAreSpared checks that, under region_majority, the members outside each region can commit and elect (A7).
func (c *checker) checkRegionsAreSpared(p *process, configuration durability.Configuration) {
	if configuration.Rule != durability.RegionMajority {
		return
	}
	for _, lost := range configuration.AckSet {
		isLost := func(member durability.Member) bool { return member.Region == lost.Region }
		if !isRuleMet(configuration, slices.DeleteFunc(slices.Clone(configuration.AckSet), isLost)) ||
			!isElectionWon(durability.Membership{Current: configuration}, func(member durability.Member) bool { return !isLost(member) }) {
			c.failf("A7", "primary=%s commits by %+v, which needs region=%s", p.id, configuration, lost.Region)
		}
	}
}
