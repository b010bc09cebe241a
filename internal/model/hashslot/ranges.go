package hashslot

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Range holds the slots from First to Last, both included. Its JSON form is [first, last].
type Range struct{ First, Last int }

// MarshalJSON implements json.Marshaler.
func (r Range) MarshalJSON() ([]byte, error) { return json.Marshal([2]int{r.First, r.Last}) }

// UnmarshalJSON implements json.Unmarshaler.
func (r *Range) UnmarshalJSON(encoded []byte) error {
	var bounds []int
	if err := json.Unmarshal(encoded, &bounds); err != nil {
		return err
	}
	if len(bounds) != 2 {
		return fmt.Errorf("slot range=%.64s: expected [first, last]", encoded)
	}
	*r = Range{bounds[0], bounds[1]}
	return Ranges{*r}.Validate()
}

// Ranges is a set of slots, as disjoint ranges in ascending order.
type Ranges []Range

// CollectRanges returns the slots for which isIncluded is true.
func CollectRanges(isIncluded func(slot int) bool) (ranges Ranges) {
	for slot := range Count {
		if isIncluded(slot) {
			ranges = ranges.appendSlot(slot)
		}
	}
	return ranges
}

func (r Ranges) appendSlot(slot int) Ranges {
	if len(r) == 0 || r[len(r)-1].Last != slot-1 {
		return append(r, Range{slot, slot})
	}
	r[len(r)-1].Last = slot
	return r
}

// ParseRanges parses text such as "0-99,4000". Its ranges may overlap, and have any order.
func ParseRanges(text string) (Ranges, error) {
	var isIncluded [Count]bool
	for part := range strings.SplitSeq(text, ",") {
		firstText, lastText, hasLast := strings.Cut(part, "-")
		if !hasLast {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(strings.TrimSpace(firstText))
		last, lastErr := strconv.Atoi(strings.TrimSpace(lastText))
		if firstErr != nil || lastErr != nil || (Ranges{{first, last}}).Validate() != nil {
			return nil, fmt.Errorf("slot range=%.32q: expected SLOT or FIRST-LAST, from 0 to %d", part, Count-1)
		}
		for slot := first; slot <= last; slot++ {
			isIncluded[slot] = true
		}
	}
	return CollectRanges(func(slot int) bool { return isIncluded[slot] }), nil
}

// String returns the form that ParseRanges reads.
func (r Ranges) String() string {
	parts := make([]string, len(r))
	for index, slots := range r {
		if parts[index] = strconv.Itoa(slots.First); slots.Last != slots.First {
			parts[index] += "-" + strconv.Itoa(slots.Last)
		}
	}
	return strings.Join(parts, ",")
}

// Validate returns an error unless r holds disjoint ranges of slots in ascending order.
func (r Ranges) Validate() error {
	minFirst := 0
	for _, slots := range r {
		if slots.First < minFirst || slots.Last < slots.First || slots.Last >= Count {
			return fmt.Errorf("slot range=%d-%d: expected ascending, disjoint ranges from 0 to %d", slots.First, slots.Last, Count-1)
		}
		minFirst = slots.Last + 1
	}
	return nil
}

// Contains reports whether slot is in r.
func (r Ranges) Contains(slot int) bool {
	index, _ := slices.BinarySearchFunc(r, slot, func(slots Range, slot int) int { return slots.Last - slot })
	return index < len(r) && r[index].First <= slot
}

// Count returns the number of slots.
func (r Ranges) Count() (count int) {
	for _, slots := range r {
		count += slots.Last - slots.First + 1
	}
	return count
}

// Subtract returns the slots of r that are not in other.
func (r Ranges) Subtract(other Ranges) Ranges {
	return CollectRanges(func(slot int) bool { return r.Contains(slot) && !other.Contains(slot) })
}
