package storage

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.com/cascade/internal/model/writeset"
)

// recordGarbage describes the dead records of a file: those to which no run
// points any more. The sum lets a checksum read the file sequentially and subtract them.
type recordGarbage struct {
	Size int64   `json:"size"`
	Sum  hashSum `json:"digest"`
}

// newGarbage is the records of one file that a compaction has found dead.
type newGarbage struct {
	recordGarbage
	addresses []int64
}

func formatGarbagePrefix(fileNumber uint64) string {
	return fmt.Sprintf("%s%08d/", garbagePrefix, fileNumber)
}

// addList adds the addresses to the catalog, each as a uvarint distance from the previous one.
func (g *newGarbage) addList(batch *pebble.Batch, fileNumber uint64) error {
	slices.Sort(g.addresses)
	var encoded []byte
	var previous int64
	for _, address := range g.addresses {
		encoded, previous = binary.AppendUvarint(encoded, uint64(address-previous)), address
	}
	return batch.Set(fmt.Appendf(nil, "%s%016x", formatGarbagePrefix(fileNumber), previous), encoded, nil)
}

// addressSet is sorted.
type addressSet []int64

func (s addressSet) contains(address int64) bool {
	_, found := slices.BinarySearch(s, address)
	return found
}

// findDeadRecords returns the addresses of all the dead records of file, of
// which known holds any subset.
func (d *diskState) findDeadRecords(ctx context.Context, file *recordFile, known addressSet, hasher keyHasher) (addressSet, error) {
	dead := slices.Clone(known)
	_, err := d.elements.iterateElements(getPrefixRange(formatGarbagePrefix(file.Number)), &elementScan{}, func(_, encoded []byte) bool {
		for address := int64(0); len(encoded) > 0; {
			distance, size := binary.Uvarint(encoded)
			address, encoded = address+int64(distance), encoded[size:]
			dead = append(dead, address)
		}
		return true
	})
	slices.Sort(dead)
	if dead = slices.Compact(dead); err != nil || file.isPacked() || uint64(len(dead)) == file.Garbage.Sum.KeyCount {
		return dead, err
	}

	// The first release listed no addresses, so each record needs a lookup.
	dead = dead[:0]
	var reader bucketReader
	err = file.scanRecords(func(address int64, write *writeset.Write) error {
		hash := hasher.hashKey(write.Key)
		isLive, err := findEntry(d.trees[file.getFamily()].appendCandidates(nil, hash, allKeys), hash, hasher, &reader, func(candidate entry) (bool, error) {
			return candidate.isPointer() && candidate.getLocation().address == address, nil
		})
		if !isLive {
			dead = append(dead, address)
		}
		return cmp.Or(err, context.Cause(ctx))
	})
	return dead, err
}
