package slotload

import (
	"math"

	"example.com/cascade/internal/model/hashslot"
)

const (
	// Besides its requests, each slot weighs an equal part of uniformShare of them and of uniformCount more. So an idle
	// shard divides by slot count, and of the cuts between two busy slots, the one nearest to the middle wins.
	uniformShare = 0.02
	uniformCount = 100
)

// FindHalf returns the index at which slots, which are at least two, divide into the two parts with the most equal load.
// One cut keeps the number of ranges in the slot map at about the number of shards.
func (r Report) FindHalf(slots []int) int {
	weights, total := make([]float64, hashslot.Count), 0.0
	for _, load := range r.Slots {
		if load.Slot >= 0 && load.Slot < hashslot.Count {
			weights[load.Slot] = float64(load.RequestCount)
		}
	}
	for _, slot := range slots {
		total += weights[slot]
	}
	uniform := total*uniformShare + uniformCount
	bestIndex, bestError, prefix := 1, math.Inf(1), 0.0
	for index := 1; index < len(slots); index++ {
		prefix += weights[slots[index-1]] + uniform/float64(len(slots))
		if cutError := math.Abs(prefix - (total+uniform)/2); cutError < bestError {
			bestIndex, bestError = index, cutError
		}
	}
	return bestIndex
}

// GetShare returns the fraction of the requests whose slots match isSelected, or 0 without requests.
func (r Report) GetShare(isSelected func(slot int) bool) float64 {
	var count int64
	for _, load := range r.Slots {
		if isSelected(load.Slot) {
			count += load.RequestCount
		}
	}
	return float64(count) / float64(max(r.RequestCount, 1))
}
