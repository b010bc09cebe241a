//go:build !linux

package network

import "golang.org/x/sys/unix"

var readDescriptor, writeDescriptor = unix.Read, unix.Write
