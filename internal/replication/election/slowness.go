package election

import "time"

const (
	// slowLimit is the slow time after which a primary hands over. Healthy time
	// cancels slow time at 1/recoveryRatio of its length.
	slowLimit     = 100 * time.Millisecond
	recoveryRatio = 4
	// The proposal rate is averaged over both windows. The longer one counts only healthy time.
	recentWindow  = 200 * time.Millisecond
	healthyWindow = 5 * time.Second
	// minOverloadRate is the lowest rate, in bytes per second, that can be an overload.
	minOverloadRate = 2 << 20
	// overloadRatio is by how much an overload exceeds the healthy rate.
	overloadRatio = 1.25
)

// Slowness decides when a primary that is slower than a voter hands over (E14).
type Slowness struct {
	slowDuration            time.Duration
	recentRate, healthyRate float64
}

// Tick reports that elapsed has passed with proposedSize bytes written, and whether the primary's disk or links
// are now slower than a successor's. The voters' disks carry the primary's
// load, but their links do not, so slow links count only without an overload.
func (s *Slowness) Tick(elapsed time.Duration, proposedSize int, isDiskSlow, areLinksSlow bool) {
	average := func(rate float64, window time.Duration) float64 {
		return (rate*window.Seconds() + float64(proposedSize)) / (window + elapsed).Seconds()
	}
	s.recentRate = average(s.recentRate, recentWindow)
	if !areLinksSlow {
		s.healthyRate = average(s.healthyRate, healthyWindow)
	}
	if isOverloaded := s.recentRate > max(minOverloadRate, overloadRatio*s.healthyRate); isDiskSlow || areLinksSlow && !isOverloaded {
		s.slowDuration = min(s.slowDuration+elapsed, slowLimit)
	} else {
		s.slowDuration = max(s.slowDuration-elapsed/recoveryRatio, 0)
	}
}

// IsSuspected reports whether the primary has been slow lately.
func (s *Slowness) IsSuspected() bool { return s.slowDuration > 0 }

// ShouldHandOver reports whether the primary has been slow for long enough.
func (s *Slowness) ShouldHandOver() bool { return s.slowDuration >= slowLimit }
