package tree

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// upstreamScript drives an Upstream, and stands in for its Replica and its parents.
type upstreamScript struct {
	t *testing.T
	Transport
	Log
	upstream *Upstream
	view     UpstreamView
	now      time.Duration
	// parents holds the parent of each open stream.
	parents       map[StreamID]string
	needsSnapshot bool
}

func newUpstreamScript(t *testing.T, id, plannedParent string) *upstreamScript {
	peers := []shard.Peer{
		{ID: "reader1", Role: shard.RoleReader, Region: "east"},
		{ID: "reader2", Role: shard.RoleReader, Region: "east"},
		{ID: "reader3", Role: shard.RoleReader, Region: "east"},
		{ID: "relay1", Role: shard.RoleRelay, Region: "east"},
		{ID: "relay2", Role: shard.RoleRelay, Region: "west"},
		{ID: "relay3", Role: shard.RoleRelay, Region: "west"},
		{ID: "voter1", Role: shard.RoleVoter, Region: "home"},
		{ID: "voter2", Role: shard.RoleVoter, Region: "home"},
	}
	self := peers[slices.IndexFunc(peers, func(peer shard.Peer) bool { return peer.ID == id })]
	s := &upstreamScript{t: t, parents: map[StreamID]string{}, view: UpstreamView{
		Self: self, Peers: peers, Primary: "voter1", HasHistory: true, Planned: Source{Parent: plannedParent},
		IsVoter: self.Role == shard.RoleVoter, IsVerified: true,
	}}
	s.upstream = NewUpstream(Options{
		Log: s, Transport: s, Random: rand.New(rand.NewPCG(1, 2)), ReadClock: func() Instant { return ClockOrigin },
		GetOriginEpoch: func() gtid.Epoch { return 0 }, MayFeed: func(Subscription) bool { return true },
		GetIdentity: func() (durability.Member, []string) { return durability.Member{ID: id}, nil },
	})
	s.upstream.Freshness.stamp = Stamp{Epoch: 1}
	s.wait(0)
	return s
}

func (s *upstreamScript) OpenStream(id StreamID, parent string, _ Subscription) {
	s.parents[id] = parent
}

func (*upstreamScript) History() gtid.Set { return gtid.Set{} }

func (*upstreamScript) Last() gtid.Position { return gtid.Position{} }

func (s *upstreamScript) CloseStream(id StreamID) { delete(s.parents, id) }

func (s *upstreamScript) wait(duration time.Duration) {
	s.now += duration
	s.needsSnapshot = s.upstream.Advance(s.now, s.view)
}

func (s *upstreamScript) findStream(parent string) *stream {
	s.t.Helper()
	for id, other := range s.parents {
		if other == parent {
			return s.upstream.findStream(id)
		}
	}
	s.t.Fatalf("no stream from parent=%s among %v", parent, s.parents)
	return nil
}

// deliver passes an append message from parent, which is current or as stale as the node.
func (s *upstreamScript) deliver(parent string, isCurrent bool) {
	s.t.Helper()
	stream := s.findStream(parent)
	if isCurrent {
		s.upstream.Freshness.stamp.Index++
		stream.progressAt = s.now
		stream.received.Sequence++
	}
	stream.isAccepted, stream.heardAt, stream.stamp = true, s.now, s.upstream.Freshness.stamp
	s.upstream.considerCandidateStream(s.now, stream, isCurrent)
	s.wait(0)
}

func (s *upstreamScript) refuse(reason RefusalReason, parents ...string) {
	s.t.Helper()
	for _, parent := range parents {
		s.upstream.handleRefusal(s.now, s.findStream(parent), reason)
		s.wait(0)
	}
}

func (s *upstreamScript) expectStreams(expected ...string) {
	s.t.Helper()
	if actual := slices.Sorted(maps.Values(s.parents)); !slices.Equal(actual, expected) || s.needsSnapshot {
		s.t.Fatalf("at time=%v streams=%v and needs_snapshot=%t; expected streams=%v", s.now, actual, s.needsSnapshot, expected)
	}
}

