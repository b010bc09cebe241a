package election

import (
	"time"

	"example.com/cascade/internal/base/pacing"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/timeouts"
)

// maxApplyBacklog is the number of committed transactions that a voter may
// have left to apply and still be a preferred candidate.
const maxApplyBacklog = 100_000

// Options configures an Elector.
type Options struct {
	Timeouts timeouts.Timeouts
	// MaxTailBacklog is the number of transactions by which a returning voter may be behind and still catch up from the primary.
	MaxTailBacklog gtid.Sequence
}

// Elector decides for one node when the primary is lost, whom to vote for, when to run, and when
// to give up the primary's role (F1 to F10). It reads a View, and returns Actions.
type Elector struct {
	timeouts       timeouts.Timeouts
	maxTailBacklog gtid.Sequence

	// highestEpoch is the highest promise known of any node.
	highestEpoch gtid.Epoch
	backoff      Backoff

	detector Detector
	overdue  overdueFrame
	// lastTimeout is the last one of a primary whose epoch had committed, or 0.
	lastTimeout time.Duration
	health      Health
	disk        DiskMonitor
	roundTrips  RoundTrips
	delays      Delays
	sentPings   sentPings
	ping        pacing.Pacer
	// delayPing paces the pings of a voter that has lacked a leader's stream since followedAt.
	delayPing  pacing.Pacer
	followedAt time.Duration
	// readerReport and writerReport limit ReportUnreachable.
	readerReport, writerReport pacing.Pacer

	preVotes PreVotes
	// hasPreVoted is true if this node's last PreVote was not a retraction.
	hasPreVoted bool
	resend      pacing.Pacer
	// resumedAt is when this node's last stall ended.
	resumedAt time.Duration
	// longStallUntil is longStallMemory after the last one that exceeded ContendedTimeout.
	longStallUntil time.Duration
	// campaignAt is when this node will run unless another does, or 0.
	campaignAt time.Duration

	vote     Vote
	campaign *Campaign // non-nil while this node is a candidate
	// abandonedRequest is the one behind this node's campaign in the promised epoch, once that has failed.
	abandonedRequest *TimeoutNow

	leader leaderState
}

// NewElector returns an Elector that has heard from no leader.
func NewElector(options Options) Elector {
	return Elector{timeouts: options.Timeouts, maxTailBacklog: options.MaxTailBacklog}
}

// Tick reports that elapsed has passed.
func (e *Elector) Tick(v *View, elapsed time.Duration, service Service) (actions Actions) {
	// A late tick counts for little, so that this node's own stall is not another's silence.
	interval := e.getHeartbeatInterval(v)
	running, stalled := min(elapsed, interval*3/2), max(elapsed-interval-timerResolution, 0)
	if stalled >= minStall {
		e.resumedAt = v.Now
	}
	if stalled > e.timeouts.ContendedTimeout {
		e.longStallUntil = v.Now + longStallMemory
	}
	// No suspicion starts while something from the leader waits to be read.
	if e.detector.GetTimeToSuspicion() > running || !v.HasUnreadMessage(v.Leader) {
		e.detector.Tick(running)
	}
	e.preVotes.Expire(v.Now)
	e.roundTrips.Expire(v.Now, preVoteLifetime)
	e.measureDelays(v, &actions)

	e.health.Tick(elapsed, stalled)
	// A client that cannot connect is alone in that while others write.
	service.IsUnusable = service.IsUnusable || e.leader.busyUntil <= v.Now && v.Now < e.leader.unreachableUntil
	e.health.ObserveStorage(v.Now, v.Commit, v.GetApplied(), service)
	if service.IsUnusable {
		e.health.Penalize(PenaltyUnusable, v.Now+RecoveryDuration)
	} else if max(stalled, e.health.GetLatency(v.Now, 0, false).GetMax()) > e.timeouts.ElectionTimeout {
		e.health.Penalize(PenaltyUnhealthy, v.Now+RecoveryDuration)
	}
	e.health.ObservePenalty(v.Now, e.GetPenalty(v.Now, v.NeedsSnapshot, v.Commit, v.GetApplied()))
	if v.IsLeading {
		e.tickLeader(v, running, elapsed-running, service, &actions)
	}
	return actions
}

// GetTickInterval returns how soon after the last Tick the next is needed.
func (e *Elector) GetTickInterval(v *View) time.Duration {
	interval := e.getHeartbeatInterval(v)
	if e.campaign != nil {
		interval = min(interval, e.getVoteRequestInterval())
	}
	for _, deadline := range []time.Duration{e.detector.GetTimeToSuspicion(), e.detector.GetRemaining(), e.campaignAt - v.Now} {
		if deadline > 0 {
			interval = min(interval, deadline)
		}
	}
	return max(interval, timerResolution/4)
}

// ObserveEpoch makes the next election exceed epoch. A primary starts that election itself.
func (e *Elector) ObserveEpoch(epoch gtid.Epoch) { e.highestEpoch = max(e.highestEpoch, epoch) }

// ObservePromise ends all that belongs to the epochs below a new promise.
func (e *Elector) ObservePromise(v *View) {
	e.campaign, e.vote, e.leader = nil, Vote{}, leaderState{}
	e.preVotes, e.abandonedRequest, e.overdue = PreVotes{}, nil, overdueFrame{}
	e.backoff++
	e.detector.Expire()
	e.ObserveCandidate(v)
}

// GetPenalty returns the penalty that this voter shows the others.
func (e *Elector) GetPenalty(now time.Duration, needsSnapshot bool, commit, applied gtid.Sequence) CandidatePenalty {
	switch penalty := e.health.GetPenalty(now); {
	case needsSnapshot:
		return PenaltyRebuilding
	case penalty != PenaltyNone:
		return penalty
	case commit > applied+maxApplyBacklog:
		return PenaltyApplyBacklog
	}
	return PenaltyNone
}

// GetCondition returns the rest of what it shows them.
func (e *Elector) GetCondition() Condition { return e.health.GetCondition() }
