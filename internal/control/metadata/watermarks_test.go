package metadata_test

import (
	"errors"
	"maps"
	"testing"

	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/model/shard"
)

func TestWatermarksAreNeverLoweredOrRemoved(t *testing.T) {
	_, store, _ := startStore(t)
	deposed := createShard(t, store, "first")
	current := deposed
	current.Epoch++
	current = must(store.SwapShard(t.Context(), 0, current))
	otherStore := current
	otherStore.StoreID += "-other"
	low, high := shard.Watermark{Incarnation: "x", Sequence: 3}, shard.Watermark{Incarnation: "x", Sequence: 7}
	renewed := shard.Watermark{Incarnation: "y", Sequence: 7}

	for _, step := range []struct {
		name           string
		record         shard.Record
		sent, expected shard.Watermarks
		expectedError  error
	}{
		{"first", current, shard.Watermarks{"a": low, "b": low}, shard.Watermarks{"a": low, "b": low}, nil},
		{"removed member", current, shard.Watermarks{"a": high}, shard.Watermarks{"a": high, "b": low}, nil},
		{"late call", current, shard.Watermarks{"a": low}, shard.Watermarks{"a": high, "b": low}, nil},
		{"new incarnation", current, shard.Watermarks{"a": renewed}, shard.Watermarks{"a": renewed, "b": low}, nil},
		{"deposed primary", deposed, shard.Watermarks{"a": high}, shard.Watermarks{"a": renewed, "b": low}, metadata.ErrConflict},
		{"other store", otherStore, shard.Watermarks{"b": high}, shard.Watermarks{"a": renewed, "b": low}, metadata.ErrConflict},
	} {
		err := store.RaiseWatermarks(t.Context(), 0, step.record, step.sent)
		if actual := must(store.ReadWatermarks(t.Context(), 0)); !maps.Equal(actual, step.expected) || !errors.Is(err, step.expectedError) {
			t.Fatalf("%s: watermarks=%v, error=%v; expected %v, %v", step.name, actual, err, step.expected, step.expectedError)
		}
	}
}
