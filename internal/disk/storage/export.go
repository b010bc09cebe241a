package storage

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/model/gtid"
)

// Export creates directory as a self-contained copy that Open accepts, and
// returns its checkpoint. The copy holds at least what was applied before the
// call. It consists of hard links to files that never change. Export is safe
// beside Apply. After an error the caller removes directory.
func (e *Engine) Export(directory string) (gtid.Checkpoint, error) {
	checkpoint, err := e.export(directory)
	if err != nil {
		return checkpoint, fmt.Errorf("export storage to directory=%s: %w", directory, err)
	}
	return checkpoint, nil
}

func (e *Engine) export(directory string) (gtid.Checkpoint, error) {
	pinned, err := e.acquireView() // Makes Close wait.
	if err != nil {
		return gtid.Checkpoint{}, err
	}
	defer pinned.release()
	e.flushWaiterCount.Add(1)
	defer e.flushWaiterCount.Add(-1)
	if err := e.Flush(); err != nil {
		return gtid.Checkpoint{}, err
	}
	e.flushMutex.Lock()
	defer e.flushMutex.Unlock()
	e.commitLock <- struct{}{}
	defer func() { <-e.commitLock }()
	if err := context.Cause(e.ctx); err != nil {
		return gtid.Checkpoint{}, err
	}
	if err := e.sealRecordFiles(); err != nil {
		return gtid.Checkpoint{}, err
	}
	if err := e.catalog.db.Checkpoint(directory); err != nil {
		return gtid.Checkpoint{}, err
	}
	fs, disk := e.options.FS, e.current.Load().disk
	for _, file := range disk.listFiles() {
		if err := vfs.LinkOrCopy(fs, e.files.getPath(file.name), fs.PathJoin(directory, file.name)); err != nil {
			return gtid.Checkpoint{}, err
		}
	}
	for earlier := range e.unchangedExports.Range {
		if exists, err := fsutil.Exists(fs, earlier.(string)); err == nil && !exists {
			e.unchangedExports.Delete(earlier)
		}
	}
	e.unchangedExports.Store(directory, nil)
	return disk.checkpoint, fsutil.SyncDirectory(fs, directory)
}
