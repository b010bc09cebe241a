package simulator

import (
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/replication/protocol"
)

// The tests in this file show the README's known issues, and are expected to fail.

// The current survivors' votes arrive 3 s after that of one which is fetching a snapshot.
func TestElectionAwaitsNoSnapshotAfterLateVotes(t *testing.T) {
	const voteDelay = 3 * time.Second
	var hasEarlyCommit bool
	err := runScenarioSeed(0, func(s *scenario) {
		s.startController()
		voters := s.listVoters()
		survivors, lagging := removeNodes(s.nodes, voters...), s.findNode("reader1")
		s.stallSnapshot(lagging)
		for _, n := range voters {
			s.separate(n, survivors...)
			s.separateFromStore(n)
		}
		s.runFor(3 * time.Second)
		var firstVoteAt time.Duration
		s.network.interceptMessage = func(from, _ *node, message protocol.Message) bool {
			if message.Vote == nil || !slices.Contains(survivors, from) {
				return false
			}
			if from == lagging && firstVoteAt == 0 {
				firstVoteAt = s.now
			}
			return from != lagging && (firstVoteAt == 0 || s.now < firstVoteAt+voteDelay)
		}
		branchCount := len(s.checker.branches)
		hasCommit := func() bool { return len(s.checker.branches) > branchCount && s.checker.commitEpoch != 0 }
		s.controller.submitRecovery(adminapi.Request{Kind: adminapi.KindForceFailover, AcceptDataLoss: true})
		s.waitUntil("the lagging survivor votes", func() bool { return firstVoteAt > 0 })
		hasEarlyCommit = s.runUntil(voteDelay+resumeTimeout, hasCommit)
		lagging.isSnapshotStalled = false
		s.waitUntil("the survivors commit after the snapshot", hasCommit)
	}, useDistantZones, useShortRetention)
	if err != nil {
		t.Fatal(err)
	}
	knownissuetest.ExpectFailure(t, !hasEarlyCommit, "has_commit=%t before the snapshot's end, expected true", hasEarlyCommit)
}
