package fsutil

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are from linux/quota.h and linux/btrfs.h. None of the calls needs a privilege.
const (
	quotaGetCommand     = 0x800007 << 8
	quotaBlockSize      = 1024
	btrfsInfoRequest    = 0x8400941f
	btrfsLookupRequest  = 0xd0009412
	btrfsSubvolumeInode = 256
)

// diskQuota is struct if_dqblk.
type diskQuota struct {
	hardBlockCount, softBlockCount, usedSize    uint64
	hardFileCount, softFileCount, usedFileCount uint64
	_                                           [3]uint64
}

// applySystemLimits takes the limits that the free blocks of statfs omit. Those include project quotas.
// A query fails if the file system has no such limit.
func (s *Space) applySystemLimits(descriptor int) {
	var status unix.Statfs_t
	if unix.Fstatfs(descriptor, &status) != nil {
		return
	}
	s.applyFileQuota("the file system's inodes", status.Files, status.Files-status.Ffree)
	if uint32(status.Type) == unix.BTRFS_SUPER_MAGIC { //nolint:gosec // The field's type depends on the architecture.
		s.applyBtrfsQuota(descriptor)
		return
	}
	for quotaType, owner := range []struct {
		name string
		id   int
	}{{"user", os.Geteuid()}, {"group", os.Getegid()}} {
		var quota diskQuota
		if _, _, errno := unix.Syscall6(unix.SYS_QUOTACTL_FD, uintptr(descriptor), uintptr(quotaGetCommand|quotaType), uintptr(owner.id), uintptr(unsafe.Pointer(&quota)), 0, 0); errno == 0 {
			// A soft limit becomes a hard one after its grace period.
			s.applyQuota("the "+owner.name+"'s disk quota", cmp.Or(quota.softBlockCount, quota.hardBlockCount)*quotaBlockSize, quota.usedSize)
			s.applyFileQuota("the "+owner.name+"'s inode quota", cmp.Or(quota.softFileCount, quota.hardFileCount), quota.usedFileCount)
		}
	}
}

// applyBtrfsQuota takes the limits of the subvolume's own quota group.
func (s *Space) applyBtrfsQuota(descriptor int) {
	var info struct {
		_    [2]uint64
		uuid [16]byte
		_    [992]byte
	}
	lookup := struct {
		subvolume, inode uint64
		_                [4080]byte
	}{inode: btrfsSubvolumeInode}
	_, _, infoErrno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), btrfsInfoRequest, uintptr(unsafe.Pointer(&info)))
	_, _, lookupErrno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), btrfsLookupRequest, uintptr(unsafe.Pointer(&lookup)))
	if infoErrno != 0 || lookupErrno != 0 {
		return
	}
	id := info.uuid[:]
	directory := fmt.Sprintf("/sys/fs/btrfs/%x-%x-%x-%x-%x/qgroups/0_%d/", id[:4], id[4:6], id[6:8], id[8:10], id[10:], lookup.subvolume)
	readSize := func(name string) uint64 {
		text, _ := os.ReadFile(directory + name)
		size, _ := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
		return size
	}
	for _, kind := range []string{"referenced", "exclusive"} {
		if maxSize := readSize("max_" + kind); maxSize > 0 {
			// Written data stays reserved until the next commit of the file system counts it.
			s.applyQuota("the btrfs quota", maxSize, readSize("rsv_data")+readSize(kind))
		}
	}
}
