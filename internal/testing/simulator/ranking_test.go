package simulator

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/protocol"
)

// stallDownstreamOf keeps the primary's frames from voter, which still gets its heartbeats.
func (s *scenario) stallDownstreamOf(voter *node) {
	for _, c := range s.primary.process.downstreams {
		if c.child.node == voter {
			c.shipper.Cursor = stalledCursor{}
		}
	}
}

func TestFailoverPrefersRecentlyStalledVoterToUnfitOne(t *testing.T) {
	t.Parallel()
	for name, impair := range map[string]func(*scenario, *node){
		"full_disk": func(_ *scenario, voter *node) { voter.service.IsUnusable = true },
		"far_behind": func(s *scenario, voter *node) {
			s.stallDownstreamOf(voter)
			s.extendLog(s.primary, 2000)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				unfit := s.others[0]
				s.preferHostOf(unfit)
				impair(s, unfit)
				for _, voter := range s.others[1:] {
					voter.diskStalledUntil = s.now + 5*electionTimeout
				}
				s.runFor(500 * time.Millisecond)
				// The better voters are late, as on busy machines.
				lateUntil := s.now + 2*electionTimeout
				s.network.interceptMessage = func(_, to *node, _ protocol.Message) bool { return to != unfit && s.now < lateUntil }
				winner := s.interruptAtEvent(shard.EventRevoked, s.primary.kill, func(*node) {})
				s.expect(winner != unfit, "another voter wins")
			}, useOnlyVoters)
		})
	}
}

func TestLaggingVoterLeadsOnceCurrentOneHasFailed(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		for _, voter := range s.others[1:] {
			s.stallDownstreamOf(voter)
		}
		s.others[0].diskStalledUntil = forever
		s.extendLog(s.primary, 2000)
		s.runFor(15 * time.Millisecond)
		s.primary.powerOffIndefinitely()
		s.expectWriteWithin(500 * time.Millisecond)
	}, useOnlyVoters)
}
