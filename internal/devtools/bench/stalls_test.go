package bench

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/devtools/devcluster"
)

func TestStallsStopEachHostAboutOnceASecond(t *testing.T) {
	const duration = 1000 * time.Second
	for mode, expectsOverlap := range map[Stalls]bool{StallsIndependent: true, StallsSerial: false} {
		plan := planStalls(mode, []string{"a", "b", "c", "d", "e"}, duration, rand.New(rand.NewPCG(1, 2)))
		for _, steps := range plan {
			if count := len(steps) / 2; count < 900 || count > 1100 {
				t.Errorf("mode=%s has stall_count=%d in duration=%s, expected about 1000", mode, count, duration)
			}
			for stall := range slices.Chunk(steps, 2) {
				if length := stall[1].offset - stall[0].offset; length < minStallDuration || length > maxStallDuration || stall[1].offset > duration {
					t.Fatalf("mode=%s has stall=%+v, expected 10 to 100 ms within the run", mode, stall)
				}
			}
		}
		steps := slices.SortedFunc(slices.Values(slices.Concat(plan...)), func(a, b faultStep) int { return cmp.Compare(a.offset, b.offset) })
		hasOverlap := false
		for pair := range slices.Chunk(steps, 2) {
			hasOverlap = hasOverlap || pair[1].fault.Action == devcluster.ActionPause
		}
		if hasOverlap != expectsOverlap {
			t.Errorf("mode=%s has_overlap=%t, expected %t", mode, hasOverlap, expectsOverlap)
		}
	}
}
