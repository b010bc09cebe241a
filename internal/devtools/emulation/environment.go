package emulation

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

const (
	conditionsFileName = "conditions.json"
	sharedFileName     = "shared-memory"
	// faultPollInterval is how often an operation that a fault blocks checks for its end.
	faultPollInterval = 5 * time.Millisecond
)

// sharedMemory is mapped by every process of a cluster.
type sharedMemory struct {
	// generation increases after each change of the conditions file, so that a
	// fault takes effect in all processes at once, without a watcher in each.
	generation atomic.Uint64
	// busyUntil is a hash table of the Unix nanoseconds at which each
	// rate-limited resource has finished the transfers reserved so far.
	busyUntil [1<<16 - 1]atomic.Int64
}

type conditionsSnapshot struct {
	Conditions
	generation uint64
}

// Environment is one process's view of a cluster's conditions. It is safe for
// concurrent use, and its memory mapping lasts until it is garbage collected.
type Environment struct {
	directory string
	shared    *sharedMemory
	snapshot  atomic.Pointer[conditionsSnapshot]
}

// Open returns the environment in directory, and creates it if necessary.
func Open(directory string) (*Environment, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, sharedFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	const size = int(unsafe.Sizeof(sharedMemory{}))
	if err := file.Truncate(int64(size)); err != nil {
		return nil, err
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", file.Name(), err)
	}
	environment := &Environment{directory: directory, shared: (*sharedMemory)(unsafe.Pointer(&mapping[0]))}
	environment.snapshot.Store(&conditionsSnapshot{})
	runtime.AddCleanup(environment, func(mapping []byte) { _ = unix.Munmap(mapping) }, mapping)
	return environment, nil
}

// Publish replaces the conditions of every process. Calls must not overlap.
func (e *Environment) Publish(conditions Conditions) error {
	defer runtime.KeepAlive(e)
	contents, err := json.Marshal(conditions)
	if err != nil {
		return err
	}
	path := filepath.Join(e.directory, conditionsFileName)
	if err := os.WriteFile(path+".tmp", contents, 0o600); err != nil {
		return err
	}
	if err := os.Rename(path+".tmp", path); err != nil {
		return err
	}
	e.shared.generation.Add(1)
	return nil
}

// loadConditions returns the same pointer until the conditions change.
func (e *Environment) loadConditions() *conditionsSnapshot {
	generation, current := e.shared.generation.Load(), e.snapshot.Load()
	if generation == current.generation {
		return current
	}
	next := &conditionsSnapshot{generation: generation}
	contents, err := os.ReadFile(filepath.Join(e.directory, conditionsFileName))
	if err != nil || json.Unmarshal(contents, &next.Conditions) != nil {
		return current // The cluster's directory is being deleted.
	}
	e.snapshot.Store(next)
	return next
}

// reserveBandwidth queues size bytes on the named resource, behind those of all
// processes, and returns the time at which their transfer ends.
func (e *Environment) reserveBandwidth(resource string, size int, bytesPerSecond int64) time.Time {
	defer runtime.KeepAlive(e)
	busyUntil := &e.shared.busyUntil[xxhash.Sum64String(resource)%uint64(len(e.shared.busyUntil))]
	duration := int64(size) * int64(time.Second) / bytesPerSecond
	for {
		now, previousEnd := time.Now(), busyUntil.Load()
		end := max(now.UnixNano(), previousEnd) + duration
		if busyUntil.CompareAndSwap(previousEnd, end) {
			return now.Add(time.Duration(end - now.UnixNano()))
		}
	}
}
