package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

// VerifyExport reads every byte that Open and later reads would use in
// directory, checks it, and returns the directory's checkpoint. Damage gives an
// error that wraps ErrCorrupt. It changes no file. A limiter, in bytes, paces it
// unless it is nil.
func VerifyExport(ctx context.Context, fs vfs.FS, directory string, limiter *rate.Limiter) (gtid.Checkpoint, error) {
	e := newEngine(Options{FS: unlockedFS{fs}, Directory: directory, MemoryBudget: MinMemoryBudget, isReadOnly: true})
	defer e.cancel(ErrClosed)
	if err := e.open(); err != nil {
		return gtid.Checkpoint{}, fmt.Errorf("verify storage directory=%s: %w", directory, err)
	}
	disk := e.current.Load().disk
	scan := verification{ctx: ctx, limiter: limiter}
	if err := errors.Join(scan.verifyDisk(disk), e.releaseResources()); err != nil {
		return gtid.Checkpoint{}, fmt.Errorf("verify storage directory=%s: %w", directory, err)
	}
	return disk.checkpoint, nil
}

// unlockedFS keeps Pebble from creating a lock file.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// verification reads files at a limited rate and checks their checksums.
type verification struct {
	ctx     context.Context
	limiter *rate.Limiter
	// pendingSize counts the bytes read since the last wait.
	pendingSize int
}

func (v *verification) waitAfterRead(size int) error {
	if v.pendingSize += size; v.pendingSize < maxReadSize {
		return nil
	}
	for v.limiter != nil && v.limiter.Limit() != rate.Inf && v.pendingSize > 0 {
		step := min(v.pendingSize, max(v.limiter.Burst(), 1))
		if err := v.limiter.WaitN(v.ctx, step); err != nil {
			return err
		}
		v.pendingSize -= step
	}
	v.pendingSize = 0
	return v.ctx.Err()
}

func (v *verification) verifyDisk(disk *diskState) error {
	for _, live := range disk.runs {
		if err := v.verifyRun(live); err != nil {
			return err
		}
	}
	for _, live := range disk.recordFiles {
		if err := v.verifyRecords(&live); err != nil {
			return err
		}
	}
	_, err := v.verifyPebble(disk, "", math.MaxInt)
	return err
}

func (v *verification) verifyRun(live *run) (err error) {
	stored := run{runInfo: live.runInfo, file: live.file}
	if err := stored.file.verifyHeader(stored.getFileSize()); err != nil {
		return err
	}
	if stored.summary, err = stored.loadSummary(); err != nil {
		return err
	}
	defer stored.summary.release()
	var reader bucketReader
	batchCount := 1 + int(maxReadSize*int64(stored.BucketCount)/stored.SummaryOffset)
	for index := 0; index < stored.BucketCount; index += batchCount {
		entries, err := reader.readBuckets(&stored, index, min(batchCount, stored.BucketCount-index))
		if err != nil {
			return err
		}
		if err := v.waitAfterRead(len(entries)); err != nil {
			return err
		}
	}
	return v.waitAfterRead(stored.getSummarySize())
}

func (v *verification) verifyRecords(file *recordFile) error {
	return file.scanRecords(func(write *writeset.Write) error { return v.waitAfterRead(len(write.Key) + len(write.Value)) })
}

// verifyPebble reads about maxSize bytes of Pebble's keys and values from
// firstKey on. It returns the next key, which is empty at the end.
func (v *verification) verifyPebble(disk *diskState, firstKey string, maxSize int) (nextKey string, waitErr error) {
	_, err := disk.elements.iterateElements(elementRange{firstKey, allElements.end}, false, func(key, value []byte) bool {
		if maxSize <= 0 {
			nextKey = string(key)
			return false
		}
		maxSize -= len(key) + len(value)
		waitErr = v.waitAfterRead(len(key) + len(value))
		return waitErr == nil
	})
	return nextKey, errors.Join(err, waitErr)
}
