package controller

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"

	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// auditedEpochsKey holds each shard's promotionTracker.auditedEpoch for the next leader.
const auditedEpochsKey = "audited_epochs"

// promotionTracker finds the epochs of a shard's history whose events no controller collected.
// A node keeps its events in memory, so it loses them if it restarts while no controller polls it.
type promotionTracker struct {
	// auditedEpoch is the epoch up to which each has an event or a mark in the audit log.
	// It is 0 for a shard that no leader has tracked. inheritedEpoch is its value from the previous leader.
	auditedEpoch, inheritedEpoch gtid.Epoch
	// previousEpoch was the primary's in the previous round, so its event has had time to arrive.
	previousEpoch gtid.Epoch
	isReported    map[gtid.Epoch]bool
}

func newPromotionTracker(auditedEpoch gtid.Epoch) *promotionTracker {
	return &promotionTracker{auditedEpoch: auditedEpoch, inheritedEpoch: auditedEpoch, isReported: make(map[gtid.Epoch]bool)}
}

// admitEvent notes a node's event, and returns false for a promotion that an earlier leader has audited.
func (t *promotionTracker) admitEvent(event shard.Event) bool {
	if event.Kind != shard.EventFailover && event.Kind != shard.EventSwitchover {
		return true
	}
	t.isReported[event.Epoch] = true
	return event.Epoch > t.inheritedEpoch
}

// takeUnreported ends a round, and returns the epochs of history that still have no event.
func (t *promotionTracker) takeUnreported(history gtid.Set) (epochs []gtid.Epoch) {
	for _, epoch := range history.ListEpochs() {
		if t.auditedEpoch != 0 && epoch > t.auditedEpoch && epoch <= t.previousEpoch && !t.isReported[epoch] {
			epochs = append(epochs, epoch)
		}
	}
	t.auditedEpoch, t.previousEpoch = max(t.auditedEpoch, t.previousEpoch), history.Last().Epoch
	maps.DeleteFunc(t.isReported, func(epoch gtid.Epoch, _ bool) bool { return epoch <= t.auditedEpoch })
	return epochs
}

func (l *auditLog) readAuditedEpochs(ctx context.Context) (map[int]gtid.Epoch, error) {
	epochs := make(map[int]gtid.Epoch)
	document, err := l.store.ReadDocument(ctx, auditedEpochsKey)
	if err != nil || document.Value == nil {
		return epochs, err
	}
	if err := json.Unmarshal(document.Value, &epochs); err != nil {
		return nil, fmt.Errorf("decode store key=%s: %w", auditedEpochsKey, err)
	}
	return epochs, nil
}

func (l *auditLog) writeAuditedEpochs(ctx context.Context, epochs map[int]gtid.Epoch) error {
	return l.store.WriteDocuments(ctx, []metadata.Document{{Key: auditedEpochsKey, Value: mustEncode(epochs)}})
}

// describeFailoverCause says what has become of the primary that event replaced.
func describeFailoverCause(view planner.Shard, event shard.Event) string {
	if event.Kind != shard.EventFailover || event.PreviousPrimary == "" {
		return ""
	}
	switch previous := view.Health[event.PreviousPrimary].Status; {
	case previous.StartedAt.After(event.Time.Add(-event.Duration)):
		return event.PreviousPrimary + " crashed or was stopped, and has restarted"
	case previous.PrimaryEpoch < event.Epoch:
		return event.PreviousPrimary + " has not rejoined yet: it crashed, is stalled or is cut off"
	case view.Layout.Nodes[event.PreviousPrimary].Drained:
		return event.PreviousPrimary + " is drained, and was replaced by an election instead of a handover"
	case event.Duration == 0:
		return "the new primary had not heard from " + event.PreviousPrimary + " since its own start"
	}
	return event.PreviousPrimary + " did not crash, and has rejoined: a false alarm after a stall or lost messages"
}
