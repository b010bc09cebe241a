package simulator

import (
	"testing"
	"time"
)

// In a few timings of a starved primary, a voter learns of the successor by its announcement, and then gets frames of the old epoch (C2).
func TestVoterThatDiscardsForAnnouncementTakesNoOldFrame(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		if err := runScenarioSeed(seed, func(s *scenario) {
			s.primary.throttleProcessor(forever)
			s.runFor(time.Second)
		}); err != nil {
			t.Fatalf("seed=%d: %v", seed, err)
		}
	}
}
