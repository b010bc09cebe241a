//go:build amd64 || arm64

package storage

import "unsafe"

// prefetchLine starts loading the CPU cache line at address, without waiting.
//
//go:noescape
func prefetchLine(address unsafe.Pointer)
