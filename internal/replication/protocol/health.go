package protocol

import (
	"time"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

const (
	// pingInterval paces pings, which voters send for pingDuration after each one of a slow primary.
	pingInterval = 20 * time.Millisecond
	pingDuration = 500 * time.Millisecond
	// unhealthyDuration is how long a slow fsync lowers a voter's rank.
	unhealthyDuration = time.Second
	// maxOptionalSyncLag is how slow a primary's fsync may be if commits do not wait for it.
	maxOptionalSyncLag = 250 * time.Millisecond
	// maxApplyLag is how far a primary's storage may trail its commits.
	maxApplyLag = time.Second
)

// healthMonitor compares a slow primary with the voters that could replace it (E14).
type healthMonitor struct {
	syncLag, applyLag, roundLag election.LagMeter

	roundTrips election.RoundTrips
	ping       pacer
	pingUntil  time.Duration
	// estimates holds each voter's last Pong.CommitRoundTrip.
	estimates map[string]time.Duration
}

func (r *Replica) measureLags() {
	r.elector.health.syncLag.Observe(r.now, uint64(r.log.Last().Sequence), uint64(r.log.Synced()))
	if l := r.leadership; l != nil && l.isPublished {
		r.elector.health.roundLag.Observe(r.now, l.round, l.confirmedRound)
	} else {
		r.elector.health.roundLag = election.LagMeter{}
	}
}

func (r *Replica) tickHealth(elapsed time.Duration) {
	h := &r.elector.health
	h.applyLag.Observe(r.now, uint64(r.commit), uint64(r.options.GetApplied()))
	if h.syncLag.Get(r.now) > r.elector.timeout.Base || h.applyLag.Get(r.now) > maxApplyLag/2 {
		r.penalize(unhealthyDuration)
	}
	if r.leadership != nil {
		r.reviewAlarm(elapsed)
		r.checkSlowness(elapsed)
	}
	if r.now >= h.pingUntil {
		h.roundTrips, h.estimates = election.RoundTrips{}, nil
	} else if h.ping.tryAcquire(r.now, pingInterval) {
		sentAt := r.options.ReadClock()
		for _, member := range r.membership.Current.AckSet {
			if member.ID != r.options.ID {
				h.roundTrips.RecordPing(member.ID, sentAt)
				r.send(member.ID, Message{Ping: &Ping{SentAt: sentAt}})
			}
		}
	}
}

// reviewAlarm restores the timeout once the replaced primary has proved to be faulty (E9).
func (r *Replica) reviewAlarm(elapsed time.Duration) {
	p, maxLag := &r.primary, 2*r.elector.timeout.Base
	previous := r.leadership.followers.findNode(p.previous.ID)
	// A primary that stays silent has raised nothing, so any raise is owed to earlier alarms.
	isPreviousLagging := (p.isPreviousBack || p.isSwitchover) && previous != nil &&
		r.now-previous.currentAt > maxLag && r.belongsInAckSet(p.previous.ID)
	if p.alarmReview.Tick(elapsed, isPreviousLagging, max(elapsed, r.getBlockedDuration()) > maxLag) {
		r.elector.timeout.Reset()
	}
}

// checkSlowness hands over once this primary has been slow for long enough, if a voter is measurably faster.
func (r *Replica) checkSlowness(elapsed time.Duration) {
	l, p, h := r.leadership, &r.primary, &r.elector.health
	timeout := r.getSuspicionTimeout(true)
	syncLag, applyLag, roundLag := h.syncLag.Get(r.now), h.applyLag.Get(r.now), h.roundLag.Get(r.now)
	isDiskSlow := syncLag > 2*timeout && (!r.membership.Current.IsPrimaryOptional || syncLag > maxOptionalSyncLag)
	p.slowness.Tick(elapsed, l.proposedSize, isDiskSlow, roundLag > timeout || applyLag > maxApplyLag)
	if l.proposedSize = 0; p.slowness.IsSuspected() {
		h.pingUntil = r.now + pingInterval
	}
	if !p.slowness.ShouldHandOver() || p.handover != nil || r.plan.FailoverPaused {
		return
	}
	maxEstimate := (roundLag - timeout) / 2
	if isDiskSlow || applyLag > maxApplyLag {
		maxEstimate = roundLag + timeout
	}
	if target := r.findHealthySuccessor(maxEstimate); target != "" {
		r.report(shard.EventSlowPrimary, l.epoch, "target=%s round_trip=%s sync_lag=%s apply_lag=%s", target, roundLag, syncLag, applyLag)
		r.elector.timeout.RecordFalseAlarm(r.now, max(roundLag, syncLag/2)) // If the successor is as slow, it stays.
		r.penalize(penaltyDuration)
		p.handover = &handover{target: target, drainedBy: r.now + busyTickInterval}
	}
}

// findHealthySuccessor returns a member whose disk is fast, and whose commits would take at most maxEstimate, or "".
func (r *Replica) findHealthySuccessor(maxEstimate time.Duration) string {
	hasAnswered := func(f *follower) bool { _, found := r.elector.health.estimates[f.Member.ID]; return found }
	if !r.membership.IsWonBy(r.selectFollowers(hasAnswered)) {
		return ""
	}
	for _, id := range r.orderSuccessors() {
		f := r.leadership.followers.findNode(id)
		if f != nil && hasAnswered(f) && r.elector.health.estimates[id] <= maxEstimate && f.isCurrentKnown &&
			f.penalty == election.PenaltyNone && r.canLead(id, r.selectConfiguration(hasAnswered).AckSet) {
			return id
		}
	}
	return ""
}

func (r *Replica) handlePing(from string, ping Ping) {
	if from == r.leader.id {
		r.elector.health.pingUntil = r.now + pingDuration
	}
	estimate := r.elector.health.roundTrips.EstimateCommit(r.newConfiguration(r.options.ID, r.membership.Current.AckSet), r.options.ReadClock())
	r.send(from, Message{Pong: &Pong{SentAt: ping.SentAt, CommitRoundTrip: estimate}})
}

func (r *Replica) handlePong(from string, pong Pong) {
	h := &r.elector.health
	h.roundTrips.RecordAnswer(from, pong.SentAt, r.options.ReadClock())
	if h.estimates == nil {
		h.estimates = map[string]time.Duration{}
	}
	h.estimates[from] = pong.CommitRoundTrip
}
