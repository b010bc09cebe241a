package controller

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"example.com/cascade/internal/model/shard"
)

const (
	// A shard's election events are recorded singly up to electionEventBurst, and then
	// one in each electionEventInterval. The rest are counted for summaryInterval.
	electionEventBurst    = 200
	electionEventInterval = 10 * time.Second
	summaryInterval       = time.Minute
)

// eventLimiter keeps one shard that elects continuously from displacing the other
// shards' history in the audit log.
type eventLimiter struct {
	limiter *rate.Limiter
	// omittedCounts counts, by kind, the events not admitted since firstOmittedAt.
	omittedCounts  map[shard.EventKind]int
	firstOmittedAt time.Time
	maxDuration    time.Duration
}

func newEventLimiter() *eventLimiter {
	return &eventLimiter{limiter: rate.NewLimiter(rate.Every(electionEventInterval), electionEventBurst), omittedCounts: make(map[shard.EventKind]int)}
}

// admitEvent reports whether event gets an entry of its own, and otherwise counts it.
func (l *eventLimiter) admitEvent(event shard.Event, now time.Time) bool {
	if !slices.Contains(electionEventKinds, event.Kind) || l.limiter.AllowN(now, 1) {
		return true
	}
	if len(l.omittedCounts) == 0 {
		l.firstOmittedAt, l.maxDuration = now, 0
	}
	l.omittedCounts[event.Kind]++
	l.maxDuration = max(l.maxDuration, event.Duration)
	return false
}

// takeSummary describes the omitted events once the first is summaryInterval old, or returns "".
func (l *eventLimiter) takeSummary(now time.Time) string {
	if len(l.omittedCounts) == 0 || now.Sub(l.firstOmittedAt) < summaryInterval {
		return ""
	}
	var counts []string
	for _, kind := range slices.Sorted(maps.Keys(l.omittedCounts)) {
		counts = append(counts, fmt.Sprintf("%s=%d", kind, l.omittedCounts[kind]))
	}
	clear(l.omittedCounts)
	return fmt.Sprintf("further events in %v: %s max_duration=%v", now.Sub(l.firstOmittedAt).Round(time.Second),
		strings.Join(counts, " "), l.maxDuration.Round(time.Millisecond))
}
