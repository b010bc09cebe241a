package command

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/model/gtid"
)

// ioredis sends a transaction to whichever node its slot map names, and so may leave its WATCH on a former
// primary. So does redis-py after a lost connection. The shard therefore stores a marker for each account that sends WATCH through such a library.
// After a change of primary, the first transaction of each such connection of a marked account does not execute.
//
//	key:   prefixFence, the unused fence index 0 (2 bytes), hash of the account (8 bytes)
//	value: epoch of the first WATCH (uvarint)

// detachedWatchLifetime exceeds the 15 minutes for which Linux retransmits to a silent former primary.
const detachedWatchLifetime = 20 * time.Minute

// NewDetachedWatchError returns the reply to a transaction that may have lost its WATCH. It is an error, because an application
// that has sent no WATCH does not expect a null reply. mayHaveExecuted says that it may be a library's retry of a committed one.
func NewDetachedWatchError(mayHaveExecuted bool) error {
	if mayHaveExecuted {
		return replyError("UNCERTAIN The library may have sent this transaction, or its WATCH, on another connection; " +
			"an earlier attempt may have been committed")
	}
	return replyError("UNAVAILABLE The library may have sent this transaction's WATCH on another connection; " +
		"the transaction was not executed; repeat it from the start")
}

// detachableWatch is the state of a connection whose library does not tie WATCH and EXEC to it.
type detachableWatch struct {
	account uint64
	// isPooled is set if other callers may use the connection before the one whose WATCH was lost.
	isPooled bool
	// checked is nil until the executor has run a transaction.
	checked atomic.Pointer[checkedTransaction]
}

// checkedTransaction identifies a connection's first transaction of an epoch. It may be executed again.
type checkedTransaction struct {
	epoch        gtid.Epoch
	firstCommand *Call
}

// GuardDetachedWatches says that the client's library may send WATCH and EXEC on different connections.
func (s *Session) GuardDetachedWatches(accountName string, isPooled bool) {
	if account := hashAccount(accountName); s.detachable == nil || s.detachable.account != account {
		s.detachable = &detachableWatch{account: account, isPooled: isPooled}
	}
}

// MayHaveDetachedWatch reports whether the call is a transaction whose WATCH may be on another connection.
func (c *Call) MayHaveDetachedWatch() bool {
	return c.detachable != nil && len(c.queued) > 0 && c.slot != NoSlot && (!c.detachable.isPooled || len(c.watches) == 0)
}

// MayHaveWatchOnPrimary is MayHaveDetachedWatch for a library that can leave a working connection. The call must not be forwarded.
func (c *Call) MayHaveWatchOnPrimary() bool {
	return c.MayHaveDetachedWatch() && !c.detachable.isPooled
}

func (w *detachableWatch) appendMarkerKey(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(appendFenceKey(buffer, 0), w.account)
}

// recordRefusal lets the library's retry of exec count as the first transaction again.
func (w *detachableWatch) recordRefusal(exec *Call) {
	if checked := w.checked.Load(); checked != nil && checked.firstCommand == exec.queued[0] {
		w.checked.CompareAndSwap(checked, nil)
	}
}

// getMarkerEpoch returns 0 if the account has no marker.
func (e *execution) getMarkerEpoch(w *detachableWatch) (gtid.Epoch, error) {
	encoded, _, err := e.reader.GetElement(w.appendMarkerKey(e.elementKeyBuffer[:0]), e.readBuffer[:0])
	epoch, _ := binary.Uvarint(encoded)
	return gtid.Epoch(epoch), err
}

// putWatchMarker belongs to the transaction of a WATCH, whose reply therefore follows the marker's commit.
func (e *execution) putWatchMarker(w *detachableWatch) error {
	epoch, err := e.getMarkerEpoch(w)
	if err == nil && epoch == 0 {
		e.hasWritten = true
		e.transaction.PutElement(w.appendMarkerKey(e.elementKeyBuffer[:0]), binary.AppendUvarint(e.writeBuffer[:0], uint64(e.gtid.Epoch)))
	}
	return err
}

// mayRelyOnFormerPrimary reports whether a WATCH of exec may have been sent in an earlier epoch.
func (e *execution) mayRelyOnFormerPrimary(exec *Call) (bool, error) {
	if !exec.MayHaveDetachedWatch() || e.primary == nil || e.precomputation.isRecording() ||
		readClock()-e.primary.startedAt >= detachedWatchLifetime.Microseconds() {
		return false, nil
	}
	if checked := exec.detachable.checked.Load(); checked == nil || checked.epoch != e.gtid.Epoch {
		exec.detachable.checked.Store(&checkedTransaction{e.gtid.Epoch, exec.queued[0]})
	} else if checked.firstCommand != exec.queued[0] {
		return false, nil
	}
	epoch, err := e.getMarkerEpoch(exec.detachable)
	return epoch != 0 && epoch != e.gtid.Epoch, err
}
