package storage

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"example.com/cascade/internal/model/writeset"
)

const (
	// A record file is packed once 1/garbageShare of it is dead.
	garbageShare = 4
	// A file that has partly expired is packed if that frees 1/expiredShare of
	// all records' space. Otherwise it waits for the rest, and is read only once.
	expiredShare = 8
	// Sealing the last file early must free 1/minReclaimShare of a full file's size.
	minReclaimShare = 256
	// minPackRate, in bytes read per second, applies when little is being applied.
	minPackRate = 48 << 20
)

// runReclaims packs record files until the engine stops.
func (e *Engine) runReclaims() error {
	return e.repeatOnChange(func() (hasPacked bool, err error) {
		disk := e.acquireDisk()
		defer disk.release()
		file, err := e.chooseFileToPack(disk)
		if err == nil && file != nil {
			if err = e.packFile(disk, file); err != nil {
				err = fmt.Errorf("pack storage file=%s: %w", file.file.name, err)
			}
		}
		if errors.Is(err, ErrCorrupt) {
			return false, nil // Damage reports it.
		}
		return file != nil, err
	})
}

// chooseFileToPack returns the oldest file that is worth packing, and whose
// copy takes at most half of the free space, or nil.
func (e *Engine) chooseFileToPack(d *diskState) (*recordFile, error) {
	if !d.hasExpiry {
		return nil, nil // The first release cannot read a packed file.
	}
	expiredAddress, err := d.findExpiredAddress()
	minSize, availableSize := e.options.tuning.recordFileSize/minReclaimShare, e.options.GetAvailableSize()
	var totalSize int64
	for _, file := range d.recordFiles {
		totalSize += file.getFileSize()
	}
	for index, file := range d.recordFiles {
		expiredSize := file.getSizeBefore(expiredAddress) - file.Packed.ExpiredSize
		isDue := file.Garbage.Size*garbageShare >= file.Size-file.Packed.DroppedSize || file.DeletedSize*garbageShare >= file.getFileSize() ||
			expiredSize*expiredShare >= totalSize || expiredSize > 0 && expiredAddress >= file.Address+file.Size
		removedSize := max(file.Garbage.Size, file.DeletedSize*9/10)
		freedSize, isLast := removedSize+expiredSize, index == len(d.recordFiles)-1
		// A fingerprint takes about a tenth of a typical record.
		copySize := file.getFileSize() - removedSize - expiredSize*9/10
		if isDue && copySize <= availableSize/2 && freedSize > 0 && (!isLast || freedSize > minSize) && file.file.getDamage() == nil {
			return &d.recordFiles[index], err
		}
	}
	return nil, err
}

// packFile replaces a record file of chosen with a packed copy.
func (e *Engine) packFile(chosen *diskState, file *recordFile) error {
	if file.Number == chosen.recordFiles[len(chosen.recordFiles)-1].Number && !file.isPacked() {
		e.flushMutex.Lock()
		err := e.records.seal()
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
		replaced := next.recordFiles.findFile(packed.Address)
		packed.DeletedSize = replaced.DeletedSize - deletedSize
		*replaced = packed
		return nil
	})
}

// writePacked returns a copy of source, whose file the caller releases.
func (e *Engine) writePacked(disk *diskState, source *recordFile, dead, deleted addressSet) (recordFile, error) {
	expiredAddress, err := disk.findExpiredAddress()
	if err != nil {
		return recordFile{}, err
	}
	info := packedInfo{
		bucketLayout: bucketLayout{BucketCount: int(source.Size/packedBucketSpan) + 1},
		DroppedSize:  source.Packed.DroppedSize + source.Garbage.Size,
		ExpiredSize:  source.getSizeBefore(expiredAddress),
	}
	written, err := e.files.writeBuckets(packedSuffix, &info.bucketLayout, e.newCompactionPacer(), func(writer *bucketWriter) error {
		var dropped hashSum
		err := e.scanPaced(source, func(address int64, write *writeset.Write) error {
			if dead.contains(address) {
				dropped.addStored(write)
				return nil
			}
			return writer.addPacked(address-source.Address, write, isExpired(write, disk.horizon) || deleted.contains(address))
		})
		if err == nil && dropped != source.Garbage.Sum {
			return source.file.reportContradiction("the records listed as dead have sum=%+v, expected %+v", dropped, source.Garbage.Sum)
		}
		return err
	})
	if err != nil {
		return recordFile{}, err
	}
	written.summary.release()
	return recordFile{recordFileInfo{Number: info.Number, Address: source.Address, Size: source.Size, Packed: info}, written.file}, nil
}

// scanPaced is scanRecords at the pace of background work.
func (e *Engine) scanPaced(source *recordFile, visit recordVisitor) error {
	pacer, pacedAddress := e.newScanPacer(), source.Address
	return source.scanRecords(func(address int64, write *writeset.Write) error {
		if size := int(address - pacedAddress); size >= writeChunkSize {
			pacedAddress = address
			if err := pacer.waitAfterTransfer(size); err != nil {
				return err
			}
		}
		return visit(address, write)
	})
}

func (e *Engine) newScanPacer() *pacer {
	scanPacer := e.newCompactionPacer()
	scanPacer.bytesPerSecond = max(scanPacer.bytesPerSecond, minPackRate)
	return scanPacer
}
