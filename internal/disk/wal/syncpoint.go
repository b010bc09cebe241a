package wal

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/base/fsutil"
)

// The sync point file says how far the log was durable, so that damage which
// erases the end of a segment, or the whole file, does not erase the evidence
// with it. It fits in one sector, so a crash cannot tear it.
//
//	number(8) offset(8) checksum(8)
//
// It is overwritten and synced after each sync of a segment, before the frames count as
// synced. In the other order, or both at once, a torn write would pass for damage.
const (
	syncPointName           = "synced"
	syncPointChecksumOffset = 16
	syncPointSize           = 24
)

// syncPoint is the end of the durable records. It is zero for a log of the
// first release, which kept none.
type syncPoint struct {
	number segmentNumber
	offset int64
}

func (p syncPoint) encode() []byte {
	encoded := order.AppendUint64(make([]byte, 0, syncPointSize+sealSize), uint64(p.number))
	encoded = order.AppendUint64(encoded, uint64(p.offset))
	return order.AppendUint64(encoded, xxh3.Hash(encoded))
}

func (l *Log) getSyncPointPath() string {
	return l.options.FS.PathJoin(l.options.Directory, syncPointName)
}

// readSyncPoint returns an error that wraps ErrCorrupt if the file is invalid.
func (l *Log) readSyncPoint() (syncPoint, error) {
	encoded, err := markUnreadable(fsutil.ReadFile(l.options.FS, l.getSyncPointPath()))
	if errors.Is(err, fs.ErrNotExist) {
		return syncPoint{}, nil
	}
	if err != nil {
		return syncPoint{}, err
	}
	if len(encoded) < syncPointSize || xxh3.Hash(encoded[:syncPointChecksumOffset]) != order.Uint64(encoded[syncPointChecksumOffset:]) {
		return syncPoint{}, fmt.Errorf("%w: sync point checksum mismatch", ErrCorrupt)
	}
	return syncPoint{segmentNumber(order.Uint64(encoded)), int64(order.Uint64(encoded[8:]))}, nil
}

// openSyncPoint opens the file for writing. A new or corrupt file is replaced
// by one with the zero sync point, since a part of a bad sector cannot be written.
func (l *Log) openSyncPoint() error {
	current, err := l.readSyncPoint()
	if err == nil && current == (syncPoint{}) || errors.Is(err, ErrCorrupt) {
		err = fsutil.WriteFile(l.options.FS, l.getSyncPointPath(), syncPoint{}.encode())
	}
	if err != nil {
		return err
	}
	l.syncPointFile, err = l.options.FS.OpenReadWrite(l.getSyncPointPath(), vfs.WriteCategoryUnspecified)
	return err
}

// writeSyncPoint durably records the writer's last commit, whose marker is not yet durable.
func (l *Log) writeSyncPoint() error {
	encoded := syncPoint{l.writer.end.number, l.writer.end.offset - int64(markerSize)}.encode()
	if l.options.OnUnsealed != nil {
		encoded = appendSeal(encoded, l.writer.end.position.Sequence)
	}
	if _, err := l.syncPointFile.WriteAt(encoded, 0); err != nil {
		return err
	}
	return l.syncPointFile.SyncData()
}
