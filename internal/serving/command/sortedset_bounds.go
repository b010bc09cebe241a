package command

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// boundSize covers a score and the start of a member, which separates equal scores.
const boundSize = scoreSize + 16

// bound is the start of a member's key in the score index, padded with zeros.
// Bounds have the order of their members, but several members can share one.
type bound [boundSize]byte

func newBound(entry scoredMember) (b bound) {
	binary.BigEndian.PutUint64(b[:], toSortableBits(entry.score))
	copy(b[scoreSize:], entry.member)
	return b
}

// scoreBounds holds the bounds of a sorted set's first and last members.
//
// A deleted element stays in storage as a tombstone until a compaction. An
// iteration starts at these bounds, because one from the end of the index would
// make each ZPOPMIN skip every member that was popped before it.
type scoreBounds struct{ first, last bound }

// includeMember widens the bounds for a member that is about to be added.
func (c *collection) includeMember(entry scoredMember) {
	added := newBound(entry)
	if c.count == 0 || bytes.Compare(added[:], c.bounds.first[:]) <= 0 {
		c.bounds.first, c.isFirstRemoved = added, false
	}
	if c.count == 0 || bytes.Compare(added[:], c.bounds.last[:]) >= 0 {
		c.bounds.last, c.isLastRemoved = added, false
	}
}

// excludeMember records which bounds a removed member may have defined.
func (c *collection) excludeMember(entry scoredMember) {
	removed := newBound(entry)
	c.isFirstRemoved = c.isFirstRemoved || removed == c.bounds.first
	c.isLastRemoved = c.isLastRemoved || removed == c.bounds.last
}

// getScoreKeyRange returns the keys of the score index that are within both scores and the bounds.
func (c *collection) getScoreKeyRange(scores scoreRange) (lower, upper []byte) {
	// The key of a short member precedes its padded bound.
	lower = slices.MaxFunc([][]byte{
		binary.BigEndian.AppendUint64(nil, scores.lower), bytes.TrimRight(c.bounds.first[:], "\x00"),
	}, bytes.Compare)
	upper = slices.MinFunc([][]byte{
		binary.BigEndian.AppendUint64(nil, scores.upper), getPrefixEnd(c.bounds.last[:]),
	}, bytes.Compare)
	return append(c.appendIndexPrefix(nil, indexByScore), lower...), append(c.appendIndexPrefix(nil, indexByScore), upper...)
}

// getPrefixEnd returns the first key after all that start with prefix, which has a byte below 0xff.
func getPrefixEnd(prefix []byte) []byte {
	for prefix[len(prefix)-1] == 0xff {
		prefix = prefix[:len(prefix)-1]
	}
	end := slices.Clone(prefix)
	end[len(end)-1]++
	return end
}

// narrowBounds moves the bounds of removed members to the members that remain.
func (e *execution) narrowBounds(set *collection) (err error) {
	if set.isFirstRemoved {
		err = e.findBound(set, ascending, &set.bounds.first)
	}
	if set.isLastRemoved && err == nil {
		err = e.findBound(set, descending, &set.bounds.last)
	}
	return err
}

// findBound bypasses the request's limits: the command has written, and can no longer be refused.
func (e *execution) findBound(set *collection, order sortOrder, result *bound) error {
	lower, upper := set.getScoreKeyRange(allScores)
	return e.reader.IterateElements(lower, upper, order == descending, func(key, _ []byte) bool {
		*result = newBound(decodeScoreKey(key))
		return false
	})
}
