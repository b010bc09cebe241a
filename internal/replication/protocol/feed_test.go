package protocol

import (
	"slices"
	"testing"

	"example.com/cascade/internal/model/shard"
)

type refusalRecorder struct {
	Effects
	reasons []RefusalReason
}

func (e *refusalRecorder) SendRefusal(_ FeedID, refusal Refusal) {
	e.reasons = append(e.reasons, refusal.Reason)
}

func (*refusalRecorder) CloseFeed(FeedID) {}

func TestNodeWithoutRoomForSnapshotKeepsNoChildWaiting(t *testing.T) {
	for isBlocked, expected := range map[bool]RefusalReason{false: RefusalRebuilding, true: RefusalUnavailable} {
		effects := new(refusalRecorder)
		replica := &Replica{
			options: Options{IsRebuildBlocked: func() bool { return isBlocked }}, effects: effects,
			state: shard.DurableState{SnapshotFrom: 1}, feeds: []*feed{{Subscription: Subscription{Mode: ModeCommitted}}},
		}
		if replica.advanceFeeds(); !slices.Equal(effects.reasons, []RefusalReason{expected}) {
			t.Errorf("reasons=%q with is_blocked=%t, expected %q", effects.reasons, isBlocked, expected)
		}
	}
}
