package simulator

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// sectorSize is the unit in which a write is torn. It is tiny, like the frames.
const sectorSize = 32

// fileSystem is an in-memory vfs.FS that can lose power. File contents are
// durable after the file's sync, and names after any directory's sync.
type fileSystem struct {
	// FS is nil: calling a method that wal and datadir do not need panics.
	vfs.FS
	root *inode
	// journal undoes the name changes that are not durable, the oldest first.
	journal []func()
	// waitForSync blocks for the duration of one fsync.
	waitForSync func()
	random      *rand.Rand
	// isFull refuses writes that grow a file. isSyncFailing fails the next fsync.
	isFull, isSyncFailing bool
}

type inode struct {
	// entries is nil for a regular file.
	entries map[string]*inode
	// data differs from durableData only in the dirty extents.
	data, durableData []byte
	dirty             []extent
}

type extent struct{ start, end int }

func newDirectory() *inode { return &inode{entries: map[string]*inode{}} }

func (i *inode) listNames() []string { return slices.Sorted(maps.Keys(i.entries)) }

// clone returns a durable copy of everything at and below i.
func (i *inode) clone() *inode {
	copied := &inode{entries: maps.Clone(i.entries), data: slices.Clone(i.data), durableData: slices.Clone(i.data)}
	for name, child := range i.entries {
		copied.entries[name] = child.clone()
	}
	return copied
}

func (i *inode) sync() {
	i.durableData = growTo(i.durableData, len(i.data))
	for _, e := range i.dirty {
		copy(i.durableData[e.start:e.end], i.data[e.start:])
	}
	i.dirty = i.dirty[:0]
}

// tear keeps a random part of the unsynced sectors at and below i.
func (i *inode) tear(random *rand.Rand) {
	for _, name := range i.listNames() {
		i.entries[name].tear(random)
	}
	if len(i.dirty) == 0 {
		return
	}
	keepProbability := drawElement(random, 0, 0, 0.5, 0.9, 1)
	i.durableData = growTo(i.durableData, drawElement(random, 0, random.IntN(len(i.data)+1), len(i.data)))
	start, end := len(i.data), 0
	for _, e := range i.dirty {
		start, end = min(start, e.start), max(end, min(e.end, len(i.durableData)))
	}
	for offset := start / sectorSize * sectorSize; offset < end; offset += sectorSize {
		if random.Float64() < keepProbability {
			copy(i.durableData[offset:min(offset+sectorSize, end)], i.data[offset:])
		}
	}
	i.data, i.dirty = append(i.data[:0], i.durableData...), nil
}

func growTo(data []byte, size int) []byte {
	return append(data, make([]byte, max(size-len(data), 0))...)
}

// losePower undoes a random suffix of the journal and tears the unsynced writes.
func (f *fileSystem) losePower() {
	for _, undo := range slices.Backward(f.journal[f.random.IntN(len(f.journal)+1):]) {
		undo()
	}
	f.journal = nil
	f.root.tear(f.random)
}

// replaceContents swaps the disk for a copy of image.
func (f *fileSystem) replaceContents(image *inode) { f.root, f.journal = image.clone(), nil }

// find returns the inode at name, or nil.
func (f *fileSystem) find(name string) *inode {
	current := f.root
	for part := range strings.SplitSeq(name, "/") {
		if part != "" && current != nil {
			current = current.entries[part]
		}
	}
	return current
}

// link makes name refer to target, or removes name if target is nil.
func (f *fileSystem) link(name string, target *inode) (undo func(), err error) {
	directoryName, base := path.Split(name)
	directory := f.find(directoryName)
	if directory == nil {
		return nil, newNotExistError(name)
	}
	set := func(target *inode) {
		if directory.entries[base] = target; target == nil {
			delete(directory.entries, base)
		}
	}
	old := directory.entries[base]
	set(target)
	return func() { set(old) }, nil
}

func (f *fileSystem) linkInJournal(name string, target *inode) error {
	undo, err := f.link(name, target)
	if err == nil {
		f.journal = append(f.journal, undo)
	}
	return err
}

func newNotExistError(name string) error {
	return &fs.PathError{Op: "find", Path: name, Err: fs.ErrNotExist}
}

