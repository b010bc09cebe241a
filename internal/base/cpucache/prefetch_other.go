//go:build !amd64 && !arm64

package cpucache

import "unsafe"

// PrefetchLine does nothing on this architecture.
func PrefetchLine(unsafe.Pointer) {}

func prefetchRange(unsafe.Pointer, uintptr) {}

func prefetchRangeForWrite(unsafe.Pointer, uintptr) {}
