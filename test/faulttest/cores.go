package faulttest

import (
	"sync"
	"testing"

	"example.com/cascade/internal/devtools/devcluster"
)

const defaultCoreCount = 4

var (
	machineCores = devcluster.ListCores()
	// freeCoreIndexes lets two small clusters run at once on any machine, as they mostly wait.
	// On a machine that is smaller than that, they share all cores.
	freeCoreIndexes = newIndexPool(max(len(machineCores), 2*defaultCoreCount))
	// reservationMutex keeps two tests from each holding a part of what they need.
	reservationMutex sync.Mutex
)

func newIndexPool(count int) chan int {
	pool := make(chan int, count)
	for index := range count {
		pool <- index
	}
	return pool
}

// reserveCores waits for coreCount cores that no other cluster of this test binary uses until t ends.
func reserveCores(t *testing.T, coreCount int) (cores []int) {
	reservationMutex.Lock()
	defer reservationMutex.Unlock()
	for range min(coreCount, cap(freeCoreIndexes)) {
		index := <-freeCoreIndexes
		t.Cleanup(func() { freeCoreIndexes <- index })
		if len(machineCores) == cap(freeCoreIndexes) {
			cores = append(cores, machineCores[index])
		}
	}
	return cores
}
