package checker

import (
	"cmp"
	"slices"
	"time"
)

const reportedGapCount = 5

// ListWriteGaps returns the intervals of the load between writes that a primary itself acknowledged, in order.
func (r *Record) ListWriteGaps() []Interval {
	times := []time.Duration{r.Load.Start, r.Load.End}
	for index := range r.Operations {
		if operation := &r.Operations[index]; operation.IsAcknowledgement() && operation.Route == RouteDirect && operation.End < r.Load.End {
			times = append(times, operation.End)
		}
	}
	slices.Sort(times)
	gaps := make([]Interval, len(times)-1)
	for index := range gaps {
		gaps[index] = Interval{times[index], times[index+1]}
	}
	return gaps
}

// ListReparentGaps returns the parts of the write gaps in which a re-parent was in progress.
func (r *Record) ListReparentGaps() (gaps []Interval) {
	for _, gap := range r.ListWriteGaps() {
		for _, reparent := range r.Reparents {
			if overlap := gap.intersect(reparent); overlap.Duration() > 0 {
				gaps = append(gaps, overlap)
			}
		}
	}
	return gaps
}

// checkGaps checks P4 and P5.
func (c *checker) checkGaps() {
	if len(c.Primaries) == 0 {
		c.addViolation(PromiseAvailability, "no write was acknowledged")
	}
	for _, gap := range c.record.ListReparentGaps() {
		c.LongestReparentGap = max(c.LongestReparentGap, gap.Duration())
		c.checkGap(PromiseReparent, gap, c.limits.MaxReparentGap)
	}
	gaps := c.record.ListWriteGaps()
	for _, gap := range gaps {
		for _, outage := range c.record.Outages {
			if gap.intersect(outage).Duration() > 0 {
				c.checkGap(PromiseAvailability, Interval{gap.Start, outage.Start}, c.limits.MaxWriteGap)
				gap.Start = outage.End
			}
		}
		c.checkGap(PromiseAvailability, gap, c.limits.MaxWriteGap)
	}
	slices.SortFunc(gaps, func(a, b Interval) int { return cmp.Compare(b.Duration(), a.Duration()) })
	c.LongestGaps = slices.Clone(gaps[:min(len(gaps), reportedGapCount)])
}

func (c *checker) checkGap(promise Promise, gap Interval, limit time.Duration) {
	if limit > 0 && gap.Duration() > limit {
		c.addViolation(promise, "no write was acknowledged from %v to %v, longer than limit=%v", gap.Start, gap.End, limit)
	}
}
