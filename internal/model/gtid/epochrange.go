package gtid

import "slices"

// EpochRange holds all the GTIDs that a history has of one epoch: those after Previous, up to Last.
type EpochRange struct {
	Previous GTID `json:"previous"`
	Last     GTID `json:"last"`
}

// ListEpochRanges returns the exact epochs of s but the last, which may still grow.
func (s Set) ListEpochRanges() (ranges []EpochRange) {
	var previous GTID
	for _, next := range s.earlier {
		if next.isExact() {
			ranges = append(ranges, EpochRange{previous, next.end})
		}
		previous = next.end
	}
	return ranges
}

// ListSummarizedSince returns the epochs that are exact in earlier, a prefix of s, and inside a summary of s.
func (s Set) ListSummarizedSince(earlier Set) []EpochRange {
	return slices.DeleteFunc(earlier.ListEpochRanges(), func(next EpochRange) bool { return s.getInterval(s.findInterval(next.Last.Sequence)).isExact() })
}

// Expand reverses Compact for ranges, which are epochs of the same history in ascending order.
// The epochs that ranges lacks stay summarized. A range that s excludes is ignored.
func (s Set) Expand(ranges []EpochRange) Set {
	var intervals []interval
	var start Sequence // That before the first sequence of remaining.
	for _, remaining := range append(slices.Clip(s.earlier), s.last) {
		for ; len(ranges) > 0 && ranges[0].Last.Sequence <= remaining.end.Sequence; ranges = ranges[1:] {
			known := ranges[0]
			if known.Previous.Sequence < start || known.Last.Epoch < remaining.firstEpoch || known.Last.Epoch > remaining.end.Epoch {
				continue
			}
			if known.Previous.Sequence > start {
				intervals = append(intervals, interval{remaining.firstEpoch, known.Previous})
			}
			intervals = append(intervals, interval{known.Last.Epoch, known.Last})
			start, remaining.firstEpoch = known.Last.Sequence, min(known.Last.Epoch+1, remaining.end.Epoch)
		}
		if start < remaining.end.Sequence {
			intervals, start = append(intervals, remaining), remaining.end.Sequence
		}
	}
	if len(intervals) == 0 {
		return Set{}
	}
	return Set{intervals[:len(intervals)-1], intervals[len(intervals)-1]}
}
