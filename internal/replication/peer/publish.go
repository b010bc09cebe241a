package peer

import (
	"slices"

	"example.com/cascade/internal/replication/tree"
)

// PublishParentState notes the downstreams that state gives something to send. The caller
// must call ShipDueDownstreams after its step.
func (t *Transport) PublishParentState(state tree.ParentState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	old := t.parentState
	t.parentState = state
	if state.Last != old.Last && len(t.downstreams) > 0 {
		t.isBusy = t.idleTimer.Reset(batchInterval)
	}
	urgent := state
	if t.isBusy {
		urgent.Commit = old.Commit // The next frame carries it to the voters, or else shipAfterIdle does.
	}
	for _, f := range t.downstreams {
		switch s := f.sender; {
		case s == nil:
		case s.shipper.Mode == tree.ModeCommitted:
			if tree.HasPendingUpdate(s.shipper.Mode, old, state) {
				f.changed.Notify()
			}
		case tree.HasPendingUpdate(s.shipper.Mode, old, urgent) && !slices.Contains(t.dueSenders, s):
			t.dueSenders = append(t.dueSenders, s)
		}
	}
}

// ShipDueDownstreams sends what the published states have given the voters. It does not block.
func (t *Transport) ShipDueDownstreams() {
	t.mutex.Lock()
	senders := t.dueSenders
	t.dueSenders = nil
	t.mutex.Unlock()
	for _, s := range senders {
		if !s.tryShip() {
			s.downstream.changed.Notify()
		}
	}
}

// shipAfterIdle runs when the log has not grown for batchInterval.
func (t *Transport) shipAfterIdle() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isBusy = false
	for _, f := range t.downstreams {
		f.changed.Notify()
	}
}

func (t *Transport) setSender(f *downstream, s *sender) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	f.sender = s
}

// getParentState returns false once f is closed or has a new command: from then on
// the state may describe a log that its cursor is no longer part of.
func (t *Transport) getParentState(f *downstream) (state tree.ParentState, isCurrent bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.parentState, t.downstreams[f.id] != nil && len(f.commands) == 0
}
