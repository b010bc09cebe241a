package election

import "time"

const (
	// A review starts once a healthy voter would have caught up.
	reviewStart = 500 * time.Millisecond
	reviewEnd   = 3500 * time.Millisecond
	// A faulty node lags for minFaultDuration of a review, and faultRatio times as long as its successor.
	minFaultDuration = 300 * time.Millisecond
	faultRatio       = 4
)

// AlarmReview tells a faulty node from a shard with jitter, after a live primary was
// replaced. Only the former goes on lagging as a voter while its successor does not (E9).
type AlarmReview struct {
	age, previousLagDuration, successorLagDuration time.Duration
}

// Tick takes whether each of the two has lagged during elapsed. It returns true once, if the alarm was justified.
func (r *AlarmReview) Tick(elapsed time.Duration, isPreviousLagging, isSuccessorLagging bool) bool {
	if r.age >= reviewEnd {
		return false
	}
	if r.age += elapsed; r.age < reviewStart {
		return false
	}
	if isSuccessorLagging {
		r.successorLagDuration += elapsed
	} else if isPreviousLagging {
		r.previousLagDuration += elapsed
	}
	return r.age >= reviewEnd && r.previousLagDuration >= max(minFaultDuration, faultRatio*r.successorLagDuration)
}
