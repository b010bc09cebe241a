package storage

import "time"

var processStart = time.Now()

// readTimed is readAt for a lookup, which a request may be waiting for.
func (f *dataFile) readTimed(buffer []byte, offset int64) error {
	if start := &f.store.timedReadStart; start.Load() == 0 && start.CompareAndSwap(0, int64(time.Since(processStart))) {
		defer func() { f.store.timedReadDuration.Store(int64(time.Since(processStart)) - start.Swap(0)) }()
	}
	return f.readAt(buffer, offset)
}

// GetReadLatency returns how long two reads in a row take, or 0 if no lookup is reading. A repeated
// payment needs two, and the later payments of its connection wait for it.
func (e *Engine) GetReadLatency() time.Duration {
	if start := e.files.timedReadStart.Load(); start != 0 {
		return time.Duration(e.files.timedReadDuration.Load()-start) + time.Since(processStart)
	}
	return 0
}
