package command_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
)

func TestRemovalFromAnEndSkipsNoEarlierTombstones(t *testing.T) {
	const memberCount, removedCount = 200, 150
	for _, scoreStep := range []int{0, 1} {
		for _, request := range []string{"ZPOPMIN z", "ZPOPMAX z", "ZREMRANGEBYRANK z 0 0", "ZREM z member#"} {
			connection := newConnection()
			for index := range memberCount {
				execute(t, connection, "ZADD", "z", strconv.Itoa(index*scoreStep), fmt.Sprintf("member%03d", index))
			}
			for index := range removedCount {
				execute(t, connection, strings.Fields(strings.ReplaceAll(request, "#", fmt.Sprintf("%03d", index)))...)
			}
			expectReply(t, connection, "ZCOUNT z -inf +inf", fmt.Sprint(":", memberCount-removedCount))
			if actual := connection.Store.SkippedTombstoneCount; actual > removedCount {
				t.Errorf("%s with score_step=%d skipped tombstone_count=%d, expected at most %d", request, scoreStep, actual, removedCount)
			}
		}
	}
}

// The members are shorter than a bound, share one, or end in the bytes at its limits.
func TestBoundsNeverHideAMember(t *testing.T) {
	long, ones := strings.Repeat("m", 16), strings.Repeat("\xff", 16)
	members := []string{"\x00", "a", "a\x00", "a\x00\x00b", long[1:], long, long + "a", long + "b", ones, ones + "a"}
	scores := []float64{-1e308, -1, 0, 0, 1, 1, 1e308}
	random, connection, expected := rand.New(rand.NewPCG(1, 1)), newConnection(), map[string]float64{}
	for range 5000 {
		member, score := members[random.IntN(len(members))], scores[random.IntN(len(scores))]
		if random.IntN(2) == 0 {
			execute(t, connection, "ZADD", "z", fmt.Sprint(score), member)
			expected[member] = score
		} else {
			execute(t, connection, "ZREM", "z", member)
			delete(expected, member)
		}
		ordered := slices.SortedFunc(maps.Keys(expected), func(a, b string) int {
			return cmp.Or(cmp.Compare(expected[a], expected[b]), cmp.Compare(a, b))
		})
		expectReply(t, connection, "ZRANGE z 0 -1", strings.Join(append([]string{fmt.Sprint("*", len(ordered))}, ordered...), " "))
	}
}
