package command

import (
	"bytes"
	"fmt"

	"github.com/zeebo/xxh3"
)

// IterateFunc is Reader.IterateElements.
type IterateFunc func(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error

// CheckCollection takes the stored value of any key. If that is a collection whose header and
// indexes disagree, it describes the damage. Release 8207e64 could write a collection from a stale
// header, on every replica alike.
func CheckCollection(encoded []byte, iterate IterateFunc) (damage string, err error) {
	if len(encoded) == 0 || !valueKind(encoded[0]).isCollection() {
		return "", nil
	}
	value, err := decodeValue(encoded)
	if err != nil {
		return "", err
	}
	c, err := openCollection(nil, value, value.kind)
	if err != nil {
		return "", err
	}
	// Each member adds the hash of its score key to indexDifference, and each score key subtracts its own.
	var memberCount int64
	var indexDifference uint64
	var scoreKey []byte
	exceedsBounds := false
	lower, upper := c.getScoreKeyRange(allScores)
	err = iterate(c.appendIndexPrefix(nil, indexByMember), c.appendIndexPrefix(nil, indexEnd), false, func(key, value []byte) bool {
		if key[indexPrefixSize-1] == indexByScore {
			indexDifference -= xxh3.Hash(key)
			exceedsBounds = exceedsBounds || bytes.Compare(key, lower) < 0 || bytes.Compare(key, upper) >= 0
		} else if memberCount++; c.kind == kindSortedSet {
			scoreKey = c.appendScoreKey(scoreKey[:0], scoredMember{key[indexPrefixSize+memberHashSize:], decodeScore(value)})
			indexDifference += xxh3.Hash(scoreKey)
		}
		return true
	})
	switch {
	case err != nil:
		return "", err
	case memberCount != c.count:
		return fmt.Sprintf("count=%d but member_count=%d", c.count, memberCount), nil
	case indexDifference != 0 || exceedsBounds:
		return "its ranges disagree with its members' scores", nil
	default:
		return "", nil
	}
}
