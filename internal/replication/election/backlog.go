package election

import (
	"slices"
	"time"
)

// A Backlog resolves ages of up to maxBacklogSampleCount times backlogResolution.
const (
	backlogResolution     = 2 * time.Millisecond
	maxBacklogSampleCount = 32
)

// Backlog measures how long the oldest item has waited between two counters. A LagMeter
// starts a sample only when the last one ends, and so finds a growing backlog younger than it is.
type Backlog struct{ samples []backlogSample }

type backlogSample struct {
	issued   uint64
	issuedAt time.Duration
}

// Observe takes both counters at time now. Neither may fall.
func (b *Backlog) Observe(now time.Duration, issued, completed uint64) {
	b.samples = slices.DeleteFunc(b.samples, func(sample backlogSample) bool { return sample.issued <= completed })
	count := len(b.samples)
	if count == 0 && completed < issued || count > 0 && count < maxBacklogSampleCount &&
		issued > b.samples[count-1].issued && now-b.samples[count-1].issuedAt >= backlogResolution {
		b.samples = append(b.samples, backlogSample{issued, now})
	}
}

// GetAge returns 0 if nothing waits. It never exceeds the real age.
func (b *Backlog) GetAge(now time.Duration) time.Duration {
	if len(b.samples) == 0 {
		return 0
	}
	return now - b.samples[0].issuedAt
}

// GetIssuedBy returns a waiting item that was issued no later than deadline, about the last such one, or 0.
func (b *Backlog) GetIssuedBy(deadline time.Duration) (issued uint64) {
	for _, sample := range b.samples {
		if sample.issuedAt <= deadline {
			issued = sample.issued
		}
	}
	return issued
}
