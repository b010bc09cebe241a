package node

import (
	"errors"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/disk/datadir"
)

// Refusing writes does not keep a disk from filling: a replica cannot refuse frames, and other
// programs write too. So the space that a node needs to start and to vote is held in files.
const (
	// A ballast takes ballastSize, or 1/smallDiskBallastShare of the disk if that is less. That of the start adds Pebble's manifest.
	ballastSize           = 1 << 20
	smallDiskBallastShare = 256
	// fileBallastName is a directory of fileBallastCount empty files, which hold the inodes for a start.
	fileBallastName  = "ballast.files"
	fileBallastCount = 16
)

func getBallastSize(usage fsutil.Space) int64 {
	return int64(min(ballastSize, usage.GetSize()/smallDiskBallastShare))
}

// getLogReserveSize returns the last free space, which storage leaves to the log.
func getLogReserveSize(usage fsutil.Space) int64 { return getBallastSize(usage) / 2 }

// releaseStartSpace removes the ballasts of a start, since it may meet a limit that no measurement shows.
// It removes that of the log too if the start may not fit beside it.
func (h *Host) releaseStartSpace() error {
	layout := h.spaceMeter.layout
	usage, err := h.spaceMeter.measure()
	if err != nil {
		return nil //nolint:nilerr // A new directory has no usage yet, and opening it reports any other error.
	}
	if int64(usage.AvailBytes) < max(getBallastSize(usage), layout.MeasureBallast(datadir.StartBallast)) {
		err = layout.RemoveBallast(datadir.LogBallast)
	}
	return errors.Join(err, layout.FS.RemoveAll(layout.FS.PathJoin(layout.Path, fileBallastName)), layout.RemoveBallast(datadir.StartBallast))
}

// createFileBallast adds files to the ballast while more than a few can be created.
func (h *Host) createFileBallast(freeFileCount uint64) error {
	const spareFileCount = 4
	fileSystem := h.spaceMeter.layout.FS
	directory := fileSystem.PathJoin(h.spaceMeter.layout.Path, fileBallastName)
	names, err := fsutil.ListSorted(fileSystem, directory)
	for index := len(names); err == nil && index < fileBallastCount && freeFileCount > spareFileCount; index, freeFileCount = index+1, freeFileCount-1 {
		if err = fileSystem.MkdirAll(directory, 0o700); err == nil {
			var file vfs.File
			if file, err = fileSystem.Create(fileSystem.PathJoin(directory, strconv.Itoa(index)), vfs.WriteCategoryUnspecified); err == nil {
				err = file.Close()
			}
		}
	}
	return err
}

// adjustBallasts holds the space of the next start at all times, and that of the log while the disk is not full.
func (h *Host) adjustBallasts(usage fsutil.Space, space nodeapi.SpaceState, manifestSize int64) error {
	layout, size, availableSize := h.spaceMeter.layout, min(getBallastSize(usage), fsutil.GetMaxFileSize()/2), int64(usage.AvailBytes)
	var err error
	if h.spaceMeter.refusal.Load() == nil {
		err = h.createFileBallast(usage.FreeFileCount)
	}
	if space != nodeapi.SpaceFull {
		return errors.Join(err, layout.CreateBallast(datadir.StartBallast, size+manifestSize), layout.CreateBallast(datadir.LogBallast, size))
	}
	// An eighth of what a start has left stays free for the log.
	err = errors.Join(err, layout.CreateBallast(datadir.StartBallast, min(size+manifestSize, availableSize-availableSize/8)))
	if availableSize < getLogReserveSize(usage) {
		err = errors.Join(err, layout.RemoveBallast(datadir.LogBallast))
	}
	return err
}
