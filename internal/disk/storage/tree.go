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
	// deletionShare bounds the entries that a deletion causes to be rewritten, per level.
	deletionShare = 32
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
	// deletionNode is a node with hasManyDeletions, or nil.
	deletionNode *node
	// outdatedNode has a run without parity, or is nil.
	outdatedNode *node
	// debtSize is the size of the runs that are due for compaction.
	debtSize int64
	// maxNodeSize bounds what one compaction writes.
	maxNodeSize int64
}

type node struct {
	hashPrefix
	// runs is newest first.
	runs []*run
	// children is nil where no descendant has a run.
	children [fanOut]*node
	// hasManyDeletions is set if the deletions in runs could remove
	// 1/deletionShare of the entries of the node and its descendants.
	hasManyDeletions bool
}

// newTree sorts runs from the root down, newest first, and arranges them. It
// offers none of blockedNodes for compaction.
func newTree(runs []*run, blockedNodes []hashPrefix) *tree {
	slices.SortFunc(runs, func(a, b *run) int {
		return cmp.Or(cmp.Compare(a.Depth, b.Depth), cmp.Compare(b.Sequence, a.Sequence), cmp.Compare(a.FirstHash, b.FirstHash))
	})
	t := &tree{fullestNode: &node{}}
	for _, next := range runs {
		owner := t.ensureNode(next.hashPrefix)
		owner.runs = append(owner.runs, next)
		if slices.Contains(blockedNodes, owner.hashPrefix) {
			continue
		}
		if len(owner.runs) > len(t.fullestNode.runs) {
			t.fullestNode = owner
		}
		if !next.hasParity() {
			t.outdatedNode = owner
		}
	}
	t.measureNode(&t.root, blockedNodes)
	return t
}

// measureNode finds the work that is due in current and its descendants, and
// returns their number of entries.
func (t *tree) measureNode(current *node, blockedNodes []hashPrefix) (entryCount int) {
	for _, child := range current.children {
		if child != nil {
			entryCount += t.measureNode(child, blockedNodes)
		}
	}
	deletionCount, size := 0, int64(0)
	for _, member := range current.runs {
		entryCount, deletionCount = entryCount+member.EntryCount, deletionCount+member.DeletionCount
		size += member.getFileSize()
	}
	if t.maxNodeSize = max(t.maxNodeSize, size); len(current.runs) >= fanOut {
		t.debtSize += size
	}
	current.hasManyDeletions = deletionCount*deletionShare > entryCount
	if current.hasManyDeletions && !slices.Contains(blockedNodes, current.hashPrefix) {
		t.deletionNode = current
	}
	return entryCount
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

// iteratePaths divides hashes into the results of findPath.
func (t *tree) iteratePaths(hashes hashRange) iter.Seq2[[]*run, hashRange] {
	return func(yield func([]*run, hashRange) bool) {
		for first := hashes.first; ; {
			runs, covered := t.findPath(first)
			covered.last = min(covered.last, hashes.last)
			if !yield(runs, covered) || covered.last == hashes.last {
				return
			}
			first = covered.last + 1
		}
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

// findEntry passes the entries with hash to isMatch, newest first, until it accepts one.
func findEntry(candidates []*run, hash uint64, hasher keyHasher, reader *bucketReader, isMatch func(entry) (bool, error)) (bool, error) {
	for _, candidate := range candidates {
		encoded, err := reader.readBuckets(candidate.getBuckets(), candidate.getBucketIndex(hash), 1)
		if err != nil {
			return false, err
		}
		for next := (entry{}); len(encoded) > 0 && next.hash <= hash; {
			if next, encoded = decodeEntry(encoded, hasher); next.hash != hash {
				continue
			}
			if found, err := isMatch(next); found || err != nil {
				return found, err
			}
		}
	}
	return false, nil
}
