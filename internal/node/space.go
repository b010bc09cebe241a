package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/serving/executor"
)

const (
	spaceInterval      = 250 * time.Millisecond
	voterSpaceInterval = time.Second
	// A disk is full when no more than 1/reserveShare of it, up to maxReserveSize, is available.
	reserveShare   = 20
	maxReserveSize = 4 << 30
	// It is exhausted when no more than exhaustedPercent of that reserve is.
	exhaustedPercent = 40
	// Its space is low when no more than 1/lowSpaceShare is.
	lowSpaceShare = 5
	// A level ends only once the available space exceeds its threshold by 1/hysteresisShare.
	hysteresisShare = 16
	// toleratedFullVoterCount other voters may fill up while the primary accepts writes.
	toleratedFullVoterCount = 1
)

// diskReport is the disk's part of the node's status.
type diskReport struct {
	mutex  sync.Mutex
	status nodeapi.DiskStatus
}

func (r *diskReport) get() nodeapi.DiskStatus {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.status
}

func (r *diskReport) update(edit func(*nodeapi.DiskStatus)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	edit(&r.status)
}

func getReserveSize(diskSize uint64) uint64 { return min(diskSize/reserveShare, maxReserveSize) }

// isExhausted reports whether the remaining space is needed for the next flushes and the log.
func isExhausted(status nodeapi.DiskStatus) bool {
	return status.Space == nodeapi.SpaceFull && status.AvailableBytes <= getReserveSize(status.TotalBytes)/100*exhaustedPercent
}

// measureAvailableSize returns the space that storage may use. That is 0 after an error, which also ends runSpaceMonitor.
func (n *node) measureAvailableSize() int64 {
	usage, _ := n.spaceMeter.measure()
	return int64(usage.AvailBytes) - getLogReserveSize(usage)
}

// waitForLogSpace makes the writes of the log and the state wait for space until ctx ends. The node then counts as one whose disk hangs.
func (i *instance) waitForLogSpace(ctx context.Context) error {
	for _, waiter := range []*fsutil.SpaceWaiter{&i.logFS, &i.stateWaiter} {
		waiter.IsEnabled.Store(true)
		defer waiter.IsEnabled.Store(false)
	}
	<-ctx.Done()
	return nil
}

// classifySpace counts pendingSize, which storage has yet to write, as used.
// Like df, it ignores the blocks that the file system keeps for others.
func classifySpace(usage vfs.DiskUsage, pendingSize uint64, previous nodeapi.SpaceState) nodeapi.SpaceState {
	isAtLevel := func(level nodeapi.SpaceState, threshold uint64) bool {
		if level == previous {
			threshold += threshold / hysteresisShare
		}
		return usage.AvailBytes <= pendingSize+threshold
	}
	switch size := usage.UsedBytes + usage.AvailBytes; {
	case isAtLevel(nodeapi.SpaceFull, getReserveSize(size)):
		return nodeapi.SpaceFull
	case isAtLevel(nodeapi.SpaceLow, size/lowSpaceShare):
		return nodeapi.SpaceLow
	}
	return nodeapi.SpaceOK
}

// runSpaceMonitor measures the node's own disk.
func (i *instance) runSpaceMonitor(ctx context.Context) error {
	var ballastWarning sync.Once
	for previous := nodeapi.SpaceOK; ctx.Err() == nil; wakeup.Sleep(ctx, spaceInterval) {
		i.spaceMeter.recheckRefusal()
		usage, err := i.spaceMeter.measure()
		if err != nil {
			return fmt.Errorf("measure the space of data_directory=%s: %w", i.directory.Path, err)
		}
		space := classifySpace(usage.DiskUsage, i.engine.PendingSize(), previous)
		i.isDiskFull.Store(space == nodeapi.SpaceFull)
		i.diskReport.update(func(status *nodeapi.DiskStatus) {
			status.Space, status.TotalBytes, status.AvailableBytes = space, usage.GetSize(), usage.AvailBytes
			status.SpaceLimit = usage.Limit
		})
		i.isDiskExhausted.Store(isExhausted(i.diskReport.get()))
		if err := i.adjustBallasts(usage, space, i.engine.ManifestSize()); err != nil {
			ballastWarning.Do(func() { i.Logger.Warn("cannot reserve space for a start on a full disk", "error", err) })
		}
		if space != previous {
			i.Logger.Warn("the disk's space has changed state", "space", space, "available_bytes", usage.AvailBytes, "limit", cmp.Or(usage.Limit, "free blocks"))
			previous = space
		}
	}
	return nil
}

// runVoterSpaceMonitor watches the other voters' disks while the node is the
// primary. A replica cannot refuse a frame, so only the primary can spare them.
func (i *instance) runVoterSpaceMonitor(ctx context.Context) error {
	for wakeup.Sleep(ctx, voterSpaceInterval) {
		fullCount, exhaustedCount := 0, 0
		if i.getProgress().LeaderEpoch != 0 {
			for _, status := range i.pollOtherVoters(ctx) {
				if status.Disk.Space == nodeapi.SpaceFull {
					fullCount++
				}
				if isExhausted(status.Disk) {
					exhaustedCount++
				}
			}
		}
		i.areVotersFull.Store(fullCount > toleratedFullVoterCount)
		i.areVotersExhausted.Store(exhaustedCount > toleratedFullVoterCount)
	}
	return nil
}

var (
	errDiskFull   = errors.New("the primary's disk is almost full; delete data or add space")
	errVotersFull = errors.New("the disks of several voters are almost full; delete data or add space")
)

// checkSpace returns the reason to refuse writes that add data, or nil.
func (i *instance) checkSpace() error {
	switch {
	case i.isDiskExhausted.Load():
		return i.nameSpaceLimit(executor.ErrNoSpaceForRemovals)
	case i.areVotersExhausted.Load():
		return executor.ErrNoSpaceForRemovals
	case i.isDiskFull.Load():
		return i.nameSpaceLimit(errDiskFull)
	case i.areVotersFull.Load():
		return errVotersFull
	}
	return nil
}

func (n *node) nameSpaceLimit(err error) error {
	return fmt.Errorf("%w%s", err, n.diskReport.get().FormatSpaceLimit())
}
