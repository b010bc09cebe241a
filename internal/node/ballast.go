package node

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/disk/datadir"
)

// Refusing writes does not keep a disk from filling: a replica cannot refuse frames, and other
// programs write too. So the space that a node needs to start and to vote is held in files.
const (
	// A ballast takes ballastSize, or 1/smallDiskBallastShare of the disk if that is less. That of the start adds Pebble's manifest.
	ballastSize           = 1 << 20
	smallDiskBallastShare = 256
)

func getBallastSize(usage vfs.DiskUsage) int64 {
	return int64(min(ballastSize, (usage.UsedBytes+usage.AvailBytes)/smallDiskBallastShare))
}

// getLogReserveSize returns the last free space, which storage leaves to the log.
func getLogReserveSize(usage vfs.DiskUsage) int64 { return getBallastSize(usage) / 2 }

// releaseStartSpace removes both ballasts if a start may not fit beside them.
func (n *node) releaseStartSpace() error {
	layout := datadir.Layout{FS: n.FS, Path: n.spec.DataDirectory}
	// A new directory has no usage yet, and opening it reports any other error.
	usage, err := n.FS.GetDiskUsage(layout.Path)
	if err == nil && int64(usage.AvailBytes) < max(getBallastSize(usage), layout.MeasureBallast(datadir.StartBallast)) {
		return errors.Join(layout.RemoveBallast(datadir.LogBallast), layout.RemoveBallast(datadir.StartBallast))
	}
	return nil
}

// adjustBallasts holds the space of the next start at all times, and that of the log while the disk is not full.
func (n *node) adjustBallasts(usage vfs.DiskUsage, space nodeapi.SpaceState, manifestSize int64) error {
	size, availableSize := getBallastSize(usage), int64(usage.AvailBytes)
	if space != nodeapi.SpaceFull {
		return errors.Join(n.directory.CreateBallast(datadir.StartBallast, size+manifestSize), n.directory.CreateBallast(datadir.LogBallast, size))
	}
	// An eighth of what a start has left stays free for the log.
	err := n.directory.CreateBallast(datadir.StartBallast, min(size+manifestSize, availableSize-availableSize/8))
	if availableSize < getLogReserveSize(usage) {
		err = errors.Join(err, n.directory.RemoveBallast(datadir.LogBallast))
	}
	return err
}
