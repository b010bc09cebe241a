package protocol

import (
	"cmp"
	"slices"
	"time"

	"example.com/cascade/internal/model/shard"
)

// upstream chooses a node's parent. A change is make-before-break: the new
// stream starts as a probe beside the current one, and replaces it only once
// it delivers (T3). While the planned parent fails, the node tries the others
// by itself, and keeps probing the planned one.
type upstream struct {
	current, probe *stream
	lastStreamID   StreamID
	// ancestors lists the nodes above this one, the parent last. It is shared
	// with feeds, and so replaced rather than modified.
	ancestors []string
	// standby is a relay's second stream. See advanceStandby.
	standby      *stream
	standbyRetry pacer

	planned source
	// plannedError is the last failure of a stream from the planned parent.
	plannedError string
	retry        pacer

	// workingAt is the last time that the node had a working stream.
	workingAt time.Duration
	// tried lists the parents that were probed since then, and purged those
	// that no longer had the next frame.
	tried, purged []string
	search        pacer
	// failedSearchCount counts the passes over all nodes since workingAt.
	failedSearchCount int
	// isSearchNext follows a probe of the planned parent. One with a round trip
	// above reconnectInterval is always due again, and would starve the search.
	isSearchNext bool
	// needsPrimary puts the primary first, which alone can settle a conflict (T4).
	needsPrimary bool
	// isRedirected is true if the primary has sent this voter to catch up elsewhere.
	isRedirected bool
}

func (u *upstream) findStream(id StreamID) *stream {
	for _, s := range []*stream{u.current, u.probe, u.standby} {
		if s != nil && s.id == id {
			return s
		}
	}
	return nil
}

func (u *upstream) recordPurge(parent string) {
	if !slices.Contains(u.purged, parent) {
		u.purged = append(u.purged, parent)
	}
}

func (u *upstream) recordFailure(s *stream, reason string) {
	if s.source == u.planned {
		u.plannedError = reason
	}
}

func (u *upstream) setAncestors(above []string, parent string) {
	if count := len(above); len(u.ancestors) != count+1 || u.ancestors[count] != parent || !slices.Equal(u.ancestors[:count], above) {
		u.ancestors = append(slices.Clone(above), parent)
	}
}

// getPlannedSource returns where the node should stream from. Its parent is
// empty if there is no such node now (T1).
func (r *Replica) getPlannedSource() source {
	isTailNeeded := r.self.Parent == "" || r.self.Parent == r.leader.id || r.isInAckSet() ||
		r.leader.needsVoters || r.leader.epoch > r.record.PrimaryEpoch
	planned := source{parent: cmp.Or(r.self.Parent, r.record.Primary)}
	if r.isVoter() && isTailNeeded {
		if r.leader.epoch != r.state.PromisedEpoch || !r.isPromiseSaved() {
			return source{}
		}
		planned = source{parent: r.leader.id, mode: ModeTail, epoch: r.leader.epoch}
	}
	if planned.parent == r.options.ID {
		return source{}
	}
	return planned
}

func (r *Replica) advanceUpstream() {
	u := &r.upstream
	r.acknowledge(u.current)
	if r.leadership != nil || r.candidacy != nil || r.truncation != nil || r.needsSnapshot() || r.self.ID == "" {
		u.workingAt = r.now
		return
	}
	if planned := r.getPlannedSource(); planned != u.planned {
		u.planned, u.plannedError, u.retry, u.isSearchNext = planned, "", pacer{}, false
		r.closeStreams(func(s *stream) bool { return s == u.probe })
	}
	isWorking := u.current != nil && !r.isSilent(u.current) && r.now-u.current.progressAt < stallTimeout
	if isWorking {
		u.workingAt, u.tried, u.purged, u.needsPrimary, u.isRedirected = r.now, nil, nil, false, false
		u.failedSearchCount = 0
	}
	r.advanceStandby(isWorking)
	r.expireProbe(isWorking)
	if u.probe != nil {
		return
	}
	isOnPlan := u.current != nil && u.current.source == u.planned && !r.isSilent(u.current)
	isSearchDue := !isWorking && r.shouldSearch()
	switch {
	case !isOnPlan && u.planned.parent != "" && r.now >= u.retry.dueAt && (!isSearchDue || !u.isSearchNext):
		u.probe, u.isSearchNext = r.openStream(u.planned), true
		u.retry.dueAt = r.now + reconnectInterval
		if isWorking {
			u.retry.dueAt = r.now + returnInterval
		}
	case isSearchDue:
		u.isSearchNext = false
		r.probeNextParent()
	}
}

func (r *Replica) isSilent(s *stream) bool { return r.now-s.heardAt >= parentTimeout }

