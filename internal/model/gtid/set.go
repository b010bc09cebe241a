package gtid

import (
	"fmt"
	"slices"
	"sort"
)

// RecentEpochCount is the number of epochs that a log leaves exact.
const RecentEpochCount = 32

// Set is the set of GTIDs in a log: adjacent sequence intervals that cover
// every sequence from 1 to the last. A Set is an immutable value, and the zero
// Set is empty.
//
// An interval is exact, and belongs to one epoch, or is a summary of several
// that Compact has merged. A summary knows only its range of epochs and its
// last GTID. Contains and CommonPrefix therefore answer what is proven, and
// MayContain and MaxCommonPrefix what is not excluded. Where the two differ,
// only the chain hash can decide.
type Set struct {
	// Keeping last apart lets Extend run without allocation within an epoch.
	earlier []interval
	last    interval
}

// interval holds the sequences after the previous interval's, up to end.
type interval struct {
	firstEpoch Epoch
	end        GTID
}

func (i interval) isExact() bool { return i.firstEpoch == i.end.Epoch }

// Last returns the highest GTID, or the zero GTID for an empty set.
func (s Set) Last() GTID { return s.last.end }

// ListEpochs returns the set's epochs in order. Of a summarized range it has only the last.
func (s Set) ListEpochs() (epochs []Epoch) {
	for _, interval := range s.earlier {
		epochs = append(epochs, interval.end.Epoch)
	}
	if s.last.end.Epoch != 0 {
		epochs = append(epochs, s.last.end.Epoch)
	}
	return epochs
}

// Extend returns s with every sequence up to last.Sequence added in
// last.Epoch. It panics unless last follows s.Last().
func (s Set) Extend(last GTID) Set {
	if last.Epoch < s.Last().Epoch || last.Sequence <= s.Last().Sequence {
		panic(fmt.Sprintf("extend gtid_set=%s with gtid=%s, which does not follow it", s, last))
	}
	if last.Epoch > s.last.firstEpoch && s.Last().Sequence > 0 {
		s.earlier = append(slices.Clip(s.earlier), s.last)
	}
	s.last = interval{last.Epoch, last}
	return s
}

// Compact merges all but the last exactCount intervals into summaries.
// No summary spans a recovery, so the GTIDs that one lost stay excluded. Builds
// that support only format version 1 cannot parse the result.
func (s Set) Compact(exactCount int) Set {
	oldCount := len(s.earlier) + 1 - exactCount
	if oldCount < 2 {
		return s
	}
	summaries := []interval{s.earlier[0]}
	for _, next := range s.earlier[1:oldCount] {
		if previous := &summaries[len(summaries)-1]; isRecovery(previous.end.Epoch, next.firstEpoch) {
			summaries = append(summaries, next)
		} else {
			previous.end = next.end
		}
	}
	s.earlier = append(summaries, s.earlier[oldCount:]...)
	return s
}

// EpochAt returns the epoch of sequence, or 0 if the set lacks that sequence or
// holds it inside a summary.
func (s Set) EpochAt(sequence Sequence) Epoch {
	if lowest, highest := s.getEpochRange(sequence); lowest == highest {
		return lowest
	}
	return 0
}

// Contains reports whether id is certainly in the set. Every set contains the zero GTID.
func (s Set) Contains(id GTID) bool { return s.MayContain(id) && s.EpochAt(id.Sequence) == id.Epoch }

// MayContain reports whether the set does not exclude id. For a GTID that was
// committed that is proof, because only a recovery can lose one.
func (s Set) MayContain(id GTID) bool {
	lowest, highest := s.getEpochRange(id.Sequence)
	return id.Sequence <= s.Last().Sequence && lowest <= id.Epoch && id.Epoch <= highest
}

// MayReach reports whether id is beyond the set, in an epoch that the same history may
// still have. If neither it nor MayContain holds, id belongs to another history.
func (s Set) MayReach(id GTID) bool {
	last := s.Last()
	isOtherOrigin := last.Sequence > 0 && id.Epoch.IsForeignTo(last.Epoch)
	return id.Sequence > last.Sequence && id.Epoch >= last.Epoch && !isOtherOrigin
}

