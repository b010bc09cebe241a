package simulator

import (
	"testing"
	"time"
)

// A relay notices its parent's silence after 1 s. A request to any silent node would cost it another.
func TestRelaysLeaveSharedSilentParentAtOnce(t *testing.T) {
	t.Parallel()
	for name, failsWithZone := range map[string]bool{"voter": false, "zone": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				parent, peers := s.findVoterInOtherZone(s.primary), s.store.plan.Peers
				relays := []*node{s.findNode("relay1"), s.findNode("relay2")}
				for _, relay := range relays {
					s.chain(relay, parent)
				}
				s.runFor(5 * time.Second)
				for _, voter := range s.others {
					if voter == parent || failsWithZone && peers[voter.index].Zone == peers[parent.index].Zone {
						voter.powerOffIndefinitely()
					}
				}
				s.runFor(200 * time.Millisecond)
				last := relays[0].process.log.Last().Sequence
				s.runFor(1400 * time.Millisecond)
				s.expect(relays[0].process.log.Last().Sequence > last, "the relay receives new frames")
			}, useModerateLoad)
		})
	}
}
