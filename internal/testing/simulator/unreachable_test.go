package simulator

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/shard"
)

func TestBusyPrimaryHandsOverOnlyForWriterThatStaysCutOff(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		interval                     time.Duration
		isWriter, isPaused, expected bool
	}{
		"refused connections": {interval: 250 * time.Millisecond, isWriter: true, expected: true},
		"dial timeouts":       {interval: 2250 * time.Millisecond, isWriter: true, expected: true},
		"occasional failures": {interval: 4 * time.Second, isWriter: true},
		"read-only account":   {interval: 250 * time.Millisecond},
		"paused failover":     {interval: 250 * time.Millisecond, isWriter: true, isPaused: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.store.updatePlan(func(plan *shard.Plan) { plan.FailoverPaused = testCase.isPaused })
				reachable, expected := s.others[2], s.primary
				if testCase.expected {
					expected = reachable
				}
				for end := s.now + 10*time.Second; s.now < end; s.runFor(testCase.interval) {
					reachable.process.step(func() { reachable.process.replica.ReportUnreachable(s.epoch, testCase.isWriter) })
				}
				s.expect(s.getPrimary() == expected, "node="+expected.id+" leads")
			}, useOnlyVoters, useSteadyLoad)
		})
	}
}

func TestReportsOfReadersHideNoReportOfWriter(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		reachable := s.others[0]
		for end := s.now + 10*time.Second; s.now < end; s.runFor(250 * time.Millisecond) {
			for _, isWriter := range []bool{false, true} {
				reachable.process.step(func() { reachable.process.replica.ReportUnreachable(s.epoch, isWriter) })
			}
		}
		s.expect(s.getPrimary() == reachable, "the voter that the writer reaches leads")
	}, useOnlyVoters, useSteadyLoad)
}
