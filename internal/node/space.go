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
func (h *Host) measureAvailableSize() int64 {
	usage, _ := h.spaceMeter.measure()
	return int64(usage.AvailBytes) - getLogReserveSize(usage)
}

// waitForLogSpace makes the writes of the log and the state wait for space until ctx ends. The node then counts as one whose disk hangs.
func (r *ReplicaRuntime) waitForLogSpace(ctx context.Context) error {
	for _, waiter := range []*fsutil.SpaceWaiter{&r.logFS, &r.host.stateWaiter} {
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
func (r *ReplicaRuntime) runSpaceMonitor(ctx context.Context) error {
	var ballastWarning sync.Once
	for previous := nodeapi.SpaceOK; ctx.Err() == nil; wakeup.Sleep(ctx, spaceInterval) {
		r.host.spaceMeter.recheckRefusal()
		usage, err := r.host.spaceMeter.measure()
		if err != nil {
			return fmt.Errorf("measure the space of data_directory=%s: %w", r.host.directory.Path, err)
		}
		space := classifySpace(usage.DiskUsage, r.engine.PendingSize(), previous)
		r.isDiskFull.Store(space == nodeapi.SpaceFull)
		r.host.diskReport.update(func(status *nodeapi.DiskStatus) {
			status.Space, status.TotalBytes, status.AvailableBytes = space, usage.GetSize(), usage.AvailBytes
			status.SpaceLimit = usage.Limit
		})
		r.isDiskExhausted.Store(isExhausted(r.host.diskReport.get()))
		if err := r.host.adjustBallasts(usage, space, r.engine.ManifestSize()); err != nil {
			ballastWarning.Do(func() { r.host.Logger.Warn("cannot reserve space for a start on a full disk", "error", err) })
		}
		if space != previous {
			r.host.Logger.Warn("the disk's space has changed state", "space", space, "available_bytes", usage.AvailBytes, "limit", cmp.Or(usage.Limit, "free blocks"))
			previous = space
		}
	}
	return nil
}

// runVoterSpaceMonitor watches the other voters' disks while the node is the
// primary. A replica cannot refuse a frame, so only the primary can spare them.
func (r *ReplicaRuntime) runVoterSpaceMonitor(ctx context.Context) error {
	for wakeup.Sleep(ctx, voterSpaceInterval) {
		fullCount, exhaustedCount := 0, 0
		if r.getProgress().LeaderEpoch != 0 {
			for _, status := range r.host.pollOtherVoters(ctx) {
				if status.Disk.Space == nodeapi.SpaceFull {
					fullCount++
				}
				if isExhausted(status.Disk) {
					exhaustedCount++
				}
			}
		}
		r.areVotersFull.Store(fullCount > toleratedFullVoterCount)
		r.areVotersExhausted.Store(exhaustedCount > toleratedFullVoterCount)
	}
	return nil
}

var (
	errDiskFull   = errors.New("the primary's disk is almost full; delete data or add space")
	errVotersFull = errors.New("the disks of several voters are almost full; delete data or add space")
)

// checkSpace returns the reason to refuse writes that add data, or nil.
func (r *ReplicaRuntime) checkSpace() error {
	switch {
	case r.isDiskExhausted.Load():
		return r.host.nameSpaceLimit(executor.ErrNoSpaceForRemovals)
	case r.areVotersExhausted.Load():
		return executor.ErrNoSpaceForRemovals
	case r.isDiskFull.Load():
		return r.host.nameSpaceLimit(errDiskFull)
	case r.areVotersFull.Load():
		return errVotersFull
	}
	return nil
}

func (h *Host) nameSpaceLimit(err error) error {
	return fmt.Errorf("%w%s", err, h.diskReport.get().FormatSpaceLimit())
}
