package emulation

import (
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// FS is the real filesystem under one node's Disk conditions. It remembers how
// to undo every write that no fsync has covered yet.
type FS struct {
	vfs.FS
	environment *Environment
	nodeID      string
	journal     undoJournal
}

// NewFS returns the filesystem of the node with the given id.
func (e *Environment) NewFS(nodeID string) *FS {
	return &FS{FS: vfs.Default, environment: e, nodeID: nodeID, journal: undoJournal{files: make(map[fileID]*undoFile)}}
}

// DropUnsyncedWrites restores every file's contents to those of its last fsync.
// All later writes and fsyncs block forever. Directory operations are kept.
func (fs *FS) DropUnsyncedWrites() error { return fs.journal.rollBack() }

// Unwrap implements vfs.FS.
func (fs *FS) Unwrap() vfs.FS { return fs.FS }

// Create implements vfs.FS.
func (fs *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return fs.wrapWritable(name, file, err)
}

// OpenReadWrite implements vfs.FS.
func (fs *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	return fs.wrapWritable(name, file, err)
}

// ReuseForWrite implements vfs.FS.
func (fs *FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(oldName, newName, category)
	return fs.wrapWritable(newName, file, err)
}

// Open implements vfs.FS. An fsync through a read-only handle counts too.
func (fs *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &emulatedFile{File: file, fs: fs}, nil
}

func (fs *FS) wrapWritable(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	undo, err := fs.journal.openFile(name)
	if err != nil {
		_ = file.Close()
		return nil, err
	}
	return &emulatedFile{File: file, fs: fs, undo: undo}, nil
}

// waitForDisk returns the node's conditions once its disk is not frozen.
func (fs *FS) waitForDisk() Disk {
	for {
		if disk := fs.environment.loadConditions().Disks[fs.nodeID]; !disk.IsFrozen {
			return disk
		}
		time.Sleep(faultPollInterval)
	}
}

type emulatedFile struct {
	vfs.File
	fs *FS
	// undo is nil for a read-only or closed handle.
	undo *undoFile
}

func (f *emulatedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	time.Sleep(f.fs.environment.loadConditions().Disks[f.fs.nodeID].ReadDelay)
	return f.File.ReadAt(buffer, offset)
}

func (f *emulatedFile) Write(data []byte) (int, error) {
	offset, err := unix.Seek(int(f.Fd()), 0, io.SeekCurrent)
	if err != nil {
		return 0, err
	}
	return f.runWrite(offset, len(data), func() (int, error) { return f.File.Write(data) })
}

func (f *emulatedFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.runWrite(offset, len(data), func() (int, error) { return f.File.WriteAt(data, offset) })
}

func (f *emulatedFile) runWrite(offset int64, size int, write func() (int, error)) (int, error) {
	if f.undo == nil {
		return write()
	}
	if rate := f.fs.waitForDisk().BytesPerSecond; rate > 0 {
		time.Sleep(time.Until(f.fs.environment.reserveBandwidth("disk/"+f.fs.nodeID, size, rate)))
	}
	return f.fs.journal.recordWrite(f.undo, offset, size, write)
}

func (f *emulatedFile) Sync() error     { return f.runSync(f.File.Sync) }
func (f *emulatedFile) SyncData() error { return f.runSync(f.File.SyncData) }

func (f *emulatedFile) runSync(sync func() error) error {
	time.Sleep(f.fs.waitForDisk().SyncDelay)
	return f.fs.journal.recordSync(f.Fd(), sync)
}

func (f *emulatedFile) Close() error {
	if f.undo != nil {
		f.fs.journal.closeFile(f.undo)
		f.undo = nil
	}
	return f.File.Close()
}
