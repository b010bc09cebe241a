package node

import (
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/config"
)

func TestDefaultBudgetsOfFourNodesFitTheirMachine(t *testing.T) {
	h := &Host{Options: Options{Cluster: config.NewCluster(), NodeID: "node0", Logger: slog.New(slog.DiscardHandler)}}
	for index := range 8 {
		h.Cluster.Nodes = append(h.Cluster.Nodes, config.Node{Process: config.Process{ID: fmt.Sprint("node", index), Host: fmt.Sprint("host", index%2)}})
	}
	h.spec = h.Cluster.Nodes[0]
	for machineGiB, expectedMiB := range map[int64]int64{32: 4096, 16: 3584, 8: 1792} {
		if actualMiB := h.getMemoryBudget(memoryLimits{machineGiB << 30, math.MaxInt64}) >> 20; actualMiB != expectedMiB {
			t.Errorf("budget=%d MiB on a machine of %d GiB, expected %d", actualMiB, machineGiB, expectedMiB)
		}
	}
}

func TestBudgetFitsContainer(t *testing.T) {
	h := &Host{Options: Options{Cluster: config.NewCluster(), Logger: slog.New(slog.DiscardHandler)}}
	if actualMiB := h.getMemoryBudget(memoryLimits{machine: 64 << 30, controlGroup: 1 << 30}) >> 20; actualMiB != 896 {
		t.Errorf("budget=%d MiB in a container of 1 GiB, expected 896", actualMiB)
	}
}

func TestNodesOfHostShareContainerUnlessEachHasItsOwn(t *testing.T) {
	for hasOwnLimit, expectedMiB := range map[bool]int64{false: 224, true: 896} {
		h := &Host{Options: Options{Cluster: config.NewCluster(), NodeID: "node0", HasOwnMemoryLimit: hasOwnLimit, Logger: slog.New(slog.DiscardHandler)}}
		for index := range 4 {
			h.Cluster.Nodes = append(h.Cluster.Nodes, config.Node{Process: config.Process{ID: fmt.Sprint("node", index)}})
		}
		if actualMiB := h.getMemoryBudget(memoryLimits{machine: 64 << 30, controlGroup: 1 << 30}) >> 20; actualMiB != expectedMiB {
			t.Errorf("budget=%d MiB in a container of 1 GiB with has_own_limit=%t, expected %d", actualMiB, hasOwnLimit, expectedMiB)
		}
	}
}

func TestMeminfoWithoutTotalSetsNoLimit(t *testing.T) {
	procPath := t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(procPath, "meminfo"), []byte("MemFree: 1024 kB\n"), 0o600))
	if size := readMachineMemorySize(procPath); size != math.MaxInt64 {
		t.Errorf("size=%d, expected no limit", size)
	}
}

func TestFindBudgetShortage(t *testing.T) {
	const gibibyte, day = 1 << 30, 24 * time.Hour
	for _, testCase := range []struct {
		name             string
		size, addedSize  int64
		expectedTimeLeft time.Duration
		expectedGiB      int64
	}{
		{"no growth", 9 * gibibyte, 0, 0, 0},
		{"full in eight days", 2 * gibibyte, gibibyte, 0, 0},
		{"full in six days", 4 * gibibyte, gibibyte, 6 * day, 48},
		{"already full", 12 * gibibyte, 0, 0, 18},
	} {
		actual := findBudgetShortage(storage.FilterForecast{Size: testCase.size, Capacity: 10 * gibibyte, AddedSize: testCase.addedSize, ObservedTime: day})
		if time.Duration(actual.SecondsLeft)*time.Second != testCase.expectedTimeLeft || actual.RequiredBytes/gibibyte != testCase.expectedGiB {
			t.Errorf("%s: shortage=%+v, expected time_left=%s and %d GiB", testCase.name, actual, testCase.expectedTimeLeft, testCase.expectedGiB)
		}
	}
}
