package storage

import "context"

// Supervise returns the engine's first failure as soon as it happens, or nil once
// ctx has ended. Until then a full disk is no failure: background writes wait for space.
func (e *Engine) Supervise(ctx context.Context) error {
	e.spaceWaiter.IsEnabled.Store(true)
	defer e.spaceWaiter.IsEnabled.Store(false)
	select {
	case <-ctx.Done():
		return nil
	case <-e.ctx.Done():
		return context.Cause(e.ctx)
	}
}

// findCompactionLimit returns a new diskContents.maxCompactionSize, if current needs one. A compaction must leave a quarter
// of the free space. One that ran out would hold the last byte, and keep the log from growing and record files from being packed.
func (e *Engine) findCompactionLimit(current schedule) (limit int64, isChanged bool) {
	room := max(e.options.GetAvailableSize()/4*3, 1)
	if sumFileSizes(current.nextInputs) > room {
		return room, true
	}
	return 0, current.minPostponedSize > 0 && current.minPostponedSize <= room
}

// IsReclaimUrgent is true while a record file is packed with the disk's last space. Flushes wait
// meanwhile, and so should the log: without room for one packed copy, no space can ever be freed.
func (e *Engine) IsReclaimUrgent() bool { return e.isReclaimUrgent.Load() }

// getGarbageShare returns the inverse of the dead share at which a record file is packed. Deletions
// take space until then, so that share falls with the free space: all files together hold dead records of at most half of it.
func (d *diskState) getGarbageShare(availableSize int64) int64 {
	recordSize := d.recordFiles.getSize(recordFamily) + d.recordFiles.getSize(timedFamily)
	return min(max(2*recordSize/max(availableSize, 1), garbageShare), maxFileSizeLimit) // That is one byte of any file.
}
