package command

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// ioredis sends a transaction to whichever node its slot map names, and so may leave its WATCH on a former
// primary. So does redis-py after a lost connection. The shard therefore stores a marker for each account that sends WATCH through such a library.
// After a change of primary, the first transaction of each such connection of a marked account does not execute.
//
//	key:   prefixFence, the unused fence index 0 (2 bytes), hash of the account (8 bytes)
//	value: epoch of the first WATCH (uvarint)

// DetachedWatchLifetime exceeds the 15 minutes for which Linux retransmits to a silent former primary.
const DetachedWatchLifetime = 20 * time.Minute

// unmarkedWatchLifetime applies to every account if the former primary may have been a build that stores no markers.
const unmarkedWatchLifetime = time.Minute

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
	// marksKeys is never set for a read-only account, which must not be able to grow the log.
	marksKeys   bool
	retryPeriod RetryPeriod
	// checked is nil until the executor has run a transaction. A pooled connection's transactions with a WATCH use checkedWithWatch.
	checked, checkedWithWatch atomic.Pointer[checkedTransaction]
}

// checkedTransaction identifies a connection's first transaction of an epoch. It may be executed again.
type checkedTransaction struct {
	epoch        gtid.Epoch
	firstCommand *Call
}

// GuardDetachedWatches says that the client's library may send WATCH and EXEC on different connections.
func (s *Session) GuardDetachedWatches(accountName string, isPooled, mayWrite bool, retryPeriod RetryPeriod) {
	if account := hashAccount(accountName); s.detachable == nil || s.detachable.account != account {
		s.detachable = &detachableWatch{account: account, isPooled: isPooled, marksKeys: isPooled && mayWrite, retryPeriod: retryPeriod}
	}
}

// ResetDetachedWatchCheck lets the next transaction count as the connection's first.
func (s *Session) ResetDetachedWatchCheck() { s.detachable.checked.Store(nil) }

// WatchedKeys is the keys that one WATCH has added.
type WatchedKeys []*watchedKey

// GetWatchedKeys returns those of a WATCH. They outlive the call.
func (c *Call) GetWatchedKeys() WatchedKeys { return c.watches }

// AddForeignWatch makes the transaction fail if one of keys, which another connection watches, has been modified.
func (c *Call) AddForeignWatch(keys WatchedKeys) {
	c.foreignWatches = append(c.foreignWatches, keys...)
}

// InvalidateTransaction makes an EXEC of a library that detaches or pools its watches fail like one whose WATCH was lost.
func (c *Call) InvalidateTransaction() { c.AddForeignWatch(WatchedKeys{{}}) }

// MarkSentWithoutWatch says that a caller without a WATCH has sent an identical transaction.
// If that is an idempotent write, the call is the same request, and relies on no watch.
func (c *Call) MarkSentWithoutWatch() {
	if c.wasSentWithoutWatch = true; c.IsWrite() && c.IsIdempotent() {
		c.detachable = nil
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

// HasWatchMarker reports whether the account of a call that MayHaveDetachedWatch has ever sent WATCH with such a library.
func (c *Call) HasWatchMarker(reader Reader) (bool, error) {
	_, found, err := reader.GetElement(c.detachable.appendMarkerKey(nil), nil)
	return found, err
}

// getMarkerEpoch returns 0 if the account has no marker.
func (e *execution) getMarkerEpoch(w *detachableWatch) (gtid.Epoch, error) {
	encoded, _, err := e.reader.GetElement(w.appendMarkerKey(e.elementKeyBuffer[:0]), e.readBuffer[:0])
	epoch, _ := binary.Uvarint(encoded)
	return gtid.Epoch(epoch), err
}

// putWatchMarkers belongs to the transaction of a WATCH, whose reply therefore follows their commit.
func (e *execution) putWatchMarkers(watch *Call) error {
	epoch, err := e.getMarkerEpoch(watch.detachable)
	if err != nil {
		return err
	}
	if epoch == 0 {
		e.hasWritten = true
		e.transaction.PutElement(watch.detachable.appendMarkerKey(e.elementKeyBuffer[:0]), binary.AppendUvarint(e.writeBuffer[:0], uint64(e.gtid.Epoch)))
	}
	return e.putKeyMarkers(watch)
}

// isFirstTransaction reports whether exec is the first of the epoch that is passed with checked.
func (e *execution) isFirstTransaction(checked *atomic.Pointer[checkedTransaction], exec *Call) bool {
	if first := checked.Load(); first != nil && first.epoch == e.gtid.Epoch {
		return first.firstCommand == exec.queued[0]
	}
	checked.Store(&checkedTransaction{e.gtid.Epoch, exec.queued[0]})
	return true
}

// mayHaveLostWatch reports whether exec must not execute because of a WATCH on another connection.
func (e *execution) mayHaveLostWatch(exec *Call) (bool, error) {
	w := exec.detachable
	if w == nil || len(exec.queued) == 0 || exec.slot == NoSlot || e.primary == nil || e.precomputation.isRecording() {
		return false, nil
	}
	if slices.ContainsFunc(exec.foreignWatches, func(watch *watchedKey) bool { return !e.primary.watches.isUnmodified(watch) }) {
		return true, nil
	}
	age, checked := time.Since(e.primary.PromotedAt), &w.checked
	if w.isPooled && exec.UsesWatch() {
		checked = &w.checkedWithWatch
	}
	isFirst := age < DetachedWatchLifetime && e.isFirstTransaction(checked, exec)
	if isFirst && age < unmarkedWatchLifetime && e.primary.PromotionFormatVersion < shard.FormatVersion4 {
		return true, nil
	}
	if age >= DetachedWatchLifetime || !isFirst && !w.isPooled {
		return false, nil
	}
	if epoch, err := e.getMarkerEpoch(w); err != nil || epoch == 0 || epoch == e.gtid.Epoch {
		return false, err
	}
	if !w.isPooled {
		return true, nil
	}
	mayHaveLost, err := e.mayHaveLostPooledWatch(exec)
	return mayHaveLost || isFirst, err
}
