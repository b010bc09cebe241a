package bench

import (
	"slices"
	"time"

	"example.com/cascade/internal/devtools/bench/load"
)

// EventKind says what disrupted a shard.
type EventKind string

// The kinds of events.
const (
	EventKill       EventKind = "kill"
	EventPowerLoss  EventKind = "power-loss"
	EventPause      EventKind = "pause"
	EventPartition  EventKind = "partition"
	EventZoneLoss   EventKind = "zone-loss"
	EventSlowFsync  EventKind = "slow-fsync"
	EventSlowReads  EventKind = "slow-reads"
	EventStarvation EventKind = "starvation"
	EventLightLoss  EventKind = "light-packet-loss"
	EventSlowLink   EventKind = "slow-link"
	EventCappedLink EventKind = "capped-link"
	EventPacketLoss EventKind = "packet-loss"
	EventStalls     EventKind = "stalls"
	EventSwitchover EventKind = "switchover"
	// EventUnplanned is a change of primary that the benchmark did not cause:
	// a needless failover, unless faults are injected from outside.
	EventUnplanned EventKind = "unplanned"
)

// FaultKinds lists the faults of the churn run.
var FaultKinds = []EventKind{EventKill, EventPowerLoss, EventPause, EventPartition, EventZoneLoss}

// GrayKinds lists the faults of the gray run.
var GrayKinds = []EventKind{
	EventSlowFsync, EventSlowLink, EventCappedLink, EventPacketLoss, EventStalls, EventSlowReads, EventStarvation, EventLightLoss,
}

// postFailoverWindow is the time after a gap in which its effects are counted.
const postFailoverWindow = 3 * time.Second

// Event is a disruption of one shard and what it cost.
type Event struct {
	Kind  EventKind `json:"kind"`
	Shard int       `json:"shard"`
	Time  time.Time `json:"time"`
	// Target is a host or a zone, and Detail any variant of the fault.
	Target string `json:"target,omitempty"`
	Detail string `json:"detail,omitempty"`
	// Err is why the event could not be caused or undone.
	Err string `json:"error,omitempty"`

	// GapMs is the longest time without an acknowledgement, and NewEpoch the
	// first epoch after the event, or 0 if the primary stayed.
	GapMs    float64 `json:"gap_ms"`
	NewEpoch uint64  `json:"new_epoch"`
	// LateCount counts the late requests of the seconds from the event to its end.
	LateCount int64 `json:"late"`
	// EgressRatio is the new primary's replication traffic just after the gap
	// over a primary's median. ReconnectCount counts the relays and readers
	// that reopened a stream to a parent that had not failed.
	EgressRatio    float64 `json:"egress_ratio,omitempty"`
	ReconnectCount int     `json:"reconnects"`

	// end is when the event was undone, and recovered when writes resumed.
	end, recovered time.Time
}

// attributeGaps sets the gap of each planned event, and adds an event for each
// change of epoch that none explains. Both arguments are in order of time.
func attributeGaps(planned []Event, gaps []load.Gap) []Event {
	events := slices.Clone(planned)
	for index := range events {
		events[index].recovered = events[index].Time
	}
	isAffected := map[[2]int]bool{} // By planned event and shard: a fault of a machine explains one failover of each shard.
	for _, gap := range gaps {
		index := slices.IndexFunc(events[:len(planned)], func(event Event) bool {
			return (event.Shard == gap.Stream || event.Kind != EventSwitchover) &&
				gap.End().After(event.Time) && gap.Start.Before(event.end)
		})
		event := Event{Kind: EventUnplanned, Shard: gap.Stream, Time: gap.Start}
		switch {
		case index >= 0 && events[index].Shard != gap.Stream:
			if !isAffected[[2]int{index, gap.Stream}] && gap.NewEpoch != 0 {
				isAffected[[2]int{index, gap.Stream}] = true
				event.Kind, event.Target = events[index].Kind, events[index].Target
			}
		case index >= 0 && events[index].NewEpoch == 0:
			events[index].addGap(gap)
			continue
		}
		if gap.NewEpoch != 0 {
			event.addGap(gap)
			events = append(events, event)
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return a.Time.Compare(b.Time) })
	return events
}

func (e *Event) addGap(gap load.Gap) {
	e.GapMs, e.NewEpoch, e.recovered = max(e.GapMs, gap.DurationMs), gap.NewEpoch, gap.End()
}

// countLate sets LateCount from the series of result.
func (e *Event) countLate(result load.Result) {
	for index, second := range result.Series {
		start := result.Start.Add(time.Duration(index) * time.Second)
		if start.Add(time.Second).After(e.Time) && (start.Before(e.end) || start.Before(e.recovered)) {
			e.LateCount += second.LateCount
		}
	}
}

// overlaps reports whether the event or its post-failover window intersects [start, end].
func (e *Event) overlaps(start, end time.Time) bool {
	return end.After(e.Time) && start.Before(e.recovered.Add(postFailoverWindow))
}
