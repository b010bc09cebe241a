// Package storage holds the committed state of one replica.
//
// The replication log is the only write-ahead log: after a crash the engine
// opens at an earlier frame boundary, and the caller replays the log from
// Applied. Only committed frames may be applied (C4).
//
// Keys need no order, so they live in a log-structured merge tree sorted by
// hash. A read tries these in turn:
//
//	cache.go     small mutable values, such as balances; written through
//	memtable.go  the writes since the last flush, with every version
//	tree.go      a trie of hash ranges, each with a few immutable runs (run.go)
//	records.go   append-only files of payment records, which runs point into
//
// Values, records and records with time-ordered keys each have a tree (family.go).
// The last kind expires by whole files. Other deleted and expired records leave a
// digest of their key (expiry.go), and their files are rewritten to free the rest
// (reclaim.go). Damage is found by any read or by a scrub (verify.go), and is
// repaired from parity (parity.go) or from other replicas (repair.go).
//
// Elements need order, and live in Pebble under an in-memory overlay
// (elements.go). Pebble also holds the catalog of files (catalog.go), so one
// Pebble flush atomically commits both key spaces at one frame boundary.
//
// docs/storage.md has the file formats and the sizing.
package storage

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

const (
	// DefaultMemoryBudget is used when Options.MemoryBudget is zero.
	DefaultMemoryBudget = 512 << 20
	// MinMemoryBudget is the smallest Options.MemoryBudget.
	MinMemoryBudget = 1 << 20
	// A memtable or a record file is limited to 1/diskSizeShare of the disk, within the next two bounds.
	diskSizeShare    = 400
	minFileSizeLimit = 64 << 10
	maxFileSizeLimit = 256 << 20
	// It also takes at most 1/processLimitShare of the process's limit on a file's size, because a compaction merges many.
	processLimitShare = 64
)

var (
	// ErrCorrupt marks damaged data. See Engine.Damage.
	ErrCorrupt = errors.New("corrupt storage")
	// ErrHashCollisions refuses a key that is absent, and whose hash too many
	// stored keys share. Only keys that were crafted to collide meet it.
	ErrHashCollisions = fmt.Errorf("the key has the same hash as %d stored keys; use another key", maxCollisionCount)
	// ErrClosed is returned by operations that follow Close.
	ErrClosed = errors.New("storage is closed")
)

// Options configures an Engine.
type Options struct {
	// FS defaults to the operating system's filesystem.
	FS vfs.FS
	// Directory is created if it does not exist.
	Directory string
	// MemoryBudget bounds the engine's tables and caches, in bytes. Memory is
	// allocated as the data grows.
	MemoryBudget int64
	// DiskSize, unless zero, bounds flushes, compactions and record files, so that a full disk's reserve has room to free space.
	DiskSize int64
	// GetAvailableSize returns the free bytes that the engine may use. Under Supervise, writes wait while that is negative. The default is no limit.
	GetAvailableSize func() int64
	// ObserveOutOfSpace, unless nil, gets each error of a write that waits for space.
	ObserveOutOfSpace func(error)
	// SyncLog, unless nil, returns once the log is durable up to sequence. A flush
	// calls it first, because a log that ends before storage cannot be continued.
	SyncLog func(sequence gtid.Sequence) error
	// GetFormatVersion returns the version that is active in the shard. By default
	// the directory keeps the lowest one that its writes allow.
	GetFormatVersion func() shard.FormatVersion
	// Logger defaults to discarding.
	Logger *slog.Logger

	isReadOnly bool
	tuning     tuning
}

// tuning holds the sizes that follow from the budget. Tests shrink them.
type tuning struct {
	// memtableSize is the size at which a memtable is flushed.
	memtableSize int
	// flushInterval is the longest time between a write and the start of its flush.
	flushInterval time.Duration
	// splitSize is the size at which a node's runs move to its children.
	splitSize int64
	// recordFileSize is the size at which a record file is sealed.
	recordFileSize int64
	// cacheSize is the size that is reserved for the cache. Spare memory may double it.
	cacheSize int
	// elementCacheSize is the size of Pebble's block cache.
	elementCacheSize int64
	// keyHasher lets tests force collisions.
	keyHasher keyHasher
}

func (o Options) withDefaults() Options {
	o.FS = cmp.Or(o.FS, vfs.Default)
	o.MemoryBudget = cmp.Or(o.MemoryBudget, DefaultMemoryBudget)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if o.GetAvailableSize == nil {
		o.GetAvailableSize = func() int64 { return math.MaxInt64 }
	}
	if o.GetFormatVersion == nil {
		o.GetFormatVersion = func() shard.FormatVersion { return shard.FormatVersion1 }
	}
	if o.SyncLog == nil {
		o.SyncLog = func(gtid.Sequence) error { return nil }
	}
	maxFileSize := o.getMaxFileSize()
	o.tuning = tuning{
		memtableSize:     cmp.Or(o.tuning.memtableSize, int(min(getMemtableSize(o.MemoryBudget), maxFileSize))),
		flushInterval:    cmp.Or(o.tuning.flushInterval, 30*time.Second),
		splitSize:        cmp.Or(o.tuning.splitSize, min(32<<20, 2*maxFileSize)),
		recordFileSize:   cmp.Or(o.tuning.recordFileSize, maxFileSize),
		cacheSize:        cmp.Or(o.tuning.cacheSize, int(getReservedCacheSize(o.MemoryBudget))),
		elementCacheSize: cmp.Or(o.tuning.elementCacheSize, getElementCacheSize(o.MemoryBudget)),
		keyHasher:        cmp.Or(o.tuning.keyHasher, math.MaxUint64),
	}
	return o
}

func (o *Options) getMaxFileSize() int64 {
	size := min(cmp.Or(o.DiskSize, math.MaxInt64)/diskSizeShare, fsutil.GetMaxFileSize()/processLimitShare)
	return min(max(size, minFileSizeLimit), maxFileSizeLimit)
}

// getSharedSize returns the part of the budget that the cache and the summaries share.
func (o *Options) getSharedSize() int {
	return int(o.MemoryBudget-o.tuning.elementCacheSize) - 2*o.tuning.memtableSize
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
	// exists throughout, and a cursor is valid on every replica. next is a multiple of writeset.ScanCursorAlignment.
	ScanKeys(cursor uint64, count int, visit func(key, value []byte)) (next uint64, err error)
}
