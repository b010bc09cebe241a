package simulator

import (
	"time"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/shardclock"
)

const (
	// maxFirstExchangeDelay bounds the time for which a new process has heard no other voter's clock.
	maxFirstExchangeDelay = time.Second
	// clockQueryTimeout is how long package node waits for a silent voter.
	clockQueryTimeout = 2 * time.Second
)

// exchangeClocks reads the clocks of the other voters as package node does, and saves the steady clock for
// the node's next process. A dead process refuses at once, and a silent one delays the end of the exchange.
func (s *server) exchangeClocks(interval time.Duration) {
	var samples []shardclock.Sample
	startedAt, answerCount, hasSilentVoter := time.Now(), 0, false
	for _, peer := range s.savedPlan.Peers {
		if peer.Role != shard.RoleVoter || peer.ID == s.id {
			continue
		}
		var sample shardclock.Sample
		n := s.findNode(peer.ID)
		switch other := n.getRunningProcess(); {
		case n.isPoweredOff || !s.network.isConnected(s.index, n.index) || other != nil && other.isPaused():
			hasSilentVoter = true
		case other != nil:
			sample, answerCount = shardclock.Sample{Reading: other.shardClock.Share(), ReceivedAt: startedAt}, answerCount+1
		}
		samples = append(samples, sample)
	}
	var duration time.Duration
	if hasSilentVoter && !s.shardClock.MayEndExchange(answerCount, len(samples)) {
		duration = clockQueryTimeout
	}
	s.schedule(duration, func() {
		isVoter := s.progress.IsVoter
		s.shardClock.EndExchange(startedAt, samples, isVoter)
		if !isVoter || !s.shardClock.Now().Earliest.IsZero() {
			s.savedSteadyTime = s.shardClock.Read().Steady
		}
		next := s.shardClock.ComputeExchangeInterval(interval, isVoter)
		s.schedule(next, func() { s.exchangeClocks(next) })
	})
}
