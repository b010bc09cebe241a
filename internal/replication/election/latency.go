package election

import (
	"time"

	"example.com/cascade/internal/model/gtid"
)

// This file measures the latency that each voter would have as the primary (F8, F9).

// ObserveDisk follows every input, so that a lag is not rounded to ticks.
func (e *Elector) ObserveDisk(now time.Duration, last gtid.Sequence, progress DiskProgress) {
	e.health.ObserveLog(now, last, progress.Synced)
	e.disk.Observe(now, progress)
}

// ObserveQuorum is that of QuorumMonitor, for a leader.
func (e *Elector) ObserveQuorum(now time.Duration, last, commit gtid.Sequence, round, confirmedRound uint64) {
	e.leader.quorum.Observe(now, last, commit, round, confirmedRound)
}

// getLatency returns this voter's latency as the primary. Doubt counts in favour of the present one.
func (e *Elector) getLatency(v *View) Latency {
	now, configuration := v.getExactTime(), v.Membership.Current
	configuration.Primary = v.getID()
	roundTrip := e.roundTrips.EstimateCommit(configuration, now, !v.IsLeading)
	if v.IsLeading {
		roundTrip = min(roundTrip, e.roundTrips.GetDuration(now))
	}
	return e.health.GetLatency(now, max(roundTrip, e.health.GetStarvation()), configuration.IsPrimaryOptional)
}

func (e *Elector) pingMembers(v *View, actions *Actions) {
	ping := e.sentPings.build(v.getExactTime(), e.findOverdueFrame(v))
	for _, member := range v.Membership.Current.AckSet {
		if member.ID != v.getID() {
			e.roundTrips.RecordPing(member.ID, ping.SentAt)
			actions.send(ping, member.ID)
		}
	}
}

// HandlePing answers, and makes a voter measure its own links for as long as its leader does.
func (e *Elector) HandlePing(v *View, from string, ping Ping) (actions Actions) {
	latency := max(e.getLatency(v).GetMax(), e.health.GetSyncLag(v.getExactTime())) // An idle disk is as slow as its last sync.
	actions.send(&Pong{SentAt: ping.SentAt, Latency: latency, IsInSlowWrite: e.disk.IsInSlowWrite(v.Now)}, from)
	if from == v.Leader && ping.Overdue != nil {
		e.observeOverdueFrame(v, *ping.Overdue)
	}
	if from == v.Leader && e.ping.TryAcquire(v.Now, timerResolution) {
		e.pingMembers(v, &actions)
	}
	return actions
}

// HandlePong takes the answer to a Ping, unless another process has sent that.
func (e *Elector) HandlePong(now time.Duration, from string, pong Pong) {
	if !e.sentPings.isAnsweredBy(pong) {
		return
	}
	e.roundTrips.RecordAnswer(from, pong.SentAt, now, pong.Latency)
	e.leader.regionLinks.record(from, max(now-pong.SentAt, 0))
	e.delays.RecordPong(from, pong.SentAt, now, pong.IsInSlowWrite)
}

// measureDelays pings the voters while an election, or the stream from its winner, is overdue.
func (e *Elector) measureDelays(v *View, actions *Actions) {
	e.delays.Expire(v.Now)
	if v.IsLeading || v.IsFollowing && !e.hasPreVoted || !v.IsVoter {
		e.followedAt = v.Now
	} else if v.Now-e.followedAt >= ResendInterval && e.delayPing.TryAcquire(v.Now, ResendInterval) {
		actions.send(e.sentPings.build(v.getExactTime(), nil), v.listOtherVoters()...)
	}
}

// GetLinkAllowance returns what a timeout must add for the measured round trips to the voters.
func (e *Elector) GetLinkAllowance() time.Duration { return e.delays.GetLinkAllowance() }
