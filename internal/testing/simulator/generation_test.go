package simulator

import (
	"testing"
	"time"
)

// A stream from the primary of a forced failover raises an old voter's promise, but carries no origin.
func TestOldVotersElectNobodyInLaterGeneration(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		voter, generation := s.others[0], s.store.record.PrimaryEpoch.Generation()
		directory := voter.process.directory
		state := directory.State()
		state.PromisedEpoch = state.PromisedEpoch.NextGeneration() + 100
		s.expect(directory.SaveState(state) == nil, "the state can be saved")
		voter.kill()
		voter.start()
		s.runFor(time.Second)
		s.primary.powerOffIndefinitely()
		s.expectThroughout(10*time.Second, "no epoch of a later generation is published", func() bool {
			return s.store.record.PrimaryEpoch.Generation() == generation
		})
	}, useThreeVoters, useOnlyVoters)
}

// The other nodes are the old voters' side of a forced failover, which only the reader has joined.
func TestSurvivorTakesNoFrameFromEarlierGeneration(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		reader := removeNodes(s.nodes, s.listVoters()...)[0]
		directory := reader.process.directory
		state := directory.State()
		election := *state.Election
		election.Origin.Epoch = election.Origin.Epoch.NextGeneration()
		state.Election = &election
		s.expect(directory.SaveState(state) == nil, "the state can be saved")
		reader.kill()
		reader.start()
		s.waitUntilBooted(reader)
		last := reader.getStatus().History.Last()
		s.expectThroughout(5*time.Second, "the reader's log does not grow", func() bool { return reader.getStatus().History.Last() == last })
	})
}
