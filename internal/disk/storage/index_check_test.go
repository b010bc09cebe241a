package storage

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// editFirstBucket changes the pointers in the first bucket of source, and stores a valid CRC.
func editFirstBucket(t *testing.T, source *run, edit func(first, second []byte)) {
	t.Helper()
	file, err := os.OpenFile(source.file.store.getPath(source.file.name), os.O_RDWR, 0)
	requireNoError(t, err)
	start, end := source.summary.offsets.get(0), source.summary.offsets.get(1)
	entries := make([]byte, end-start-checksumSize)
	_, err = file.ReadAt(entries, start)
	requireNoError(t, err)
	first, remaining := decodeEntry(entries, 0)
	second, _ := decodeEntry(remaining, 0)
	edit(first.encoded, second.encoded)
	_, err = file.WriteAt(binary.LittleEndian.AppendUint32(entries, source.computeBucketCRC(0, entries)), start)
	requireNoError(t, errors.Join(err, file.Close()))
}

func swapBytes(first, second []byte) {
	for index := range first {
		first[index], second[index] = second[index], first[index]
	}
}

func TestChecksumFailsIfALookupMissesARecord(t *testing.T) {
	const paymentCount = 300
	editPointers := func(edit func(first, second []byte)) func(*testing.T, *run) {
		return func(t *testing.T, source *run) { editFirstBucket(t, source, edit) }
	}
	for name, damage := range map[string]func(*testing.T, *run){
		"hash":    editPointers(func(first, _ []byte) { first[1] ^= 1 }),
		"address": editPointers(func(first, _ []byte) { first[hashEndOffset] ^= 1 }),
		"swapped addresses": editPointers(func(first, second []byte) {
			swapBytes(first[hashEndOffset:], second[hashEndOffset:])
		}),
		"sizes with the same sum": editPointers(func(first, second []byte) { first[pointerSizeOffset]++; second[pointerSizeOffset]-- }),
		"order":                   editPointers(swapBytes),
		"filter":                  func(_ *testing.T, source *run) { clear(source.summary.filter[:filterBlockSize]) },
		"key sizes":               func(_ *testing.T, source *run) { source.Keys.Sizes = ^source.Keys.Sizes },
		"key times":               func(_ *testing.T, source *run) { source.Keys.FirstTime, source.Keys.LastTime = 1, 2 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options, load := newPaymentOptions(vfs.Default), newWorkload(0, paymentCount)
			options.Directory = t.TempDir()
			engine := openEngine(t, options)
			defer engine.Close()
			load.applyPayments(t, engine, 0, paymentCount, time.Now())
			requireNoError(t, engine.Flush())
			waitUntilCompacted(t, engine)
			intact, err := engine.NewSnapshot()
			requireNoError(t, err)
			defer intact.Close()
			_, err = intact.Checksum(t.Context())
			requireNoError(t, err)

			// The engine's goroutines read a published run, so a damaged copy replaces it.
			source := intact.view.disk.trees[recordFamily].runs[0]
			damaged := &run{runInfo: source.runInfo, file: source.file, summary: source.summary}
			damage(t, damaged)
			requireNoError(t, engine.changeDisk(func(next *diskContents, _ *pebble.Batch) error {
				next.runs[slices.Index(next.runs, source)] = damaged
				return nil
			}))
			snapshot, err := engine.NewSnapshot()
			requireNoError(t, err)
			defer snapshot.Close()
			if _, err := snapshot.Checksum(t.Context()); !errors.Is(err, ErrCorrupt) || engine.Damage() == nil {
				t.Errorf("Checksum() = %v and Damage() = %v, expected ErrCorrupt from both", err, engine.Damage())
			}
			missedCount := 0
			for index := range paymentCount {
				if _, found, _ := snapshot.view.Get(formatKey(index), nil); !found {
					missedCount++
				}
			}
			if missedCount == 0 {
				t.Error("the damage hides no record")
			}
		})
	}
}
