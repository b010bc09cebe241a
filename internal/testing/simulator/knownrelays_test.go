package simulator

import (
	"testing"
	"time"
)

// A relay notices its parent's silence after 1 s, and then asks that parent again for another second before it searches.
func TestRelaysLeaveSharedSilentParentAtOnce(t *testing.T) {
	t.Parallel()
	newScript := func(limit time.Duration) func(*scenario) {
		return func(s *scenario) {
			parent := s.others[0]
			relays := []*node{s.findNode("relay1"), s.findNode("relay2")}
			for _, relay := range relays {
				s.chain(relay, parent)
			}
			s.runFor(5 * time.Second)
			parent.powerOffIndefinitely()
			s.runFor(200 * time.Millisecond)
			last := relays[0].process.log.Last().Sequence
			s.runFor(limit - 200*time.Millisecond)
			s.expect(relays[0].process.log.Last().Sequence > last, "the relay receives new frames")
		}
	}
	runScenario(t, newScript(4*time.Second), useModerateLoad)
	runFailingScenario(t, "scenario", newScript(1600*time.Millisecond), useModerateLoad)
}
