package node

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/config"
)

func TestDefaultBudgetsOfFourNodesFitTheirMachine(t *testing.T) {
	n := &node{Options: Options{Cluster: config.NewCluster(), NodeID: "node0", Logger: slog.New(slog.DiscardHandler)}}
	for index := range 8 {
		n.Cluster.Nodes = append(n.Cluster.Nodes, config.Node{Process: config.Process{ID: fmt.Sprint("node", index), Host: fmt.Sprint("host", index%2)}})
	}
	n.spec = n.Cluster.Nodes[0]
	for machineGiB, expectedMiB := range map[int64]int64{32: 4096, 16: 3584, 8: 1792} {
		if actualMiB := n.getMemoryBudget(machineGiB<<30) >> 20; actualMiB != expectedMiB {
			t.Errorf("budget=%d MiB on a machine of %d GiB, expected %d", actualMiB, machineGiB, expectedMiB)
		}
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
