package simulator

import (
	"time"

	"example.com/cascade/internal/model/shard"
)

// reparent moves n under parent, unless that would make a cycle (T1).
func (n *node) reparent(parent string) {
	for ancestor := parent; ancestor != ""; ancestor = n.store.plan.Peers[n.findNode(ancestor).index].Parent {
		if ancestor == n.id {
			return
		}
	}
	n.tracef("operator", "move node=%s under parent=%q", n.id, parent)
	n.store.updatePlan(func(plan *shard.Plan) { plan.Peers[n.index].Parent = parent })
}

func (n *node) reparentAtRandom() {
	n.reparent(drawElement(n.random, "", n.drawNode().id, drawElement(n.random, n.nodes...).id))
}

// requestSwitchover asks the published primary to hand its role to target.
func (s *simulation) requestSwitchover(target string) {
	if primary := s.findPrimary(); primary != nil && primary.getRunningProcess() != nil {
		p := primary.process
		p.step(func() {
			chosen, err := p.replica.StartSwitchover(target)
			s.tracef("operator", "switchover from primary=%s to target=%s: error=%v", p.id, chosen, err)
		})
	}
}

// activateFormat ends an upgrade.
func (s *simulation) activateFormat() {
	s.store.updatePlan(func(plan *shard.Plan) { plan.FormatVersion = shard.MaxFormatVersion })
}

func (n *node) changeRule(time.Duration) {
	n.store.updatePlan(func(plan *shard.Plan) { plan.Rule = drawElement(n.random, n.config.listRules()...) })
}

func (n *node) changePeer(time.Duration) {
	n.store.updatePlan(func(plan *shard.Plan) {
		switch peer := &plan.Peers[n.index]; n.random.IntN(6) {
		case 0, 1:
			peer.Drained = !peer.Drained
		case 2:
			peer.Promotable = !peer.Promotable
		case 3:
			peer.Role = drawElement(n.random, shard.RoleVoter, shard.RoleReader)
		case 4:
			plan.PreferredPrimary = n.id
		default:
			plan.FailoverPaused = !plan.FailoverPaused
		}
		n.tracef("operator", "%+v failover_paused=%t", plan.Peers[n.index], plan.FailoverPaused)
	})
}

// repairPlan restores the first plan's roles. The tree stays.
func (s *simulation) repairPlan() {
	peers := s.config.buildPlan().Peers
	for index := range peers {
		peers[index].Parent = s.store.plan.Peers[index].Parent
	}
	s.store.updatePlan(func(plan *shard.Plan) { plan.Peers, plan.FailoverPaused = peers, false })
}

// checkReparenting moves nodes of every role, in the absence of faults, and
// checks that no write waits longer than a commit can take anyway (P5).
func (s *simulation) checkReparenting() {
	s.checkRecovery()
	epoch := s.store.record.Epoch
	s.clients.maxWriteLatency = 0
	for range 60 {
		drawElement(s.random, s.nodes...).reparentAtRandom()
		s.runFor(s.drawSkewedDuration(400 * time.Millisecond))
		if len(s.checker.configuration.AckSet) < s.config.voterCount {
			s.failf("A1", "re-parenting led to ack_set=%v, expected every voter", s.checker.configuration.AckSet)
		}
	}
	// A frame may wait for one fsync and need another, each with a segment rotation.
	maxLatency := 4*s.config.regionLatency + 10*s.config.syncLatency
	if s.store.record.Epoch != epoch || s.clients.maxWriteLatency > maxLatency {
		s.failf("P5", "re-parenting took the shard from epoch=%d to epoch=%d with write_latency=%s, expected at most %s",
			epoch, s.store.record.Epoch, s.clients.maxWriteLatency, maxLatency)
	}
	s.statistics["reparenting_run"]++
}