func (f *fileSystem) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.linkInJournal(name, &inode{}); err != nil {
		return nil, err
	}
	return f.Open(name)
}

func (f *fileSystem) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	found := f.find(name)
	if found == nil {
		return nil, newNotExistError(name)
	}
	return &file{fileSystem: f, inode: found}, nil
}

func (f *fileSystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if f.find(name) == nil {
		return f.Create(name, category)
	}
	return f.Open(name)
}

func (f *fileSystem) OpenDir(name string) (vfs.File, error) { return f.Open(name) }

func (f *fileSystem) Remove(name string) error {
	if f.find(name) == nil {
		return newNotExistError(name)
	}
	return f.linkInJournal(name, nil)
}

func (f *fileSystem) RemoveAll(name string) error {
	if f.find(name) == nil {
		return nil
	}
	return f.Remove(name)
}

func (f *fileSystem) Rename(oldName, newName string) error {
	moved := f.find(oldName)
	if moved == nil {
		return newNotExistError(oldName)
	}
	undoLink, err := f.link(newName, moved)
	if err != nil {
		return err
	}
	undoUnlink, err := f.link(oldName, nil)
	f.journal = append(f.journal, func() { undoUnlink(); undoLink() })
	return err
}

func (f *fileSystem) MkdirAll(name string, mode os.FileMode) error {
	if f.find(name) != nil {
		return nil
	}
	if err := f.MkdirAll(path.Dir(name), mode); err != nil {
		return err
	}
	return f.linkInJournal(name, newDirectory())
}

// Lock always succeeds, since a node runs one process at a time.
func (f *fileSystem) Lock(name string) (io.Closer, error) {
	return f.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
}

func (f *fileSystem) List(name string) ([]string, error) {
	directory := f.find(name)
	if directory == nil {
		return nil, newNotExistError(name)
	}
	return directory.listNames(), nil
}

func (f *fileSystem) Stat(name string) (vfs.FileInfo, error) {
	opened, err := f.Open(name)
	if err != nil {
		return nil, err
	}
	return opened.Stat()
}

func (*fileSystem) PathBase(name string) string        { return path.Base(name) }
func (*fileSystem) PathJoin(elements ...string) string { return path.Join(elements...) }
func (*fileSystem) PathDir(name string) string         { return path.Dir(name) }

// file is an open file or directory. Like fileSystem, it embeds a nil interface.
type file struct {
	vfs.File
	fileSystem  *fileSystem
	inode       *inode
	writeOffset int64
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	size := copy(buffer, f.inode.data[min(int(offset), len(f.inode.data)):])
	if size < len(buffer) {
		return size, io.EOF
	}
	return size, nil
}

func (f *file) WriteAt(buffer []byte, offset int64) (int, error) {
	i, start, end := f.inode, int(offset), int(offset)+len(buffer)
	if f.fileSystem.isFull && end > len(i.data) {
		return 0, syscall.ENOSPC
	}
	i.data, i.dirty = growTo(i.data, end), append(i.dirty, extent{start, end})
	return copy(i.data[start:], buffer), nil
}

func (f *file) Write(buffer []byte) (int, error) {
	size, err := f.WriteAt(buffer, f.writeOffset)
	f.writeOffset += int64(size)
	return size, err
}

// Sync that fails loses unsynced data, as Linux does, so that a retry would succeed without that data (D5).
func (f *file) Sync() error {
	f.fileSystem.waitForSync()
	switch {
	case f.inode.entries != nil:
		f.fileSystem.journal = nil
	case f.fileSystem.isSyncFailing:
		f.fileSystem.isSyncFailing = false
		f.inode.tear(f.fileSystem.random)
		return syscall.EIO
	default:
		f.inode.sync()
	}
	return nil
}

func (f *file) SyncData() error             { return f.Sync() }
func (f *file) Stat() (vfs.FileInfo, error) { return fileInfo{inode: f.inode}, nil }
func (*file) Close() error                  { return nil }
func (*file) Fd() uintptr                   { return vfs.InvalidFd }

type fileInfo struct {
	vfs.FileInfo
	inode *inode
}

func (i fileInfo) Size() int64 { return int64(len(i.inode.data)) }
func (i fileInfo) IsDir() bool { return i.inode.entries != nil }
