package wal

import (
	"bytes"
	"errors"
	"io/fs"
	"math"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/gtid"
)

// The seal is the last sequence that the log's own node has synced. It follows the sync
// point in the same write. Any other writer, and any earlier release, leaves it unchanged.
//
//	sequence(8) checksum of the sync point(8) checksum(8)
const (
	sealChecksumOffset = 16
	sealSize           = 24
)

func appendSeal(encodedSyncPoint []byte, sequence gtid.Sequence) []byte {
	encoded := order.AppendUint64(encodedSyncPoint, uint64(sequence))
	encoded = append(encoded, encoded[syncPointChecksumOffset:syncPointSize]...)
	return order.AppendUint64(encoded, xxh3.Hash(encoded[syncPointSize:]))
}

// ReportUnsealedFrames calls Options.OnUnsealed if the log extends beyond a valid seal. Open does so, and OpenReadOnly does not.
func (l *Log) ReportUnsealedFrames() error {
	if l.options.OnUnsealed == nil {
		return nil
	}
	sealed, isForeign, err := l.readSeal()
	if err != nil || sealed >= l.last.Position().Sequence {
		return err
	}
	return l.options.OnUnsealed(sealed, isForeign)
}

// readSeal returns the highest possible sequence if the log has no valid seal.
func (l *Log) readSeal() (sealed gtid.Sequence, isForeign bool, err error) {
	encoded, err := markUnreadable(fsutil.ReadFile(l.options.FS, l.getSyncPointPath()))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrCorrupt) {
		return math.MaxUint64, false, nil
	}
	if err != nil || len(encoded) < syncPointSize+sealSize {
		return math.MaxUint64, false, err
	}
	seal := encoded[syncPointSize:]
	if xxh3.Hash(seal[:sealChecksumOffset]) != order.Uint64(seal[sealChecksumOffset:]) {
		return math.MaxUint64, false, nil
	}
	return gtid.Sequence(order.Uint64(seal)), !bytes.Equal(seal[8:sealChecksumOffset], encoded[syncPointChecksumOffset:syncPointSize]), nil
}