func TestReparentKeepsOldStreamUntilNewOneDelivers(t *testing.T) {
	s := newUpstreamScript(t, "reader1", "relay1")
	s.deliver("relay1", true)
	s.view.Planned = Source{Parent: "reader2"}
	for range 10 {
		s.wait(ParentTimeout / 2)
		s.deliver("relay1", true)
		s.refuse(RefusalBehind, "reader2")
		s.expectStreams("reader2", "relay1")
	}
	s.deliver("reader2", true)
	s.expectStreams("reader2")
}

func TestReparentNeedsNoNewStampFromRecentParent(t *testing.T) {
	for _, isRecent := range []bool{false, true} {
		s := newUpstreamScript(t, "reader1", "relay1")
		s.deliver("relay1", true)
		s.view.Planned = Source{Parent: "reader2"}
		s.wait(0)
		if isMoved := s.upstream.considerCandidateStream(s.now, s.findStream("reader2"), isRecent); isMoved != isRecent {
			t.Errorf("is_moved=%t with is_recent=%t", isMoved, isRecent)
		}
	}
}

func TestReparentKeepsOldStreamWhileNewOneCatchesUp(t *testing.T) {
	for name, endCatchUp := range map[string]func(old, candidate *stream){
		"reaches its parent's commit": func(_, candidate *stream) { candidate.isBehind = false },
		"reaches the old stream":      func(old, candidate *stream) { candidate.received = old.received },
		"times out":                   func(_, candidate *stream) { candidate.openedAt -= slowLinkTimeout },
	} {
		t.Run(name, func(t *testing.T) {
			s := newUpstreamScript(t, "relay1", "voter1")
			s.deliver("voter1", true)
			s.view.Planned = Source{Parent: "voter2"}
			s.wait(0)
			old, candidate := s.findStream("voter1"), s.findStream("voter2")
			old.received.Sequence, candidate.isBehind = 100, true
			s.deliver("voter2", true)
			s.expectStreams("voter1", "voter2")
			endCatchUp(old, candidate)
			s.deliver("voter2", true)
			s.expectStreams("voter2")
		})
	}
}

func TestReaderLeavesRegionOnlyAfterPrecedingReaders(t *testing.T) {
	s := newUpstreamScript(t, "reader3", "")
	s.refuse(RefusalUnavailable, "relay1", "reader1", "reader2", "voter2")
	s.expectStreams("voter1")
}

func TestNodeReturnsToPlannedParent(t *testing.T) {
	s := newUpstreamScript(t, "reader2", "relay1")
	s.refuse(RefusalUnavailable, "relay1", "relay1")
	s.deliver("reader1", true)
	s.expectStreams("reader1")
	s.wait(reconnectInterval)
	s.deliver("relay1", true)
	s.expectStreams("relay1")
}

func TestStalledParentIsKeptUnlessAnotherIsMoreCurrent(t *testing.T) {
	s := newUpstreamScript(t, "reader1", "reader2")
	s.deliver("reader2", true)
	for s.now < stallTimeout {
		s.expectStreams("reader2")
		s.wait(HeartbeatInterval)
		s.deliver("reader2", false)
	}
	for _, expected := range []string{"reader2", "relay1"} {
		if s.deliver("relay1", expected == "relay1"); s.upstream.current.Parent != expected {
			t.Errorf("parent=%s, expected %s", s.upstream.current.Parent, expected)
		}
	}
}

func TestConflictSendsSearchToPrimary(t *testing.T) {
	s := newUpstreamScript(t, "reader1", "relay1")
	s.view.Primary = "voter2"
	s.upstream.RecordConflict()
	s.refuse(RefusalConflict, "relay1")
	s.expectStreams("voter2")
}

