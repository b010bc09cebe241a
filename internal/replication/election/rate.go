package election

import "time"

// rate is a moving average of an amount for each nanosecond.
type rate float64

func (r *rate) add(amount float64, elapsed, window time.Duration) {
	*r = (*r*rate(window) + rate(amount)) / rate(max(window+elapsed, 1))
}

// rateMeter compares the recent growth of a counter with its usual growth.
type rateMeter struct {
	recent, usual rate
	total, growth int64
	// usualWindow grows with the time that usual covers, so that a new meter needs no long start.
	usualWindow time.Duration
}

func (m *rateMeter) observe(total int64, elapsed time.Duration) {
	if m.total > 0 {
		m.growth = total - m.total
	}
	m.total = total
	m.recent.add(float64(m.growth), elapsed, burstWindow)
}

// acceptAsUsual adds the last observation to the usual rate.
func (m *rateMeter) acceptAsUsual(elapsed time.Duration) {
	m.usual.add(float64(m.growth), elapsed, m.usualWindow)
	m.usualWindow = min(m.usualWindow+elapsed/2, loadWindow)
}
