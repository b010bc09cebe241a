package snapshot

import "time"

const (
	// pacedStreamCount bounds the unsynced data of a paced transfer from a nearby donor.
	pacedStreamCount = 2
	// idleFactor is how many times longer than each sync a paced transfer then leaves the disk to others.
	idleFactor = 10
	// maxIdleTime keeps streamCount waiting streams within stallTimeout.
	maxIdleTime = 200 * time.Millisecond
)

// diskPacer makes a transfer that nobody waits for yield to the other users of its disk. It keeps one small sync in
// flight, and idles in proportion to that sync's duration, so it slows down as soon as the disk does (journal/split-operation.md).
type diskPacer chan struct{}

func newDiskPacer() diskPacer { return make(diskPacer, 1) }

// runSync only calls syncData if p is nil.
func (p diskPacer) runSync(syncData func() error) error {
	if p == nil {
		return syncData()
	}
	p <- struct{}{}
	defer func() { <-p }()
	startedAt := time.Now()
	err := syncData()
	time.Sleep(min(idleFactor*time.Since(startedAt), maxIdleTime))
	return err
}
