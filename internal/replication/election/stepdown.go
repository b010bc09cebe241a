package election

import "time"

const (
	// A primary steps down once it has been slow for slowTimeoutCount timeouts.
	// Fast time cancels slow time at 1/recoveryRatio of its length.
	slowTimeoutCount = 2
	recoveryRatio    = 4
	// A primary is overloaded if, over burstWindow, it uses at least minOverloadUsage
	// processors and overloadRatio times as many as when it was fast.
	burstWindow      = 50 * time.Millisecond
	minOverloadUsage = 0.25
	overloadRatio    = 1.5
	// Slow time counts 1/overloadDiscount of its length under overload, which would slow any successor too.
	overloadDiscount = 100
	// maxTenure bounds how long a slow primary stays because its predecessors were slow as well.
	maxTenure = time.Minute
)

// StepDown decides when a primary has been slow for long enough to give up its role (E14).
//
// The cause may follow the role. So the successor of a slow primary stays for a
// minimum tenure unless it has proved to be fast, and each further one twice as long.
type StepDown struct {
	minTenure, tenure          time.Duration
	slowDuration, fastDuration time.Duration

	processorTime           time.Duration
	recentUsage, usualUsage share
}

// Restart begins a tenure of at least minTenure.
func (s *StepDown) Restart(minTenure time.Duration) {
	s.minTenure, s.tenure, s.slowDuration, s.fastDuration = minTenure, 0, 0, 0
}

// Tick reports that the primary has run for elapsed. It is slow if latency exceeds timeout.
func (s *StepDown) Tick(elapsed, timeout time.Duration, latency Latency, processorTime time.Duration) {
	used := processorTime - s.processorTime
	if s.tenure == 0 {
		used = 0
	}
	s.tenure, s.processorTime = s.tenure+elapsed, processorTime
	s.recentUsage.add(used, elapsed, burstWindow)
	if latency.GetMax() <= timeout {
		s.usualUsage.add(used, elapsed, loadWindow)
		s.slowDuration = max(s.slowDuration-elapsed/recoveryRatio, 0)
		if s.fastDuration += elapsed; s.fastDuration >= RecoveryDuration {
			s.minTenure = 0
		}
		return
	}
	if s.recentUsage > max(minOverloadUsage, overloadRatio*s.usualUsage) && latency.Writing <= timeout {
		elapsed /= overloadDiscount
	}
	s.slowDuration, s.fastDuration = min(s.slowDuration+elapsed, slowTimeoutCount*timeout), 0
}

// IsSuspected reports whether the primary has been slow lately.
func (s *StepDown) IsSuspected() bool { return s.slowDuration > 0 }

// IsDue reports whether the primary should give its role to a faster voter, if there is one.
func (s *StepDown) IsDue(timeout time.Duration) bool {
	return s.slowDuration >= slowTimeoutCount*timeout && s.tenure >= s.minTenure
}

// GetNextTenure returns the minimum tenure of that voter.
func (s *StepDown) GetNextTenure() time.Duration {
	return min(max(2*s.minTenure, RecoveryDuration), maxTenure)
}
