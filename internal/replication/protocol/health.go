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

func (e *elector) measureLags() {
	e.health.syncLag.Observe(e.now, uint64(e.log.Last().Sequence), uint64(e.log.Synced()))
	if l := e.leadership; l != nil && l.isPublished {
		e.health.roundLag.Observe(e.now, l.round, l.confirmedRound)
	} else {
		e.health.roundLag = election.LagMeter{}
	}
}

func (e *elector) tickHealth(elapsed time.Duration) {
	h := &e.health
	h.applyLag.Observe(e.now, uint64(e.commit), uint64(e.options.GetApplied()))
	if h.syncLag.Get(e.now) > e.timeout.Base || h.applyLag.Get(e.now) > maxApplyLag/2 {
		e.penalize(unhealthyDuration)
	}
	if e.leadership != nil {
		e.reviewAlarm(elapsed)
		e.checkSlowness(elapsed)
	}
	if e.now >= h.pingUntil {
		h.roundTrips, h.estimates = election.RoundTrips{}, nil
	} else if h.ping.isDue(e.now, pingInterval) {
		sentAt := e.options.ReadClock()
		for _, member := range e.membership.Current.AckSet {
			if member.ID != e.options.ID {
				h.roundTrips.RecordPing(member.ID, sentAt)
				e.send(member.ID, Message{Ping: &Ping{SentAt: sentAt}})
			}
		}
	}
}

// reviewAlarm restores the timeout once the replaced primary has proved to be faulty (E9).
func (e *elector) reviewAlarm(elapsed time.Duration) {
	p, maxLag := &e.primary, 2*e.timeout.Base
	previous := e.leadership.followers.findNode(p.previous.ID)
	// A primary that stays silent has raised nothing, so any raise is owed to earlier alarms.
	isPreviousLagging := (p.isPreviousBack || p.isSwitchover) && previous != nil &&
		e.now-previous.currentAt > maxLag && e.getPlacement(p.previous.ID) == placementDirect
	if p.alarmReview.Tick(elapsed, isPreviousLagging, max(elapsed, e.getBlockedDuration()) > maxLag) {
		e.timeout.Reset()
	}
}

// checkSlowness hands over once this primary has been slow for long enough, if a voter is measurably faster.
func (e *elector) checkSlowness(elapsed time.Duration) {
	l, p, h := e.leadership, &e.primary, &e.health
	timeout := e.getSuspicionTimeout(true)
	syncLag, applyLag, roundLag := h.syncLag.Get(e.now), h.applyLag.Get(e.now), h.roundLag.Get(e.now)
	isDiskSlow := syncLag > 2*timeout && (!e.membership.Current.IsPrimaryOptional || syncLag > maxOptionalSyncLag)
	p.slowness.Tick(elapsed, l.proposedSize, isDiskSlow, roundLag > timeout || applyLag > maxApplyLag)
	if l.proposedSize = 0; p.slowness.IsSuspected() {
		h.pingUntil = e.now + pingInterval
	}
	if !p.slowness.ShouldHandOver() || p.handover != nil || e.plan.FailoverPaused {
		return
	}
	maxEstimate := (roundLag - timeout) / 2
	if isDiskSlow || applyLag > maxApplyLag {
		maxEstimate = roundLag + timeout
	}
	if target := e.findHealthySuccessor(maxEstimate); target != "" {
		e.report(shard.EventSlowPrimary, l.epoch, "target=%s round_trip=%s sync_lag=%s apply_lag=%s", target, roundLag, syncLag, applyLag)
		e.timeout.RecordFalseAlarm(e.now, max(roundLag, syncLag/2)) // If the successor is as slow, it stays.
		e.penalize(penaltyDuration)
		p.handover = &handover{target: target, drainedBy: e.now + busyTickInterval}
	}
}

// findHealthySuccessor returns a member whose disk is fast, and whose commits would take at most maxEstimate, or "".
func (e *elector) findHealthySuccessor(maxEstimate time.Duration) string {
	hasAnswered := func(f *follower) bool { _, found := e.health.estimates[f.Member.ID]; return found }
	if !e.membership.IsWonBy(e.selectFollowers(hasAnswered)) {
		return ""
	}
	for _, id := range e.orderSuccessors() {
		f := e.leadership.followers.findNode(id)
		if f != nil && hasAnswered(f) && e.health.estimates[id] <= maxEstimate && f.isCurrentKnown &&
			f.penalty == election.PenaltyNone && e.canLead(id, e.selectConfiguration(hasAnswered).AckSet) {
			return id
		}
	}
	return ""
}

func (e *elector) handlePing(from string, ping Ping) {
	if from == e.leader.id {
		e.health.pingUntil = e.now + pingDuration
	}
	estimate := e.health.roundTrips.EstimateCommit(e.newConfiguration(e.options.ID, e.membership.Current.AckSet), e.options.ReadClock())
	e.send(from, Message{Pong: &Pong{SentAt: ping.SentAt, CommitRoundTrip: estimate}})
}

func (e *elector) handlePong(from string, pong Pong) {
	h := &e.health
	h.roundTrips.RecordAnswer(from, pong.SentAt, e.options.ReadClock())
	if h.estimates == nil {
		h.estimates = map[string]time.Duration{}
	}
	h.estimates[from] = pong.CommitRoundTrip
}
