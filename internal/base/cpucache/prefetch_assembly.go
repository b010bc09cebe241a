//go:build amd64 || arm64

package cpucache

import "unsafe"

// PrefetchLine starts loading the line at address.
//
//go:noescape
func PrefetchLine(address unsafe.Pointer)

//go:noescape
func prefetchRange(address unsafe.Pointer, size uintptr)

//go:noescape
func prefetchRangeForWrite(address unsafe.Pointer, size uintptr)
