package lineage

import (
	"fmt"
	"slices"
	"testing"

	"example.com/cascade/internal/model/shard"
)

const testMemberCount = 10

// testNode is a Guard of ownHistory with its replica's view. It records the effects.
type testNode struct {
	Guard
	view          View
	pendingPolls  []PollID
	askedIDs      []string
	fencedStoreID string
}

func newTestNode(version shard.FormatVersion, isVoter bool) *testNode {
	n := &testNode{view: View{SelfID: "node0", IsVoter: isVoter, Durable: &shard.DurableState{StoreID: ownHistory.StoreID, FormatVersion: version}}}
	for index := range testMemberCount {
		n.view.Peers = append(n.view.Peers, shard.Peer{ID: fmt.Sprint("node", index)})
	}
	n.adoptHistory(ownHistory)
	return n
}

func (n *testNode) adoptHistory(history HistoryID) {
	n.view.Durable.Election = &shard.ElectionState{Origin: shard.Origin{Epoch: history.OriginEpoch, StoreID: history.StoreID}}
	n.Advance(n.view, n)
}

func (n *testNode) QueryHistory(poll PollID, memberID string) {
	n.pendingPolls, n.askedIDs = append(n.pendingPolls, poll), append(n.askedIDs, memberID)
}

func (n *testNode) Fence(storeID string, _ shard.Origin) { n.fencedStoreID = storeID }

// answerQueries answers the oldest count queries with report.
func (n *testNode) answerQueries(count int, report Report) {
	for range count {
		n.HandleReport(n.view, n.pendingPolls[0], n.askedIDs[len(n.askedIDs)-len(n.pendingPolls)], report)
		n.pendingPolls = n.pendingPolls[1:]
		n.Advance(n.view, n)
	}
}

// runPoll starts a periodic poll, in which the first member sends report and the others are silent.
func (n *testNode) runPoll(report Report) {
	n.view.Now += PollInterval
	n.Advance(n.view, n)
	n.answerQueries(1, report)
	n.answerQueries(len(n.pendingPolls), Report{})
}

func TestVoterIsFencedByOneReport(t *testing.T) {
	superseded := shard.FormatSupersededStoreID(nextHistory.OriginEpoch)
	conflict := shard.FormatConflictStoreID(shard.Origin{Epoch: ownHistory.OriginEpoch, StoreID: ownHistory.StoreID})
	claimPrimary := func(history HistoryID) Report {
		return Report{Claims: Claims{HistoryID: history}, PrimaryEpoch: history.OriginEpoch + 1}
	}
	claimState := func(state shard.DurableState) Report { return Report{Claims: BuildClaims(state)} }
	restoredEpoch := ownHistory.OriginEpoch.NextGeneration()
	for name, testCase := range map[string]struct {
		report Report
		// expectedStoreID holds for format version 4, and for version 5 only with a proof.
		expectedStoreID string
	}{
		"no answer":                          {Report{}, ""},
		"proof of the next generation":       {Report{Proof: newProof(t, nextHistory)}, superseded},
		"proof of the own history":           {Report{Proof: newProof(t, ownHistory)}, ""},
		"proof of an earlier conflict":       {Report{Proof: newProof(t, earlierHistory)}, ""},
		"proof of a later conflict":          {Report{Proof: newProof(t, laterHistory)}, conflict},
		"a fenced voter":                     {claimState(shard.DurableState{StoreID: superseded}), superseded},
		"a voter that a conflict has fenced": {claimState(shard.DurableState{StoreID: conflict}), conflict},
		"a survivor that opens its data":     {claimState(shard.DurableState{Election: &shard.ElectionState{Origin: shard.Origin{Epoch: nextHistory.OriginEpoch}}}), superseded},
		"a voter on a restored disk":         {claimState(shard.DurableState{StoreID: shard.FormatSupersededStoreID(restoredEpoch), PromisedEpoch: restoredEpoch}), ""},
		"a primary of the own history":       {claimPrimary(ownHistory), ""},
		"a primary of an earlier conflict":   {claimPrimary(earlierHistory), ""},
		"a primary of a later conflict":      {claimPrimary(laterHistory), conflict},
		"a later conflict without a primary": {Report{Claims: Claims{HistoryID: laterHistory}}, ""},
	} {
		for _, version := range []shard.FormatVersion{shard.FormatVersion4, shard.FormatVersion5} {
			n, expected := newTestNode(version, true), testCase.expectedStoreID
			if version == shard.FormatVersion5 && testCase.report.Proof.GetSigned() == nil {
				expected = ""
			}
			// The shard works, and every other member contradicts the report.
			n.view.HasBeenCurrent, n.view.Now = true, PollInterval
			n.Advance(n.view, n)
			n.answerQueries(len(n.pendingPolls)-1, claimPrimary(ownHistory))
			if n.answerQueries(1, testCase.report); n.fencedStoreID != expected || (n.GetState() == Superseded) != (expected != "") {
				t.Errorf("%s at format_version=%d: store_id=%q and state=%d; expected store_id=%q", name, version, n.fencedStoreID, n.GetState(), expected)
			}
		}
	}
}

