package delivery

import (
	"slices"
	"testing"
	"testing/synctest"
)

// A retry and the settlement of its payment can commit in one release.
func TestScheduledJobPrecedesLaterCompletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var order []string
		s := new(Service)
		s.batcher.runCompletions = s.runCompletions
		s.batcher.setHeld(true)
		s.Schedule(func() { order = append(order, "await") })
		s.batcher.addCompletion(func() { order = append(order, "settlement") })
		s.batcher.setHeld(false)
		synctest.Wait()
		if expected := []string{"await", "settlement"}; !slices.Equal(order, expected) {
			t.Errorf("order=%v, expected %v", order, expected)
		}
	})
}
