package config

import (
	"cmp"
	"time"
)

// DefaultRebalanceAfter lets a restarted voter load its caches, and outlasts the pauses of a rolling restart.
const DefaultRebalanceAfter = 30 * time.Second

// maxRebalanceAfter is long enough to turn the rebalancing off in effect, and leaves room for the doubled delays.
const maxRebalanceAfter = 365 * 24 * time.Hour

// GetRebalanceAfter returns RebalanceAfter or its default.
func (s Settings) GetRebalanceAfter() time.Duration {
	return cmp.Or(s.RebalanceAfter, DefaultRebalanceAfter)
}

func (v *validator) checkRebalance(s Settings) {
	delay := s.GetRebalanceAfter()
	v.check(delay >= time.Second && delay <= maxRebalanceAfter, "settings.rebalance_after", s.RebalanceAfter, "expected 1s to 8760h")
}
