package storage

import (
	"cmp"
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

// tree arranges runs in a trie of hash prefixes. A flush adds a run to the
// root; a compaction merges the runs of one node and, if they are large, splits
// the result among its children. Every compaction is therefore small whatever
// the size of the data, an entry is rewritten once per level, and a lookup
// consults only the runs on one path, on which newer entries come first.
type tree struct {
	root node
	// fullestNode has the most runs; among equals it is the shallowest.
	fullestNode *node
	// debtSize is the size of the runs that are due for compaction.
	debtSize int64
}

type node struct {
	hashPrefix
	// runs is newest first.
	runs []*run
	// children is nil where no descendant has a run.
	children [fanOut]*node
}

// newTree sorts runs from the root down, newest first, and arranges them.
func newTree(runs []*run) *tree {
	slices.SortFunc(runs, func(a, b *run) int {
		return cmp.Or(cmp.Compare(a.Depth, b.Depth), cmp.Compare(b.Sequence, a.Sequence), cmp.Compare(a.FirstHash, b.FirstHash))
	})
	t := &tree{}
	t.fullestNode = &t.root
	for _, next := range runs {
		owner := t.ensureNode(next.hashPrefix)
		if owner.runs = append(owner.runs, next); len(owner.runs) > len(t.fullestNode.runs) {
			t.fullestNode = owner
		}
	}
	for _, next := range runs {
		if len(t.ensureNode(next.hashPrefix).runs) >= fanOut {
			t.debtSize += next.getFileSize()
		}
	}
	return t
}

func (t *tree) ensureNode(prefix hashPrefix) *node {
	current := &t.root
	for current.Depth < prefix.Depth {
		index := current.getChildIndex(prefix.FirstHash)
		if current.children[index] == nil {
			current.children[index] = &node{hashPrefix: current.getChild(index)}
		}
		current = current.children[index]
	}
	return current
}

func (t *tree) getMaxRunCount() int { return len(t.fullestNode.runs) }

func (n *node) isLeaf() bool { return n.children == [fanOut]*node{} }

// findPath returns the runs that cover hash, newest first, and the range from
// hash onwards that exactly these runs cover.
func (t *tree) findPath(hash uint64) (runs []*run, hashes hashRange) {
	for current := &t.root; ; {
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

// prefetchFilters starts loading the filter blocks for hash into the CPU cache.
func (t *tree) prefetchFilters(hash uint64) {
	for current := &t.root; current != nil; current = current.children[current.getChildIndex(hash)] {
		for _, candidate := range current.runs {
			if candidate.summary != nil {
				prefetchBytes(candidate.summary.filter.getBlock(current.getSuffix(hash))[:], filterBlockSize)
			}
		}
	}
}

// appendCandidates appends the runs that may contain hash, newest first.
func (t *tree) appendCandidates(candidates []*run, hash uint64) []*run {
	mask := newFilterMask(hash)
	for current := &t.root; current != nil; current = current.children[current.getChildIndex(hash)] {
		for _, candidate := range current.runs {
			if candidate.summary == nil || candidate.summary.filter.mayContain(current.getSuffix(hash), &mask) {
				candidates = append(candidates, candidate)
			}
		}
	}
	return candidates
}
