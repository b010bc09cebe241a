package election

import "time"

// Detector decides whether a voter suspects the leader (E9). The zero value does.
type Detector struct {
	// remaining is the time until suspicion.
	remaining time.Duration
	// margin is the length of a tick, which may have begun before the last heartbeat.
	margin time.Duration
}

// Tick reports that elapsed has passed in a tick of length interval. A late
// tick counts for little, so a voter's own pause is not the leader's silence.
func (d *Detector) Tick(elapsed, interval time.Duration) {
	d.remaining -= min(elapsed, interval+interval/2)
	d.margin = interval
}

// ObserveHeartbeat ends any suspicion until timeout has passed without another.
func (d *Detector) ObserveHeartbeat(timeout time.Duration) {
	d.remaining = timeout + d.margin
}

// Postpone ends any suspicion for at least duration.
func (d *Detector) Postpone(duration time.Duration) {
	d.remaining = max(d.remaining, duration+d.margin)
}

// ObserveLoss starts suspicion at once.
func (d *Detector) ObserveLoss() { d.remaining = 0 }

// IsSuspecting reports whether the timeout has passed. With isCorroborated,
// another voter has already seen it pass, so this one does not wait for its next tick.
func (d *Detector) IsSuspecting(isCorroborated bool) bool {
	return d.remaining <= 0 || isCorroborated && d.remaining <= d.margin
}
