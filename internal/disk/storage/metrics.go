package storage

import "time"

// Metrics describes an Engine's resource use.
type Metrics struct {
	// DiskBytes is the size of the live files.
	DiskBytes uint64
	// MemoryBytes is the size of the tables and caches.
	MemoryBytes uint64
	// FilterBytes is the size of the filters that new payments need.
	FilterBytes uint64
	// UnloadedFilterBytes is the part of FilterBytes that is not in memory. If
	// it stays above zero, MemoryBudget is too small and lookups read the disk.
	UnloadedFilterBytes uint64
	// RunCount is the number of run files.
	RunCount uint64
	// WrittenBytes counts the bytes written to disk since Open.
	WrittenBytes uint64
	// CompactionDebtBytes estimates the background work that is outstanding.
	CompactionDebtBytes uint64
	// StallSeconds is the time for which Apply has waited for background work.
	StallSeconds float64
	// ScrubbedBytes counts the bytes that Scrub has verified.
	ScrubbedBytes uint64
	// DamageCount counts the times that a file was found damaged.
	DamageCount uint64
	// RepairCount counts the records and other ranges that Repair has restored.
	RepairCount uint64
}

// PendingSize returns the disk space that the next flushes, one compaction, and the growth and rotation of the manifest may need.
func (e *Engine) PendingSize() uint64 {
	current, err := e.acquireView()
	if err != nil {
		return 0
	}
	defer current.release()
	compactionSize := max(current.disk.schedule.maxInputSize/3*4, getTableCompactionSize(e.catalog.db, e.options.getMaxFileSize()))
	return uint64(current.active.memorySize+current.frozen.memorySize) + uint64(compactionSize+2*e.ManifestSize())
}

// Metrics returns the engine's resource use, or zeros after Close.
func (e *Engine) Metrics() Metrics {
	current, err := e.acquireView()
	if err != nil {
		return Metrics{}
	}
	defer current.release()
	catalog := e.catalog.db.Metrics()
	written := catalog.Total()
	metrics := Metrics{
		DiskBytes:           catalog.DiskSpaceUsage(),
		MemoryBytes:         uint64(current.getMemorySize()) + catalog.MemTable.Size + uint64(catalog.BlockCache.Size),
		RunCount:            uint64(len(current.disk.runs)),
		WrittenBytes:        e.files.writtenSize.Load() + written.TableBytesFlushed + written.TableBytesCompacted,
		CompactionDebtBytes: uint64(current.disk.schedule.debtSize) + catalog.Compact.EstimatedDebt,
		ScrubbedBytes:       e.scrubbedSize.Load(),
		DamageCount:         e.files.damageCount.Load(),
		RepairCount:         e.files.repairCount.Load(),
		StallSeconds:        time.Duration(e.stallTime.Load()).Seconds(),
	}
	requiredSize, missingSize := current.disk.measureSummaries()
	metrics.FilterBytes, metrics.UnloadedFilterBytes = uint64(requiredSize), uint64(missingSize)
	for _, run := range current.disk.runs {
		if metrics.DiskBytes += uint64(run.getFileSize()); run.summary != nil {
			metrics.MemoryBytes += uint64(run.getSummarySize())
		}
	}
	for _, file := range current.disk.recordFiles {
		metrics.DiskBytes += uint64(file.getFileSize())
	}
	return metrics
}
