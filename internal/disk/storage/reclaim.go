package storage

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/writeset"
)

const (
	// A record file is packed once 1/garbageShare of it is dead, or less on a filling disk.
	garbageShare = 4
	// A file that has partly expired is packed if that frees 1/expiredShare of
	// all records' space. Otherwise it waits for the rest, and is read only once.
	expiredShare = 8
	// Sealing the last file early must free 1/minReclaimShare of a full file's size.
	minReclaimShare = 256
	// A record file may grow to twice its limit, and packing it needs twice that. Less free space than urgentFileCount limits is the last.
	urgentFileCount = 5
	// minScanRate, in bytes read per second, applies when little is being applied.
	minScanRate = 48 << 20
)

// runReclaims packs record files until the engine stops.
func (e *Engine) runReclaims() error {
	return e.repeatOnChange(func() (hasPacked bool, err error) {
		disk := e.acquireDisk()
		defer disk.release()
		file, err := e.chooseFileToPack(disk)
		e.isReclaimUrgent.Store(err == nil && file != nil && e.options.GetAvailableSize() < urgentFileCount*e.options.tuning.recordFileSize)
		if err == nil && file != nil {
			if err = e.packFile(disk, file); err != nil {
				err = fmt.Errorf("pack storage file=%s: %w", file.file.name, err)
			}
		}
		if errors.Is(err, ErrCorrupt) {
			e.isReclaimUrgent.Store(false)
			return false, nil // Damage reports it.
		}
		return file != nil, err
	})
}

// chooseFileToPack returns the oldest file that is worth packing, and whose
// copy takes at most half of the free space, or nil.
func (e *Engine) chooseFileToPack(d *diskState) (*recordFile, error) {
	if d.version < shard.FormatVersion2 {
		return nil, nil // The first release cannot read a packed file.
	}
	expired, err := d.findExpiredMark()
	minSize, availableSize := e.options.tuning.recordFileSize/minReclaimShare, e.options.GetAvailableSize()
	totalSize, share := d.recordFiles.getSize(recordFamily), d.getGarbageShare(availableSize)
	for index := range d.recordFiles {
		file := &d.recordFiles[index]
		expiredSize := file.getSizeBefore(expired.EndAddress) - file.Packed.ExpiredSize
		isDue := file.Garbage.Size*share >= file.Size-file.Packed.DroppedSize || file.DeletedSize*share >= file.getFileSize() ||
			expiredSize > 0 && (expiredSize*expiredShare >= totalSize || expired.EndAddress >= file.Address+file.Size)
		// A fingerprint takes about a tenth of a typical record.
		freedSize := max(file.Garbage.Size, file.DeletedSize*9/10) + expiredSize*9/10 - file.getPackingOverhead()
		isDue = isDue && freedSize > 0 && (freedSize > minSize || !d.recordFiles.isLast(file)) || file.isPacked() && !file.Packed.hasParity()
		if isDue && file.getFileSize()-freedSize <= availableSize/2 && file.file.getDamage() == nil {
			return file, err
		}
	}
	return nil, err
}

// packFile replaces a record file of chosen with a packed copy.
func (e *Engine) packFile(chosen *diskState, file *recordFile) error {
	if chosen.recordFiles.isLast(file) && !file.isPacked() {
		e.flushMutex.Lock()
		err := e.records[file.getFamily()].seal()
		e.flushMutex.Unlock()
		if err != nil {
			return err
		}
	}
	// This call may be slow, and then makes the one under the mutex fast.
	dead, err := chosen.findDeadRecords(e.ctx, file, nil, e.options.tuning.keyHasher)
	if err != nil {
		return err
	}
	deleted, err := e.findDeletedRecords(chosen, file)
	if err != nil {
		return err
	}
	deletedSize := file.DeletedSize

	e.garbageMutex.Lock()
	defer e.garbageMutex.Unlock()
	disk := e.acquireDisk()
	defer disk.release()
	if !disk.recordFiles.contains(file) {
		return nil
	}
	file = disk.recordFiles.findFile(file.Address)
	if dead, err = disk.findDeadRecords(e.ctx, file, dead, e.options.tuning.keyHasher); err != nil {
		return err
	}
	packed, err := e.writePacked(disk, file, dead, deleted)
	if err != nil {
		return err
	}
	defer packed.file.release()
	return e.changeDisk(func(next *diskContents, _ *pebble.Batch) error {
		if replaced := next.recordFiles.findFile(packed.Address); replaced != nil {
			packed.DeletedSize = replaced.DeletedSize - deletedSize
			*replaced = packed
		} else {
			packed.file.isObsolete.Store(true) // It has expired meanwhile.
		}
		return nil
	})
}

// writePacked returns a copy of source, whose file the caller releases.
func (e *Engine) writePacked(disk *diskState, source *recordFile, dead, deleted addressSet) (recordFile, error) {
	expired, err := disk.findExpiredMark()
	if err != nil {
		return recordFile{}, err
	}
	info := packedInfo{
		bucketLayout: bucketLayout{BucketCount: int(source.Size/packedBucketSpan) + 1},
		DroppedSize:  source.Packed.DroppedSize + source.Garbage.Size,
		ExpiredSize:  source.getSizeBefore(expired.EndAddress),
	}
	writer, err := e.files.createBuckets(packedSuffix, &info.bucketLayout, e.newCompactionPacer())
	if err != nil {
		return recordFile{}, err
	}
	var dropped hashSum
	err = e.scanPaced(source, func(address int64, write *writeset.Write) error {
		if dead.contains(address) {
			dropped.addStored(write)
			return nil
		}
		return writer.addPacked(address-source.Address, write, isExpired(write, disk.horizons.Sequence) || deleted.contains(address))
	})
	if err == nil && dropped != source.Garbage.Sum {
		err = source.file.reportContradiction("the records listed as dead have sum=%+v, expected %+v", dropped, source.Garbage.Sum)
	}
	written, err := writer.finish(err)
	if err != nil {
		return recordFile{}, err
	}
	written.summary.release()
	packed := recordFileInfo{Number: info.Number, Address: source.Address, Size: source.Size, Packed: info, LastKeyTime: source.LastKeyTime}
	return recordFile{packed, written.file}, nil
}

// scanPaced is scanRecords at the pace of background work.
func (e *Engine) scanPaced(source *recordFile, visit recordVisitor) error {
	pacer := e.newScanPacer()
	return source.scanRecords(func(address int64, write *writeset.Write) error {
		if err := pacer.waitAfterTransfer(len(write.Key) + len(write.Value)); err != nil {
			return err
		}
		return visit(address, write)
	})
}

func (e *Engine) newScanPacer() *pacer {
	scanPacer := e.newCompactionPacer()
	scanPacer.bytesPerSecond = max(scanPacer.bytesPerSecond, minScanRate)
	return scanPacer
}
