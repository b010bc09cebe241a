package network

import (
	"io"

	"golang.org/x/sys/unix"
)

// Descriptor is the file descriptor of a non-blocking socket. Read and Write return
// syscall.EAGAIN where they would block. A short Write is not an error.
type Descriptor int

func (d Descriptor) Read(buffer []byte) (int, error) {
	size, err := readDescriptor(int(d), buffer)
	if size == 0 && err == nil && len(buffer) > 0 {
		err = io.EOF
	}
	return max(size, 0), err
}

func (d Descriptor) Write(data []byte) (int, error) {
	size, err := writeDescriptor(int(d), data)
	return max(size, 0), err
}

func (d Descriptor) isReadable() bool {
	readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(d), Events: unix.POLLIN}}, 0) // It fails only while nothing is ready.
	return readyCount > 0
}
