package bench

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// minEventSpacing separates the end of one event from the next.
const minEventSpacing = 3 * time.Second

// plannedEvent is an event's kind and its offset from the start of the run.
type plannedEvent struct {
	kind   EventKind
	offset time.Duration
	// occurrence counts the earlier events of the same kind.
	occurrence int
}

// planEvents spreads the events over duration so that they do not overlap.
func planEvents(churn Churn, duration time.Duration, random *rand.Rand) ([]plannedEvent, error) {
	knownKinds := slices.Concat(FaultKinds, GrayKinds)
	isUnknown := func(kind EventKind) bool { return !slices.Contains(knownKinds, kind) }
	if churn.FaultCount > 0 && len(churn.FaultKinds) == 0 || slices.ContainsFunc(churn.FaultKinds, isUnknown) {
		return nil, fmt.Errorf("fault_kinds=%v: expected some of %v", churn.FaultKinds, knownKinds)
	}
	kinds := slices.Repeat([]EventKind{EventSwitchover}, max(0, churn.SwitchoverCount))
	for index := range churn.FaultCount {
		kinds = append(kinds, churn.FaultKinds[index%len(churn.FaultKinds)])
	}
	random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	var busyTime time.Duration
	for _, kind := range kinds {
		busyTime += minEventSpacing + kind.getDuration()
	}
	if busyTime > duration {
		return nil, fmt.Errorf("duration=%s is too short for %d switchovers and %d faults, which need %s",
			duration, churn.SwitchoverCount, churn.FaultCount, busyTime)
	}
	// Sorted uniform offsets divide the idle time at random between events.
	idleTimes := make([]time.Duration, len(kinds))
	for index := range idleTimes {
		fraction := random.Float64()
		if churn.RotatesPrimary {
			fraction = float64(index) / float64(len(kinds))
		}
		idleTimes[index] = time.Duration(fraction * float64(duration-busyTime))
	}
	slices.Sort(idleTimes)
	var plan []plannedEvent
	var elapsed time.Duration
	counts := map[EventKind]int{}
	for index, kind := range kinds {
		plan = append(plan, plannedEvent{kind, elapsed + minEventSpacing + idleTimes[index], counts[kind]})
		counts[kind]++
		elapsed += minEventSpacing + kind.getDuration()
	}
	return plan, nil
}
