package load

import "time"

// latePeriodSeparation is the least time between two late periods of a stream.
const latePeriodSeparation = 100 * time.Millisecond

// LatePeriod is a run of late or failed operations on one stream.
type LatePeriod struct {
	Stream int `json:"shard"`
	// Start is when the first was scheduled, and End when the last one completed.
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	Count int64     `json:"count"`
	MaxMs float64   `json:"max_ms"`
}

// latePeriods holds one stream's periods in order of time.
type latePeriods []LatePeriod

// addOperation returns the periods with one more late operation.
func (p latePeriods) addOperation(stream int, scheduled, completed time.Time) latePeriods {
	if len(p) == 0 || scheduled.Sub(p[len(p)-1].End) > latePeriodSeparation {
		p = append(p, LatePeriod{Stream: stream, Start: scheduled})
	}
	last := &p[len(p)-1]
	last.End, last.Count, last.MaxMs = completed, last.Count+1, max(last.MaxMs, ToMilliseconds(completed.Sub(scheduled)))
	return p
}
