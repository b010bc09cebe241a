package memorybudget

import (
	"errors"
	"testing"
)

func TestGrow(t *testing.T) {
	const limit = 1 << 20
	testCases := []struct {
		name               string
		usedByOthers, size int
		canWait            bool
		expectedError      error
	}{
		{"below pressure", limit/2 - 1, limit / 4, true, nil},
		{"above the account limit", 0, limit/4 + 1, false, ErrTooLarge},
		{"large under pressure", limit / 2, smallSize + 1, true, ErrExhausted},
		{"small under pressure", limit / 2, smallSize, true, nil},
		{"cannot wait under pressure", limit - 1, limit / 4, false, nil},
		{"exhausted", limit, 1, false, ErrExhausted},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			budget := NewBudget(limit)
			budget.NewAccount().Add(freeSize + testCase.usedByOthers)
			reservation := Reservation{Account: budget.NewAccount()}
			reservation.Account.Add(freeSize)
			err := reservation.Grow(testCase.size, testCase.canWait)
			if !errors.Is(err, testCase.expectedError) || (reservation.Size() >= testCase.size) != (err == nil) {
				t.Errorf("Grow() = %v with size=%d, expected %v", err, reservation.Size(), testCase.expectedError)
			}
			if used := budget.Used(); used != testCase.usedByOthers+reservation.Size() {
				t.Errorf("used=%d, expected %d", used, testCase.usedByOthers+reservation.Size())
			}
		})
	}
}
