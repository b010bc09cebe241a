package controller

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

const (
	eventsPrefix = "events/"
	// electionEventsPrefix keeps the events of routine changes of primary apart, so
	// that no number of them displaces what an operator did.
	electionEventsPrefix = "election_events/"
	// maxEventCount limits each prefix. It is about half a year at a thousand events a day.
	maxEventCount       = 200_000
	maxQueuedEventCount = 10_000
	maxEventDetailSize  = 2000

	defaultEventLimit = 100
	maxEventLimit     = 10_000
	eventPageSize     = 1000
)

var electionEventKinds = []shard.EventKind{
	shard.EventFailover, shard.EventSwitchover, shard.EventAbandoned, shard.EventAckSetChanged, shard.EventDiscarded,
	shard.EventSlowPrimary, shard.EventReturning, adminapi.EventElectionSummary, adminapi.EventUnrecordedPrimary,
}

// auditLog keeps events in the store, the newest first in key order.
type auditLog struct {
	store *metadata.Store

	mutex sync.Mutex
	queue []metadata.Document
}

// encodeEvent derives the key from the contents, so that two leaders that both
// collect a node's event store it once.
func encodeEvent(event adminapi.Event) metadata.Document {
	event.Time = event.Time.UTC()
	if len(event.Detail) > maxEventDetailSize {
		event.Detail = strings.ToValidUTF8(event.Detail[:maxEventDetailSize], "") + "..."
	}
	prefix, value := eventsPrefix, mustEncode(event)
	if event.OperationID == "" && slices.Contains(electionEventKinds, shard.EventKind(event.Kind)) {
		prefix = electionEventsPrefix
	}
	event.Reason = "" // Each leader gives its own for a failover.
	return metadata.Document{Key: fmt.Sprintf("%s%019d-%016x", prefix, math.MaxInt64-event.Time.UnixNano(), xxh3.Hash(mustEncode(event))), Value: value}
}

// mustEncode formats an event or an operation, whose types always encode.
func mustEncode(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode value of type=%T: %v", value, err))
	}
	return encoded
}

// enqueue adds event to the next flush. A full queue drops its oldest event.
func (l *auditLog) enqueue(event adminapi.Event) {
	l.requeue(encodeEvent(event))
}

func (l *auditLog) requeue(documents ...metadata.Document) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queue = append(l.queue, documents...)
	l.queue = l.queue[max(0, len(l.queue)-maxQueuedEventCount):]
}

// flush stores the queued events, or keeps them for the next call.
func (l *auditLog) flush(ctx context.Context) error {
	l.mutex.Lock()
	documents := l.queue
	l.queue = nil
	l.mutex.Unlock()

	// etcd refuses a transaction that writes one key twice.
	slices.SortFunc(documents, func(a, b metadata.Document) int { return strings.Compare(b.Key, a.Key) })
	documents = slices.CompactFunc(documents, func(a, b metadata.Document) bool { return a.Key == b.Key })
	err := l.store.WriteDocuments(ctx, documents)
	if err != nil {
		l.requeue(documents...)
	}
	return err
}

func (l *auditLog) prune(ctx context.Context) error { return l.truncate(ctx, maxEventCount) }

func (l *auditLog) truncate(ctx context.Context, keptCount int) error {
	return errors.Join(l.store.TruncateDocuments(ctx, eventsPrefix, keptCount), l.store.TruncateDocuments(ctx, electionEventsPrefix, keptCount))
}

// list returns the newest events that match filter, oldest first.
func (l *auditLog) list(ctx context.Context, filter adminapi.EventFilter) ([]adminapi.Event, error) {
	events := []adminapi.Event{}
	for _, prefix := range []string{eventsPrefix, electionEventsPrefix} {
		matching, err := l.listBelow(ctx, prefix, filter)
		if err != nil {
			return nil, err
		}
		events = append(events, matching...)
	}
	slices.SortStableFunc(events, func(a, b adminapi.Event) int { return a.Time.Compare(b.Time) })
	return events[max(0, len(events)-filter.Limit):], nil
}

func (l *auditLog) listBelow(ctx context.Context, prefix string, filter adminapi.EventFilter) ([]adminapi.Event, error) {
	var events []adminapi.Event
scan:
	for afterKey := ""; len(events) < filter.Limit; {
		documents, err := l.store.ListDocuments(ctx, prefix, afterKey, eventPageSize)
		if err != nil {
			return nil, err
		}
		for _, document := range documents {
			var event adminapi.Event
			if err := json.Unmarshal(document.Value, &event); err != nil {
				return nil, fmt.Errorf("decode store key=%s: %w", document.Key, err)
			}
			if event.Time.Before(filter.Since) {
				break scan
			}
			matchesShard := filter.Shard == nil || slices.Contains(event.Shards, *filter.Shard)
			matchesKind := len(filter.Kinds) == 0 || slices.Contains(filter.Kinds, event.Kind)
			if afterKey = document.Key; matchesShard && matchesKind && len(events) < filter.Limit {
				events = append(events, event)
			}
		}
		if len(documents) < eventPageSize {
			break
		}
	}
	slices.Reverse(events)
	return events, nil
}

// isAudited selects the outcomes among a node's events. The steps that lead to
// them stay in the node's own log.
func isAudited(event shard.Event) bool {
	switch event.Kind {
	case shard.EventFailover, shard.EventSwitchover, shard.EventAbandoned, shard.EventAckSetChanged, shard.EventReturning, shard.EventSlowPrimary,
		shard.EventDiscarded, shard.EventDivergence, shard.EventErrant, shard.EventRebuild:
		return true
	}
	return false
}

// isFirstPromotion takes the history of the node's last poll, which may precede the first frame.
func isFirstPromotion(event shard.Event, history gtid.Set) bool {
	if history.Last().Sequence == 0 {
		return event.Kind == shard.EventFailover && event.PreviousPrimary == ""
	}
	isFirstOfChild := event.Epoch.IsForked() && event.PreviousPrimary == "" && history.EpochAt(1) != event.Epoch
	return event.Kind == shard.EventFailover && (event.Epoch == history.EpochAt(1) || isFirstOfChild)
}

func convertNodeEvent(view planner.Shard, node topology.NodeSpec, event shard.Event) adminapi.Event {
	kind := string(event.Kind)
	if isFirstPromotion(event, view.Health[node.ID].Status.History) {
		kind = adminapi.EventFirstPrimary
	}
	return adminapi.Event{
		Time: event.Time, Kind: kind, Shards: []int{node.Shard}, Actor: node.ID,
		Detail: event.Detail, Reason: describeFailoverCause(view, event), Epoch: event.Epoch, DurationMs: convertToMilliseconds(event.Duration),
	}
}

// convertOperation returns the event of a finished operation.
func convertOperation(operation adminapi.Operation) adminapi.Event {
	event := adminapi.Event{
		Time: operation.FinishedAt, Kind: string(operation.Request.Kind), Shards: []int{}, Actor: operation.Actor,
		Detail: operation.Summary + ": " + operation.Result, Reason: operation.Request.Reason,
		DurationMs:  convertToMilliseconds(operation.FinishedAt.Sub(operation.StartedAt)),
		OperationID: operation.Request.ID, Outcome: operation.State,
	}
	for _, step := range operation.Steps {
		event.Shards = append(event.Shards, step.Shard)
	}
	return event
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}
