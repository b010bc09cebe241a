// Package lineage decides which history of a shard is current (G1 to G6 in docs/protocol.md).
//
// A forced failover starts a new history. HistoryID names one, and Compare orders two. A controller's
// Signer certifies the recoveries and layouts that it stores, so that any node can pass them on.
// Guard keeps a node of a replaced history from voting and serving, and ViewFilter chooses the layout that it follows.
//
// The package has no I/O, clock or goroutine. The simulator runs the same code as a node.
package lineage

import (
	"cmp"
	"slices"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// HistoryID identifies the history that a bootstrap or a recovery has started.
type HistoryID struct {
	OriginEpoch gtid.Epoch `json:"origin_epoch,omitempty"`
	// StoreID names the store that started the history. A rebuild of the store does not change it.
	StoreID string `json:"origin_store_id,omitempty"`
	// ReplacedEpochs is that of the shard.Record. It is empty if unknown.
	ReplacedEpochs []gtid.Epoch `json:"replaced_epochs,omitempty"`
}

// IdentifyOrigin returns the history that origin starts.
func IdentifyOrigin(origin shard.Origin) HistoryID {
	return HistoryID{origin.Epoch, origin.StoreID, origin.ReplacedEpochs}
}

// IdentifyRecord returns the history of record, even before the voters have set its origin.
func IdentifyRecord(record shard.Record) HistoryID {
	if record.Origin != nil {
		return IdentifyOrigin(*record.Origin)
	}
	return HistoryID{record.Epoch, record.StoreID, record.ReplacedEpochs}
}

// Generation counts the recoveries that precede the history.
func (h HistoryID) Generation() uint64 { return h.OriginEpoch.Generation() }

// Order is the result of Compare.
type Order uint8

// The relations of a local history to a remote one.
const (
	Same  Order = iota
	Older       // A recovery has replaced the local history by the remote one.
	Newer
	Conflicting // Separate stores have started them, and neither descends from the other.
)

// Compare orders histories by descent (G1). Only a history that is Older may be erased.
func Compare(local, remote HistoryID) Order {
	switch {
	case local.OriginEpoch == remote.OriginEpoch && local.StoreID == remote.StoreID:
		return Same
	case remote.descendsFrom(local):
		return Older
	case local.descendsFrom(remote):
		return Newer
	}
	return Conflicting
}

// IsFirst reports whether a bootstrap or a split has started h. Every recovery of the shard descends from it.
func (h HistoryID) IsFirst() bool { return h.Generation() == 0 || h.OriginEpoch.IsForked() }

// descendsFrom reports whether the recoveries that led to h have replaced other. Each store counts generations by itself, so a
// higher one is not enough. If h names no history of the generation of other, it must at least have started no earlier.
func (h HistoryID) descendsFrom(other HistoryID) bool {
	switch {
	case h.Generation() <= other.Generation():
		return false
	case other.IsFirst():
		return true
	case slices.ContainsFunc(h.ReplacedEpochs, func(epoch gtid.Epoch) bool { return epoch.Generation() == other.Generation() }):
		return slices.Contains(h.ReplacedEpochs, other.OriginEpoch)
	}
	return h.getStartTime() >= other.getStartTime()
}

// CompareOrigins is Compare for the histories of two origins.
func CompareOrigins(local, remote shard.Origin) Order {
	return Compare(IdentifyOrigin(local), IdentifyOrigin(remote))
}

// MayFeed reports whether a node with state may give frames or a snapshot to one of its shard whose origin has receiverEpoch.
// It may not if it has missed the receiver's recovery, or conflicts with it. An empty log would take anything.
func MayFeed(state shard.DurableState, receiverEpoch gtid.Epoch) bool {
	receiver := HistoryID{OriginEpoch: receiverEpoch}
	return receiver.IsFirst() || state.Election == nil || state.Election.Origin.Epoch == receiverEpoch ||
		IdentifyOrigin(state.Election.Origin).descendsFrom(receiver)
}

// Replaces reports whether the nodes of other must stop for h. Of two conflicting recoveries the one that started
// later continues. The controllers' clocks decide only that: both histories stay on disk. Bootstraps have no order.
func (h HistoryID) Replaces(other HistoryID) bool {
	switch Compare(h, other) {
	case Newer:
		return true
	case Conflicting:
		return h.Generation() > 0 && cmp.Or(cmp.Compare(h.getStartTime(), other.getStartTime()), cmp.Compare(h.OriginEpoch, other.OriginEpoch)) > 0
	default:
		return false
	}
}

func (h HistoryID) getStartTime() uint64 { return shard.GetStoreStartTime(h.StoreID) }
