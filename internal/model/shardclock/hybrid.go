package shardclock

import "time"

// MaxHybridLead is how far the hybrid clock may be ahead of Interval.Latest. Without a limit, one
// clock that was briefly wrong by a year would stop the frame times of every shard for a year.
const MaxHybridLead = time.Minute

// ReadHybrid returns the time for a frame, or for a message to another shard. It is Interval.Latest, raised
// to every time that it has returned or ObserveHybrid has taken, unless that leads by more than MaxHybridLead.
// No frame is therefore older than one that caused it, and the frames up to a time are a consistent cut of all shards.
func (c *Clock) ReadHybrid() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.advance()
	if latest := c.getLatest(); c.hybrid.Before(latest) || c.hybrid.Sub(latest) > MaxHybridLead {
		c.hybrid = latest
	}
	return c.hybrid
}

// ObserveHybrid takes the time of a frame or a message that later frames of this node may depend on.
// Those get a strictly later time, because a restore to a GTID may leave out the rest of that GTID's frame.
func (c *Clock) ObserveHybrid(observed time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.advance()
	latest := c.getLatest()
	if observed.Sub(latest) < MaxHybridLead && (!observed.Before(c.hybrid) || c.hybrid.Sub(latest) > MaxHybridLead) {
		c.hybrid = observed.Round(0).Add(time.Nanosecond)
	}
}
