package executor

import (
	"bytes"
	"iter"
	"math"

	"github.com/tidwall/btree"
)

const elementTreeDegree = 16

type element struct {
	key []byte
	entry
}

// elementTable maps the keys of elements to their newest entries. It orders those of one kind, which is
// their first byte, only when an iteration covers that kind. Most kinds are never iterated.
type elementTable struct {
	keyTable
	// kinds is indexed by kind, up to the highest that has been written.
	kinds []elementKind
}

type elementKind struct {
	// sorted and the records at the offsets unsorted together have each key once.
	sorted   *btree.BTreeG[[]byte]
	unsorted []uint32
}

func getKind(key []byte) int {
	if len(key) == 0 {
		return 0
	}
	return int(key[0])
}

// put copies key and written.
func (t *elementTable) put(key []byte, written entry) {
	offset, keyCount := uint32(len(t.records)), t.keyCount
	if t.keyTable.put(key, written); t.keyCount == keyCount {
		return
	}
	kind := getKind(key)
	for len(t.kinds) <= kind {
		t.kinds = append(t.kinds, elementKind{})
	}
	t.kinds[kind].unsorted = append(t.kinds[kind].unsorted, offset)
}

func (t *elementTable) reset() {
	t.keyTable.reset()
	for index := range t.kinds {
		kind := &t.kinds[index]
		if kind.sorted, kind.unsorted = nil, kind.unsorted[:0]; cap(kind.unsorted) > len(t.slots) {
			kind.unsorted = nil
		}
	}
}

// sortKinds orders the kinds that [lower, upper) covers, and returns their trees in ascending order.
func (t *elementTable) sortKinds(lower, upper []byte) (trees []*btree.BTreeG[[]byte]) {
	last := math.MaxUint8
	if upper != nil {
		if last = getKind(upper); len(upper) == 1 && last > 0 {
			last--
		}
	}
	for index := getKind(lower); index <= last && index < len(t.kinds); index++ {
		kind := &t.kinds[index]
		if kind.sorted == nil && len(kind.unsorted) > 0 {
			kind.sorted = btree.NewBTreeGOptions(func(a, b []byte) bool { return bytes.Compare(a, b) < 0 }, btree.Options{Degree: elementTreeDegree, NoLocks: true})
		}
		for _, offset := range kind.unsorted {
			key, _ := t.getRecord(offset)
			kind.sorted.Set(key)
		}
		if kind.unsorted = kind.unsorted[:0]; kind.sorted != nil {
			trees = append(trees, kind.sorted)
		}
	}
	return trees
}

// listElements yields the elements in [lower, upper), deletions included. It returns nil if their kinds have none.
func (t *elementTable) listElements(lower, upper []byte, reverse bool) iter.Seq[element] {
	trees := t.sortKinds(lower, upper)
	if len(trees) == 0 {
		return nil
	}
	return func(yield func(element) bool) {
		proceed := true
		visit := func(key []byte) bool {
			if upper != nil && bytes.Compare(key, upper) >= 0 {
				return reverse
			}
			written, _ := t.get(hashKey(key), key)
			proceed = (!reverse || bytes.Compare(key, lower) >= 0) && yield(element{key, written})
			return proceed
		}
		for index := 0; index < len(trees) && proceed; index++ {
			switch last := trees[len(trees)-1-index]; {
			case !reverse:
				trees[index].Ascend(lower, visit)
			case upper == nil:
				last.Reverse(visit)
			default:
				last.Descend(upper, visit)
			}
		}
	}
}
