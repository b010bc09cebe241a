package rebuild

import (
	"errors"
	"fmt"

	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/lifecycle"
)

// At peak load, a byte of log is spooled for about every spoolRatio bytes of a snapshot.
const spoolRatio = 16

var (
	// ErrNoRoom makes a transfer wait.
	ErrNoRoom = errors.New("the disk has no room for a snapshot")
	// errRemoveStorage leads to ReinstallStorage.
	errRemoveStorage = &lifecycle.RestartError{Reason: "remove the storage to make room for a snapshot", Change: (*datadir.Directory).RemoveStorage}
)

// Room is the space of a data directory, in bytes.
type Room struct {
	AvailableSize int64
	// The disk is full at ReserveSize. A start and the log need StartSize.
	ReserveSize, StartSize int64
}

// checkRoom returns ErrNoRoom unless getRequiredSize is available, if need be without the storage in quarantine.
func (r *Rebuilder) checkRoom(getRequiredSize func(Room) int64) error {
	room, err := r.options.MeasureRoom()
	if err != nil || room.AvailableSize >= getRequiredSize(room) {
		return err
	}
	if err := r.options.Directory.RemoveQuarantinedStorage(); err != nil {
		return err
	}
	if room, err = r.options.MeasureRoom(); err != nil || room.AvailableSize >= getRequiredSize(room) {
		return err
	}
	return fmt.Errorf("%w: free or add missing_bytes=%d", ErrNoRoom, getRequiredSize(room)-room.AvailableSize)
}

// checkRoomWithReserve asks for missingSize, the spooled log and the reserve.
func (r *Rebuilder) checkRoomWithReserve(missingSize int64) error {
	return r.checkRoom(func(room Room) int64 { return missingSize + missingSize/spoolRatio + room.ReserveSize })
}

// checkRoomWithoutStorage keeps the storage in quarantine only if the reserve stays available too. The snapshot of
// a full shard may take the reserve, since deletions may need this vote, but not the space for a start and the log.
func (r *Rebuilder) checkRoomWithoutStorage(missingSize int64) error {
	if err := r.checkRoomWithReserve(missingSize); !errors.Is(err, ErrNoRoom) {
		return err
	}
	return r.checkRoom(func(room Room) int64 { return missingSize + room.StartSize })
}

// checkRoomBeside returns errRemoveStorage if a snapshot and its spooled log fit only in place of the storage, which takes storageSize.
func (r *Rebuilder) checkRoomBeside(missingSize, storageSize int64) error {
	if err := r.checkRoomWithReserve(missingSize); !errors.Is(err, ErrNoRoom) {
		return err
	}
	if err := r.checkRoom(func(Room) int64 { return missingSize - storageSize }); err != nil {
		return err
	}
	return errRemoveStorage
}
