package peer

import (
	"slices"

	"example.com/cascade/internal/replication/protocol"
)

// PublishFeedState notes the feeds that state gives something to send. The caller
// must call ShipDueFeeds after its step.
func (t *Transport) PublishFeedState(state protocol.FeedState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	old := t.feedState
	t.feedState = state
	if state.Last != old.Last && len(t.feeds) > 0 {
		t.isBusy = t.idleTimer.Reset(batchInterval)
	}
	urgent := state
	if t.isBusy {
		urgent.Commit = old.Commit // The next frame carries it to the voters, or else shipAfterIdle does.
	}
	for _, f := range t.feeds {
		switch s := f.sender; {
		case s == nil:
		case s.shipper.Mode == protocol.ModeCommitted:
			if protocol.HasPendingUpdate(s.shipper.Mode, old, state) {
				f.changed.Notify()
			}
		case protocol.HasPendingUpdate(s.shipper.Mode, old, urgent) && !slices.Contains(t.dueSenders, s):
			t.dueSenders = append(t.dueSenders, s)
		}
	}
}

// ShipDueFeeds sends what the published states have given the voters. It does not block.
func (t *Transport) ShipDueFeeds() {
	t.mutex.Lock()
	senders := t.dueSenders
	t.dueSenders = nil
	t.mutex.Unlock()
	for _, s := range senders {
		if !s.tryShip() {
			s.feed.changed.Notify()
		}
	}
}

// shipAfterIdle runs when the log has not grown for batchInterval.
func (t *Transport) shipAfterIdle() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isBusy = false
	for _, f := range t.feeds {
		f.changed.Notify()
	}
}

func (t *Transport) setSender(f *feed, s *feedSender) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	f.sender = s
}

// getFeedState returns false once f is closed or has a new command: from then on
// the state may describe a log that its cursor is no longer part of.
func (t *Transport) getFeedState(f *feed) (state protocol.FeedState, isCurrent bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.feedState, t.feeds[f.id] != nil && len(f.commands) == 0
}
