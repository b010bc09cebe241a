package gtid

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// ParseSet reads a set in the form "1-57:1-900,64:901-2400", whose first
// interval summarizes epochs 1 to 57. Epochs must increase and the intervals
// must be adjacent, starting at sequence 1.
func ParseSet(text string) (Set, error) {
	var set Set
	if text == "" {
		return set, nil
	}
	for intervalText := range strings.SplitSeq(text, ",") {
		minEpoch := set.Last().Epoch // The last epoch of a summary may continue after it.
		if set.last.isExact() {
			minEpoch++
		}
		next, first, isValid := parseInterval(intervalText)
		if !isValid || minEpoch == 0 || next.firstEpoch < minEpoch || first != set.Last().Sequence+1 {
			return Set{}, fmt.Errorf("parse gtid_set interval=%.64q: %w: expected epoch[-epoch]:first-last with epoch >= %d and last >= first = %d",
				intervalText, ErrSyntax, minEpoch, set.Last().Sequence+1)
		}
		if first > 1 {
			set.earlier = append(set.earlier, set.last)
		}
		set.last = next
	}
	return set, nil
}

func parseInterval(text string) (parsed interval, first Sequence, isValid bool) {
	var errs error
	parseNumber := func(text string, bitSize int) uint64 {
		number, err := strconv.ParseUint(text, 10, bitSize)
		errs = errors.Join(errs, err)
		return number
	}
	epochs, sequences, _ := strings.Cut(text, ":")
	firstEpoch, lastEpoch, isSummary := strings.Cut(epochs, "-")
	if !isSummary {
		lastEpoch = firstEpoch
	}
	firstSequence, lastSequence, _ := strings.Cut(sequences, "-")
	first = Sequence(parseNumber(firstSequence, 63))
	parsed = interval{Epoch(parseNumber(firstEpoch, 64)), GTID{Epoch(parseNumber(lastEpoch, 64)), Sequence(parseNumber(lastSequence, 63))}}
	if isSummary {
		return parsed, first, errs == nil && parsed.firstEpoch < parsed.end.Epoch && first < parsed.end.Sequence
	}
	return parsed, first, errs == nil && first <= parsed.end.Sequence
}

func (s Set) String() string {
	var text []byte
	for index, first := 0, Sequence(1); first <= s.Last().Sequence; index++ {
		if index > 0 {
			text = append(text, ',')
		}
		next := s.getInterval(index)
		if !next.isExact() {
			text = append(strconv.AppendUint(text, uint64(next.firstEpoch), 10), '-')
		}
		text = append(GTID{next.end.Epoch, first}.Append(text), '-')
		text = strconv.AppendUint(text, uint64(next.end.Sequence), 10)
		first = next.end.Sequence + 1
	}
	return string(text)
}

// MarshalText implements encoding.TextMarshaler.
func (s Set) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Set) UnmarshalText(text []byte) (err error) {
	*s, err = ParseSet(string(text))
	return err
}
