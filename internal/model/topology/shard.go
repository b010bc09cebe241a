package topology

import (
	"errors"

	"example.com/cascade/internal/model/shard"
)

var (
	// ErrNoShardRecord reports that no operator has created the shard (S4).
	ErrNoShardRecord = errors.New("the store has no shard record: run `cascade bootstrap` for a new cluster, or `cascade recover-store` if the store was lost")
	// ErrDamagedRecord reports a shard record that does not decode.
	ErrDamagedRecord = errors.New("the shard record in the store is damaged: run `cascade recover-store`")
	// ErrRestoredStore reports a shard record that was written to another etcd
	// cluster, and so may be out of date (S3).
	ErrRestoredStore = errors.New("the store was restored from a backup: run `cascade recover-store`")
)

// Shard is the stored state of one shard.
type Shard struct {
	Record shard.Record
	Layout Layout
	// Restored is true if nodes refuse Record with ErrRestoredStore.
	Restored bool
	// IsDamaged is true if the stored record does not decode. Record then has only its Revision.
	IsDamaged bool
	// SignedLayout and SignedRecovery are a controller's statements of Layout, and of the recovery that started
	// the history of Record. Either may be absent or outdated, since release 0.4.0 writes none.
	SignedLayout, SignedRecovery []byte
}

// BuildView returns what a node needs of the shard.
func (s Shard) BuildView() ShardView {
	plan := s.Layout.BuildPlan()
	plan.StoreID = s.Record.StoreID
	return ShardView{
		Record: s.Record, Plan: plan, Nodes: s.Layout.Nodes, Unfenced: s.Layout.Unfenced, MinIssueTimes: s.Layout.MinIssueTimes,
		AdmittedKeys: s.Layout.AdmittedKeys, SignedLayout: s.SignedLayout, SignedRecovery: s.SignedRecovery,
	}
}

// Exists reports whether an operator has created the shard.
func (s Shard) Exists() bool { return s.Record.Revision != 0 }

// CheckRecord returns the reason, if any, why nodes cannot use the shard's record.
func (s Shard) CheckRecord() error {
	switch {
	case !s.Exists():
		return ErrNoShardRecord
	case s.IsDamaged:
		return ErrDamagedRecord
	case s.Restored:
		return ErrRestoredStore
	}
	return nil
}
