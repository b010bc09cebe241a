package simulator

import (
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/durability"
)

func useFiveDistantNodes(c *config) { c.readerCount, c.hasDistantZones = 3, true }

func (s *scenario) submitMove(region string) {
	s.controller.submitRequest(adminapi.Request{Kind: adminapi.KindMoveRegion, Region: region})
}

// finishMove repeats the request until the shard's five voters are in region.
func (s *scenario) finishMove(region string) {
	s.waitUntil("the voters are in region="+region, func() bool {
		ackSet := s.checker.configuration.AckSet
		isMoved := len(ackSet) == 5 && !slices.ContainsFunc(ackSet, func(member durability.Member) bool { return member.Region != region })
		if len(s.controller.operations) == 0 && !isMoved {
			s.submitMove(region)
		}
		return isMoved && len(s.controller.operations) == 0
	})
	s.expect(s.controller.waitForConvergence() && s.controller.layout.GetPrimaryRegion() == region, "the shard follows its layout")
}

func TestMoveLeavesNoWriteInDoubt(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.startController()
		s.runFor(time.Second)
		uncertainCount, electionCount := s.statistics["uncertain_write"], s.countElections()
		s.finishMove("distant")
		s.finishMove(homeRegion)
		s.expect(s.statistics["completed_move_region"] == 2 && s.countElections() == electionCount+2, "each move takes one request and one election")
		s.expect(s.statistics["uncertain_write"] == uncertainCount, "no write is left in doubt")
	}, useFiveDistantNodes)
}

func TestInterruptedMoveCanFinishOrGoBack(t *testing.T) {
	t.Parallel()
	for _, region := range []string{"distant", homeRegion} {
		runScenario(t, func(s *scenario) {
			s.startController()
			s.runFor(time.Second)
			s.submitMove("distant")
			s.runFor(s.drawDuration(0, time.Second))
			s.controller.operations = nil
			s.getPrimary().losePower(s.drawDuration(0, 3*time.Second))
			s.expectWrites()
			s.runFor(5 * time.Second)
			s.finishMove(region)
		}, useFiveDistantNodes)
	}
}
