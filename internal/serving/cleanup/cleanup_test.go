package cleanup

import (
	"fmt"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/serving/command/commandtest"
)

// orderedStorage has values, and one file of records, in hash order. A record's address is its index.
type orderedStorage struct {
	*commandtest.Store
	values, records [][]byte
}

func listOrderedKeys(prefix string, count int) (keys [][]byte) {
	for index := range count {
		keys = append(keys, fmt.Append(nil, prefix, index))
	}
	slices.SortFunc(keys, func(a, b []byte) int { return compareHash(a, xxh3.Hash(b)) })
	return keys
}

func compareHash(key []byte, hash uint64) int {
	return slices.Compare([]uint64{xxh3.Hash(key)}, []uint64{hash})
}

func (s orderedStorage) ScanValues(first uint64, count int, visit func(key, value []byte)) (uint64, error) {
	for index, _ := slices.BinarySearchFunc(s.values, first, compareHash); index < len(s.values); index++ {
		if count--; count < 0 {
			return xxh3.Hash(s.values[index]), nil
		}
		visit(s.values[index], []byte{1})
	}
	return 0, nil
}

func (s orderedStorage) ScanRecords(address, size int64, visit func(writeset.Write)) (next int64, err error) {
	end := min(address+min(size, 1000), int64(len(s.records)))
	if address >= end {
		return 0, nil
	}
	for ; address < end; address++ {
		visit(writeset.Write{Kind: writeset.PutRecord, Key: s.records[address], Value: []byte{5, 0, 0, 1}})
	}
	return end, nil
}

func (orderedStorage) Flush() error { return nil }

func TestJobDeletesEachForeignKeyOnce(t *testing.T) {
	const keyCount = 40_000
	storage := orderedStorage{commandtest.NewStore(), listOrderedKeys("value", keyCount), listOrderedKeys("record", keyCount)}
	ownership := split.NewOwnership(0, 1, []split.Fork{{Split: split.Split{Child: 1, Slots: hashslot.Ranges{{First: 0, Last: hashslot.Count / 2}}}}})
	job, err := NewJob(storage, ownership, func() (channel.State, error) { return channel.State{}, nil })
	var deleted [][]byte
	for err == nil && !job.IsDone() {
		var step Step
		if step, err = job.PlanStep(1); step.Call != nil {
			for _, deletion := range job.pending[:step.DeletionCount] {
				deleted = append(deleted, deletion.GetKey())
			}
			job.CompleteStep(step)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	expected := slices.DeleteFunc(slices.Concat(storage.values, storage.records), func(key []byte) bool { return !ownership.Excludes(hashslot.Compute(key)) })
	slices.SortFunc(expected, slices.Compare)
	if slices.SortFunc(deleted, slices.Compare); !slices.EqualFunc(deleted, expected, slices.Equal) {
		t.Errorf("deleted key_count=%d, expected each of %d once", len(deleted), len(expected))
	}
}
