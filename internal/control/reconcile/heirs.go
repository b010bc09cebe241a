package reconcile

import (
	"maps"
	"slices"
)

// ListRepairOrder returns the descendants of shard, and then shard itself, whose repair removes the evidence of a loss.
// sources holds the source of each child that has forked, which has the lower number.
func ListRepairOrder(shard int, sources map[int]int) []int {
	family := []int{shard}
	for _, child := range slices.Sorted(maps.Keys(sources)) {
		if slices.Contains(family, sources[child]) {
			family = append(family, child)
		}
	}
	return append(family[1:], shard)
}
