// Package shardclock bounds the current time for the steps that cannot be undone,
// such as the expiry of payments.
//
// Beside its wall clock, each voter keeps a steady clock, which never jumps: it
// runs on monotonic time, and only slews towards the wall clock. Voters exchange
// their readings, and trust only what a majority supports. Neither a minority of
// wrong clocks nor a jump of all of them therefore makes anything look older.
package shardclock

import (
	"slices"
	"sync"
	"time"
)

// slewDivisor limits the steady clock's correction to a tenth of the elapsed time.
const slewDivisor = 10

// Reading is what one voter's clocks show.
type Reading struct {
	Wall   time.Time `json:"wall"`
	Steady time.Time `json:"steady"`
}

// Interval contains the current time. Stamp data with Latest, and judge its age by Earliest.
type Interval struct {
	// Earliest is zero until a majority of the voters has been heard.
	Earliest, Latest time.Time
}

// Clock is one voter's knowledge of the time. It is safe for concurrent use.
type Clock struct {
	readWall func() time.Time

	mutex sync.Mutex
	// updatedAt is used only for its monotonic reading. The other times have none, and are as of then.
	updatedAt time.Time
	own       Reading
	earliest  time.Time
}

// New returns a Clock whose steady clock resumes at saved, the Reading.Steady of an
// earlier process, or starts at the wall clock if saved is zero.
func New(readWall func() time.Time, saved time.Time) *Clock {
	if saved.IsZero() {
		saved = readWall()
	}
	return &Clock{readWall: readWall, updatedAt: time.Now(), own: Reading{Steady: saved.Round(0)}}
}

// Read returns this voter's clocks.
func (c *Clock) Read() Reading {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.advance()
	return c.own
}

// Now returns the bounds on the current time.
func (c *Clock) Now() Interval {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.advance()
	return Interval{Earliest: c.earliest, Latest: chooseLater(c.own.Wall, c.own.Steady)}
}

// Synchronize takes fresh readings of the other voters that have answered, out of
// voterCount with this one. Without a majority it changes nothing.
func (c *Clock) Synchronize(others []Reading, voterCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.advance()
	wallTimes, steadyTimes := []time.Time{c.own.Wall}, []time.Time{c.own.Steady}
	for _, other := range others {
		wallTimes, steadyTimes = append(wallTimes, other.Wall), append(steadyTimes, other.Steady)
	}
	majority := voterCount/2 + 1
	if len(wallTimes) < majority {
		return
	}
	minWall, _ := findMajorityRange(wallTimes, majority)
	minSteady, maxSteady := findMajorityRange(steadyTimes, majority)
	c.earliest = chooseEarlier(minWall, minSteady)
	// This corrects a voter that was down, or that started with a wrong clock.
	c.own.Steady = chooseEarlier(chooseLater(c.own.Steady, minSteady), maxSteady)
}

func (c *Clock) advance() {
	now, wall := time.Now(), c.readWall().Round(0)
	elapsed := now.Sub(c.updatedAt)
	steady, maxSlew := c.own.Steady.Add(elapsed), elapsed/slewDivisor
	c.updatedAt, c.own = now, Reading{Wall: wall, Steady: steady.Add(min(max(wall.Sub(steady), -maxSlew), maxSlew))}
	if !c.earliest.IsZero() {
		c.earliest = c.earliest.Add(elapsed)
	}
}

// findMajorityRange returns the latest time that a majority has reached, and the
// earliest that a majority has not passed. It sorts times.
func findMajorityRange(times []time.Time, majority int) (lowest, highest time.Time) {
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)-majority], times[majority-1]
}

func chooseEarlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func chooseLater(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
