// Package storage holds the committed state of one replica.
//
// The replication log is the only write-ahead log: after a crash the engine
// opens at an earlier frame boundary, and the caller replays the log from
// Applied. Only committed frames may be applied (C4).
package storage

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DefaultMemoryBudget is used when Options.MemoryBudget is zero.
const DefaultMemoryBudget = 512 << 20

// ErrCorrupt marks damaged data. The replica must be rebuilt from a snapshot.
var ErrCorrupt = errors.New("corrupt storage")

// Options configures an Engine.
type Options struct {
	// FS defaults to the operating system's filesystem.
	FS vfs.FS
	// Directory is created if it does not exist.
	Directory string
	// MemoryBudget bounds the engine's tables and caches, in bytes. Memory is
	// allocated as the data grows.
	MemoryBudget int64
	// Logger defaults to discarding.
	Logger *slog.Logger
}

// Reader reads the two key spaces of package writeset. The slices passed to a
// visit function are valid only until it returns.
type Reader interface {
	// Get appends the value of key to buffer. If key is absent it returns
	// buffer unchanged.
	Get(key, buffer []byte) (value []byte, found bool, err error)
	// GetElement is Get for the element key space.
	GetElement(key, buffer []byte) (value []byte, found bool, err error)
	// IterateElements visits the elements in [lower, upper) in order, or in
	// reverse order, until visit returns false. A nil upper is unbounded.
	IterateElements(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error
	// ScanKeys visits about count keys. A scan starts with cursor 0 and
	// continues with next until that is 0. It visits exactly once each key that
	// exists throughout, and a cursor is valid on every replica.
	ScanKeys(cursor uint64, count int, visit func(key, value []byte)) (next uint64, err error)
}

// Metrics describes an Engine's resource use.
type Metrics struct {
	// DiskBytes is the size of the live files.
	DiskBytes uint64
	// MemoryBytes is the size of the tables and caches.
	MemoryBytes uint64
	// WrittenBytes counts the bytes written to disk since Open.
	WrittenBytes uint64
	// CompactionDebtBytes estimates the background work that is outstanding.
	CompactionDebtBytes uint64
	// StallSeconds is the time for which Apply has waited for background work.
	StallSeconds float64
}
