package executor

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/disk/storage"
)

// diskReadDuration exceeds the time of a read from memory or from the page cache.
const diskReadDuration = 50 * time.Microsecond

// preloadingReader reads the keys that a command has announced concurrently, once one read shows that they are
// on the disk. That brings them into the page cache, from which the command then reads them one by one.
type preloadingReader struct {
	storage.Reader
	announced [][]byte
}

func (r *preloadingReader) Get(key, buffer []byte) ([]byte, bool, error) {
	if len(r.announced) == 0 {
		return r.Reader.Get(key, buffer)
	}
	startedAt := time.Now()
	value, found, err := r.Reader.Get(key, buffer)
	if r.announced = r.announced[1:]; time.Since(startedAt) > diskReadDuration {
		r.readAnnounced()
	}
	return value, found, err
}

func (r *preloadingReader) readAnnounced() {
	var (
		readers      sync.WaitGroup
		startedCount atomic.Int64
	)
	for range min(len(r.announced), maxWorkersPerGroup) {
		readers.Go(func() {
			for count := startedCount.Add(1); count <= int64(len(r.announced)); count = startedCount.Add(1) {
				_, _, _ = r.Reader.Get(r.announced[count-1], nil) // The command's own read reports a failure.
			}
		})
	}
	readers.Wait()
	r.announced = nil
}

// announcingReader is a guardedReader of preloader, and implements command.Announcer.
type announcingReader struct {
	guardedReader
	meter     meteredReader
	preloader preloadingReader
}

func newAnnouncingReader(view storage.Reader, check func() error) *announcingReader {
	r := &announcingReader{preloader: preloadingReader{Reader: view}}
	r.meter.Reader, r.guardedReader = &r.preloader, guardedReader{&r.meter, check}
	return r
}

// AnnounceKeys implements command.Announcer.
func (r *announcingReader) AnnounceKeys(keys [][]byte) { r.preloader.announced = keys }