// expireProbe ends a probe that is not needed or does not deliver. Beside a
// working stream, a planned parent that is behind may take as long as it needs.
//
// Opening a stream takes up to three round trips, which on a congested link
// exceed parentTimeout. Only a node's first search uses that short timeout.
func (r *Replica) expireProbe(isWorking bool) {
	u := &r.upstream
	timeout := slowLinkTimeout
	if !isWorking && u.failedSearchCount == 0 {
		timeout = parentTimeout
	}
	switch s := u.probe; {
	case s == nil:
	case isWorking && (s.source != u.planned || u.current.source == u.planned):
		r.closeStreams(func(other *stream) bool { return other == s })
	case r.now-s.heardAt >= timeout:
		r.failStream(s, "no reply")
		u.retry.dueAt = r.now + returnInterval
	case !isWorking && r.now-s.openedAt >= parentTimeout && s.heardAt > s.openedAt:
		// The parent is behind or stalled, unless this log is ahead of the history.
		r.failStream(s, "parent makes no progress")
		u.retry.dueAt = r.now + returnInterval
		u.needsPrimary = u.needsPrimary || !r.isVerified
	}
}

// considerProbe switches to the probe, which has passed the log's end at the
// time of the request, unless its parent is no more current than the old one was.
func (r *Replica) considerProbe(stamp Stamp) {
	u := &r.upstream
	probe := u.probe
	if probe.mode != ModeTail && u.current != nil && !r.isSilent(u.current) && !stamp.isAfter(probe.startStamp) {
		return
	}
	r.closeStreams(func(s *stream) bool { return s == u.current })
	u.current, u.probe, probe.progressAt = probe, nil, r.now
	if probe.source == u.planned {
		u.plannedError = ""
	}
	r.report(shard.EventReparented, r.state.PromisedEpoch, "parent=%s after %s", probe.parent, probe.start.GTID)
}

// shouldSearch reports whether to look beyond the planned parent. A voter
// first waits out a failover, which gives it a new one.
func (r *Replica) shouldSearch() bool {
	u := &r.upstream
	return r.now >= u.search.dueAt &&
		(len(u.purged) > 0 || u.isRedirected || r.record.PrimaryEpoch > 0 && (!r.isVoter() || r.now-u.workingAt >= parentTimeout))
}

// probeNextParent tries each other node once. If some lack the next frame and
// none has it, only a snapshot helps (T3, T6).
func (r *Replica) probeNextParent() {
	u := &r.upstream
	parents := r.rankParents()
	if u.needsPrimary && r.record.Primary != "" && r.record.Primary != r.options.ID {
		parents = slices.Insert(parents, 0, r.record.Primary)
	}
	for _, parent := range parents {
		if !slices.Contains(u.tried, parent) {
			u.tried = append(u.tried, parent)
			u.probe = r.openStream(source{parent: parent})
			return
		}
	}
	if len(u.purged) > 0 {
		r.state.SnapshotFrom = r.log.Last().Sequence + 1
		r.stopServing()
		return
	}
	u.tried, u.search.dueAt = nil, r.now+returnInterval
	u.failedSearchCount++
}

// rankParents orders the other nodes as substitutes for the planned parent:
// from the tier above, nearby first, and the primary only before the tiers below.
func (r *Replica) rankParents() []string {
	return r.rankPeers(func(peer shard.Peer) int {
		switch {
		case peer.ID == r.record.Primary:
			return 2
		case peer.Role == shard.RoleVoter:
			return 1
		case peer.Role == shard.RoleRelay && r.self.Role == shard.RoleReader && peer.Region == r.self.Region:
			return 0
		case peer.Region == r.self.Region:
			return 3
		}
		return 4
	})
}

// rankDonors orders the other nodes as sources of a snapshot: nearby first,
// sparing the voters, and the primary last (T6). Those known to be ahead of
// this node precede all others, whose snapshots may be no newer than its data.
func (r *Replica) rankDonors() []string {
	donors := r.rankPeers(func(peer shard.Peer) int {
		switch {
		case peer.ID == r.record.Primary:
			return 3
		case peer.Region != r.self.Region:
			return 2
		case peer.Role == shard.RoleVoter:
			return 1
		}
		return 0
	})
	slices.SortStableFunc(donors, func(a, b string) int {
		return compareBools(slices.Contains(r.upstream.purged, b), slices.Contains(r.upstream.purged, a))
	})
	return donors
}

// rankPeers sorts the other nodes by rank, undrained ones first. Ties are
// broken at random, so that the children of a dead parent spread out.
func (r *Replica) rankPeers(getRank func(shard.Peer) int) []string {
	peers := slices.DeleteFunc(slices.Clone(r.plan.Peers), func(peer shard.Peer) bool { return peer.ID == r.options.ID })
	r.options.Random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	slices.SortStableFunc(peers, func(a, b shard.Peer) int {
		return cmp.Or(compareBools(a.Drained, b.Drained), cmp.Compare(getRank(a), getRank(b)))
	})
	ids := make([]string, len(peers))
	for index, peer := range peers {
		ids[index] = peer.ID
	}
	return ids
}
