package executor

import (
	"slices"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/serving/command"
)

type horizonRequest struct {
	writeset.Horizons
	archived gtid.Sequence
	// isRepeated says that a scan of the holds has followed the request.
	isRepeated bool
}

const (
	// spanKeyTimeRange is the range of key times, in milliseconds, for which one recordSpan stands.
	spanKeyTimeRange = 1000
	maxSpanCount     = 1024
)

// recordSpan stands for timed records that were written up to sequence last, with key times from oldest on.
type recordSpan struct {
	last   gtid.Sequence
	oldest writeset.KeyTime
}

// recordSpans describes the timed records that may be unarchived. Both fields ascend.
type recordSpans []recordSpan

func (s *recordSpans) add(added recordSpan) {
	spans := *s
	// A span with the same or newer keys limits the horizon no more than added does, and for no longer.
	for len(spans) > 0 && spans[len(spans)-1].oldest >= added.oldest {
		spans = spans[:len(spans)-1]
	}
	if count := len(spans); count > 0 && added.oldest-spans[count-1].oldest < spanKeyTimeRange {
		added.oldest, spans = spans[count-1].oldest, spans[:count-1]
	}
	if len(spans) == maxSpanCount {
		for index := range maxSpanCount / 2 {
			spans[index] = recordSpan{spans[2*index+1].last, spans[2*index].oldest}
		}
		spans = spans[:maxSpanCount/2]
	}
	spans = append(spans, added)
	*s = spans
}

// limitHorizon lowers horizon so that it removes no record after sequence archived.
func (s recordSpans) limitHorizon(horizon writeset.KeyTime, archived gtid.Sequence) writeset.KeyTime {
	if index := slices.IndexFunc(s, func(span recordSpan) bool { return span.last > archived }); index >= 0 {
		return min(horizon, s[index].oldest)
	}
	return horizon
}

// AdvanceHorizons asks the primary to commit horizons, as far as they expire no record
// after the sequence archived. It does not wait, and does nothing if the node cannot write now.
func (e *Executor) AdvanceHorizons(horizons writeset.Horizons, archived gtid.Sequence) {
	e.requestedHorizons.Store(&horizonRequest{Horizons: horizons, archived: archived})
	e.monitor.wake.Notify()
}

func (p *pipeline) proposeHorizons() {
	requested := p.requestedHorizons.Swap(nil)
	if requested == nil {
		return
	}
	if p.sealOpenBatch(); p.overlay == nil {
		return
	}
	// An unsettled payment keeps its record and its entry.
	unsettled, err := command.FindOldestUnsettled(&layeredReader{[]*layer{p.overlay.active, p.overlay.retiring}, p.engine})
	if err != nil {
		return // The next request tries again.
	}
	current, expirable := p.overlay.active.horizons, min(requested.archived, unsettled-1)
	allowed := writeset.Horizons{Sequence: min(requested.Sequence, expirable), Time: p.overlay.timedRecords.limitHorizon(requested.Time, expirable)}
	if allowed = p.limitByHolds(allowed, requested); allowed.Sequence > current.Sequence && allowed.Sequence <= p.last {
		p.transaction.AdvanceHorizon(allowed.Sequence)
	}
	if allowed.Time > current.Time {
		p.transaction.AdvanceTimeHorizon(allowed.Time)
	}
	if p.transaction.Size() == 0 {
		return
	}
	p.overlay.add(p.last+1, p.transaction.Pending())
	p.sealSystemTransaction()
}
