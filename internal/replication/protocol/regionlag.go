package protocol

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/regionlag"
)

// This file connects package regionlag to the primary's replies, and to the logs in other regions (R1 to R3).

// regionLagState is the part of primaryState for Options.MaxRegionLag.
type regionLagState struct {
	gate    regionlag.Gate
	holders regionlag.Holders
	query   pacer
	// openAt is the last time at which the primary could reply, or the start of its epoch.
	openAt        time.Duration
	isWithholding bool
	// reachableAt is when a voter first showed, after openAt, that another region holds what the replies wait for.
	reachableAt time.Duration
}

// getMaxRegionLag returns the bound in force, or 0.
func (r *Replica) getMaxRegionLag() time.Duration {
	if maxLag := cmp.Or(r.store.plan.MaxRegionLag, r.options.MaxRegionLag); maxLag > 0 && r.state.FormatVersion.GetFeatures().HasRegionRules {
		return maxLag
	}
	return 0
}

// reviewRegionLag reports whether this node must withhold its replies. A deposed primary
// always must, since it cannot know what its successor has acknowledged (R2).
func (r *Replica) reviewRegionLag() (withholdsReplies bool) {
	maxLag, s := r.getMaxRegionLag(), &r.primary.regionLag
	if r.leadership == nil {
		return maxLag > 0
	}
	if maxLag != s.gate.GetMaxLag() { // The epoch has begun, or the bound has changed.
		*s = regionLagState{gate: regionlag.NewGate(maxLag, max(r.commit, r.leadership.epochStart-1)), holders: s.holders, openAt: r.clock.now}
	}
	if maxLag == 0 {
		return false
	}
	if s.isWithholding = !s.gate.Admit(r.options.ReadClock(), r.commit, r.getHeldElsewhere()); !s.isWithholding {
		s.openAt = r.clock.now
	}
	return s.isWithholding
}

// getHeldElsewhere returns how much of this leader's log some node of another region holds durably.
func (r *Replica) getHeldElsewhere() gtid.Sequence {
	held := r.primary.regionLag.holders.GetHeld()
	for _, f := range r.leadership.followers {
		if f.Member.Region != r.store.self.Region {
			held = max(held, f.synced)
		}
	}
	return held
}

func (r *Replica) isRemoteReplica(peer shard.Peer) bool {
	return peer.Role != shard.RoleVoter && peer.Region != r.store.self.Region
}

func (r *Replica) queryOtherRegions() {
	s, interval := &r.primary.regionLag, regionlag.QueryInterval
	if s.isWithholding && r.clock.now-s.openAt < r.options.FailureTimeout {
		interval = regionlag.UrgentQueryInterval
	}
	if r.getMaxRegionLag() == 0 || !s.query.tryAcquire(r.clock.now, interval) {
		return
	}
	var remote []shard.Peer
	for _, peer := range r.store.plan.Peers {
		if r.isRemoteReplica(peer) {
			remote = append(remote, peer)
		}
	}
	s.holders.PlanQueries(remote, func(id string, query regionlag.Query) { r.send(id, Message{SyncQuery: &query}) })
}

// probeOtherRegions keeps a voter's connections with the distant relays open, so that it dials none as a new primary.
// It forwards their reports to the primary. If there is no such relay, the readers take that part.
func (r *Replica) probeOtherRegions() {
	if r.getMaxRegionLag() == 0 || r.store.self.Role != shard.RoleVoter || !r.regionProbe.tryAcquire(r.clock.now, regionlag.ProbeInterval) {
		return
	}
	isRemoteRelay := func(peer shard.Peer) bool { return peer.Role == shard.RoleRelay && r.isRemoteReplica(peer) }
	hasRelay := slices.ContainsFunc(r.store.plan.Peers, isRemoteRelay)
	for _, peer := range r.store.plan.Peers {
		if isRemoteRelay(peer) || !hasRelay && r.isRemoteReplica(peer) {
			r.send(peer.ID, Message{SyncQuery: &regionlag.Query{}})
		}
	}
}

func (r *Replica) handleSyncQuery(from string, query regionlag.Query) {
	if query.RequestsSync {
		r.clock.syncAwaitedUntil = r.clock.now + regionlag.SyncDuration
	}
	synced := r.log.Synced()
	report := regionlag.Report{Synced: gtid.GTID{Epoch: r.log.History().EpochAt(synced), Sequence: synced}, IsVerified: r.verification.IsVerified()}
	r.send(from, Message{SyncReport: &report})
}

func (r *Replica) handleSyncReport(from string, report regionlag.Report) {
	switch peer, found := r.findPeer(from); {
	case !found || !r.isRemoteReplica(peer):
	case r.leadership != nil:
		r.primary.regionLag.holders.Record(from, report, r.log.History())
	case r.getMaxRegionLag() > 0 && r.upstream.IsFollowingLeader():
		r.send(r.leader.id, Message{ForwardedReport: &report})
	}
}

// handleForwardedReport proposes voter from as the successor, if it has heard for regionlag.HandoverDelay what this primary waits to hear.
// The report opens no gate, since it may have been overtaken by one of an emptied disk (R3).
func (r *Replica) handleForwardedReport(from string, report regionlag.Report) {
	s := &r.primary.regionLag
	if r.leadership == nil || !s.isWithholding || !report.IsVerified || report.Synced.Sequence < s.gate.GetRequired() || !r.log.History().Contains(report.Synced) {
		return
	}
	if s.reachableAt <= s.openAt {
		s.reachableAt = r.clock.now
	} else if r.clock.now-s.reachableAt >= regionlag.HandoverDelay {
		r.elector.ProposeRegionProxy(r.getElectionView(), from)
	}
}

// describeRegionWait says why this primary has withheld its replies for longer than a failover needs, or returns "".
func (r *Replica) describeRegionWait() string {
	s := &r.primary.regionLag
	if r.leadership == nil || !s.isWithholding || r.clock.now-s.openAt <= r.options.FailureTimeout {
		return ""
	}
	return fmt.Sprintf("max_region_lag=%s is exceeded: no node outside region=%s is known to hold sequence=%d",
		r.getMaxRegionLag(), r.store.self.Region, s.gate.GetRequired())
}
