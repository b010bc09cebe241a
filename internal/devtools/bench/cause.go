package bench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/cascade/internal/devtools/bench/load"
)

const (
	// onsetWindow is the time after an event starts in which late requests are due to that start.
	onsetWindow = faultDelay + 300*time.Millisecond
	// recoveryWindow is the time after a fault ends in which late requests are due to the node's return.
	recoveryWindow = 10 * time.Second
)

// LateCause counts the late and failed requests that have one cause.
type LateCause struct {
	Cause       string  `json:"cause"`
	PeriodCount int     `json:"periods"`
	LateCount   int64   `json:"late"`
	MaxMs       float64 `json:"max_ms"`
}

// attributeLatePeriods gives each period one cause, and returns the causes, largest first. events are in order of time.
func attributeLatePeriods(events []Event, periods []load.LatePeriod) []LateCause {
	causes := map[string]LateCause{}
	for _, period := range periods {
		name := findCause(events, period)
		cause := causes[name]
		causes[name] = LateCause{name, cause.PeriodCount + 1, cause.LateCount + period.Count, max(cause.MaxMs, period.MaxMs)}
	}
	return slices.SortedFunc(maps.Values(causes), func(a, b LateCause) int {
		return cmp.Or(cmp.Compare(b.LateCount, a.LateCount), cmp.Compare(a.Cause, b.Cause))
	})
}

func findCause(events []Event, period load.LatePeriod) string {
	phase, election := "no fault", ""
	for _, event := range events {
		switch {
		case event.Time.After(period.End):
		case event.Kind == EventUnplanned:
			if event.Shard == period.Stream && event.recovered.After(period.Start) {
				election = ", unplanned election"
			}
		case event.end.IsZero(): // Another shard's part of a planned event.
		case period.Start.Before(event.Time.Add(onsetWindow)):
			return event.getCauseName()
		case period.Start.Before(event.end):
			phase = "during " + event.getCauseName()
		case period.Start.Before(event.end.Add(recoveryWindow)):
			phase = "after " + event.getCauseName()
		}
	}
	return phase + election
}

// getCauseName tells the variants of a fault apart, such as an impairment of the primary from that of a voter.
func (e *Event) getCauseName() string {
	if e.Detail == "" {
		return string(e.Kind)
	}
	return fmt.Sprintf("%s (%s)", e.Kind, e.Detail)
}
