package storage

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/writeset"
)

func TestStagedWritesSurviveRestartsAndApplyAtOnce(t *testing.T) {
	staged := writeset.Write{Kind: writeset.Put, Key: []byte("key"), Value: []byte("value")}.Append(nil)
	options := Options{FS: vfs.NewMem(), Directory: "/storage", MemoryBudget: MinMemoryBudget}
	for index, step := range []struct {
		addWrite          func(*writeset.Builder)
		expectedValue     string
		expectedPartCount int
	}{
		{func(b *writeset.Builder) { b.Stage(0, []byte("an abandoned")) }, "", 1},
		{func(b *writeset.Builder) { b.Stage(12, []byte(" request")) }, "", 2},
		{func(b *writeset.Builder) { b.Stage(0, staged[:4]) }, "", 1},
		{func(b *writeset.Builder) { b.Stage(4, staged[4:]) }, "", 2},
		{func(b *writeset.Builder) { b.ApplyStaged(3, len(staged)) }, "value", 0},
	} {
		engine, err := Open(options)
		if err != nil {
			t.Fatal(err)
		}
		var builder writeset.Builder
		step.addWrite(&builder)
		builder.EndTransaction()
		header, partCount := frame.Header{Kind: frame.KindTransactions, Epoch: 1, Count: 1}, 0
		applyErr := engine.Apply([]frame.Frame{frame.Build(engine.Applied().Position(), header, builder.Bytes())})
		value, _, readErr := engine.Get([]byte("key"), nil)
		countErr := engine.IterateElements(nil, nil, false, func(_, _ []byte) bool { partCount++; return true })
		if err := errors.Join(applyErr, readErr, countErr, engine.Close()); err != nil || string(value) != step.expectedValue || partCount != step.expectedPartCount {
			t.Fatalf("step=%d: value=%q part_count=%d error=%v; expected %q and %d", index, value, partCount, err, step.expectedValue, step.expectedPartCount)
		}
	}
}
