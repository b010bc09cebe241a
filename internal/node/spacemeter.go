package node

import (
	"crypto/rand"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/disk/datadir"
)

const (
	// A disk is full when no more than reserveFileCount files can be created.
	reserveFileCount = 64
	// A refusal lasts until no write has failed for refusalTimeout, which is several
	// retries of one that waits, and a file of maxProbeSize or the reserve's size fits.
	refusalTimeout = 4 * fsutil.SpaceRetryInterval
	maxProbeSize   = 16 << 20
)

// spaceRefusal is a write that has failed at a limit which no measurement shows, such as the quota of a file server.
type spaceRefusal struct {
	cause syscall.Errno
	at    time.Time
}

// spaceMeter expresses every limit of a data directory as available bytes, so that each acts as a full disk does.
type spaceMeter struct {
	layout  datadir.Layout
	refusal atomic.Pointer[spaceRefusal]
}

func (m *spaceMeter) measure() (fsutil.Space, error) {
	space, err := m.measureReported()
	if refusal := m.refusal.Load(); refusal != nil {
		space.LimitAvailableSize(refusal.cause.Error(), 0)
	}
	return space, err
}

func (m *spaceMeter) measureReported() (fsutil.Space, error) {
	space, err := fsutil.MeasureSpace(m.layout.FS, m.layout.Path)
	if fileSize := max(getReserveSize(space.GetSize())/reserveFileCount, 1); space.FreeFileCount < space.AvailBytes/fileSize {
		space.LimitAvailableSize(space.FileLimit, space.FreeFileCount*fileSize)
	}
	return space, err
}

// observeFailure takes a write's error, for which fsutil.IsOutOfSpace holds.
func (m *spaceMeter) observeFailure(failure error) {
	if space, err := m.measureReported(); err == nil && (space.AvailBytes > getReserveSize(space.GetSize()) || errors.Is(failure, syscall.EFBIG)) {
		cause, _ := errors.AsType[syscall.Errno](failure)
		m.refusal.Store(&spaceRefusal{cause, time.Now()})
	}
}

// recheckRefusal ends the refusal once there is space again.
func (m *spaceMeter) recheckRefusal() {
	refusal := m.refusal.Load()
	if refusal == nil || time.Since(refusal.at) < refusalTimeout {
		return
	}
	space, err := m.measureReported()
	size := min(int64(getReserveSize(space.GetSize())), maxProbeSize, fsutil.GetMaxFileSize())
	var next *spaceRefusal
	if errors.Join(err, m.writeProbe(size)) != nil {
		next = &spaceRefusal{refusal.cause, time.Now()}
	}
	m.refusal.CompareAndSwap(refusal, next)
}

// writeProbe writes and removes a file of size bytes. Not every file system can preallocate, or reports a limit before a sync.
func (m *spaceMeter) writeProbe(size int64) error {
	path := m.layout.FS.PathJoin(m.layout.Path, "ballast.probe")
	file, err := m.layout.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	contents := make([]byte, size)
	_, _ = rand.Read(contents) // It never fails. A file system may compress zeros.
	if _, err = file.Write(contents); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close(), fsutil.RemoveAll(m.layout.FS, path))
}

// stateFS makes the writes of a data directory's state wait for space. They overwrite
// a file, which takes new blocks on a copy-on-write file system.
type stateFS struct {
	vfs.FS
	waiter *fsutil.SpaceWaiter
}

func (s stateFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return s.waiter.OpenReadWrite(path, category, options...)
}
