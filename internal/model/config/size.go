package config

import (
	"errors"
	"math"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// Size is a number of bytes. Its text form takes a unit, as in "512MiB" or "2GB".
type Size int64

// Binary units of Size.
const (
	KiB Size = 1 << (10 * (iota + 1))
	MiB
	GiB
)

// String returns an exact form with the largest possible binary unit.
func (s Size) String() string {
	count, units := int64(s), []string{"B", "KiB", "MiB", "GiB", "TiB"}
	for count != 0 && count%1024 == 0 && len(units) > 1 {
		count, units = count/1024, units[1:]
	}
	return strconv.FormatInt(count, 10) + units[0]
}

// MarshalText implements encoding.TextMarshaler.
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. It refuses commas, which
// could be either decimal or thousands separators.
func (s *Size) UnmarshalText(text []byte) error {
	count, err := humanize.ParseBytes(string(text))
	if err != nil || count > math.MaxInt64 || strings.Contains(string(text), ",") {
		return errors.New("expected a size such as 512MiB or 1.5GB")
	}
	*s = Size(count)
	return nil
}
