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
	// maxTenure bounds how long a slow primary stays because its predecessors were slow as well.
	maxTenure = time.Minute
)

// Performance describes a primary at one tick.
type Performance struct {
	Latency Latency
	// CommitWait is how long commits take. Unlike Latency, it includes their wait behind each other.
	CommitWait    time.Duration
	Commit        gtid.Sequence
	ProcessorTime time.Duration
}

// StepDown decides when a primary has been slow for long enough to give up its role (E14).
//
// The cause may follow the role. So the successor of a slow primary stays for a
// minimum tenure unless it has proved to be fast, and each further one twice as long.
type StepDown struct {
	minTenure, tenure          time.Duration
	slowDuration, fastDuration time.Duration
	// rampDuration is the part of slowDuration from the present slow period, which began at tenure slowSince, that was not discounted.
	rampDuration, slowSince time.Duration
	usage, throughput       rateMeter
}

// Restart begins a tenure of at least minTenure.
func (s *StepDown) Restart(minTenure time.Duration) { *s = StepDown{minTenure: minTenure} }

// Tick reports that the primary has run for elapsed. It returns the latency that counts, which is slow above timeout.
func (s *StepDown) Tick(elapsed, timeout time.Duration, p Performance) (latency time.Duration) {
	s.tenure += elapsed
	s.usage.observe(int64(p.ProcessorTime), elapsed)
	s.throughput.observe(int64(p.Commit), elapsed)
	// Lossy links pass pings, but too few frames. A queue at the usual throughput only shows more demand.
	if latency = p.Latency.GetMax(); s.throughput.recent*changeRatio < s.throughput.usual {
		latency = max(latency, p.CommitWait)
	}
	if latency <= timeout {
		s.rampDuration, s.slowSince = 0, s.tenure
		s.usage.acceptAsUsual(elapsed)
		s.throughput.acceptAsUsual(elapsed)
		s.slowDuration = max(s.slowDuration-elapsed/recoveryRatio, 0)
		if s.fastDuration += elapsed; s.fastDuration >= RecoveryDuration {
			s.minTenure = 0
		}
		return latency
	}
	// A handover delays every client, so a latency just above the timeout must last longer.
	elapsed = time.Duration(float64(elapsed) * min(float64(latency)/float64(timeout)-1, 1))
	if s.usage.recent > max(minOverloadUsage, changeRatio*s.usage.usual) && p.Latency.Writing <= timeout {
		// The average takes up to burstWindow to show an overload that began with the slowness.
		if s.tenure-s.slowSince <= burstWindow {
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
func (s *StepDown) IsSuspected() bool { return s.slowDuration > 0 }

// IsDue reports whether the primary should give its role to a faster voter, if there is one.
func (s *StepDown) IsDue(timeout time.Duration) bool {
	return s.slowDuration >= slowTimeoutCount*timeout && s.tenure >= s.minTenure
}

// GetNextTenure returns the minimum tenure of that voter.
func (s *StepDown) GetNextTenure() time.Duration {
	return min(max(2*s.minTenure, RecoveryDuration), maxTenure)
}
