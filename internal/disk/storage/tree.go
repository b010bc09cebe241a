package storage

import (
	"cmp"
	"iter"
	"math"
	"slices"
)

const (
	// prefixBitsPerLevel sets the fan-out. A node is compacted when it has as
	// many runs as children, so runs have about the same size at every depth.
	prefixBitsPerLevel = 2
	fanOut             = 1 << prefixBitsPerLevel
	maxDepth           = 48 / prefixBitsPerLevel
)

// hashPrefix identifies a node of the tree and its range of hashes.
type hashPrefix struct {
	Depth     int    `json:"depth"`
	FirstHash uint64 `json:"first_hash,string"`
}

// getSuffix returns the bits of hash after the prefix, left-aligned.
func (p hashPrefix) getSuffix(hash uint64) uint64 { return hash << (p.Depth * prefixBitsPerLevel & 63) }

func (p hashPrefix) getChildIndex(hash uint64) int { return scaleHash(p.getSuffix(hash), fanOut) }

func (p hashPrefix) getChild(index int) hashPrefix {
	return hashPrefix{p.Depth + 1, p.FirstHash | uint64(index)<<(64-(p.Depth+1)*prefixBitsPerLevel)}
}

func (p hashPrefix) getRange() hashRange {
	return hashRange{p.FirstHash, p.FirstHash | math.MaxUint64>>(p.Depth*prefixBitsPerLevel)}
}

// nodeID identifies a node among all trees.
type nodeID struct {
	Family family `json:"family,omitempty"`
	hashPrefix
}

// node is part of a tree, which arranges the runs of one family in a trie of hash
// prefixes. A flush adds a run to the root; a compaction merges runs of one node and,
// if they are large, splits the result among its children. Every compaction is therefore
// small whatever the size of the data, an entry is rewritten once per level, and a lookup
// consults only the runs on one path, on which newer entries come first.
type node struct {
	nodeID
	// keys bounds the keys of the node and its descendants.
	keys keyBounds
	// runs is newest first.
	runs []*run
	// children is nil where no descendant has a run.
	children [fanOut]*node
	// hasManyDeletions is set if the deletions in runs could remove
	// 1/deletionShare of the entries of the node and its descendants.
	hasManyDeletions bool
}

// newTrees arranges runs, and returns the root of each family.
func newTrees(runs []*run) (roots [familyCount]*node) {
	for next := range familyCount {
		roots[next] = &node{nodeID: nodeID{Family: next}}
	}
	for _, next := range runs {
		roots[next.Family].addRun(next)
	}
	return roots
}

func (n *node) addRun(added *run) {
	if n.keys.add(added.Keys); n.Depth == added.Depth {
		index, _ := slices.BinarySearchFunc(n.runs, added, func(a, b *run) int { return cmp.Compare(b.Sequence, a.Sequence) })
		n.runs = slices.Insert(n.runs, index, added)
		return
	}
	index := n.getChildIndex(added.FirstHash)
	if n.children[index] == nil {
		n.children[index] = &node{nodeID: nodeID{n.Family, n.getChild(index)}}
	}
	n.children[index].addRun(added)
}

func (n *node) isLeaf() bool { return n.children == [fanOut]*node{} }

// findPath returns the runs that cover hash, newest first, and the range from
// hash onwards that exactly these runs cover.
func (n *node) findPath(hash uint64) (runs []*run, hashes hashRange) {
	for current := n; ; {
		runs = append(runs, current.runs...)
		if current.isLeaf() {
			return runs, hashRange{hash, current.getRange().last}
		}
		index := current.getChildIndex(hash)
		if current.children[index] == nil {
			return runs, hashRange{hash, current.getChild(index).getRange().last}
		}
		current = current.children[index]
	}
}

// iteratePaths divides hashes into the results of findPath.
func (n *node) iteratePaths(hashes hashRange) iter.Seq2[[]*run, hashRange] {
	return func(yield func([]*run, hashRange) bool) {
		for first := hashes.first; ; {
			runs, covered := n.findPath(first)
			covered.last = min(covered.last, hashes.last)
			if !yield(runs, covered) || covered.last == hashes.last {
				return
			}
			first = covered.last + 1
		}
	}
}

// iterateRuns yields the runs on the path of hash whose bounds overlap keys, newest first.
func (n *node) iterateRuns(hash uint64, keys keyBounds) iter.Seq[*run] {
	return func(yield func(*run) bool) {
		for current := n; current != nil && current.keys.overlaps(keys); current = current.children[current.getChildIndex(hash)] {
			for _, next := range current.runs {
				if next.Keys.overlaps(keys) && !yield(next) {
					return
				}
			}
		}
	}
}

// prefetchFilters starts loading the filter blocks that appendCandidates needs into the CPU cache.
func (n *node) prefetchFilters(hash uint64, keys keyBounds) {
	for next := range n.iterateRuns(hash, keys) {
		if next.summary != nil {
			prefetchBytes(next.summary.filter.getBlock(next.getSuffix(hash))[:], filterBlockSize)
		}
	}
}

// appendCandidates appends the runs that may contain one of keys with hash, newest first.
func (n *node) appendCandidates(candidates []*run, hash uint64, keys keyBounds) []*run {
	mask := newFilterMask(hash)
	for next := range n.iterateRuns(hash, keys) {
		if next.summary == nil || next.summary.filter.mayContain(next.getSuffix(hash), &mask) {
			candidates = append(candidates, next)
		}
	}
	return candidates
}
