package storage

import "time"

var processStart = time.Now()

// readTimed is readAt for a lookup, which a request may be waiting for.
func (f *dataFile) readTimed(buffer []byte, offset int64) error {
	if start := &f.store.timedReadStart; start.Load() == 0 && start.CompareAndSwap(0, int64(time.Since(processStart))) {
		defer start.Store(0)
	}
	return f.readAt(buffer, offset)
}

// GetReadLatency returns how long a sample of the lookups in progress has waited for the disk, or 0.
func (e *Engine) GetReadLatency() time.Duration {
	if start := e.files.timedReadStart.Load(); start != 0 {
		return time.Since(processStart) - time.Duration(start)
	}
	return 0
}
