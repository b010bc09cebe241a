package network

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These system calls cannot block, and therefore bypass Go's scheduler, which would
// wake its monitor thread and hand over the processor during a write of 20 microseconds.

func readDescriptor(descriptor int, buffer []byte) (int, error) {
	return transfer(unix.SYS_RECVFROM, descriptor, buffer, 0)
}

func writeDescriptor(descriptor int, data []byte) (int, error) {
	return transfer(unix.SYS_SENDTO, descriptor, data, unix.MSG_NOSIGNAL)
}

func transfer(call uintptr, descriptor int, data []byte, flags uintptr) (int, error) {
	size, _, errno := unix.RawSyscall6(call, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}
