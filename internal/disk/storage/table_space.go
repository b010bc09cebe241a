package storage

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/base/wakeup"
)

const (
	// A compaction of Pebble merges up to 25 tables, so a table takes at most 1/tableSizeShare of a record file.
	tableSizeShare = 8
	// Such a compaction must leave room for flushReserveCount flushes.
	flushReserveCount = 2
	// It checks that after every spaceCheckSize bytes, and is repeated compactionRetryDelay after a cancellation.
	spaceCheckSize       = 32 << 10
	compactionRetryDelay = 5 * time.Second

	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
)

// limitTableSizes makes Pebble's compactions, and the growth of its manifest, fit into the reserve of a full disk.
func limitTableSizes(options *pebble.Options, maxFileSize int64) {
	const defaultTableSize, defaultBaseLevelSize, defaultManifestSize = 2 << 20, 64 << 20, 128 << 20
	options.MaxManifestFileSize = min(defaultManifestSize, maxFileSize)
	options.LBaseMaxBytes = min(defaultBaseLevelSize, maxFileSize)
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = min(defaultTableSize<<level, maxFileSize/tableSizeShare)
	}
}

// getTableCompactionSize returns what Pebble may write to compact its first level.
func getTableCompactionSize(db *pebble.DB, maxFileSize int64) (size int64) {
	levels := db.Metrics().Levels
	for _, level := range levels[1:] {
		if size = level.TablesSize; size > 0 {
			break
		}
	}
	// A far larger level is not the base level, which is then empty.
	const maxBaseLevelExcess = 4
	return min(size, maxBaseLevelExcess*maxFileSize) + levels[0].TablesSize
}

// compactionGuard is Pebble's file system. It cancels a compaction that would take the disk's last
// space, which returns its partial output. One that waited instead would hold that space for ever.
type compactionGuard struct {
	// FS waits for space, and direct does not.
	vfs.FS
	direct  vfs.FS
	ctx     context.Context
	hasRoom func() bool
	// isStarved is set from a cancellation until a compaction has finished.
	isStarved, mustDelay atomic.Bool
}

func (g *compactionGuard) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category != compactionCategory {
		return g.FS.Create(path, category)
	}
	if g.mustDelay.Swap(false) {
		wakeup.Sleep(g.ctx, compactionRetryDelay) // Pebble repeats a compaction at once.
	}
	file, err := g.direct.Create(path, category)
	if err != nil {
		return nil, g.cancelIfFull(err)
	}
	return &guardedTable{File: file, guard: g}, nil
}

func (g *compactionGuard) cancelIfFull(err error) error {
	if !fsutil.IsOutOfSpace(err) {
		return err
	}
	g.isStarved.Store(true)
	g.mustDelay.Store(true)
	return fmt.Errorf("%w: %w", pebble.ErrCancelledCompaction, err)
}

func (g *compactionGuard) observeCompaction(info pebble.CompactionInfo) {
	if info.Err == nil {
		g.isStarved.Store(false)
	}
}

type guardedTable struct {
	vfs.File
	guard *compactionGuard
	// permittedSize may be written before the next check.
	permittedSize int
}

func (f *guardedTable) Write(data []byte) (int, error) {
	if f.permittedSize -= len(data); f.permittedSize < 0 {
		if f.permittedSize = spaceCheckSize; !f.guard.hasRoom() {
			return 0, f.guard.cancelIfFull(syscall.ENOSPC)
		}
	}
	size, err := f.File.Write(data)
	return size, f.guard.cancelIfFull(err)
}
