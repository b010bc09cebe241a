package executor

import (
	"time"

	"example.com/cascade/internal/model/gtid"
)

// The arrivals of a busy log reach back for over a second, which is twice command.LedgerClockInterval.
const (
	arrivalResolution = 10 * time.Millisecond
	maxArrivalCount   = 128
)

// arrival says that the node's log has ended at last by the time at.
type arrival struct {
	last gtid.GTID
	at   time.Time
}

// arrivalRing records when the log's latest frames have reached this process.
type arrivalRing struct {
	arrivals [maxArrivalCount]arrival
	newest   int
	// newestSince is when the newest arrival was first recorded.
	newestSince time.Time
}

func (r *arrivalRing) record(last gtid.GTID) {
	previous := r.arrivals[r.newest].last
	if last == previous {
		return
	}
	now := time.Now()
	if last.Epoch != previous.Epoch || last.Sequence < previous.Sequence || now.Sub(r.newestSince) >= arrivalResolution {
		r.newest, r.newestSince = (r.newest+1)%maxArrivalCount, now
	}
	r.arrivals[r.newest] = arrival{last, now}
}

// findBuildBound returns the earliest known time by which the transaction id had been built, or zero. Only
// a frame of the same epoch shows that: one primary has built both, while a deposed one can outlive its successor.
func (r *arrivalRing) findBuildBound(id gtid.GTID) time.Time {
	for offset := 1; offset <= maxArrivalCount; offset++ {
		if found := r.arrivals[(r.newest+offset)%maxArrivalCount]; found.last.Epoch == id.Epoch && found.last.Sequence >= id.Sequence {
			return found.at
		}
	}
	return time.Time{}
}
