package config

import (
	"errors"
	"math"
	"strconv"
	"strings"
	"time"
)

const hoursPerDay = 24

// Retention is how long data is kept. Its text form is a number of days, as in
// "90d", or that of a time.Duration.
type Retention time.Duration

// String returns the form of a time.Duration, which every release reads.
func (r Retention) String() string { return time.Duration(r).String() }

// MarshalText implements encoding.TextMarshaler.
func (r Retention) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. It refuses a lone "m",
// because minutes that were meant as months would destroy data.
func (r *Retention) UnmarshalText(text []byte) error {
	number := strings.TrimRight(string(text), "dmM")
	_, numberErr := strconv.ParseFloat(number, 64)
	duration, err := time.ParseDuration(string(text))
	switch unit := string(text[len(number):]); {
	case numberErr == nil && strings.EqualFold(unit, "m"):
		return errors.New("the unit m could mean minutes or months; use days, hours or seconds, such as 90d, 36h or 180s")
	case numberErr == nil && unit == "d":
		if hours, hoursErr := time.ParseDuration(number + "h"); hoursErr == nil && hours.Abs() <= math.MaxInt64/hoursPerDay {
			duration, err = hours*hoursPerDay, nil
		}
	}
	if err != nil || duration < 0 {
		return errors.New("expected a duration in days, hours or seconds, such as 90d, 36h or 180s")
	}
	*r = Retention(duration)
	return nil
}
