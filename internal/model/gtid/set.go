package gtid

import (
	"fmt"
	"slices"
	"sort"
	"strconv"
	"strings"
)

// Set is the set of GTIDs in a log: one sequence interval for each epoch,
// together covering every sequence from 1 to the last. A Set is an immutable
// value, and the zero Set is empty.
type Set struct {
	// ends holds the last GTID of each epoch before last.Epoch, in order.
	// Keeping last apart lets Extend run without allocation within an epoch.
	ends []GTID
	last GTID
}

// ParseSet reads a set in the form "1:1-900,4:901-2400". Epochs must increase
// and the intervals must be adjacent, starting at sequence 1.
func ParseSet(text string) (Set, error) {
	var set Set
	if text == "" {
		return set, nil
	}
	for interval := range strings.SplitSeq(text, ",") {
		firstText, lastText, _ := strings.Cut(interval, "-")
		first, firstErr := Parse(firstText)
		last, lastErr := strconv.ParseUint(lastText, 10, 63)
		if firstErr != nil || lastErr != nil || first.Epoch <= set.last.Epoch ||
			first.Sequence != set.last.Sequence+1 || Sequence(last) < first.Sequence {
			return Set{}, fmt.Errorf("parse gtid_set interval=%.64q: %w: expected epoch:first-last with epoch > %d and last >= first = %d",
				interval, ErrSyntax, set.last.Epoch, set.last.Sequence+1)
		}
		if set.last.Sequence > 0 {
			set.ends = append(set.ends, set.last)
		}
		set.last = GTID{first.Epoch, Sequence(last)}
	}
	return set, nil
}

// Last returns the highest GTID, or the zero GTID for an empty set.
func (s Set) Last() GTID { return s.last }

// Extend returns s with every sequence up to last.Sequence added in
// last.Epoch. It panics unless last follows s.Last().
func (s Set) Extend(last GTID) Set {
	if last.Epoch < s.last.Epoch || last.Sequence <= s.last.Sequence {
		panic(fmt.Sprintf("extend gtid_set=%s with gtid=%s, which does not follow it", s, last))
	}
	if last.Epoch > s.last.Epoch && s.last.Sequence > 0 {
		s.ends = append(slices.Clip(s.ends), s.last)
	}
	s.last = last
	return s
}

// EpochAt returns the epoch of sequence, or 0 if the set lacks that sequence.
func (s Set) EpochAt(sequence Sequence) Epoch {
	if sequence == 0 || sequence > s.last.Sequence {
		return 0
	}
	return s.getEnd(s.findInterval(sequence)).Epoch
}

// Contains reports whether id is in the set. Every set contains the zero GTID.
func (s Set) Contains(id GTID) bool {
	return id.Sequence <= s.last.Sequence && s.EpochAt(id.Sequence) == id.Epoch
}

// Prefix returns the GTIDs of s up to and including sequence.
func (s Set) Prefix(sequence Sequence) Set {
	if sequence >= s.last.Sequence {
		return s
	}
	if sequence == 0 {
		return Set{}
	}
	index := s.findInterval(sequence)
	return Set{s.ends[:index], GTID{s.getEnd(index).Epoch, sequence}}
}

// CommonPrefix returns the highest sequence up to which both sets are equal.
func (s Set) CommonPrefix(other Set) Sequence {
	var common Sequence
	for index := range min(len(s.ends), len(other.ends)) + 1 {
		end, otherEnd := s.getEnd(index), other.getEnd(index)
		if end.Epoch != otherEnd.Epoch {
			break
		}
		common = min(end.Sequence, otherEnd.Sequence)
		if end != otherEnd {
			break
		}
	}
	return common
}

// Equal reports whether both sets hold the same GTIDs.
func (s Set) Equal(other Set) bool { return s.last == other.last && slices.Equal(s.ends, other.ends) }

func (s Set) findInterval(sequence Sequence) int {
	return sort.Search(len(s.ends), func(index int) bool { return s.ends[index].Sequence >= sequence })
}

func (s Set) getEnd(index int) GTID {
	if index < len(s.ends) {
		return s.ends[index]
	}
	return s.last
}

func (s Set) String() string {
	var text []byte
	for index, first := 0, Sequence(1); first <= s.last.Sequence; index++ {
		if index > 0 {
			text = append(text, ',')
		}
		end := s.getEnd(index)
		text = append(GTID{end.Epoch, first}.Append(text), '-')
		text = strconv.AppendUint(text, uint64(end.Sequence), 10)
		first = end.Sequence + 1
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