func TestPurgedFrameIsSoughtEverywhereAtOnce(t *testing.T) {
	start := func(t *testing.T) *upstreamScript {
		s := newUpstreamScript(t, "voter2", "voter1")
		s.refuse(RefusalPurged, "voter1")
		s.expectStreams("reader1", "reader2", "reader3", "relay1", "relay2", "relay3", "voter1")
		return s
	}
	t.Run("one node has it", func(t *testing.T) {
		s := start(t)
		s.refuse(RefusalPurged, "voter1", "relay1")
		s.deliver("relay2", true)
		s.expectStreams("relay2")
	})
	t.Run("the others are unreachable", func(t *testing.T) {
		s := start(t)
		s.refuse(RefusalPurged, "voter1")
		s.wait(ParentTimeout)
		if donors := s.upstream.RankDonors(s.view); !s.needsSnapshot || donors[0] != "voter1" {
			t.Errorf("needs_snapshot=%t with donors=%v; expected a snapshot from voter1", s.needsSnapshot, donors)
		}
	})
}

func TestRelayKeepsStandbyStreamWithinItsRegion(t *testing.T) {
	s := newUpstreamScript(t, "relay2", "voter2")
	s.deliver("voter2", true)
	s.expectStreams("relay3", "voter2")
	s = newUpstreamScript(t, "relay1", "voter2")
	s.deliver("voter2", true)
	s.expectStreams("voter2")
}

func TestParentWithoutThePurgedFrameDoesNotEndTheSearch(t *testing.T) {
	s := newUpstreamScript(t, "voter2", "voter1")
	s.refuse(RefusalPurged, "voter1")
	s.deliver("relay1", false)
	if s.wait(ParentTimeout); !s.needsSnapshot {
		t.Errorf("streams=%v, expected a snapshot", s.parents)
	}
}

func TestDistantNodeGetsTimeToDeliverPurgedFrame(t *testing.T) {
	s := newUpstreamScript(t, "relay1", "voter2")
	s.refuse(RefusalPurged, "voter2")
	s.wait(2 * ParentTimeout)
	s.deliver("voter1", true)
	s.expectStreams("voter1", "voter2")
}

func TestReaderWaitsForSnapshotOfItsRelay(t *testing.T) {
	s := newUpstreamScript(t, "reader1", "relay1")
	answerFor := func(duration time.Duration, relayReason RefusalReason) {
		for end := s.now + duration; s.now < end && !s.needsSnapshot; {
			s.wait(reconnectInterval)
			for _, parent := range slices.Sorted(maps.Values(s.parents)) {
				switch {
				case s.needsSnapshot:
				case parent == "relay1":
					s.refuse(relayReason, parent)
				case strings.HasPrefix(parent, "voter"):
					s.refuse(RefusalPurged, parent)
				default:
					s.refuse(RefusalUnavailable, parent)
				}
			}
		}
	}
	if answerFor(time.Minute, RefusalRebuilding); s.needsSnapshot {
		t.Fatalf("the reader takes a snapshot at time=%v, while its relay fetches one", s.now)
	}
	answerFor(2*time.Second, RefusalPurged)
	if donors := s.upstream.RankDonors(s.view); !s.needsSnapshot || donors[0] != "relay1" {
		t.Errorf("needs_snapshot=%t with donors=%v; expected a snapshot from relay1", s.needsSnapshot, donors)
	}
}

func TestOnlyFirstReaderFetchesSnapshotAfterRelayFails(t *testing.T) {
	const relayFailsAt = time.Minute
	first, second := newUpstreamScript(t, "reader1", "relay1"), newUpstreamScript(t, "reader2", "relay1")
	answerStreams := func(s *upstreamScript) {
		for _, id := range slices.Sorted(maps.Keys(s.parents)) {
			reason := RefusalBehind
			switch parent := s.parents[id]; {
			case parent == "relay1" && s.now < relayFailsAt, parent == "reader1" && first.needsSnapshot:
				reason = RefusalRebuilding
			case parent == "relay1":
				continue
			case !strings.HasPrefix(parent, "reader"):
				reason = RefusalPurged
			}
			s.upstream.handleRefusal(s.now, s.upstream.findStream(id), reason)
		}
		s.wait(reconnectInterval)
	}
	for second.now < 3*relayFailsAt {
		if !first.needsSnapshot {
			answerStreams(first)
		}
		if answerStreams(second); second.needsSnapshot {
			t.Fatalf("the second reader takes a snapshot at time=%v", second.now)
		}
	}
	if first.now < relayFailsAt || first.now > relayFailsAt+2*regionSnapshotWait {
		t.Errorf("the first reader waited until time=%v; expected soon after %v", first.now, relayFailsAt)
	}
}