func TestRestartedVoterCountsOnlyAfterCheckOfAllMembers(t *testing.T) {
	// The voters' logs can name a member whose own plan does not make it a voter.
	for _, isVoter := range []bool{true, false} {
		n := newTestNode(shard.MaxFormatVersion, isVoter)
		expectChecks := func(mayInherit, mayElect bool) {
			t.Helper()
			if actual := []bool{n.RequestCheck(), n.RequestContactCheck("node1")}; !slices.Equal(actual, []bool{mayInherit, mayElect}) {
				t.Fatalf("with is_voter=%t, checks=%v; expected may_inherit=%t and may_elect=%t", isVoter, actual, mayInherit, mayElect)
			}
			n.Advance(n.view, n)
		}
		n.RequestCheck()
		n.Advance(n.view, n)
		if n.answerQueries(testMemberCount-1, Report{}); n.RequestCheck() {
			t.Fatalf("with is_voter=%t, a check without any answer passes", isVoter)
		}
		n.view.Now += PollInterval
		n.Advance(n.view, n)
		n.answerQueries(testMemberCount-2, Report{IsAnswer: true})
		expectChecks(false, false)
		n.answerQueries(1, Report{})
		expectChecks(true, false) // The first check started before the contact.
		n.answerQueries(testMemberCount-1, Report{})
		expectChecks(true, true)
		n.HandleEvidence(Evidence{Proof: newProof(t, nextHistory)})
		n.Advance(n.view, n)
		if expectChecks(false, false); n.fencedStoreID == "" {
			t.Errorf("with is_voter=%t, the node is not fenced", isVoter)
		}
	}
}

func TestCheckWaitsBrieflyOnlyForOneNearbyZone(t *testing.T) {
	for name, testCase := range map[string]struct {
		secondSilent shard.Peer
		isChecked    bool
	}{"one zone": {shard.Peer{}, true}, "two zones": {shard.Peer{Zone: "b"}, false}, "another region": {shard.Peer{Region: "east"}, false}} {
		n := newTestNode(shard.MaxFormatVersion, true)
		last := &n.view.Peers[testMemberCount-1]
		last.Zone, last.Region = testCase.secondSilent.Zone, testCase.secondSilent.Region
		n.RequestCheck()
		n.Advance(n.view, n)
		if n.answerQueries(testMemberCount-3, Report{IsAnswer: true}); n.RequestCheck() {
			t.Errorf("%s: the check passes at once", name)
		}
		n.view.Now += nearbyTimeout
		if n.Advance(n.view, n); n.RequestCheck() != testCase.isChecked {
			t.Errorf("%s: after timeout=%v, expected is_checked=%t", name, nearbyTimeout, testCase.isChecked)
		}
		if n.answerQueries(1, Report{Proof: newProof(t, nextHistory)}); n.fencedStoreID == "" {
			t.Errorf("%s: a late proof fences nobody", name)
		}
	}
}

func TestWitnessThatAnswersLateStopsReads(t *testing.T) {
	n := newTestNode(shard.MaxFormatVersion, false)
	if n.PermitsReads(false) {
		t.Error("a process that has asked nobody may serve reads")
	}
	for index, step := range []struct {
		report      Report
		isPermitted bool
	}{{Report{}, true}, {Report{Proof: newProof(t, nextHistory)}, false}, {Report{}, false}} {
		if n.runPoll(step.report); n.PermitsReads(false) != step.isPermitted {
			t.Errorf("after the poll at index=%d, expected is_permitted=%t", index, step.isPermitted)
		}
	}
	if n.adoptHistory(nextHistory); !n.PermitsReads(false) || n.fencedStoreID != "" {
		t.Errorf("a reader that has adopted the later origin serves no read, or has fenced_store_id=%q", n.fencedStoreID)
	}
}

func TestOnlyVotersPollOnceTheyHaveReadTheStore(t *testing.T) {
	for isVoter, expectedCount := range map[bool]int{true: testMemberCount - 1, false: 0} {
		n := newTestNode(shard.MaxFormatVersion, isVoter)
		n.view.HasBeenCurrent = true
		n.HandleEvidence(Evidence{Record: shard.Record{StoreID: ownHistory.StoreID}})
		for range (testMemberCount + SampleSize - 1) / SampleSize {
			n.view.Now += PollInterval
			if n.Advance(n.view, n); len(n.pendingPolls) > SampleSize {
				t.Fatalf("query_count=%d; expected at most %d", len(n.pendingPolls), SampleSize)
			}
			n.answerQueries(len(n.pendingPolls), Report{})
		}
		slices.Sort(n.askedIDs)
		if askedIDs := slices.Compact(n.askedIDs); len(askedIDs) != expectedCount || !n.PermitsReads(false) {
			t.Errorf("with is_voter=%t the node has asked members=%v; expected member_count=%d, and reads", isVoter, askedIDs, expectedCount)
		}
	}
}

func TestOnlySignedDescendantMakesRecoveredNodeDiscardItsLog(t *testing.T) {
	own, sibling := shard.Origin{Epoch: ownHistory.OriginEpoch, StoreID: ownHistory.StoreID}, newHistory(2, 7, "aa-40", laterHistory)
	for name, testCase := range map[string]struct {
		origin   shard.Origin
		known    HistoryID
		mayYield bool
	}{
		"no later proof":      {own, ownHistory, false},
		"conflicting history": {own, sibling, false},
		"descendant":          {own, nextHistory, true},
		"first history":       {shard.Origin{Epoch: 5}, ownHistory, true},
	} {
		var guard Guard
		guard.HandleEvidence(Evidence{Proof: newProof(t, testCase.known)})
		if mayYield := guard.MayYieldTo(nextHistory.OriginEpoch+1, testCase.origin); mayYield != testCase.mayYield {
			t.Errorf("%s: may_yield=%t; expected %t", name, mayYield, testCase.mayYield)
		}
	}
}
