package election

import (
	"time"

	"example.com/cascade/internal/model/gtid"
)

// This file replaces a primary whose links pass heartbeats, but too few frames (F7, F8).

// handoverRoundTripCount is about how many commits of the successor a handover lasts.
const handoverRoundTripCount = 4

// overdueFrame is the leader's claim that this voter should have received sequence, which counts until expiresAt.
type overdueFrame struct {
	sequence  gtid.Sequence
	expiresAt time.Duration
}

// isCommitOverdue is that of SlownessMonitor, once that one wait has lasted as long as a handover would interrupt the channels.
func (e *Elector) isCommitOverdue(v *View) bool {
	return e.leader.slowness.IsCommitOverdue() && e.leader.quorum.GetPendingWait(v.Now) >= estimateChannelCost(e.health.service)
}

// findOverdueFrame returns the last frame that this leader's links have had ample time to deliver, if its commits are overdue.
func (e *Elector) findOverdueFrame(v *View) *gtid.GTID {
	if !v.IsLeading || !e.isCommitOverdue(v) {
		return nil
	}
	sequence := e.leader.quorum.uncommitted.GetIssuedBy(v.Now - e.getLatencyLimit(v)/2)
	return &gtid.GTID{Epoch: v.PromisedEpoch, Sequence: gtid.Sequence(sequence)}
}

// observeOverdueFrame makes this voter suspect its leader while it lacks that frame, unless its own disk or stall may be the cause.
// The voters decide because each further message of the leader would wait on the same links, and their pre-votes prove their own.
func (e *Elector) observeOverdueFrame(v *View, frame gtid.GTID) {
	timeout := e.timeouts.ElectionTimeout
	isIdle := e.health.GetSyncLag(v.getExactTime()) < timeout/4 && v.Now-e.resumedAt >= timeout && v.GetTimeSinceTick() < timeout
	if frame.Epoch != v.PromisedEpoch || !v.IsFollowing || !isIdle {
		return
	}
	if e.overdue = (overdueFrame{frame.Sequence, v.Now + timeout}); e.lacksOverdueFrame(v) {
		e.ObserveLeaderLost()
	}
}

func (e *Elector) lacksOverdueFrame(v *View) bool {
	return v.Now < e.overdue.expiresAt && v.GetLast().Sequence < e.overdue.sequence
}

// chooseVoterForOverdueCommit is chooseFasterVoter for one wait, which the voters' own disks or stalls may
// have caused. A voter's report therefore counts against the part of that wait which had passed when it was made.
// The wait may also end by itself, so the handover comes as late as the payments allow, and must be brief.
func (e *Elector) chooseVoterForOverdueCommit(v *View, leadership Leadership, wait time.Duration) string {
	if wait < e.getLatencyLimit(v)*3/2 {
		return ""
	}
	return e.chooseFasterVoter(v, leadership, wait, func(f Follower) bool {
		latency := e.roundTrips.GetReportedLatency(f.Member.ID)
		return latency < (wait-e.roundTrips.GetReportAge(f.Member.ID, v.Now))/2 && handoverRoundTripCount*latency < e.timeouts.ElectionTimeout
	})
}
