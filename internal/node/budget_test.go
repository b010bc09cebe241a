package node

import (
	"testing"
	"time"

	"example.com/cascade/internal/disk/storage"
)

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
		{"full in six days", 4 * gibibyte, gibibyte, 6 * day, 47},
		{"already full", 12 * gibibyte, 0, 0, 18},
	} {
		actual := findBudgetShortage(storage.FilterForecast{Size: testCase.size, Capacity: 10 * gibibyte, AddedSize: testCase.addedSize, ObservedTime: day})
		if time.Duration(actual.SecondsLeft)*time.Second != testCase.expectedTimeLeft || actual.RequiredBytes/gibibyte != testCase.expectedGiB {
			t.Errorf("%s: shortage=%+v, expected time_left=%s and %d GiB", testCase.name, actual, testCase.expectedTimeLeft, testCase.expectedGiB)
		}
	}
}
