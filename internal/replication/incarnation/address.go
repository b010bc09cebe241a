package incarnation

import (
	"time"

	"example.com/cascade/internal/base/pacing"
	"example.com/cascade/internal/model/gtid"
)

// address keeps two processes with one node's ID from counting as one member (D3). Any process can
// open streams and send messages, but control messages arrive only at the node's address.
type address struct {
	isConfirmed bool
	probe       pacing.Pacer
	// owners holds the incarnation that has last answered at each node's address.
	owners map[string]string
	// epoch is what this process had promised when a control message last reached it.
	epoch gtid.Epoch
}

// ConfirmAddress reports that a control message has reached this process.
func (t *Tracker) ConfirmAddress() { t.address.isConfirmed = true }

// RecordAddressEpoch reports the promise that this process has after handling a control message.
func (t *Tracker) RecordAddressEpoch(epoch gtid.Epoch) { t.address.epoch = epoch }

// HasAddressIn is false if this process may have lost its address before epoch began. It must then not follow that epoch's leader.
func (t *Tracker) HasAddressIn(epoch gtid.Epoch) bool { return t.address.epoch >= epoch }

// DoubtAddress reports that the leader has met another process with this node's ID.
func (t *Tracker) DoubtAddress() { t.address.isConfirmed = false }

// HasAddress is false while this process may be a clone that runs beside its original. As a voter it must
// then neither acknowledge, pre-vote nor introduce itself. A vote needs a request, which confirms the address.
func (t *Tracker) HasAddress() bool { return t.address.isConfirmed }

// TryProbeAddress reports whether a voter without its address should now ask the others for a message.
func (t *Tracker) TryProbeAddress(now time.Duration) bool {
	return t.IsBooted() && t.address.probe.TryAcquire(now, t.options.ResendInterval)
}

// TakeAddressOwner returns the incarnation that has answered at the address of node id since the last call, or "".
func (t *Tracker) TakeAddressOwner(id string) string {
	owner := t.address.owners[id]
	delete(t.address.owners, id)
	return owner
}
