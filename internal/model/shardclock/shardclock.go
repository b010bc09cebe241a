// Package shardclock bounds the current time for the steps that cannot be undone,
// such as the expiry of payments.
//
// Beside its wall clock, each voter keeps a steady clock, which never jumps: it
// runs on monotonic time, and only slews towards the wall clock. Voters exchange
// their readings, and trust only what a majority supports. Neither a minority of
// wrong clocks nor a jump of all of them therefore makes anything look older.
//
// Data is stamped with a time that a majority of the clocks of each kind has not passed, and
// aged by one that a majority has reached. Two majorities share a clock of each kind, so data
// is never taken for older than either has measured.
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
	// agreed is Latest without this voter's own wall clock, and agreedSteady without any. Both are zero as long as Earliest is.
	agreed, agreedSteady time.Time
}

// maxSteadyDrift is how far a steady clock can slew between two exchanges of readings.
const maxSteadyDrift = 500 * time.Millisecond

// ComputeDeadline returns a time that Earliest reaches no sooner than timeout from now. Latest plus
// timeout is one too, but Earliest reaches that late if this voter's wall clock is ahead, or if the steady clocks are behind after a stop.
func (i Interval) ComputeDeadline(timeout time.Duration) time.Time {
	if i.agreed.IsZero() {
		return i.Latest.Add(timeout)
	}
	return chooseEarlier(chooseEarlier(i.Latest, i.agreed.Add(maxSteadyDrift)).Add(timeout), i.agreedSteady.Add(maxSteadyDrift+ComputeMaxAdvance(timeout)))
}

// ComputeMaxAdvance returns how far a steady clock can advance within elapsed. Earliest can advance further, by a jump: a voter that was cut off,
// or new voters, have kept running while the steady clocks of the others were stopped. ComputeDeadline allows for no jump.
func ComputeMaxAdvance(elapsed time.Duration) time.Duration { return elapsed + elapsed/slewDivisor }

// Clock is one voter's knowledge of the time. It is safe for concurrent use.
type Clock struct {
	readWall func() time.Time

	mutex sync.Mutex
	// updatedAt is used only for its monotonic reading. The other times have none, and are as of then.
	updatedAt time.Time
	own       Reading
	// earliest and latest are the bounds that other voters' readings have given, or zero.
	earliest, latest, latestSteady time.Time
	// Until isStarted, the steady clock shows the wall clock plus startOffset, and supports no bound.
	isStarted   bool
	startOffset time.Duration
	// hybrid is the latest time that ReadHybrid has returned or ObserveHybrid has accepted.
	hybrid time.Time
}

// New returns a Clock whose steady clock resumes at saved, the Reading.Steady of an
// earlier process, or starts at the wall clock if saved is zero.
func New(readWall func() time.Time, saved time.Time) *Clock {
	if saved.IsZero() {
		saved = readWall()
	}
	return &Clock{readWall: readWall, updatedAt: time.Now(), own: Reading{Steady: saved.Round(0)}, isStarted: true}
}

// NewUnstarted returns a Clock whose steady clock waits for Start.
func NewUnstarted(readWall func() time.Time) *Clock {
	return &Clock{readWall: readWall, updatedAt: time.Now()}
}

// Start sets the steady clock to the earliest of the wall clock and limits, unless it has started.
func (c *Clock) Start(limits ...time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStarted {
		return
	}
	c.advance()
	c.isStarted = true
	for _, limit := range limits {
		c.own.Steady = chooseEarlier(c.own.Steady, limit.Round(0))
	}
}

// CompareWallClocks takes fresh wall times of other voters, out of voterCount with this one.
// A steady clock that starts afterwards does so at a time that a majority supports.
func (c *Clock) CompareWallClocks(others []time.Time, voterCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.advance()
	if wallTimes, majority := append([]time.Time{c.own.Wall}, others...), voterCount/2+1; len(wallTimes) >= majority {
		lowest, highest := findMajorityRange(wallTimes, majority)
		c.startOffset = chooseEarlier(chooseLater(c.own.Wall, lowest), highest).Sub(c.own.Wall)
	}
}

// IsStarted reports whether the steady clock may be saved, or shown to other voters.
func (c *Clock) IsStarted() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isStarted
}

// RaiseLatest keeps Interval.Latest at or after another voter's GetStampBound, until the next Synchronize with a majority.
func (c *Clock) RaiseLatest(bound time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.advance()
	c.latest = chooseLater(c.latest, bound)
}

// GetStampBound returns the earliest time that this voter lets a new primary stamp data with.
// Its wall clock counts only until a majority has judged it, so that a fast one does not spread.
func (c *Clock) GetStampBound() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.advance(); c.earliest.IsZero() {
		return chooseLater(c.own.Steady, c.own.Wall)
	}
	return chooseLater(c.own.Steady, c.latest)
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
	interval := Interval{Earliest: c.earliest, Latest: c.getLatest()}
	if !c.earliest.IsZero() {
		interval.agreed, interval.agreedSteady = chooseLater(c.latest, c.own.Steady), chooseLater(c.latestSteady, c.own.Steady)
	}
	return interval
}

func (c *Clock) getLatest() time.Time {
	return chooseLater(chooseLater(c.own.Wall, c.own.Steady), c.latest)
}

// Synchronize takes fresh readings of the other voters that have answered, out of
// voterCount with this one. Without a majority, or before Start, it changes nothing.
func (c *Clock) Synchronize(others []Reading, voterCount int) {
	c.synchronize(others, voterCount, 0)
}

// synchronize is Synchronize for readings that are behind by up to maxDelay.
func (c *Clock) synchronize(others []Reading, voterCount int, maxDelay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.advance()
	wallTimes, steadyTimes := []time.Time{c.own.Wall}, []time.Time{c.own.Steady}
	for _, other := range others {
		wallTimes, steadyTimes = append(wallTimes, other.Wall), append(steadyTimes, other.Steady)
	}
	majority := voterCount/2 + 1
	if len(wallTimes) < majority || !c.isStarted {
		return
	}
	minWall, maxWall := findMajorityRange(wallTimes, majority)
	minSteady, maxSteady := findMajorityRange(steadyTimes, majority)
	c.earliest, c.latest, c.latestSteady = chooseEarlier(minWall, minSteady), chooseLater(maxWall, maxSteady), maxSteady
	// This corrects a voter that was down, or that started with a wrong clock. A slow answer sets no clock back.
	c.own.Steady = chooseEarlier(chooseLater(c.own.Steady, minSteady), maxSteady.Add(maxDelay))
}

func (c *Clock) advance() {
	now, wall := time.Now(), c.readWall().Round(0)
	elapsed := now.Sub(c.updatedAt)
	steady, maxSlew := c.own.Steady.Add(elapsed), elapsed/slewDivisor
	c.updatedAt, c.own = now, Reading{Wall: wall, Steady: steady.Add(min(max(wall.Sub(steady), -maxSlew), maxSlew))}
	if !c.earliest.IsZero() {
		c.earliest, c.latestSteady = c.earliest.Add(elapsed), c.latestSteady.Add(elapsed)
	}
	if !c.latest.IsZero() {
		c.latest = c.latest.Add(elapsed)
	}
	if !c.isStarted {
		c.own.Steady = wall.Add(c.startOffset)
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