func TestReaderWaitsForNoSnapshotOfItsDescendant(t *testing.T) {
	s := newUpstreamScript(t, "reader3", "voter2")
	s.view.Peers[0].Parent, s.view.Peers[1].Parent = "reader2", "reader3"
	s.refuse(RefusalPurged, "voter2")
	s.refuse(RefusalRebuilding, "reader1", "reader2")
	if s.wait(slowLinkTimeout); !s.needsSnapshot {
		t.Errorf("streams=%v, expected a snapshot", s.parents)
	}
}

func TestReaderWaitsForNobodyWhileItsDescendantFetchesSnapshot(t *testing.T) {
	s := newUpstreamScript(t, "reader3", "voter2")
	s.view.Peers[0].Parent, s.view.Peers[1].Parent = "reader3", "voter2"
	reasons := map[string]RefusalReason{"reader1": RefusalRebuilding, "reader2": RefusalBehind, "voter2": RefusalPurged}
	for ; s.now < 2*regionSnapshotWait && !s.needsSnapshot; s.wait(reconnectInterval) {
		for _, id := range slices.Sorted(maps.Keys(s.parents)) {
			if reason, isAnswering := reasons[s.parents[id]]; isAnswering {
				s.upstream.handleRefusal(s.now, s.upstream.findStream(id), reason)
			}
		}
	}
	if !s.needsSnapshot {
		t.Errorf("streams=%v, expected a snapshot", s.parents)
	}
}

// The readers ask each other before they learn that their next frame is purged.
func TestOnlyFirstReaderFetchesSnapshotAfterRelayFailsEarly(t *testing.T) {
	listFetchingReaders := func(relayFailsAt time.Duration) (ids []string) {
		readers := []*upstreamScript{newUpstreamScript(t, "reader1", "relay1"), newUpstreamScript(t, "reader2", "relay1"), newUpstreamScript(t, "reader3", "relay1")}
		for range 3 * time.Minute / reconnectInterval {
			for _, s := range readers {
				if s.needsSnapshot {
					continue
				}
				for _, id := range slices.Sorted(maps.Keys(s.parents)) {
					reason := RefusalBehind
					switch parent := s.parents[id]; {
					case parent == "relay1" && s.now < relayFailsAt, slices.Contains(ids, parent):
						reason = RefusalRebuilding
					case parent == "relay1":
						continue
					case !strings.HasPrefix(parent, "reader"):
						reason = RefusalPurged
					}
					s.upstream.handleRefusal(s.now, s.upstream.findStream(id), reason)
				}
				if s.wait(reconnectInterval); s.needsSnapshot {
					ids = append(ids, s.view.Self.ID)
				}
			}
		}
		return ids
	}
	for _, relayFailsAt := range []time.Duration{time.Minute, time.Second, 0} {
		if ids := listFetchingReaders(relayFailsAt); len(ids) != 1 {
			t.Errorf("readers=%v fetch a snapshot from another region after the relay fails at time=%v, expected one", ids, relayFailsAt)
		}
	}
}

// Only a refused connection shows that the new leader has died, so no request to a silent node may delay the next attempt.
func TestVoterThatOutwaitedItsLeaderRetriesTheNextOne(t *testing.T) {
	s := newUpstreamScript(t, "voter2", "")
	s.view.Peers = append(s.view.Peers, shard.Peer{ID: "voter3", Role: shard.RoleVoter, Region: "home"})
	s.view.Planned = Source{Parent: "voter1", Mode: ModeTail, Epoch: 1}
	s.wait(0)
	s.deliver("voter1", true)
	for s.now < 2*ParentTimeout {
		s.wait(reconnectInterval)
	}
	s.upstream.CloseAllStreams()
	s.view.Primary, s.view.Planned = "voter3", Source{Parent: "voter3", Mode: ModeTail, Epoch: 2}
	s.wait(0)
	for range 3 {
		s.refuse(RefusalUnavailable, "voter3")
		s.wait(reconnectInterval)
		s.expectStreams("voter3")
	}
}
