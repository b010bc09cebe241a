package election

import (
	"time"

	"example.com/cascade/internal/model/gtid"
)

const (
	// A primary steps down once it has been slow for slowTimeoutCount timeouts.
	// Fast time cancels slow time at 1/recoveryRatio of its length.
	slowTimeoutCount = 2
	recoveryRatio    = 4
	// A rate has changed if its average over burstWindow differs from the usual one by the factor changeRatio.
	burstWindow = 50 * time.Millisecond
	changeRatio = 1.4
	// A primary is overloaded if its use of processors has risen, to at least minOverloadUsage.
	// That would slow any successor too, so slow time then counts 1/overloadDiscount of its length.
	minOverloadUsage = 0.25
	overloadDiscount = 100
	// maxLeaderDuration bounds how long a slow primary stays because its predecessors were slow as well.
	maxLeaderDuration = time.Minute
)

// Performance describes a primary at one tick.
type Performance struct {
	Latency Latency
	// CommitWait is how long commits take. Unlike Latency, it includes their wait behind each other.
	CommitWait    time.Duration
	Commit        gtid.Sequence
	ProcessorTime time.Duration
	// Stalled is the time since the last tick in which the primary did not run.
	Stalled time.Duration
}

// SlownessMonitor decides when a primary has been slow for long enough to give up its role (F8).
//
// The cause may follow the role. So the successor of a slow primary stays for a
// minimum duration unless it has proved to be fast, and each further one twice as long.
type SlownessMonitor struct {
	minLeaderDuration, leaderDuration time.Duration
	slowDuration, fastDuration        time.Duration
	// rampDuration is the part of slowDuration from the present slow period, which began at leaderDuration slowSince, that was not discounted.
	rampDuration, slowSince time.Duration
	usage, throughput       rateMeter
	// hasBeenFast is set once the primary has been fast for RecoveryDuration.
	hasBeenFast, isCommitOverdue bool
}

// Restart keeps the primary for at least minLeaderDuration.
func (s *SlownessMonitor) Restart(minLeaderDuration time.Duration) {
	*s = SlownessMonitor{minLeaderDuration: minLeaderDuration}
}

// Tick reports that the primary has run for elapsed. It returns the latency that counts, which is slow above timeout.
func (s *SlownessMonitor) Tick(elapsed, timeout time.Duration, p Performance) (latency time.Duration) {
	s.leaderDuration += elapsed
	s.usage.observe(int64(p.ProcessorTime), elapsed+p.Stalled)
	s.throughput.observe(int64(p.Commit), elapsed+p.Stalled)
	// Lossy links pass pings, but too few frames. A queue at the usual throughput only shows more demand.
	hasThroughputFallen := s.throughput.recent*changeRatio < s.throughput.usual
	if latency = p.Latency.GetMax(); hasThroughputFallen {
		latency = max(latency, p.CommitWait)
	}
	isOverloaded := s.usage.recent > max(minOverloadUsage, changeRatio*s.usage.usual)
	s.isCommitOverdue = hasThroughputFallen && p.CommitWait > timeout && !isOverloaded
	if latency <= timeout {
		s.rampDuration, s.slowSince = 0, s.leaderDuration
		s.usage.acceptAsUsual(elapsed + p.Stalled)
		s.throughput.acceptAsUsual(elapsed + p.Stalled)
		s.slowDuration = max(s.slowDuration-elapsed/recoveryRatio, 0)
		if s.fastDuration += elapsed; s.fastDuration >= RecoveryDuration {
			s.minLeaderDuration, s.hasBeenFast = 0, true
		}
		return latency
	}
	// A handover delays every client, so a latency just above the timeout must last longer.
	elapsed = time.Duration(float64(elapsed) * min(float64(latency)/float64(timeout)-1, 1))
	if isOverloaded && p.Latency.Writing <= timeout {
		// The average takes up to burstWindow to show an overload that began with the slowness.
		if s.leaderDuration-s.slowSince <= burstWindow {
			s.slowDuration, elapsed = max(s.slowDuration-s.rampDuration, 0), elapsed+s.rampDuration
		}
		s.rampDuration, elapsed = 0, elapsed/overloadDiscount
	} else {
		s.rampDuration += elapsed
	}
	s.slowDuration, s.fastDuration = min(s.slowDuration+elapsed, slowTimeoutCount*timeout), 0
	return latency
}

// IsSuspected reports whether the primary has been slow lately.
func (s *SlownessMonitor) IsSuspected() bool { return s.slowDuration > 0 }

// IsDue reports whether the primary should give its role to a faster voter, if there is one.
func (s *SlownessMonitor) IsDue(timeout time.Duration) bool {
	return s.slowDuration >= slowTimeoutCount*timeout && s.leaderDuration >= s.minLeaderDuration
}

// IsCommitOverdue reports whether payments are about to become late because the commits have fallen behind them.
// It is false for a primary that was slow from its start, since that cause may follow the role.
func (s *SlownessMonitor) IsCommitOverdue() bool { return s.isCommitOverdue && s.hasBeenFast }

// GetNextMinLeaderDuration returns the minimum duration of that voter.
func (s *SlownessMonitor) GetNextMinLeaderDuration() time.Duration {
	return min(max(2*s.minLeaderDuration, RecoveryDuration), maxLeaderDuration)
}