// HasRecoveryAfter reports whether an operator may have started one of the set's
// epochs above epoch, and so may have lost writes that epoch had committed.
func (s Set) HasRecoveryAfter(epoch Epoch) bool {
	previous := epoch
	for index := range len(s.earlier) + 1 {
		next := s.getInterval(index)
		if next.firstEpoch > epoch && previous != 0 && isRecovery(previous, next.firstEpoch) && !skipsSharedEpochs(previous, next.firstEpoch) &&
			!startsFork(previous, next.firstEpoch) {
			return true
		}
		previous = next.end.Epoch
	}
	return false
}

// HasRecoveryBetween is HasRecoveryAfter for the epochs that start at or before sequence.
func (s Set) HasRecoveryBetween(epoch Epoch, sequence Sequence) bool {
	return s.Truncate(s.getInterval(s.findInterval(sequence)).end).HasRecoveryAfter(epoch)
}

// Prefix returns the GTIDs of s up to and including sequence. If sequence is
// inside a summary, it returns only those before the summary.
func (s Set) Prefix(sequence Sequence) Set {
	if sequence >= s.Last().Sequence {
		return s
	}
	if epoch := s.EpochAt(sequence); epoch != 0 {
		return s.Truncate(GTID{epoch, sequence})
	}
	if index := s.findInterval(sequence); index > 0 {
		return s.Truncate(s.earlier[index-1].end)
	}
	return Set{}
}

// Truncate returns the GTIDs of s up to and including last, which the caller
// knows to be in the log. It panics if s excludes last.
func (s Set) Truncate(last GTID) Set {
	if !s.MayContain(last) {
		panic(fmt.Sprintf("truncate gtid_set=%s to gtid=%s, which it lacks", s, last))
	}
	if last.Sequence == 0 {
		return Set{}
	}
	index := s.findInterval(last.Sequence)
	return Set{s.earlier[:index], interval{s.getInterval(index).firstEpoch, last}}
}

// CommonPrefix returns the highest sequence up to which both sets are certainly
// equal. The logs fork there only if MaxCommonPrefix returns the same.
func (s Set) CommonPrefix(other Set) Sequence {
	proven, _ := s.compare(other)
	return proven
}

// MaxCommonPrefix returns the highest sequence up to which both sets may be equal.
func (s Set) MaxCommonPrefix(other Set) Sequence {
	_, possible := s.compare(other)
	return possible
}

// compare walks the ranges of sequences in which neither set changes interval.
// An epoch has one primary, so a common GTID proves the summaries before it equal.
func (s Set) compare(other Set) (proven, possible Sequence) {
	mayAgree := func(sequence Sequence) bool {
		lowest, highest := s.getEpochRange(sequence)
		otherLowest, otherHighest := other.getEpochRange(sequence)
		return lowest <= otherHighest && otherLowest <= highest
	}
	for possible < min(s.Last().Sequence, other.Last().Sequence) && mayAgree(possible+1) {
		end := min(s.getInterval(s.findInterval(possible+1)).end.Sequence, other.getInterval(other.findInterval(possible+1)).end.Sequence)
		if !mayAgree(end) {
			return proven, end - 1
		}
		if possible = end; s.EpochAt(end) != 0 && other.EpochAt(end) != 0 {
			proven = end
		}
	}
	return proven, possible
}

// Equal reports whether both sets hold the same GTIDs.
func (s Set) Equal(other Set) bool {
	return s.Last() == other.Last() && s.CommonPrefix(other) == s.Last().Sequence
}

// getEpochRange bounds the epoch of sequence. It returns zeros if the set lacks sequence.
func (s Set) getEpochRange(sequence Sequence) (lowest, highest Epoch) {
	if sequence == 0 || sequence > s.Last().Sequence {
		return 0, 0
	}
	found := s.getInterval(s.findInterval(sequence))
	if sequence == found.end.Sequence {
		return found.end.Epoch, found.end.Epoch
	}
	return found.firstEpoch, found.end.Epoch
}

func (s Set) findInterval(sequence Sequence) int {
	return sort.Search(len(s.earlier), func(index int) bool { return s.earlier[index].end.Sequence >= sequence })
}

func (s Set) getInterval(index int) interval {
	if index < len(s.earlier) {
		return s.earlier[index]
	}
	return s.last
}
